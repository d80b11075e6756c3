package squall.core.query;

import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobSpec;
import squall.core.filter.Fold;
import squall.core.filter.JobSet;
import squall.core.filter.Scopes;
import squall.core.model.BatchIds;
import squall.core.model.Parameters;
import squall.core.proto.Ended;
import squall.core.proto.SweepDefinition;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.running.Started;

/** A partition's batch, as a filter sees it. */
record StoredJobs(PartitionView partition, RowFilters rows, Batch batch, boolean endedOnly)
    implements JobSet {
  /** The same without its jobs that have not ended. */
  StoredJobs ended() {
    return new StoredJobs(partition, rows, batch, true);
  }

  @Override
  public RoaringBitmap all() {
    return endedOnly && !batch.hasEnded() ? batch.endedAmong(batch.all()) : batch.all();
  }

  @Override
  public JobSpec spec() {
    return batch.spec();
  }

  @Override
  public RoaringBitmap withLabels(Predicate<JobSpec> test, RoaringBitmap among) {
    if (!batch.holdsSingles()) {
      return JobSet.super.withLabels(test, among);
    }
    RoaringBitmap found = new RoaringBitmap();
    partition.singles(batch, among).stream()
        .filter(job -> test.test(job.labels()))
        .forEach(job -> found.add(job.index));
    return found;
  }

  @Override
  public boolean hasColumn(String name) {
    SweepDefinition sweep = batch.header().getSweep();
    return sweep.getColumnsList().stream().anyMatch(name::equalsIgnoreCase)
        || sweep.getProductList().stream().anyMatch(axis -> name.equalsIgnoreCase(axis.getName()))
        || sweep.getOverridesMap().keySet().stream().anyMatch(name::equalsIgnoreCase);
  }

  @Override
  public Map<String, String> overrides() {
    return batch.header().getSweep().getOverridesMap();
  }

  @Override
  public RoaringBitmap withValue(String column, String value, RoaringBitmap among) {
    return withAnyValue(column, Set.of(value), among);
  }

  @Override
  public RoaringBitmap withAnyValue(String column, Set<String> values, RoaringBitmap among) {
    return Parameters.having(
        partition.wholeHeader(batch).getSweep(),
        column,
        values,
        among,
        (place, some) -> rows.pick(batch, place, values, some, new RoaringBitmap()));
  }

  @Override
  public RoaringBitmap perhapsWithValue(String column, String value, RoaringBitmap among) {
    return Parameters.having(
        partition.wholeHeader(batch).getSweep(),
        column,
        Set.of(value),
        among,
        (place, some) -> rows.pick(batch, place, Set.of(value), some, batch.cancelledAmong(some)));
  }

  @Override
  public RoaringBitmap lost(RoaringBitmap among) {
    return partition.now().isApplyingFormatBelow(5)
        ? new RoaringBitmap()
        : RoaringBitmap.and(among, batch.cancelledFor(Fold.LOST));
  }

  @Override
  public RoaringBitmap cancelledAfterFailure(RoaringBitmap among) {
    return partition.cancelledAfterFailure(batch, among);
  }

  @Override
  public String sweep() {
    return BatchIds.sweepText(batch.id);
  }

  @Override
  public RoaringBitmap failedAfter(String newer, RoaringBitmap among) {
    RoaringBitmap jobs = batch.failedAfter().get(newer);
    return jobs == null ? new RoaringBitmap() : RoaringBitmap.and(among, jobs);
  }

  @Override
  public RoaringBitmap inState(String state, RoaringBitmap among) {
    return switch (state) {
      case "succeeded" -> RoaringBitmap.and(among, batch.succeeded());
      case "failed" -> RoaringBitmap.and(among, batch.failed());
      case "flaky" -> RoaringBitmap.and(among, batch.flaky());
      case "skipped" -> RoaringBitmap.and(among, batch.skipped());
      case "waived" -> RoaringBitmap.and(among, batch.waived());
      case Scopes.FINALLY_FAILED -> finallyFailed(among);
      case Scopes.IN_DOUBT -> RoaringBitmap.and(among, batch.inDoubt());
      case "cancelled" -> batch.cancelledAmong(among);
      case "running" -> started(among, Started::isRunning);
      case "queued" -> queued(among, false);
      case "held" -> queued(among, !partition.isHeld(batch.queue()));
      default -> new RoaringBitmap();
    };
  }

  private RoaringBitmap finallyFailed(RoaringBitmap among) {
    RoaringBitmap found = RoaringBitmap.and(among, batch.finallyFailed());
    if (batch.mayHaveOlderFinallyFailed()) {
      for (int index :
          RoaringBitmap.and(among, RoaringBitmap.or(batch.succeeded(), batch.failed()))) {
        Ended record = partition.record(batch.id, index);
        if (record != null && record.getVerdict().getFinallyFailed()) {
          found.add(index);
        }
      }
    }
    return found;
  }

  private RoaringBitmap queued(RoaringBitmap among, boolean heldOnly) {
    RoaringBitmap found = started(among, job -> !job.isRunning() && (job.held() || !heldOnly));
    batch.buckets().stream()
        .filter(bucket -> bucket.kind().held() || !heldOnly)
        .forEach(bucket -> found.or(RoaringBitmap.and(among, bucket.jobs())));
    return found;
  }

  private RoaringBitmap started(RoaringBitmap among, Predicate<Started> test) {
    RoaringBitmap found = new RoaringBitmap();
    batch.startedAmong(among).stream().filter(test).forEach(job -> found.add(job.index));
    return found;
  }
}
