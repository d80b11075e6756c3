package squall.core.command;

import com.google.protobuf.ByteString;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Outcome;
import squall.core.proto.Verdict;
import squall.core.query.JobViews;
import squall.core.state.Started;

/** Holds a result to its job's reports, whichever worker sent it and by whichever call. */
final class CaseVerdicts {
  private static final ByteString NOTE =
      ByteString.copyFromUtf8(
          "\nsquall: the job has failed, as its worker gave no report whose cases pass.\n");

  /** No job can exit with it, so none is skipped or excused for it. */
  private static final int NO_EXIT_CODE = -1;

  private CaseVerdicts() {}

  /** For a verdict in which a skip has become a success with an exit code. That needs no report. */
  static Verdict judge(Started job, Verdict verdict) {
    if (!job.batch.settings().shape().getReports()
        || verdict.getOutcome() != Outcome.OUTCOME_SUCCEEDED) {
      return verdict;
    }
    CaseReport report = verdict.getStored().getReport();
    if (!CaseReports.fails(report)
        && (report.getCounts().getTotal() > 0 || verdict.getExitCode() != 0)) {
      return verdict;
    }
    return verdict.toBuilder()
        .setOutcome(Outcome.OUTCOME_FAILED)
        .setExitCode(NO_EXIT_CODE)
        .clearDeflated()
        .setOutput(JobViews.output(verdict).concat(NOTE))
        .build();
  }
}
