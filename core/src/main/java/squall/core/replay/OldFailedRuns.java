package squall.core.replay;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import squall.api.FailedCases;
import squall.core.model.JobId;
import squall.core.proto.Ended;
import squall.core.query.ObjectReads;
import squall.core.query.Owed;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.results.Exits;
import squall.core.state.running.Started;

/** The failures of a job's other runs, by which entries of formats up to 10 decide. */
public final class OldFailedRuns {
  private OldFailedRuns() {}

  public static Map<String, FailedCases> of(PartitionView state, Started job) {
    if (!job.batch.settings().shape().getReports()) {
      return Map.of();
    }

    List<Batch> failed =
        Owed.sameTests(state, job.batch, job.index, state.failedAt(job.batch, job.index));
    Map<String, FailedCases> runs = new LinkedHashMap<>();
    for (Batch other : failed) {
      Ended record = state.record(other.id, job.index);
      if (record != null && !Owed.isWaived(other, job.index, failed)) {
        String id = new JobId(other.id, job.index).toString();
        runs.put(
            id,
            record.hasFailureBeforeCancel()
                ? record.getFailureBeforeCancel().getFailedCases()
                : ObjectReads.stored(state, other.id, record).getReport().getFailedCases());
        record.getEarlierList().stream()
            .filter(
                it ->
                    it.hasFailedCases() && Exits.isFailure(it, other.spec(), state.now().format()))
            .forEach(it -> runs.put(id + " epoch " + it.getEpoch(), it.getFailedCases()));
      }
    }
    return Collections.unmodifiableMap(runs);
  }
}
