package squall.server.lease;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import squall.api.LeaseRef;
import squall.api.Limits;
import squall.api.RenewalAnswer;
import squall.core.model.FlatLeases;
import squall.core.model.JobId;
import squall.platform.Loop;
import squall.replication.peers.ClusterClock;
import squall.server.call.Refusal;
import squall.server.config.LeaseBudget;
import squall.server.route.Partitions;
import squall.server.route.RenewalListener;

/** Splits a worker's renewal over the partitions of its leases, and joins their answers. */
final class Renewer {
  private static final int SWEEP_MS = 100;

  /** For this long after a slow entry, workers are told not to repeat a slow renewal. */
  private static final int BUSY_MS = 4_000;

  private static final int USUAL_LEASES = 32;
  private static final ByteBuffer NO_LEASES = ByteBuffer.allocate(0);

  private final Partitions partitions;
  private final Loop loop;
  private final LeaseBudget budget;
  private final int patienceMs;
  private final ArrayDeque<Renewal> hurried = new ArrayDeque<>();
  private long awakeMs;
  private long ignoresUntilMs = Long.MIN_VALUE;
  private boolean passedOneSinceStall = true;

  /** A worker on a stream is told within {@code patienceMs} if a partition keeps it waiting. */
  Renewer(Partitions partitions, Loop loop, LeaseBudget budget, int patienceMs) {
    this.budget = budget;
    this.partitions = partitions;
    this.loop = loop;
    this.patienceMs = patienceMs;
    awakeMs = loop.nowMs();
    loop.execute(this::sweep);
  }

  /** Any thread may prepare a renewal, and add its leases. */
  Renewal prepare() {
    return new Renewal();
  }

  /**
   * What a server reads just after it was frozen may have waited in a socket all that time, from a
   * machine that has since vanished. So it ignores undated renewals for a moment, and live workers
   * repeat theirs. It never does that twice in a row, or a server that keeps stalling would renew
   * nothing.
   */
  private void noticeStall(long now) {
    if (now - awakeMs > budget.latestStartMs() && passedOneSinceStall) {
      ignoresUntilMs = now + patienceMs / 2;
      passedOneSinceStall = false;
    }
    awakeMs = now;
  }

  private void sweep() {
    long now = loop.nowMs();
    noticeStall(now);
    while (!hurried.isEmpty()
        && (hurried.getFirst().awaited == 0 || hurried.getFirst().dueMs <= now)) {
      hurried.removeFirst().answer();
    }
    loop.schedule(SWEEP_MS, this::sweep);
  }

  /** One worker's renewal. After it is prepared, the front's loop owns it. */
  final class Renewal implements RenewalListener {
    private final RenewalAnswer.Builder answer = RenewalAnswer.newBuilder();

    /** Until they are sent. */
    private ByteBuffer leases = NO_LEASES;

    private Consumer<RenewalAnswer.Builder> caller = _ -> {};
    private Consumer<RenewalAnswer.Builder> ifLate = _ -> {};
    private long sentMs = loop.nowMs();
    private boolean dated;
    private boolean stale;
    private boolean fromTheFuture;
    private boolean failed;
    private int awaited;
    private long dueMs;

    /** Throws a {@link Refusal} if there are too many. */
    void add(JobId job, int epoch) {
      checkRoom();
      if (!leases.hasRemaining()) {
        int bytes = Math.max(USUAL_LEASES * FlatLeases.BYTES, 2 * leases.capacity());
        leases =
            ByteBuffer.allocate(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(leases.slice(0, leases.position()));
      }
      FlatLeases.put(leases, job.batch(), job.index(), epoch);
      awaited++;
    }

    void add(LeaseRef lease) {
      JobId job = JobId.parse(lease.getJobId(), partitions.count());
      if (job == null) {
        checkRoom();
        answer.addLost(lease);
      } else {
        add(job, lease.getEpoch());
      }
    }

    private void checkRoom() {
      if (count() >= Limits.ITEMS_IN_CALL) {
        throw Refusal.Kind.TOO_LARGE.because(
            "A renewal names too many leases; the limit is %d.".formatted(Limits.ITEMS_IN_CALL));
      }
    }

    /**
     * Takes the cluster's time at which it was sent, in place of its arrival. A date far ahead
     * shows nothing, since that time has been set back.
     */
    void setDate(long datedMs) {
      long ageMs = Math.min(Integer.MAX_VALUE, loop.wallMs() - Math.max(0, datedMs));
      dated = true;
      sentMs = loop.nowMs() - Math.max(0, ageMs);
      fromTheFuture = ageMs < -ClusterClock.TOLERANCE_MS;
      stale = fromTheFuture || ageMs > budget.staleMs();
    }

    /** It is never confirmed, so a live worker takes the time from the answer, and renews again. */
    boolean isStale() {
      return stale;
    }

    @Override
    public long sentMs() {
      return sentMs;
    }

    /** Only before it is sent. */
    int count() {
      return awaited + answer.getLostCount();
    }

    /** Likewise. */
    FlatLeases leases() {
      return new FlatLeases(leases.slice(0, leases.position()));
    }

    /** Is told if, after an answer that could not wait for them, all partitions confirm it. */
    void onLateConfirmation(Consumer<RenewalAnswer.Builder> listener) {
      ifLate =
          late -> {
            if (!failed && !stale) {
              listener.accept(late);
            }
          };
    }

    /** With {@code hurry} the answer does not wait out an election. */
    void send(boolean hurry, Consumer<RenewalAnswer.Builder> whenAnswered) {
      noticeStall(loop.nowMs());
      if (fromTheFuture || (awaited > 0 && !dated && loop.nowMs() < ignoresUntilMs)) {
        whenAnswered.accept(answer.setUnconfirmed(true).setBusy(!fromTheFuture));
        return;
      }
      passedOneSinceStall |= loop.nowMs() >= ignoresUntilMs;
      caller = whenAnswered;
      if (awaited == 0) {
        answer();
      } else if (hurry) {
        dueMs = loop.nowMs() + patienceMs - SWEEP_MS;
        hurried.addLast(this);
      }
      partitions.renew(leases(), this);
      leases = NO_LEASES;
    }

    @Override
    public void lost(LeaseRef lease) {
      answer.addLost(lease);
    }

    @Override
    public void reprioritized(LeaseRef lease) {
      answer.addReprioritized(lease);
    }

    @Override
    public void extended(LeaseRef lease) {
      answer.addExtended(lease);
    }

    @Override
    public void ordered(LeaseRef lease) {
      answer.addOrdered(lease);
    }

    @Override
    public void settled(boolean answered) {
      failed |= !answered;
      if (--awaited == 0) {
        answer();
      }
    }

    private void answer() {
      Consumer<RenewalAnswer.Builder> waiting = caller;
      caller = awaited > 0 ? ifLate : _ -> {};
      boolean unconfirmed = failed || stale || awaited > 0;
      waiting.accept(
          answer
              .setUnconfirmed(unconfirmed)
              .setBusy(unconfirmed && partitions.wasBehindWithin(BUSY_MS)));
    }
  }
}
