package squall.core.command;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.core.model.Lengths;
import squall.core.proto.Grant;
import squall.core.proto.Granted;
import squall.core.query.JobViews;
import squall.core.replay.OldAvoidances;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.LaneRecounts;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.queue.Bucket;
import squall.core.state.queue.Lane;
import squall.core.state.queue.QueueState;
import squall.core.state.queue.Queues;
import squall.core.state.queue.StartOrder;
import squall.core.state.running.Started;

/** Leases jobs from the head of a lane. Which lane is the dispatcher's choice; whether, is ours. */
public final class Grants {
  /** About the most that the leases of one entry may weigh. */
  private static final long ENTRY_BYTES = 8 << 20;

  /** Entries of a lane that one entry of the log may find empty and drop. */
  private static final int SKIPS_IN_ENTRY = 2_000;

  /** About what a set of indexes takes for each stretch of 65,536 in which it has any. */
  private static final int CONTAINER_BYTES = 100;

  private final ApplyContext now;
  private final Batches batches;
  private final Queues queues;
  private final JobTransitions transitions;
  private final LaneRecounts recounts;
  private final JobViews views;
  private final AtMostOnce atMostOnce;
  private Consumer<RuntimeException> onFailure =
      failure -> {
        throw failure;
      };

  private long bytesLeft;

  /**
   * For the batches that an entry starts. All of a server's partitions may start theirs at once.
   */
  private long setBytesLeft;

  private int skipsLeft;

  public Grants(
      ApplyContext now,
      Batches batches,
      Queues queues,
      JobTransitions transitions,
      LaneRecounts recounts,
      JobViews views) {
    this.now = now;
    this.batches = batches;
    this.queues = queues;
    this.transitions = transitions;
    this.recounts = recounts;
    this.views = views;
    atMostOnce = new AtMostOnce(transitions, now);
  }

  public void onFailure(Consumer<RuntimeException> listener) {
    onFailure = listener;
  }

  public void beginEntry() {
    bytesLeft = ENTRY_BYTES;
    setBytesLeft = ENTRY_BYTES / now.partitions;
    skipsLeft = SKIPS_IN_ENTRY;
  }

  /** Only a replica that is to answer describes the leases, which may take reads. */
  public void grant(Grant grant, Granted.@Nullable Builder answer) {
    Lane lane = queues.lane(grant.getLane());
    QueueState queue = lane == null ? null : queues.find(lane.key.getQueue());
    if (lane == null || queue == null || queues.isBraked()) {
      return;
    }
    queues.changed(lane);

    int left =
        Math.min(
            grant.getCount(), Math.min(queue.roomFor(lane.key.getShape().getSlots()), lane.room()));
    if (!lane.key.getShape().getPool().isEmpty()) {
      left = Math.min(left, queues.roomInPool(lane.key.getShape().getPool()));
    }
    long stopAt = grant.getEnoughBytes() == 0 ? 0 : Math.max(0, bytesLeft - grant.getEnoughBytes());
    int probes = grant.getProbes();
    int skipsBefore = skipsLeft;
    long hintedMs = lane.oldestMs();
    while (left > 0 && lane.waiting() > 0 && bytesLeft > stopAt && skipsLeft > 0) {
      if (!lane.hasEntry()) {
        recount(lane);
        continue;
      }
      Batch batch = batches.find(lane.firstBatch());
      if (lane.length() < grant.getMinLength() && keepsInStep(lane, batch)) {
        break;
      }
      Bucket bucket = batch == null || isSetAside(lane, batch) ? null : lane.firstBucket(batch);
      if (batch == null || bucket == null) {
        lane.removeFirst();
        skipsLeft--;
        continue;
      }
      if (skipsLeft < skipsBefore && now.format() >= 12 && queues.hasFallenBehind(lane, hintedMs)) {
        // The front chose it for jobs that have left, and will choose again by this answer's hints.
        break;
      }
      long setBytes = bytesToHold(batch, bucket);
      if (setBytes > 0 && setBytesLeft <= 0 && now.format() >= 10) {
        break;
      }
      setBytesLeft -= setBytes;
      bytesLeft -= setBytes;
      StartOrder.Pick pick = transitions.pick(lane, batch, bucket, probes-- > 0);
      Started job = transitions.start(lane, batch, bucket, pick.index(), grant);
      left--;
      skipsBefore = skipsLeft;
      atMostOnce.onGrant(job, now.branch());
      bytesLeft -= views.leaseBytesAtMost(job);
      if (answer != null) {
        describe(job, pick, answer);
      }
    }
  }

  /** Every replica finds the same, and so none need stop. */
  private void recount(Lane lane) {
    recounts.recount(lane.key.getQueue());
    if (now.format() > OldAvoidances.LAST_FORMAT) {
      onFailure.accept(new IllegalStateException("A lane had lost its jobs: " + lane.key));
    }
  }

  /**
   * A batch stays in memory from its first grant, and servers hear of that only after the entry.
   * Scattered indexes take megabytes. Every replica must get the same figure, so it is a rough one.
   */
  private long bytesToHold(Batch batch, Bucket bucket) {
    boolean isNew = batch.running() == 0 && now.format() >= 4;
    return isNew ? (bucket.jobs().getContainerCount() - 1L) * CONTAINER_BYTES : 0;
  }

  /** A lane does not count the jobs of a blocked or stopped batch, which gets new entries later. */
  private boolean isSetAside(Lane lane, Batch batch) {
    return !batch.isStartable(lane.bucketKind(batch)) && now.format() >= 4;
  }

  /**
   * Whether a grant stops where another partition has a longer job. While jobs are still being
   * freed by an {@code after_each}, every partition keeps getting a few longer ones, and each grant
   * would stop after those few. A job whose slice is over still waits for new ones.
   */
  private static boolean keepsInStep(Lane lane, @Nullable Batch batch) {
    return batch == null
        || !batch.hasAwaiting()
        || (batch.sliceMs() != 0 && lane.length() < Lengths.UNSLICED);
  }

  /** Describing changes nothing, so the replica is sound however it fails. */
  private void describe(Started job, StartOrder.Pick pick, Granted.Builder answer) {
    try {
      answer.addLeases(views.lease(job, pick.length(), pick.isProbe()));
    } catch (RuntimeException e) {
      onFailure.accept(e);
    }
  }
}
