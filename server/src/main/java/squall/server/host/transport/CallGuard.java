package squall.server.host.transport;

import io.grpc.StatusRuntimeException;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Leaders;
import squall.server.call.Positions;
import squall.server.call.Refusal;
import squall.server.call.SocketLoop;
import squall.server.host.security.Access;
import squall.server.host.security.TokenCheck;
import squall.server.host.security.Tokens;

/** What all event loops share in letting calls in: the tokens, the budgets and the counts. */
public final class CallGuard {
  /** A worker's stream costs a fraction of this, so the heap's size bounds their number. */
  static final int STREAM_BYTES = 16 << 10;

  private static final long MAX_STREAMS = Runtime.getRuntime().maxMemory() / STREAM_BYTES;

  /** A call passes the loops several times, so with slower rounds it takes about a second. */
  private static final int SLOW_ROUND_MS = 200;

  final TokenCheck tokens;
  final Load load;
  Function<CallClass, Executor> unpackers = new Unpackers()::of;
  final LongAdder openCalls = new LongAdder();
  final AtomicInteger openStreams = new AtomicInteger();
  private final List<Budget> budgets;
  private final ToLongFunction<EventLoop> unsentBytesPerLoop;
  private final Map<EventLoop, CallLoop> loops = new ConcurrentHashMap<>();
  private volatile boolean starting = true;
  private volatile boolean shut;
  private volatile boolean avoided;
  private volatile Positions positions = Positions.NONE;
  private volatile String serverUrls = "";
  private volatile String leaders = "";
  private volatile String leadingServers = "";
  private volatile Function<EventLoop, @Nullable SocketLoop> lentLoops = _ -> null;
  private @Nullable Object tokensChecked;

  /**
   * Guards the calls that {@code serviceLoops} work on.
   *
   * @param callBytes memory for open calls and their requests, for each rank of call
   */
  public CallGuard(
      TokenCheck tokens,
      List<? extends Executor> serviceLoops,
      LongSupplier entryMs,
      long callBytes,
      ToLongFunction<EventLoop> unsentBytesPerLoop) {
    this.tokens = tokens;
    load = new Load(serviceLoops, entryMs, CallLoop::nowMs);
    this.unsentBytesPerLoop = unsentBytesPerLoop;
    budgets =
        IntStream.range(0, CallClass.BUDGETS)
            .mapToObj(each -> new Budget(each == CallClass.ADMINISTRATION.budget ? 0 : callBytes))
            .toList();
  }

  /** The state of a connection that has reached its event loop. */
  ClientConnection attachTo(Channel channel) {
    return new ClientConnection(channel, loopOf(channel.eventLoop()));
  }

  /** Throws a refusal unless this server takes such a call on that connection. */
  public void check(ClientConnection connection, Access access, Tokens.Pass pass) {
    if (shut) {
      throw stopping();
    }
    if (tokens.isRevoked(pass)) {
      throw Tokens.revoked(pass);
    }
    access.check(pass.token());
    if (connection.noRoom != null) {
      throw connection.noRoom;
    }
  }

  /** Ends the calls of tokens that were revoked after they came in, but for changes under way. */
  public void expelRevoked() {
    Object now = tokens.edition();
    if (!Objects.equals(now, tokensChecked)) {
      tokensChecked = now;
      budgets.forEach(budget -> budget.closeAccounts(tokens::isRevoked));
      loops.values().forEach(loop -> loop.forEachCall(IncomingCall::checkToken));
    }
  }

  /** Sets the URLs that callers with a valid token are told of. */
  public void advertise(List<String> urls) {
    String joined = String.join(",", urls);
    // Every flush compares it with what it last sent, which is free while that is the same object.
    if (!joined.equals(serverUrls)) {
      serverUrls = joined;
    }
  }

  /** Sets what callers are told who ask for the leaders. */
  public void advertise(Leaders now) {
    String text = now.toString();
    if (!text.equals(leaders)) {
      leaders = text;
      leadingServers = now.withoutPartitions().toString();
    }
  }

  /** Sets whether callers are told to prefer another server. Their calls are still served. */
  public void setAvoided(boolean avoid) {
    avoided = avoid;
  }

  boolean isAvoided() {
    return avoided;
  }

  /** Before the first connection. Services may then carry calls out on these loops. */
  public void lend(Function<EventLoop, @Nullable SocketLoop> loops) {
    lentLoops = loops;
  }

  @Nullable SocketLoop asLent(EventLoop thread) {
    return lentLoops.apply(thread);
  }

  public void checkPositions(Positions by) {
    positions = by;
  }

  Positions positions() {
    return positions;
  }

  String leadingServers() {
    return leadingServers;
  }

  String leaders() {
    return leaders;
  }

  String serverUrls() {
    return serverUrls;
  }

  /** The server has caught up for the first time. */
  public void started() {
    starting = false;
  }

  /** Whether a call would be served sooner by another server, as this one is busy catching up. */
  boolean isBetterElsewhere(ApiMethod endpoint) {
    return starting && !endpoint.isVital() && load.roundMs() > SLOW_ROUND_MS;
  }

  /** Refuses every new call. */
  public void shut() {
    shut = true;
  }

  public void expelAll() {
    StatusRuntimeException stopping = stopping().toStatus();
    loops.values().forEach(loop -> loop.forEachCall(call -> call.fail(stopping)));
  }

  public long openCalls() {
    return openCalls.sum();
  }

  public int openStreams() {
    return openStreams.get();
  }

  void checkRoomForStream() {
    if (openStreams.get() >= MAX_STREAMS) {
      throw full(MAX_STREAMS, "workers");
    }
  }

  Budget budgetOf(CallClass callClass) {
    return budgets.get(callClass.budget);
  }

  private CallLoop loopOf(EventLoop thread) {
    return loops.computeIfAbsent(
        thread, _ -> new CallLoop(thread, this, unsentBytesPerLoop.applyAsLong(thread)));
  }

  static Refusal cutOff() {
    return Refusal.Kind.UNAVAILABLE.because(
        "This server does not hear a majority of the servers, so it cannot tell if the token still"
            + " holds. This call was not saved. Use another server; `squall cluster status` may say"
            + " more.");
  }

  static Refusal catchingUp() {
    return busy("This server is busy catching up. This call was not saved. Use another server.");
  }

  private static Refusal busy(String cause) {
    return Refusal.busy(cause, ReadyRefusals.MEAN_HINT_MS, ThreadLocalRandom.current());
  }

  private static Refusal stopping() {
    return Refusal.Kind.UNAVAILABLE.because("This server is stopping. Use another.");
  }

  /** "Unavailable" rather than "overloaded", since that makes a client try the next server. */
  static Refusal full(long limit, String what) {
    return busy(
        "This server holds %d %s, its limit. Use another server, or add one."
            .formatted(limit, what));
  }
}
