package squall.core.query;

import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.Owners;
import squall.core.filter.Conditions;
import squall.core.proto.Filter;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;

/** A filter, ready to pick jobs from any of a partition's batches. It changes nothing. */
public final class Selection {
  private final PartitionView partition;
  private final RowFilters rows;
  private final Conditions conditions;
  private final EndedBefore endedBefore;
  private final String owner;

  Selection(PartitionView partition, RowFilters rows, Filter filter) {
    this.partition = partition;
    this.rows = rows;
    conditions = new Conditions(filter);
    owner = filter.getOwner();
    endedBefore =
        filter.getFailedBeforeCount() == 0
            ? EndedBefore.ALL
            : EndedBefore.of(partition, filter.getFailedBefore(partition.now().partition));
  }

  /** False if the batch is another owner's than the filter asks for. */
  public boolean admits(Batch batch) {
    return owner.isEmpty() || owner.equals(Owners.of(batch.submittedBy()));
  }

  /** Those of some jobs that a waiver is for, and that ended before the filter's place if any. */
  RoaringBitmap failed(Batch batch, RoaringBitmap among) {
    return endedBefore.among(batch.id, RoaringBitmap.and(among, batch.waivable()));
  }

  /** Callers must not change the result. */
  RoaringBitmap pick(Batch batch) {
    return pick(batch, batch.all());
  }

  /** Among the indexes may be those of single jobs that have been deleted. */
  public RoaringBitmap pick(Batch batch, RoaringBitmap among) {
    RoaringBitmap kept = batch.holdsSingles() ? RoaringBitmap.and(among, batch.all()) : among;
    return pick(new Family.Share(batch, kept));
  }

  RoaringBitmap pick(Family.Share share) {
    return admits(share.batch())
        ? conditions.pick(jobsOf(share.batch()), share.jobs(), share.flaky())
        : new RoaringBitmap();
  }

  RoaringBitmap narrow(RoaringBitmap among) {
    return conditions.narrow(among);
  }

  long nextIndex(int least) {
    return conditions.nextIndex(least);
  }

  boolean asksForColumns(Batch batch) {
    return conditions.asksForColumns(jobsOf(batch));
  }

  /** The states of jobs that have been picked. */
  Counts count(Family.Share share) {
    StoredJobs jobs = jobsOf(share.batch());
    RoaringBitmap picked = share.jobs();
    return Counts.newBuilder()
        .setTotal(picked.getCardinality())
        .setQueued(jobs.inState("queued", picked).getCardinality())
        .setRunning(jobs.inState("running", picked).getCardinality())
        .setSucceeded(jobs.inState("succeeded", picked).getCardinality())
        .setFailed(jobs.inState("failed", picked).getCardinality())
        .setCancelled(jobs.inState("cancelled", picked).getCardinality())
        .setHeld(jobs.inState("held", picked).getCardinality())
        .setFlaky(RoaringBitmap.andCardinality(picked, share.flaky()))
        .setSkipped(jobs.inState("skipped", picked).getCardinality())
        .setWaived(jobs.inState("waived", picked).getCardinality())
        .build();
  }

  StoredJobs jobsOf(Batch batch) {
    return new StoredJobs(partition, rows, batch, false);
  }
}
