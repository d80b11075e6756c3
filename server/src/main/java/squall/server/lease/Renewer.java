package squall.server.lease;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import squall.api.LeaseRef;
import squall.api.Limits;
import squall.api.RenewalAnswer;
import squall.core.JobId;
import squall.core.proto.Ruling;
import squall.platform.Loop;
import squall.server.call.Refusal;
import squall.server.route.Command;
import squall.server.route.Partitions;
import squall.server.route.Reply;

/** Splits a worker's renewal over the partitions of its leases, and joins their answers. */
final class Renewer {
  private static final int SWEEP_MS = 100;

  private final Partitions partitions;
  private final Loop loop;
  private final int patienceMs;
  private final ArrayDeque<Renewal> hurried = new ArrayDeque<>();

  /** A worker on a stream is told within {@code patienceMs} if a partition keeps it waiting. */
  Renewer(Partitions partitions, Loop loop, int patienceMs) {
    this.partitions = partitions;
    this.loop = loop;
    this.patienceMs = patienceMs;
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

  private void sweep() {
    long now = loop.nowMs();
    while (!hurried.isEmpty()
        && (hurried.getFirst().awaited == 0 || hurried.getFirst().dueMs <= now)) {
      hurried.removeFirst().answer();
    }
    loop.schedule(SWEEP_MS, this::sweep);
  }

  /** One worker's renewal. After it is prepared, the front's loop owns it. */
  final class Renewal {
    private final RenewalAnswer.Builder answer = RenewalAnswer.newBuilder();
    private final List<Command.Renew> commands;
    private Consumer<RenewalAnswer.Builder> caller = _ -> {};
    private int awaited;
    private long dueMs;

    private Renewal(List<LeaseRef> leases) {
      commands = new ArrayList<>(leases.size());
      for (LeaseRef lease : leases) {
        JobId job = JobId.parse(lease.getJobId(), partitions.count());
        if (job == null) {
          answer.addLost(lease);
        } else {
          commands.add(new Command.Renew(job, lease.getEpoch(), new Part(lease)));
        }
      }
    }

    /** With {@code hurry} the answer does not wait out an election. */
    void send(boolean hurry, Consumer<RenewalAnswer.Builder> whenAnswered) {
      caller = whenAnswered;
      awaited = commands.size();
      if (awaited == 0) {
        answer();
      } else if (hurry) {
        dueMs = loop.nowMs() + patienceMs - SWEEP_MS;
        hurried.addLast(this);
      }
      commands.forEach(renew -> partitions.send(renew.job().partition(partitions.count()), renew));
      commands.clear();
    }

    private void answer() {
      Consumer<RenewalAnswer.Builder> waiting = caller;
      caller = _ -> {};
      waiting.accept(answer.setUnconfirmed(answer.getUnconfirmed() || awaited > 0));
    }

    private void arrive() {
      if (--awaited == 0) {
        answer();
      }
    }

    private final class Part implements Reply<Ruling> {
      private final LeaseRef lease;

      Part(LeaseRef lease) {
        this.lease = lease;
      }

      @Override
      public void answered(Ruling ruling) {
        if (ruling != Ruling.RULING_ACCEPTED) {
          answer.addLost(lease.toBuilder().setCancelled(ruling == Ruling.RULING_CANCELLED));
        }
        arrive();
      }

      @Override
      public void failed(Refusal refusal) {
        answer.setUnconfirmed(true);
        arrive();
      }
    }
  }
}
