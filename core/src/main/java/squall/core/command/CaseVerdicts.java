package squall.core.command;

import com.google.protobuf.ByteString;
import java.util.List;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Crashes;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCases;
import squall.core.proto.Verdict;
import squall.core.query.JobViews;
import squall.core.query.Owed;
import squall.core.replay.OldFailedRuns;
import squall.core.state.PartitionView;
import squall.core.state.failures.OwedLists;
import squall.core.state.running.Started;

/** Holds a result to its job's reports, whichever worker sent it and by whichever call. */
public final class CaseVerdicts {
  private CaseVerdicts() {}

  /** For a verdict in which a skip has become a success with an exit code. That needs no report. */
  public static Verdict judge(PartitionView state, Started job, Verdict verdict) {
    if (!job.batch.settings().shape().getReports()
        || verdict.getOutcome() != Outcome.OUTCOME_SUCCEEDED) {
      return verdict;
    }
    CaseReport report = verdict.getStored().getReport();
    boolean skipped = verdict.getExitCode() != 0;
    if (CaseReports.fails(report) || (report.getCounts().getTotal() == 0 && !skipped)) {
      return failed(verdict, "its worker gave no report whose cases pass");
    }
    String why =
        state.now().format() < 11
            ? whyNotHeldInOldFormat(state, job, report, skipped)
            : whyStillOwed(state, job, report, skipped);
    return why.isEmpty() ? verdict : failed(verdict, why);
  }

  /**
   * Only the worker has all the cases, so this checks that it has judged them by the whole list.
   */
  private static String whyStillOwed(
      PartitionView state, Started job, CaseReport report, boolean skipped) {
    List<OwedCase> own = state.owed(job.batch.id, job.index);
    if (own.contains(OwedLists.TOO_MANY)) {
      return "it has had " + OwedLists.TOO_MANY.getFailed().getName();
    }
    if (skipped) {
      own = own.stream().filter(it -> it.getRun().isEmpty()).toList();
      return own.isEmpty()
          ? ""
          : "it skipped itself, and the failure of %s stands"
              .formatted(own.getFirst().getFailed().getName());
    }
    OwedCases owed = Owed.of(state, job);
    if (report.getSkippedAfterCrash()
        && owed.getCasesList().stream().anyMatch(OwedCase::getForbidsSkips)) {
      return "it skipped cases after a crash. If they are always skipped, name them with"
          + " --may-skip";
    }
    return owed.getRunsList().stream()
        .filter(run -> !report.getHeldToList().contains(run) && !Owed.isLate(run))
        .map(run -> failedMeanwhile(run.replaceFirst(" .*", "")))
        .findFirst()
        .orElse("");
  }

  private static String whyNotHeldInOldFormat(
      PartitionView state, Started job, CaseReport report, boolean skipped) {
    for (var run : OldFailedRuns.of(state, job).entrySet()) {
      if (!skipped
          && run.getValue().getSerializedSize() > 0
          && !report.getHeldToList().contains(run.getKey())) {
        return failedMeanwhile(run.getKey());
      }
    }
    return "";
  }

  private static String failedMeanwhile(String run) {
    return "the same test failed meanwhile in " + run + ", and that stands";
  }

  private static Verdict failed(Verdict verdict, String why) {
    ByteString note = ByteString.copyFromUtf8("\nsquall: the job has failed, as " + why + ".\n");
    return verdict.toBuilder()
        .setOutcome(Outcome.OUTCOME_FAILED)
        .setExitCode(Crashes.NO_EXIT_CODE)
        .clearDeflated()
        .setOutput(JobViews.output(verdict).concat(note))
        .build();
  }
}
