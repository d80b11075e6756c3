package squall.core.state;

import java.util.List;
import squall.core.proto.Avoidance;
import squall.core.replay.OldAvoidances;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.queue.Bucket;
import squall.core.state.queue.Lane;
import squall.core.state.queue.Queues;

/**
 * Makes a queue's lanes agree with its batches again. That reads all its open batches, so it is
 * only for lanes that are known to be wrong.
 */
public final class LaneRecounts {
  private static final int BATCHES_IN_SLICE = 1_000;

  private final ApplyContext now;
  private final Batches batches;
  private final Queues queues;
  private final JobTransitions transitions;

  /** No lane is left as {@link OldAvoidances} may leave one. */
  private boolean pastOldAvoidances;

  LaneRecounts(
      ApplyContext now,
      Batches batches,
      Queues queues,
      JobTransitions transitions,
      boolean pastOldAvoidances) {
    this.now = now;
    this.batches = batches;
    this.queues = queues;
    this.transitions = transitions;
    this.pastOldAvoidances = pastOldAvoidances;
  }

  boolean isPastOldAvoidances() {
    return pastOldAvoidances;
  }

  void beginEntry() {
    if (!pastOldAvoidances && now.format > OldAvoidances.LAST_FORMAT) {
      pastOldAvoidances = true;
      OldAvoidances.spoiledQueues(batches, queues).forEach(this::recount);
    }
  }

  /** Lanes keep their IDs and their entries, and get one more entry for each of their buckets. */
  public void recount(String queue) {
    List<Lane> lanes = queues.lanesOf(queue);
    lanes.forEach(lane -> lane.waiting = 0);
    long from = 0;
    do {
      from =
          batches.visit(
              batches.slice(queue, from, BATCHES_IN_SLICE, /* openOnly= */ true),
              batch -> {
                regroup(batch);
                transitions.countIntoLanes(batch);
                return true;
              });
    } while (from != 0);
    for (Lane lane : lanes) {
      queues.changed(lane);
      queues.dropIfEmpty(lane);
    }
  }

  /** Leaves it one bucket for each lane. */
  private void regroup(Batch batch) {
    List<Bucket> buckets = batch.buckets();
    batch.clearBuckets();
    for (Bucket bucket : buckets) {
      Bucket.Kind kind = bucket.kind();
      batch.join(
          kind.avoidsMachine() ? kind : kind.withAvoids(Avoidance.getDefaultInstance()),
          bucket.jobs());
    }
    if (batch.hasStarted() || batch.buckets.size() < buckets.size()) {
      batches.changed(batch);
    }
  }
}
