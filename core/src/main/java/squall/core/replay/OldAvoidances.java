package squall.core.replay;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Avoidance;
import squall.core.proto.LaneKey;
import squall.core.proto.Phase;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.queue.Bucket;
import squall.core.state.queue.Lane;
import squall.core.state.queue.Queues;
import squall.core.state.running.Started;

/**
 * Up to format 11, a job that avoids a machine could wait where its lane did not look. Which job a
 * grant took follows from that, so those entries make the same mistakes again. The first later one
 * has the lanes of the {@link #spoiledQueues} counted anew.
 */
public final class OldAvoidances {
  public static final int LAST_FORMAT = 11;

  private OldAvoidances() {}

  /** A sweep with settings by row did not tell a firm avoidance from another. */
  public static @Nullable Bucket bucket(Batch batch, Bucket.Kind kind, int format) {
    Bucket bucket = batch.bucket(kind);
    if (bucket != null
        || format > LAST_FORMAT
        || !batch.hasRowSettings()
        || !kind.avoidsMachine()) {
      return bucket;
    }
    Avoidance avoids = kind.avoids();
    return batch.bucket(kind.withAvoids(avoids.toBuilder().setFirm(!avoids.getFirm()).build()));
  }

  /** A job that avoided a worker with no name had a bucket of its own, but the usual lane. */
  public static Bucket.Kind kindOf(Started job, Bucket.Kind kind, int format) {
    if (format > LAST_FORMAT || !avoidsNameless(job)) {
      return kind;
    }
    Avoidance avoids = job.avoidance();
    return kind.withAvoids(
        job.batch.hasRowSettings() ? avoids.toBuilder().clearFirm().build() : avoids);
  }

  /** Only started jobs avoid a machine, so it reads no batch from the store. */
  public static SortedSet<String> spoiledQueues(Batches batches, Queues queues) {
    SortedSet<String> spoiled = new TreeSet<>();
    Map<LaneKey, Long> uncounted = new HashMap<>();
    for (Batch batch : batches.active()) {
      if (batch.startedCount == batch.running()) {
        continue;
      }
      if (batch.started().stream().anyMatch(OldAvoidances::avoidsNameless)) {
        spoiled.add(batch.queue());
      }
      for (Bucket bucket : batch.buckets()) {
        if (bucket.kind().avoidsMachine() && batch.isStartable(bucket.kind())) {
          uncounted.merge(
              batch.laneKey(bucket.kind()), bucket.jobs().getLongCardinality(), Long::sum);
        }
      }
    }
    for (Lane lane : queues.lanes()) {
      if (lane.key.getShape().hasAvoids()) {
        uncounted.merge(lane.key, -lane.waiting(), Long::sum);
      }
    }
    uncounted.values().removeIf(jobs -> jobs == 0);
    uncounted.keySet().forEach(key -> spoiled.add(key.getQueue()));
    return spoiled;
  }

  private static boolean avoidsNameless(Started job) {
    return job.phase() == Phase.PHASE_WAITING && job.avoidsWorker() && job.worker().isEmpty();
  }
}
