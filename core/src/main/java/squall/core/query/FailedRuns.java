package squall.core.query;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import squall.api.FailedCases;
import squall.api.Retries;
import squall.core.filter.Fold;
import squall.core.model.JobId;
import squall.core.model.Parameters;
import squall.core.proto.Ended;
import squall.core.state.Batch;
import squall.core.state.PartitionView;
import squall.core.state.Started;

/** The failures that a pass of a job with reports would clear, as {@link Fold} counts them. */
public final class FailedRuns {
  private FailedRuns() {}

  /** As in a lease. */
  public static Map<String, FailedCases> of(PartitionView state, Started job) {
    if (!job.batch.settings().shape().getReports()) {
      return Map.of();
    }
    Map<String, FailedCases> runs = new LinkedHashMap<>();
    for (Batch other : state.failedAt(job.batch, job.index)) {
      Ended record = state.record(other.id, job.index);
      if (record != null
          && !other.waived().contains(job.index)
          && Fold.haveSameInputs(other.spec(), job.batch.spec())
          && params(state, other, job.index).equals(params(state, job.batch, job.index))) {
        String id = new JobId(other.id, job.index).toString();
        runs.put(id, ObjectReads.stored(state, other.id, record).getReport().getFailedCases());
        record.getEarlierList().stream()
            .filter(it -> it.hasFailedCases() && Retries.isFailure(it, other.spec()))
            .forEach(it -> runs.put(id + " epoch " + it.getEpoch(), it.getFailedCases()));
      }
    }
    return Collections.unmodifiableMap(runs);
  }

  private static Map<String, String> params(PartitionView state, Batch sweep, int index) {
    return Parameters.of(sweep.header().getSweep(), index, state.row(sweep, index));
  }
}
