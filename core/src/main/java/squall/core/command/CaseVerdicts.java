package squall.core.command;

import com.google.protobuf.ByteString;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Outcome;
import squall.core.proto.Verdict;
import squall.core.query.FailedRuns;
import squall.core.query.JobViews;
import squall.core.state.PartitionView;
import squall.core.state.Started;

/** Holds a result to its job's reports, whichever worker sent it and by whichever call. */
final class CaseVerdicts {
  /** No job can exit with it, so none is skipped or excused for it. */
  private static final int NO_EXIT_CODE = -1;

  private CaseVerdicts() {}

  /** For a verdict in which a skip has become a success with an exit code. That needs no report. */
  static Verdict judge(PartitionView state, Started job, Verdict verdict) {
    if (!job.batch.settings().shape().getReports()
        || verdict.getOutcome() != Outcome.OUTCOME_SUCCEEDED) {
      return verdict;
    }
    CaseReport report = verdict.getStored().getReport();
    boolean skipped = verdict.getExitCode() != 0;
    if (CaseReports.fails(report) || (report.getCounts().getTotal() == 0 && !skipped)) {
      return failed(verdict, "its worker gave no report whose cases pass");
    }
    // Only the worker has all the cases, and it knows of no run that failed after its grant.
    for (var run : FailedRuns.of(state, job).entrySet()) {
      if (!skipped
          && run.getValue().getSerializedSize() > 0
          && !report.getHeldToList().contains(run.getKey())) {
        return failed(
            verdict, "the same test failed meanwhile in " + run.getKey() + ", and that stands");
      }
    }
    return verdict;
  }

  private static Verdict failed(Verdict verdict, String why) {
    ByteString note = ByteString.copyFromUtf8("\nsquall: the job has failed, as " + why + ".\n");
    return verdict.toBuilder()
        .setOutcome(Outcome.OUTCOME_FAILED)
        .setExitCode(NO_EXIT_CODE)
        .clearDeflated()
        .setOutput(JobViews.output(verdict).concat(note))
        .build();
  }
}
