package squall.cli.exports;

import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Columns;
import squall.api.Counts;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Retries;
import squall.core.filter.Conditions;
import squall.core.filter.Fold;
import squall.core.filter.JobSet;
import squall.core.filter.Scopes;

/**
 * A job, as a filter sees it.
 *
 * @param columns its sweep's, for which it has no parameters if its row was lost
 */
public record OneJob(Job job, RoaringBitmap all, List<String> columns) implements JobSet {
  public OneJob(Job job) {
    this(job, List.of());
  }

  OneJob(Job job, List<String> columns) {
    this(job, RoaringBitmap.bitmapOf(job.getIndex()), columns);
  }

  public boolean passes(Conditions conditions) {
    return !conditions.pick(this, all, itIf(job.getFlaky(), all)).isEmpty();
  }

  @Override
  public JobSpec spec() {
    return job.getSpec();
  }

  @Override
  public boolean hasColumn(String name) {
    return Columns.lookUp(job.getParamsMap(), name) != null
        || columns.stream().anyMatch(name::equalsIgnoreCase);
  }

  @Override
  public Map<String, String> overrides() {
    return job.getParamsMap();
  }

  @Override
  public RoaringBitmap withValue(String column, String value, RoaringBitmap among) {
    return itIf(value.equals(Columns.lookUp(job.getParamsMap(), column)), among);
  }

  @Override
  public RoaringBitmap perhapsWithValue(String column, String value, RoaringBitmap among) {
    return Columns.lookUp(job.getParamsMap(), column) == null
        ? inState("cancelled", among)
        : withValue(column, value, among);
  }

  @Override
  public RoaringBitmap lost(RoaringBitmap among) {
    return itIf(job.getCancelReason().equals(Fold.LOST), among);
  }

  @Override
  public RoaringBitmap cancelledAfterFailure(RoaringBitmap among) {
    // An export of 0.4.0 has only the attempts.
    return itIf(
        job.hasFailureBeforeCancel()
            || (job.getState() == JobState.JOB_STATE_CANCELLED
                && Retries.lastFailure(job.getAttemptsList(), job.getSpec()).isPresent()),
        among);
  }

  @Override
  public String sweep() {
    return Ids.sweepOf(job.getId());
  }

  @Override
  public RoaringBitmap failedAfter(String newer, RoaringBitmap among) {
    return itIf(
        job.getResult().getFailedAfterList().contains(newer)
            || job.getFailureBeforeCancel().getFailedAfterList().contains(newer),
        among);
  }

  /** All states but two have a count of the same name. */
  @Override
  public RoaringBitmap inState(String state, RoaringBitmap among) {
    if (state.equals(Scopes.FINALLY_FAILED)) {
      return itIf(job.getResult().getFinallyFailed(), among);
    }
    if (state.equals(Scopes.IN_DOUBT)) {
      return itIf(job.getInDoubt(), among);
    }
    Object count = JobCounts.of(job).getField(Counts.getDescriptor().findFieldByName(state));
    return itIf(count.equals(1L), among);
  }

  private RoaringBitmap itIf(boolean holds, RoaringBitmap among) {
    return holds ? RoaringBitmap.and(all, among) : new RoaringBitmap();
  }
}
