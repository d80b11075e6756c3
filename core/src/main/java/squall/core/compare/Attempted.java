package squall.core.compare;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.FailedAttempts;
import squall.api.FailedCases;
import squall.api.FailureBeforeCancel;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Outcome;
import squall.api.Retries;

/**
 * An attempt that failed, and that a retry or a cancel followed.
 *
 * @param job with that attempt for its result
 * @param hasOnlyFailures Squall 0.5.0 recorded it, and kept none of its passes
 */
record Attempted(Job job, boolean hasOnlyFailures) {
  private static final Case FAILED =
      Case.newBuilder()
          .setState(CaseState.CASE_STATE_FAILED)
          .setMessage("It failed in an attempt, and no later result has run it")
          .build();

  /** Oldest first. */
  static List<Attempted> of(Job job) {
    if (job.getAttemptsList().stream().anyMatch(Attempt::getUnlistedReports)) {
      throw new Comparison.Unsettled(
          "%s has failed more attempts than it can list, and their cases are gone. Compare with --by-job."
              .formatted(job.getId()));
    }
    List<Attempted> all = new ArrayList<>();
    for (int i = 0; i < job.getAttemptsCount() - (job.hasResult() ? 1 : 0); i++) {
      Attempt one = job.getAttempts(i);
      if (!one.hasReport() && Retries.isFailure(one, job.getSpec())) {
        all.add(old(job, one.getOutcome(), one.getExitCode(), one.getFailedCases()));
      }
    }
    FailedAttempts.withReports(job).forEach(it -> all.add(new Attempted(it, false)));
    FailureBeforeCancel last = job.getFailureBeforeCancel();
    if (job.hasFailureBeforeCancel()
        && !last.hasReport()
        && (all.isEmpty() || last.hasFailedCases())) {
      all.add(old(job, last.getOutcome(), last.getExitCode(), last.getFailedCases()));
    }
    return all;
  }

  private static Attempted old(Job job, Outcome outcome, int exitCode, FailedCases failed) {
    boolean lacksNames =
        failed.getKeysCount() > 0
            || (!failed.getWhole() && failed.getRan() + failed.getListed() > 0)
            || failed.getShownCount() > failed.getShown().getCasesCount();
    // Its worker has held a pass to them.
    if (lacksNames && job.getState() != JobState.JOB_STATE_SUCCEEDED) {
      throw new Comparison.Unsettled(
          "An attempt of %s failed more cases than Squall 0.5.0 kept the names of. Run its sweep again, or compare with --by-job."
              .formatted(job.getId()));
    }
    CaseReport.Builder report = CaseReport.newBuilder();
    failed.getNamesList().forEach(it -> report.addCases(FAILED.toBuilder().setName(it)));
    for (Case one : Iterables.concat(failed.getCasesList(), failed.getShown().getCasesList())) {
      report.addCases(one.toBuilder().mergeFrom(FAILED));
    }
    report.getCasesList().forEach(it -> CaseReports.count(report.getCountsBuilder(), it));
    Outcome known = lacksNames ? Outcome.OUTCOME_UNSPECIFIED : outcome;
    return new Attempted(FailedAttempts.as(job, known, exitCode, report.build()), true);
  }

  /** If not, any of its cases may be at fault. */
  boolean isExplained() {
    var result = job.getResult();
    return CaseReports.namesTheFailure(
        result.getReport(), result.getOutcome(), result.getExitCode());
  }
}
