package squall.core.state.results;

import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.JobSpec;
import squall.api.Outcome;
import squall.api.Retries;
import squall.core.proto.Verdict;
import squall.core.state.running.Started;

/** What a job's settings make of the way in which its command ended. */
public final class Exits {
  private static final int DEFAULT_EXCUSES = 10;

  private Exits() {}

  /** Only a job's own exit can skip it: not a timeout, whatever code that left. */
  public static boolean skipped(Started job, Verdict verdict) {
    return verdict.getOutcome() == Outcome.OUTCOME_FAILED
        && job.batch.spec().getSkipOnList().contains(verdict.getExitCode());
  }

  public static boolean passed(Started job, Verdict verdict) {
    return verdict.getOutcome() == Outcome.OUTCOME_SUCCEEDED || skipped(job, verdict);
  }

  public static boolean testedNothing(Verdict verdict) {
    return CaseReports.testedNothing(verdict.getExitCode(), verdict.getStored().getReport());
  }

  /** What is kept of the report of a failure that is no result. It has an epoch in any case. */
  public static CaseReport reportOfAttempt(Started job, Verdict failure) {
    CaseReport.Builder report = failure.getStored().getReport().toBuilder();
    if (report.hasList()) {
      report.clearCases();
    }
    report.getCasesBuilderList().forEach(Case.Builder::clearDetail);
    int epoch = report.getEpoch() == 0 ? job.epoch() : report.getEpoch();
    return report.clearFailedCases().clearHeldTo().clearTrail().setEpoch(epoch).build();
  }

  public static boolean isExcused(Started job, Verdict verdict) {
    return isExcused(job.batch.spec(), job.excuses(), verdict);
  }

  /** For a job that has been excused so many times. */
  public static boolean isExcused(JobSpec spec, int excused, Verdict verdict) {
    if (verdict.getOutcome() != Outcome.OUTCOME_FAILED) {
      return false;
    }
    int excuses = spec.getRetryOnLimit() == 0 ? DEFAULT_EXCUSES : spec.getRetryOnLimit();
    return spec.getRetryOnList().contains(verdict.getExitCode()) && excused < excuses;
  }

  /** Whether it would use a retry or fail the job, if it were recorded. */
  public static boolean isFailure(Started job, Verdict verdict) {
    return !passed(job, verdict) && !isExcused(job, verdict);
  }

  /** As {@link Retries#isFailure}, for an entry of some format. */
  public static boolean isFailure(Attempt attempt, JobSpec spec, int format) {
    return Retries.isFailure(attempt, spec)
        && (format >= 10 || !Retries.failedBeforeExcuse(attempt, spec));
  }
}
