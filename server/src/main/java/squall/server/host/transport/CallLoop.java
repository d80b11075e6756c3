package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * One event loop's open calls, and the pace at which it begins them.
 *
 * <p>Calls begin on credit, which is renewed after each <em>round</em>: an empty task sent through
 * the queue of every loop that calls use. So no loop ever has more than one round's calls ahead of
 * a renewal, however slow the server is, and a call that merely waits, for a leader or for a job,
 * holds up nothing. A slow round earns less credit, for reads first.
 */
final class CallLoop {
  private static final int EXPIRE_MS = 100;
  private static final int CHECK_STUCK_MS = 60_000;

  /** A call passes the loops several times, so with slower rounds it takes about a second. */
  private static final int SLOW_ROUND_MS = 200;

  /** However small the heap, a browser's or a busy client's answers on their way must fit. */
  private static final long LEAST_UNCHARGED_BYTES = 2 << 20;

  final EventLoop thread;
  final CallGuard guard;
  final UnsentReplies unsent;
  final StreamBacklog backlog;

  /** Of connections that have shown no valid token, and of those that have. */
  final UnchargedMemory ofStrangers;

  final UnchargedMemory ofKnown;
  final Set<IncomingCall> open = new HashSet<>();
  private final List<? extends Executor> serviceLoops;
  private final Map<CallClass, CallQueue> queues = new EnumMap<>(CallClass.class);
  private boolean dispatchDue;
  private boolean expiryDue;
  private boolean inRound;
  private long roundBeganMs;
  private long lastRoundMs;

  CallLoop(
      EventLoop thread, CallGuard guard, List<? extends Executor> serviceLoops, long unsentBytes) {
    this.thread = thread;
    this.guard = guard;
    this.serviceLoops = serviceLoops;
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
    thread.execute(() -> List.copyOf(open).forEach(action));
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
      if (queue.needsCredit()) {
        beginRound();
      }
      if (!expiryDue && !queue.isIdle()) {
        expiryDue = true;
        var _ = thread.schedule(this::expire, EXPIRE_MS, MILLISECONDS);
      }
    }
  }

  /** Whether the last round or the present one is slow. Asking keeps rounds going. */
  boolean isSlow() {
    beginRound();
    return Math.max(lastRoundMs, nowMs() - roundBeganMs) > SLOW_ROUND_MS;
  }

  private void beginRound() {
    if (!inRound) {
      inRound = true;
      roundBeganMs = nowMs();
      thread.execute(this::sendRound);
    }
  }

  private void sendRound() {
    long beganMs = nowMs();
    AtomicInteger left = new AtomicInteger(serviceLoops.size());
    Runnable passed =
        () -> {
          if (left.decrementAndGet() == 0 && !thread.isShuttingDown()) {
            thread.execute(() -> endRound(nowMs() - beganMs));
          }
        };
    serviceLoops.forEach(loop -> loop.execute(passed));
  }

  private void endRound(long tookMs) {
    inRound = false;
    lastRoundMs = tookMs;
    for (CallQueue queue : queues.values()) {
      queue.renewCredit(tookMs);
      if (!queue.isIdle()) {
        wake();
      }
    }
  }

  private void expire() {
    expiryDue = false;
    queues.values().forEach(CallQueue::expire);
    wake();
  }
}
