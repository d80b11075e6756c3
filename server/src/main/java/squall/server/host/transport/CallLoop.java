package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.server.call.SocketLoop;

/** One event loop's open calls, and the queues in which they wait to begin. */
final class CallLoop {
  private static final int EXPIRE_MS = 25;
  private static final int AWAKE_MS = 1_000;
  private static final int CHECK_STUCK_MS = 60_000;

  /** However small the heap, a browser's or a busy client's answers on their way must fit. */
  private static final long LEAST_UNCHARGED_BYTES = 2 << 20;

  final EventLoop thread;
  final CallGuard guard;

  /** Null if services must not work on this thread. */
  final @Nullable SocketLoop lent;

  final UnsentReplies unsent;
  final StreamBacklog backlog;

  /** Of connections that have shown no valid token, and of those that have. */
  final UnchargedMemory ofStrangers;

  final UnchargedMemory ofKnown;
  final OpenCalls open = new OpenCalls();
  private final Map<CallClass, CallQueue> queues = new EnumMap<>(CallClass.class);
  private long awakeUntilMs = Long.MIN_VALUE;
  private boolean dispatchDue;
  private boolean expiryDue;

  CallLoop(EventLoop thread, CallGuard guard, long unsentBytes) {
    this.thread = thread;
    this.guard = guard;
    SocketLoop own = guard.asLent(thread);
    lent =
        own == null
            ? null
            : new SocketLoop(own.loop(), ms -> restUnlessNeeded(own, ms), own.number());
    unsent = new UnsentReplies(unsentBytes);
    backlog = new StreamBacklog(this, unsentBytes / 2);
    long strangersBytes = Math.max(LEAST_UNCHARGED_BYTES, unsentBytes / 8);
    ofStrangers = new UnchargedMemory(strangersBytes);
    ofKnown = new UnchargedMemory(4 * strangersBytes);
    for (CallClass callClass : CallClass.values()) {
      queues.put(callClass, new CallQueue(callClass, this));
    }
    var _ =
        thread.scheduleWithFixedDelay(
            () -> forEachCall(IncomingCall::checkStuck),
            CHECK_STUCK_MS,
            CHECK_STUCK_MS,
            MILLISECONDS);
  }

  static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  @SuppressWarnings("NullAway") // Every class has one.
  CallQueue queueOf(CallClass callClass) {
    return queues.get(callClass);
  }

  /** Any thread may call. */
  void forEachCall(Consumer<IncomingCall> action) {
    thread.execute(() -> open.copy().forEach(action));
  }

  /** It takes no rest for a while. */
  void stayAwake() {
    awakeUntilMs = nowMs() + AWAKE_MS;
  }

  private void restUnlessNeeded(SocketLoop sockets, long untilMs) {
    if (nowMs() >= awakeUntilMs) {
      sockets.restUntil().accept(untilMs);
    }
  }

  /** Dispatches after the sockets have been read, so that a caller's leaving is seen first. */
  void wake() {
    if (!dispatchDue) {
      dispatchDue = true;
      var _ = thread.schedule(this::dispatch, 0, NANOSECONDS);
    }
  }

  private void dispatch() {
    dispatchDue = false;
    for (CallQueue queue : queues.values()) {
      queue.dispatch();
      if (queue.resumeOne()) {
        wake();
      }
      if (!expiryDue && !queue.isIdle()) {
        expiryDue = true;
        var _ = thread.schedule(this::expire, EXPIRE_MS, MILLISECONDS);
      }
    }
  }

  private void expire() {
    expiryDue = false;
    queues.values().forEach(CallQueue::expire);
    wake();
  }
}
