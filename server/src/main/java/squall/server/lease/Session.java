package squall.server.lease;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Hello;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.Order;
import squall.api.Rejection;
import squall.api.Report;
import squall.api.ServerMessage;
import squall.api.SetupFailure;
import squall.api.Tail;
import squall.api.WorkerMessage;
import squall.api.WorkerStatus;
import squall.core.EncodedLeases;
import squall.core.proto.Ruling;
import squall.server.call.Refusal;
import squall.server.dispatch.Pull;
import squall.server.route.Reply;

/**
 * One worker's stream at this server. It holds the worker's pull and what it last said of itself,
 * but no leases: those live in the partitions, and outlast it. The front's loop owns it.
 */
public final class Session implements Pull.Taker {
  private static final int TRY_AGAIN_MS = 200;

  /** Keeps a message under the limit for a reply, to which one entry's leases may add half. */
  private static final int MAX_LEASE_BYTES = 4 << 20;

  /** With this many answers still to come, a message waits a moment for some of them. */
  private static final int BUSY_REPORTS = 64;

  private static final int BUSY_GATHER_MS = 5;

  private final Sessions sessions;
  private final Hello hello;
  private final StreamObserver<ServerMessage> worker;
  private final Pull pull;

  long id;
  long heardMs;
  private long renewedMs;
  private int renewEveryMs;
  private int gatherMs;
  private WorkerStatus status = WorkerStatus.getDefaultInstance();

  /** The last offer that was not closed. */
  private Offer offer = Offer.getDefaultInstance();

  private boolean offering;
  private boolean owesQuiet;
  private Order standingOrder = Order.ORDER_RESUME;
  private boolean closed;
  private ServerMessage.@Nullable Builder unsent;
  private List<ByteString> unsentLeases = new ArrayList<>();
  private long unsentLeaseBytes;
  private boolean flushQueued;

  /** Reports and renewals that are not yet answered. */
  private int awaited;

  /** It is among the sessions whose answers wait for company. */
  boolean gathering;

  Session(Sessions sessions, Hello hello, StreamObserver<ServerMessage> worker) {
    this.sessions = sessions;
    this.hello = hello;
    this.worker = worker;
    pull = Pull.standing(hello, this);
  }

  void hear(WorkerMessage message, Renewer.@Nullable Renewal renewal) {
    if (closed) {
      return;
    }
    heardMs = sessions.loop.nowMs();
    if (renewal != null || message.hasHello()) {
      renewedMs = heardMs;
      tellPace();
    }
    if (renewal != null) {
      long renewalId = message.getRenewal().getId();
      awaited++;
      renewal.send(true, answer -> answerOut(false).addRenewals(answer.setId(renewalId)));
    }
    if (message.hasStatus()) {
      hear(message.getStatus());
    }
    if (message.hasOffer()) {
      hear(message.getOffer());
    }
    message.getReportsList().forEach(this::charge);
    message.getTailsList().forEach(sessions.tails::answer);
    if (renewal != null || message.hasStatus() || message.hasOffer()) {
      updatePull();
    }
  }

  private void hear(WorkerStatus now) {
    if (now.getFailedSetupsCount() + status.getFailedSetupsCount() > 0) {
      pull.avoidSetups(
          now.getFailedSetupsList().stream()
              .map(SetupFailure::getSetupKey)
              .filter(key -> !key.isEmpty())
              .collect(toUnmodifiableSet()));
    }
    status = now;
  }

  private void hear(Offer now) {
    offering = !now.getClosed();
    owesQuiet = now.getClosed();
    if (offering) {
      pull.addRoom(
          now.getSlots() - offer.getSlots(),
          now.getMemoryMib() - offer.getMemoryMib(),
          now.getSuspects() - offer.getSuspects());
      offer = now;
    }
  }

  /** A rest rides on the report's answer. */
  private void charge(Report report) {
    String queue = report.getHeavyInQueue();
    if (!queue.isEmpty() && queue.length() <= Limits.NAME_BYTES) {
      int restMs =
          sessions.allowance.charge(queue, report.getCheckpoint().getData().size(), heardMs);
      if (restMs > 0) {
        unsent().addRestsBuilder().setQueue(queue).setForMs(restMs);
      }
    }
  }

  private void tellPace() {
    if (sessions.renewEveryMs() != renewEveryMs || sessions.gatherMs() != gatherMs) {
      renewEveryMs = sessions.renewEveryMs();
      gatherMs = sessions.gatherMs();
      out().setRenewEveryMs(renewEveryMs).setGatherMs(gatherMs);
    }
  }

  /** The pull lapses when a renewal is missed, or a dead machine would go on being given jobs. */
  private void updatePull() {
    if (!offering || closed || standingOrder != Order.ORDER_RESUME) {
      sessions.dispatcher.close(pull);
      settled();
    } else if (pull.freeSlots() > 0 || pull.awaitsGrants()) {
      sessions.dispatcher.open(pull, lapsesAtMs());
    }
  }

  private long lapsesAtMs() {
    return renewedMs + renewEveryMs + Math.max(1_000, renewEveryMs * 2L / 5);
  }

  @Override
  public void take(List<ByteString> leases) {
    if (closed) {
      EncodedLeases.decode(leases).forEach(sessions.reports::handBack);
      return;
    }
    var _ = out();
    for (ByteString lease : leases) {
      unsentLeases.add(lease);
      unsentLeaseBytes += lease.size();
    }
    if (unsentLeaseBytes > MAX_LEASE_BYTES) {
      flush();
    }
  }

  @Override
  public void settled() {
    if (owesQuiet && !pull.awaitsGrants()) {
      owesQuiet = false;
      out().setQuiet(true);
    }
  }

  /** Gives an order unless it already stands. An order to leave or to move is final. */
  public void order(Order order) {
    boolean isFinal = standingOrder == Order.ORDER_LEAVE || standingOrder == Order.ORDER_MOVE;
    if (order != standingOrder && (!isFinal || order == Order.ORDER_MOVE)) {
      standingOrder = order;
      out().setOrder(order);
      updatePull();
    }
  }

  void askTail(Tail question) {
    out().addTails(question);
  }

  void close(@Nullable Refusal cause) {
    if (closed) {
      return;
    }
    flush();
    closed = true;
    updatePull();
    sessions.remove(this);
    if (cause == null) {
      worker.onCompleted();
    } else {
      worker.onError(cause.toStatus());
    }
  }

  /** The next message, which leaves once the loop has done what else is waiting. */
  private ServerMessage.Builder out() {
    if (!flushQueued) {
      flushQueued = true;
      if (awaited < BUSY_REPORTS) {
        sessions.loop.execute(this::flush);
      } else {
        sessions.loop.schedule(BUSY_GATHER_MS, this::flush);
      }
    }
    return unsent();
  }

  /** Answers come from many partitions. Unless one is urgent, it waits a little for the others. */
  private ServerMessage.Builder answerOut(boolean urgent) {
    awaited--;
    if (urgent || gatherMs == 0 || (awaited == 0 && !pull.awaitsGrants())) {
      return out();
    }
    sessions.flushLater(this);
    return unsent();
  }

  private ServerMessage.Builder unsent() {
    if (unsent == null) {
      unsent = ServerMessage.newBuilder();
    }
    return unsent;
  }

  void flush() {
    if (unsent != null && !closed) {
      if (!unsentLeases.isEmpty()) {
        EncodedLeases.attach(unsentLeases, unsent);
        unsentLeases = new ArrayList<>();
      }
      worker.onNext(unsent.build());
    }
    unsent = null;
    unsentLeaseBytes = 0;
    flushQueued = false;
  }

  public long id() {
    return id;
  }

  public Hello hello() {
    return hello;
  }

  public WorkerStatus status() {
    return status;
  }

  public Pull pull() {
    return pull;
  }

  /** It has not missed a renewal. */
  public boolean isAlive(long nowMs) {
    return nowMs <= lapsesAtMs();
  }

  /** It was told to take no more jobs, or has said that it will not. */
  public boolean isDraining() {
    return status.getLeaving()
        || standingOrder == Order.ORDER_DRAIN
        || standingOrder == Order.ORDER_LEAVE;
  }

  public boolean isDismissed() {
    return standingOrder == Order.ORDER_LEAVE;
  }

  public boolean isSafeToStop() {
    return isDraining() && !offering && !pull.awaitsGrants() && status.getEmptied();
  }

  /** Tells the worker what became of one report. */
  final class Receipt implements Reply<Ruling> {
    private final long reportId;

    Receipt(long reportId) {
      this.reportId = reportId;
    }

    /** Counts the report among those that await an answer. */
    Receipt expect() {
      awaited++;
      return this;
    }

    @Override
    public void answered(Ruling ruling) {
      switch (ruling) {
        case RULING_ACCEPTED -> answerOut(false).addAccepted(reportId);
        case RULING_CANCELLED -> reject(Rejection.Kind.KIND_CANCELLED);
        case RULING_OLD_SEQUENCE -> reject(Rejection.Kind.KIND_OLD_SEQUENCE);
        default -> reject(Rejection.Kind.KIND_STALE);
      }
    }

    @Override
    public void failed(Refusal refusal) {
      switch (refusal.kind()) {
        case NOT_FOUND -> reject(Rejection.Kind.KIND_STALE);
        case OVERLOADED, UNAVAILABLE ->
            reject(Rejection.Kind.KIND_TRY_AGAIN)
                .setRetryAfterMs(Math.max(TRY_AGAIN_MS, refusal.retryAfterMs()));
        default -> reject(Rejection.Kind.KIND_INVALID).setMessage(refusal.getMessage());
      }
    }

    private Rejection.Builder reject(Rejection.Kind kind) {
      return answerOut(true).addRejectedBuilder().setId(reportId).setKind(kind);
    }
  }
}
