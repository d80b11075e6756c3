package squall.server.lease;

import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.Rejection;
import squall.api.ServerMessage;
import squall.core.model.EncodedLeases;
import squall.core.proto.Ruling;
import squall.platform.Loop;
import squall.server.call.Refusal;
import squall.server.route.Linger;
import squall.server.route.ReportListener;

/** Gathers what one worker is to be told into few messages. The front's loop owns it. */
final class Answers implements ReportListener {
  /** A worker that has waited this long for an answer is told why. */
  static final int BEHIND_MS = 1_000;

  /** It remembers that for longer, and each such message slows this server further. */
  private static final int BETWEEN_EXPLANATIONS_MS = 10_000;

  private static final int TRY_AGAIN_MS = 200;

  /** Keeps a message under the limit for a reply, to which one entry's leases may add half. */
  private static final int MAX_LEASE_BYTES = 4 << 20;

  /** With this many answers still to come, a message waits a moment for some of them. */
  private static final int BUSY_REPORTS = 64;

  private static final int BUSY_GATHER_MS = 5;

  /**
   * An answer that gives no job may wait this long for the others. Or a server whose partitions are
   * slow would send a message for each, and slow them further.
   */
  private static final int UNHURRIED_MS = 400;

  private final Loop loop;
  private final Linger beat;
  private final StreamObserver<ServerMessage> worker;

  /** Of the loop that has its socket. */
  private final int loopNumber;

  private final BooleanSupplier awaitsGrants;

  /** How long an answer may wait for those from other partitions. */
  int gatherMs;

  private ServerMessage.@Nullable Builder unsent;
  private final List<ByteString> leases = new ArrayList<>();
  private long leaseBytes;

  /** Reports and renewals that are not yet answered. */
  private int awaited;

  private long awaitedSinceMs;
  private long explainedMs = Long.MIN_VALUE / 2;
  private boolean flushQueued;
  private boolean awaitsTurn;
  private Loop.@Nullable Timer gathering;
  private long gatheredMs;
  private boolean closed;

  Answers(
      Loop loop,
      Linger beat,
      StreamObserver<ServerMessage> worker,
      int loopNumber,
      BooleanSupplier awaitsGrants) {
    this.loop = loop;
    this.beat = beat;
    this.worker = worker;
    this.loopNumber = loopNumber;
    this.awaitsGrants = awaitsGrants;
  }

  /** The next message, which now leaves once the loop has done what else is waiting. */
  ServerMessage.Builder soon() {
    if (!flushQueued) {
      flushQueued = true;
      if (awaited < BUSY_REPORTS) {
        loop.execute(this::flush);
      } else {
        loop.schedule(BUSY_GATHER_MS, this::flush);
      }
    }
    return next();
  }

  /** The same, unless its socket's loop takes turns. It then leaves in the next of those. */
  private ServerMessage.Builder inTurn() {
    if (!beat.takesTurns(loopNumber)) {
      return soon();
    }
    if (!awaitsTurn) {
      awaitsTurn = true;
      beat.at(beat.nextTurn(loopNumber, loop.nowMs()), this::onTurn);
    }
    return next();
  }

  private void onTurn() {
    if (awaitsTurn) {
      flush();
    }
  }

  /** The next message, for what can ride on it whenever it leaves. */
  ServerMessage.Builder next() {
    if (unsent == null) {
      unsent = ServerMessage.newBuilder();
    }
    return unsent;
  }

  void add(List<ByteString> granted, boolean machineIsIdle) {
    boolean ready = awaited == 0 || beat.jobsAreShort();
    var _ = ready && machineIsIdle ? soon() : gather(ready, gatherMs);
    for (ByteString lease : granted) {
      leases.add(lease);
      leaseBytes += lease.size();
    }
    if (leaseBytes > MAX_LEASE_BYTES) {
      flush();
    }
  }

  /** Whether much that was sent has yet to leave this server. */
  boolean areBackedUp() {
    return worker instanceof ServerCallStreamObserver<ServerMessage> call && !call.isReady();
  }

  /** Counts one more answer to come. */
  void expect() {
    if (awaited++ == 0) {
      awaitedSinceMs = loop.nowMs();
    }
  }

  /** Keeps a worker from taking a slow partition for a dead server. */
  void explainDelay() {
    long now = loop.nowMs();
    if (awaited > 0
        && now - awaitedSinceMs >= BEHIND_MS
        && now - explainedMs >= BETWEEN_EXPLANATIONS_MS) {
      explainedMs = now;
      soon().setBehind(true);
    }
  }

  boolean isAwaited() {
    return awaited > 0;
  }

  /**
   * The message for an expected answer. Unless it is urgent, it waits a little for the others, or
   * for the lease that is likely to follow.
   */
  ServerMessage.Builder answer(boolean urgent) {
    awaited--;
    boolean isLast = awaited == 0 && !awaitsGrants.getAsBoolean() && !beat.jobsAreShort();
    boolean isUnhurried = gatherMs > 0 && !beat.jobsAreShort();
    return urgent
        ? soon()
        : gather(isLast, isUnhurried ? Math.max(gatherMs, UNHURRIED_MS) : gatherMs);
  }

  /** No lease is on its way any more. */
  void expectNoLease() {
    if (awaited == 0 && gathering != null && !beat.jobsAreShort()) {
      var _ = inTurn();
    }
  }

  /** The next message, which unless it is ready waits a little for the answers still to come. */
  private ServerMessage.Builder gather(boolean ready, int waitMs) {
    if (ready || waitMs == 0) {
      return inTurn();
    }
    if (gathering == null || loop.nowMs() + waitMs < gatheredMs) {
      if (gathering != null) {
        gathering.cancel();
      }
      gatheredMs = loop.nowMs() + waitMs;
      gathering = loop.schedule(waitMs, this::flush);
    }
    return next();
  }

  /** Sends what has gathered, and nothing after it. */
  void close(@Nullable Refusal cause) {
    flush();
    closed = true;
    if (cause == null) {
      worker.onCompleted();
    } else {
      worker.onError(cause.toStatus());
    }
  }

  private void flush() {
    if (gathering != null) {
      gathering.cancel();
      gathering = null;
    }
    if (unsent != null && !closed) {
      if (!leases.isEmpty()) {
        EncodedLeases.attach(leases, unsent);
        // A list that was only dropped would be old by then. Until it next marked the heap, the
        // collector would keep its leases, and the whole messages that they came in.
        leases.clear();
      }
      if (unsent.getRenewalsCount() > 0) {
        unsent.setTimeMs(loop.wallMs());
        if (unsent.getRenewals(unsent.getRenewalsCount() - 1).getBusy()) {
          explainedMs = loop.nowMs();
        }
      }
      worker.onNext(unsent.build());
    }
    unsent = null;
    leaseBytes = 0;
    flushQueued = false;
    awaitsTurn = false;
  }

  @Override
  public void ruled(long reportId, Ruling ruling) {
    switch (ruling) {
      case RULING_ACCEPTED -> answer(false).addAccepted(reportId);
      case RULING_CANCELLED -> reject(reportId, Rejection.Kind.KIND_CANCELLED);
      case RULING_OLD_SEQUENCE -> reject(reportId, Rejection.Kind.KIND_OLD_SEQUENCE);
      default -> reject(reportId, Rejection.Kind.KIND_STALE);
    }
  }

  @Override
  public void failed(long reportId, Refusal refusal) {
    switch (refusal.kind()) {
      case NOT_FOUND -> reject(reportId, Rejection.Kind.KIND_STALE);
      case OVERLOADED, UNAVAILABLE ->
          reject(reportId, Rejection.Kind.KIND_TRY_AGAIN)
              .setRetryAfterMs(Math.max(TRY_AGAIN_MS, refusal.retryAfterMs()));
      default -> reject(reportId, Rejection.Kind.KIND_INVALID).setMessage(refusal.getMessage());
    }
  }

  private Rejection.Builder reject(long reportId, Rejection.Kind kind) {
    return answer(kind != Rejection.Kind.KIND_TRY_AGAIN)
        .addRejectedBuilder()
        .setId(reportId)
        .setKind(kind);
  }
}
