package squall.server.host.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import io.netty.util.AttributeKey;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.server.call.Positions;
import squall.server.call.Ration;
import squall.server.call.Refusal;
import squall.server.host.security.Tokens;

/** What one connection holds of the server's limits. Its event loop owns it. */
public final class ClientConnection {
  static final AttributeKey<ClientConnection> KEY =
      AttributeKey.valueOf(ClientConnection.class, "state");
  private static final int NO_RANK = Integer.MAX_VALUE;

  /** A caller's next call may follow within this. A worker whose stream ended has gone. */
  private static final long BETWEEN_CALLS_MS = 3_000;

  // A connection that carries so many calls within this time is busy, for a while after.
  private static final int BUSY_CALLS = 32;
  private static final long BUSY_WITHIN_MS = 3_000;
  private static final long STAYS_BUSY_MS = 10_000;

  final Channel channel;
  final CallLoop loop;

  /** Set if it was accepted only to be told that the server has no room for it. */
  @Nullable Refusal noRoom;

  /** Asked at its first worker's call, since a worker may use any protocol. */
  Supplier<@Nullable Refusal> noRoomAsWorkers = () -> null;

  /** Its bytes of each budget. */
  final long[] charged = new long[CallClass.BUDGETS];

  int changesInProgress;

  final Map<CallClass, CallQueue.Flow> flows = new EnumMap<>(CallClass.class);

  final PausableInput input = new PausableInput(this);

  long unsentBytes;

  /** When it last took a reply, or began to owe one. */
  long tookReplyMs;

  /** Its workers' streams, which are bounded by their number. */
  int streams;

  /** Run when it first shows a valid token. */
  Runnable whenKnown = () -> {};

  BooleanSupplier serverIsNearlyFull = () -> false;

  private boolean known;
  private boolean keepsPosition;
  private final Ration ownPositions = Positions.rationOfACaller();
  private LongSupplier protocolBytes = () -> 0;

  /** Of the most important call that it has carried. */
  private int bestRank = NO_RANK;

  private volatile long unusedFromMs = Long.MAX_VALUE;
  private volatile long busyUntilMs = Long.MIN_VALUE;
  private int countedCalls;
  private long countedSinceMs = CallLoop.nowMs();

  ClientConnection(Channel channel, CallLoop loop) {
    this.channel = channel;
    this.loop = loop;
    channel.attr(KEY).set(this);
    channel.closeFuture().addListener(_ -> uncharged().forget(this));
  }

  /** With no call open it soon counts as unused, and a full server gives its place away. */
  void noteOpenCalls(int calls) {
    unusedFromMs =
        calls > 0 ? Long.MAX_VALUE : CallLoop.nowMs() + (isWorkers() ? 0 : BETWEEN_CALLS_MS);
  }

  /** Any thread may ask. */
  static boolean isUnusedAt(Channel channel, long nowMs) {
    ClientConnection connection = channel.attr(KEY).get();
    return connection != null && nowMs >= connection.unusedFromMs;
  }

  /** Any thread may ask. */
  static boolean isBusy(Channel channel) {
    ClientConnection connection = channel.attr(KEY).get();
    return connection != null && CallLoop.nowMs() < connection.busyUntilMs;
  }

  public EventLoop thread() {
    return loop.thread;
  }

  /** Names what its protocol holds for requests and answers, charged or not. */
  public void weighBy(LongSupplier bytes) {
    protocolBytes = bytes;
  }

  /** Closes it, or others, if too much is held that no budget covers. */
  public void weigh() {
    uncharged().weigh(this);
  }

  /** Checks an Authorization header. A stranger is left unread while its token is looked up. */
  public CompletableFuture<Tokens.Pass> recognise(@Nullable String header) {
    CompletableFuture<Tokens.Pass> lookUp = loop.guard.tokens.recognise(header, loop.thread);
    if (!known) {
      var _ = lookUp.thenRun(this::becomeKnown);
      if (!lookUp.isDone()) {
        pauseUntil(lookUp);
      }
    }
    return lookUp;
  }

  public void pauseUntil(CompletableFuture<?> event) {
    input.pause();
    var _ = event.whenCompleteAsync((_, _) -> input.resume(), loop.thread);
  }

  /** Whether it has shown a valid token. */
  public boolean isKnown() {
    return known;
  }

  /** The cluster's servers, with commas between them. Empty for a stranger. */
  public String serverUrls() {
    return known ? loop.guard.serverUrls() : "";
  }

  /**
   * The partitions' leaders, as text. Empty for a stranger. A caller that knows them may hold a
   * connection to every server, so where those are scarce only a busy one is told who leads what.
   */
  public String leaders() {
    if (!known) {
      return "";
    }
    return serverIsNearlyFull.getAsBoolean() && !isBusy(channel)
        ? loop.guard.leadingServers()
        : loop.guard.leaders();
  }

  /** Whether its caller should prefer another server. */
  public boolean shouldAvoid() {
    return loop.guard.isAvoided();
  }

  /** Its caller has seen the cluster come this far, and wants to be told more. */
  public void hearPosition(String position) {
    keepsPosition = true;
    loop.guard.positions().require(position);
  }

  /** What to tell its caller, with an answer. */
  public Optional<String> nextPosition(int mostParts) {
    if (!known || !keepsPosition) {
      return Optional.empty();
    }
    // Workers are too many for a ration each, and take no verdicts.
    Positions positions = loop.guard.positions();
    return streams > 0 ? positions.issue(mostParts) : positions.issue(mostParts, ownPositions);
  }

  private void becomeKnown() {
    loop.ofStrangers.forget(this);
    known = true;
    whenKnown.run();
  }

  private UnchargedMemory uncharged() {
    return known ? loop.ofKnown : loop.ofStrangers;
  }

  long unchargedBytes() {
    ChannelOutboundBuffer unwritten = channel.unsafe().outboundBuffer();
    if (unwritten == null) {
      return 0;
    }
    long covered = unsentBytes + (long) streams * CallGuard.STREAM_BYTES;
    for (long bytes : charged) {
      covered += bytes;
    }
    return Math.max(0, unwritten.totalPendingWriteBytes() + protocolBytes.getAsLong() - covered);
  }

  boolean isWorkers() {
    return bestRank == CallClass.WORKER.rank;
  }

  /**
   * Throws a refusal if that makes it a worker's, and workers have all the places that they may.
   */
  void carries(CallClass callClass) {
    if (callClass == CallClass.WORKER && !isWorkers()) {
      noRoom = noRoomAsWorkers.get();
      if (noRoom != null) {
        throw noRoom;
      }
    }
    if (++countedCalls == BUSY_CALLS) {
      long nowMs = CallLoop.nowMs();
      busyUntilMs = nowMs - countedSinceMs < BUSY_WITHIN_MS ? nowMs + STAYS_BUSY_MS : busyUntilMs;
      countedCalls = 0;
      countedSinceMs = nowMs;
    }
    if (callClass.rank < bestRank) {
      bestRank = callClass.rank;
      flows.values().forEach(CallQueue.Flow::resume);
    }
  }

  /** Whether leaving it unread would hold up nothing but calls of this class. */
  boolean mayPauseFor(CallClass callClass) {
    return callClass != CallClass.WORKER && callClass.rank <= bestRank;
  }

  /** A close from the other end of the pipeline would be graceful, and wait for the client. */
  public static void drop(Channel channel) {
    ChannelHandlerContext bySocket = channel.pipeline().firstContext();
    var _ = bySocket == null ? channel.close() : bySocket.close();
  }
}
