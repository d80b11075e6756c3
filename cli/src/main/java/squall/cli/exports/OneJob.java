package squall.cli.exports;

import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Columns;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.core.filter.Conditions;
import squall.core.filter.JobSet;

/** A job, as a filter sees it. */
public record OneJob(Job job, RoaringBitmap all) implements JobSet {
  public OneJob(Job job) {
    this(job, RoaringBitmap.bitmapOf(job.getIndex()));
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
    return Columns.lookUp(job.getParamsMap(), name) != null;
  }

  @Override
  public Map<String, String> overrides() {
    return job.getParamsMap();
  }

  @Override
  public RoaringBitmap withValue(String column, String value, RoaringBitmap among) {
    return itIf(value.equals(Columns.lookUp(job.getParamsMap(), column)), among);
  }

  /** Each state has a count of the same name. */
  @Override
  public RoaringBitmap inState(String state, RoaringBitmap among) {
    Object count = JobCounts.of(job).getField(Counts.getDescriptor().findFieldByName(state));
    return itIf(count.equals(1L), among);
  }

  private RoaringBitmap itIf(boolean holds, RoaringBitmap among) {
    return holds ? RoaringBitmap.and(all, among) : new RoaringBitmap();
  }
}
