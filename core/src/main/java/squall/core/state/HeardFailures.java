package squall.core.state;

import com.google.common.collect.Iterables;
import java.util.Optional;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.FailedCases;
import squall.api.FailureBeforeCancel;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.Retries;

/**
 * The failures that a partition knows of a job that has not ended. Each counts until a pass or a
 * machine's conviction answers it, so neither a skip nor a cancel may drop one.
 */
record HeardFailures(Attempts attempts, ProvisionalResults provisionals, Checkpoints checkpoints) {
  boolean inEarlierAttempts(Started job) {
    return job.failures() > 0
        || Iterables.any(
            attempts.of(job), it -> it.getFailedInDoubt() || Retries.failedBeforeRelease(it));
  }

  Optional<FailureBeforeCancel> last(Started job) {
    return provisional(job).or(() -> saved(job)).or(() -> ofAttempts(job));
  }

  private Optional<FailureBeforeCancel> provisional(Started job) {
    if (!job.hasProvisionalResult()) {
      return Optional.empty();
    }
    return Optional.of(provisionals.of(job))
        .filter(verdict -> Exits.isFailure(job, verdict))
        .map(
            verdict -> {
              FailureBeforeCancel.Builder failure =
                  failure(verdict.getOutcome(), verdict.getExitCode());
              CaseReport report = verdict.getStored().getReport();
              return report.hasFailedCases()
                  ? failure.setFailedCases(report.getFailedCases()).build()
                  : failure.build();
            });
  }

  /** The failed cases that came with its checkpoint. */
  private Optional<FailureBeforeCancel> saved(Started job) {
    if (job.checkpointSequence() == 0 || !job.checkpointWrapped()) {
      return Optional.empty();
    }
    FailedCases cases = FailedCases.getDefaultInstance();
    for (Case one : checkpoints.read(job).getFailures().getCasesList()) {
      FailedCases more = cases.toBuilder().addNames(one.getName()).build();
      if (!one.getFixture() && more.getSerializedSize() <= Limits.FAILED_CASES_BYTES) {
        cases = more;
      }
    }
    return Optional.of(failure(Outcome.OUTCOME_FAILED, 0).setFailedCases(cases).build());
  }

  private Optional<FailureBeforeCancel> ofAttempts(Started job) {
    if (!inEarlierAttempts(job)) {
      return Optional.empty();
    }
    Attempt last =
        attempts.of(job).reversed().stream()
            .filter(it -> Retries.isFailure(it, job.batch.spec()))
            .findFirst()
            .orElse(Attempt.getDefaultInstance());
    Outcome outcome =
        Retries.usesOne(last, job.batch.spec()) ? last.getOutcome() : Outcome.OUTCOME_FAILED;
    return Optional.of(failure(outcome, last.getExitCode()).build());
  }

  private static FailureBeforeCancel.Builder failure(Outcome outcome, int exitCode) {
    return FailureBeforeCancel.newBuilder().setOutcome(outcome).setExitCode(exitCode);
  }
}
