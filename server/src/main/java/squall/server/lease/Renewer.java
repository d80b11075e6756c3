package squall.server.lease;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.LeaseRef;
import squall.api.Limits;
import squall.api.RenewalAnswer;
import squall.core.model.JobId;
import squall.platform.Loop;
import squall.server.call.Refusal;
import squall.server.route.Partitions;
import squall.server.route.Renew;
import squall.server.route.Reply;

/** Splits a worker's renewal over the partitions of its leases, and joins their answers. */
final class Renewer {
  private static final int SWEEP_MS = 100;

  /** A renewal that is older would let a lease last over 45 s after its machine vanished. */
  private static final int LONGEST_STALL_MS = 8_000;

  /** For this long after a slow entry, workers are told not to repeat a slow renewal. */
  private static final int BUSY_MS = 4_000;

  private final Partitions partitions;
  private final Loop loop;
  private final int patienceMs;
  private final ArrayDeque<Renewal> hurried = new ArrayDeque<>();
  private long awakeMs;
  private long ignoresUntilMs = Long.MIN_VALUE;
  private boolean passedOneSinceStall = true;

  /** A worker on a stream is told within {@code patienceMs} if a partition keeps it waiting. */
  Renewer(Partitions partitions, Loop loop, int patienceMs) {
    this.partitions = partitions;
    this.loop = loop;
    this.patienceMs = patienceMs;
    awakeMs = loop.nowMs();
    loop.execute(this::sweep);
  }

  /** Any thread may prepare a renewal. Throws a {@link Refusal} if it is too long. */
  Renewal prepare(List<LeaseRef> leases) {
    if (leases.size() > Limits.ITEMS_IN_CALL) {
      throw Refusal.Kind.TOO_LARGE.because(
          "A renewal names %d leases; the limit is %d."
              .formatted(leases.size(), Limits.ITEMS_IN_CALL));
    }
    return new Renewal(leases);
  }

  /**
   * What a server reads just after it was frozen may have waited in a socket all that time, from a
   * machine that has since vanished. So it ignores renewals for a moment, and live workers repeat
   * theirs. It never does that twice in a row, or a server that keeps stalling would renew nothing.
   */
  private void noticeStall(long now) {
    if (now - awakeMs > LONGEST_STALL_MS && passedOneSinceStall) {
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
  final class Renewal implements Reply<List<LeaseRef>> {
    private final RenewalAnswer.Builder answer = RenewalAnswer.newBuilder();

    /** By partition, until they are sent. */
    private @Nullable Renew[] commands = new Renew[partitions.count()];

    private Consumer<RenewalAnswer.Builder> caller = _ -> {};
    private Consumer<RenewalAnswer.Builder> ifLate = _ -> {};
    private boolean failed;
    private int awaited;
    private long dueMs;

    private Renewal(List<LeaseRef> leases) {

      for (LeaseRef lease : leases) {
        JobId job = JobId.parse(lease.getJobId(), partitions.count());
        if (job == null) {
          answer.addLost(lease);
        } else {
          commandFor(job.partition(commands.length)).add(job, lease.getEpoch());
        }
      }
    }

    /** Is told if, after an answer that could not wait for them, all partitions confirm it. */
    void onLateConfirmation(Consumer<RenewalAnswer.Builder> listener) {
      ifLate =
          late -> {
            if (!failed) {
              listener.accept(late);
            }
          };
    }

    /** With {@code hurry} the answer does not wait out an election. */
    void send(boolean hurry, Consumer<RenewalAnswer.Builder> whenAnswered) {
      noticeStall(loop.nowMs());
      if (awaited > 0 && loop.nowMs() < ignoresUntilMs) {
        whenAnswered.accept(answer.setUnconfirmed(true).setBusy(true));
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
      for (int partition = 0; partition < commands.length; partition++) {
        Renew command = commands[partition];
        if (command != null) {
          partitions.send(partition, command);
        }
      }
      commands = new Renew[0];
    }

    @Override
    public void answered(List<LeaseRef> news) {
      for (LeaseRef lease : news) {
        var _ = lease.hasPriority() ? answer.addReprioritized(lease) : answer.addLost(lease);
      }
      arrive();
    }

    @Override
    public void failed(Refusal refusal) {
      failed = true;
      arrive();
    }

    private Renew commandFor(int partition) {
      Renew command = commands[partition];
      if (command == null) {
        command = new Renew(this);
        commands[partition] = command;
        awaited++;
      }
      return command;
    }

    private void answer() {
      Consumer<RenewalAnswer.Builder> waiting = caller;
      caller = awaited > 0 ? ifLate : _ -> {};
      boolean unconfirmed = failed || awaited > 0;
      waiting.accept(
          answer
              .setUnconfirmed(unconfirmed)
              .setBusy(unconfirmed && partitions.wasBehindWithin(BUSY_MS)));
    }

    private void arrive() {
      if (--awaited == 0) {
        answer();
      }
    }
  }
}
