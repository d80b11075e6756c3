package squall.core.query;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;
import squall.api.CaseReport;
import squall.api.FailedCases;
import squall.core.filter.Fold;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.model.Materials;
import squall.core.model.Parameters;
import squall.core.proto.Ended;
import squall.core.state.Batch;
import squall.core.state.Exits;
import squall.core.state.PartitionView;
import squall.core.state.Started;

/** The failures that a pass of a job with reports would clear, as {@link Fold} counts them. */
public final class FailedRuns {
  private FailedRuns() {}

  /** As their workers listed them. Commands decide by this, so it must replay unchanged. */
  public static Map<String, FailedCases> of(PartitionView state, Started job) {
    return gather(state, job, CaseReport::getFailedCases);
  }

  static Map<String, FailedCases> forLease(PartitionView state, Started job) {
    return gather(state, job, OldReports::owed);
  }

  private static Map<String, FailedCases> gather(
      PartitionView state, Started job, Function<CaseReport, FailedCases> owed) {
    if (!job.batch.settings().shape().getReports()) {
      return Map.of();
    }

    List<Batch> failed =
        state.failedAt(job.batch, job.index).stream()
            .filter(other -> Materials.of(other.spec()).equals(Materials.of(job.batch.spec())))
            .filter(
                other ->
                    params(state, other, job.index).equals(params(state, job.batch, job.index)))
            .toList();
    Map<String, FailedCases> runs = new LinkedHashMap<>();
    for (Batch other : failed) {
      Ended record = state.record(other.id, job.index);
      if (record != null && !isWaived(other, job.index, failed)) {
        String id = new JobId(other.id, job.index).toString();
        runs.put(
            id,
            record.hasFailureBeforeCancel()
                ? record.getFailureBeforeCancel().getFailedCases()
                : owed.apply(ObjectReads.stored(state, other.id, record).getReport()));
        record.getEarlierList().stream()
            .filter(
                it ->
                    it.hasFailedCases() && Exits.isFailure(it, other.spec(), state.now().format()))
            .forEach(it -> runs.put(id + " epoch " + it.getEpoch(), it.getFailedCases()));
      }
    }
    return Collections.unmodifiableMap(runs);
  }

  /** A cancelled run has no waiver of its own, so that of a later failure covers it. */
  private static boolean isWaived(Batch run, int index, List<Batch> failed) {
    return !run.failed().contains(index)
        ? failed.stream().anyMatch(it -> it.waived().contains(index) && isLater(it, run, index))
        : run.waived().contains(index);
  }

  private static boolean isLater(Batch one, Batch other, int index) {
    return one.id < other.id ? failedAfter(one, other, index) : !failedAfter(other, one, index);
  }

  private static boolean failedAfter(Batch older, Batch newer, int index) {
    RoaringBitmap jobs = older.failedAfter().get(BatchIds.sweepText(newer.id));
    return jobs != null && jobs.contains(index);
  }

  private static Map<String, String> params(PartitionView state, Batch sweep, int index) {
    return Parameters.of(sweep.header().getSweep(), index, state.row(sweep, index));
  }
}
