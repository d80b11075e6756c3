package squall.core;

import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;
import squall.api.Hello;
import squall.core.proto.Room;
import squall.core.proto.Shape;

/** Fills a machine's room from this partition alone: by priority, then share, then age. */
final class Probe {
  /** Rival lanes get the room in this many bites. */
  private static final int BITES = 4;

  private final Queues queues;
  private final Room room;
  private long slots;
  private long memoryMib;
  private long suspects;
  private int rivals;

  Probe(Queues queues, Room room) {
    this.queues = queues;
    this.room = room;
    slots = room.getSlots();
    memoryMib = room.getMemoryMib();
    suspects = room.getSuspects();
  }

  /** {@code lease} is given a lane and a number of jobs, and says how many it leased. */
  void fill(ToIntBiFunction<Lane, Integer> lease) {
    Lane lane;
    while (slots > 0 && (lane = best()) != null) {
      Shape shape = lane.key.getShape();
      long bite = rivals == 1 ? slots : Math.ceilDiv(room.getSlots(), BITES * shape.getSlots());
      long jobs = lease.applyAsInt(lane, (int) Math.min(bite, roomFor(shape)));
      if (jobs == 0) {
        return;
      }
      slots -= jobs * shape.getSlots();
      memoryMib -= jobs * shape.getMemoryMib();
      suspects -= shape.getSuspect() ? jobs : 0;
    }
  }

  private @Nullable Lane best() {
    Lane best = null;
    double bestShare = 0;
    rivals = 0;
    for (Lane lane : queues.lanes()) {
      QueueState queue = queues.find(lane.key.getQueue());
      if (queue == null || queue.room() <= 0 || lane.room <= 0 || !fits(lane.key.getShape())) {
        continue;
      }
      rivals++;
      int weight = queue.policy == null ? 1 : Math.max(1, queue.policy.getWeight());
      double share = (double) queue.runningSlots / weight;
      if (best == null || isBefore(lane, share, best, bestShare)) {
        best = lane;
        bestShare = share;
      }
    }
    return best;
  }

  private static boolean isBefore(Lane lane, double share, Lane other, double otherShare) {
    if (lane.key.getPriority() != other.key.getPriority()) {
      return lane.key.getPriority() > other.key.getPriority();
    }
    return share != otherShare ? share < otherShare : lane.oldestMs() < other.oldestMs();
  }

  private boolean fits(Shape shape) {
    Hello machine = room.getMachine();
    return roomFor(shape) > 0
        && (shape.getRequireCount() == 0
            || machine.getLabelsMap().entrySet().containsAll(shape.getRequireMap().entrySet()))
        && (shape.getSecretsCount() == 0
            || machine.getSecretsList().containsAll(shape.getSecretsList()))
        && !room.getFailedSetupsList().contains(shape.getSetupKey());
  }

  private long roomFor(Shape shape) {
    long jobs = slots / shape.getSlots();
    if (shape.getMemoryMib() > 0) {
      jobs = Math.min(jobs, memoryMib / shape.getMemoryMib());
    }
    return shape.getSuspect() ? Math.min(jobs, suspects) : jobs;
  }
}
