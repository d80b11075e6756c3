package squall.api;

import java.util.ArrayList;
import java.util.List;

/**
 * The reports of a job's attempts that failed and gave no result. Each is given as the job with
 * that attempt for its result, so that its cases are read like any result's.
 */
public final class FailedAttempts {
  private FailedAttempts() {}

  /** Oldest first. */
  public static List<Job> withReports(Job job) {
    List<Job> all = new ArrayList<>();
    for (Attempt one : job.getAttemptsList()) {
      if (one.hasReport() && !one.getErased()) {
        all.add(as(job, one.getOutcome(), one.getExitCode(), one.getReport()));
      }
    }
    FailureBeforeCancel last = job.getFailureBeforeCancel();
    if (last.hasReport()) {
      all.add(as(job, last.getOutcome(), last.getExitCode(), last.getReport()));
    }
    // A failure that was in doubt may have become the result.
    all.removeIf(it -> epochOf(it) == epochOf(job));
    return all;
  }

  /** Whether a job with reports has one of which no case is recorded, not even as failed. */
  public static boolean anyWithoutCases(Job job) {
    FailureBeforeCancel last = job.getFailureBeforeCancel();
    List<Attempt> failures =
        job.getAttemptsList().stream()
            .limit(Math.max(0, job.getAttemptsCount() - (job.hasResult() ? 1 : 0)))
            .filter(it -> Retries.isFailure(it, job.getSpec()))
            .toList();
    return job.getSpec().getReportsCount() > 0
        && (failures.isEmpty()
            ? job.hasFailureBeforeCancel() && !last.hasReport() && !last.hasFailedCases()
            : failures.stream().anyMatch(it -> !it.hasReport() && !it.hasFailedCases()));
  }

  /** The job, if its last attempt had ended so. */
  public static Job as(Job job, Outcome outcome, int exitCode, CaseReport report) {
    Result.Builder result =
        Result.newBuilder()
            .setOutcome(
                outcome == Outcome.OUTCOME_MACHINE_IN_DOUBT ? Outcome.OUTCOME_FAILED : outcome)
            .setExitCode(exitCode)
            .setReport(report);
    return job.toBuilder().clearAttempts().clearFailureBeforeCancel().setResult(result).build();
  }

  /** It tells a job's reports apart. */
  public static int epochOf(Job job) {
    return job.getResult().getReport().getEpoch();
  }

  /** Puts all the cases in its report with that epoch, whether a result or an attempt has it. */
  public static void setCases(Job.Builder job, int epoch, List<Case> cases) {
    if (job.getResult().hasReport() && job.getResult().getReport().getEpoch() == epoch) {
      job.getResultBuilder().getReportBuilder().clearCases().addAllCases(cases);
    } else if (job.getFailureBeforeCancel().getReport().getEpoch() == epoch) {
      job.getFailureBeforeCancelBuilder().getReportBuilder().clearCases().addAllCases(cases);
    } else {
      job.getAttemptsBuilderList().stream()
          .filter(it -> it.getReport().getEpoch() == epoch)
          .forEach(it -> it.getReportBuilder().clearCases().addAllCases(cases));
    }
  }
}
