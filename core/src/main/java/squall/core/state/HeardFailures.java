package squall.core.state;

import com.google.common.collect.Iterables;
import java.util.Optional;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.FailedCases;
import squall.api.FailureBeforeCancel;
import squall.api.Outcome;
import squall.api.Retries;
import squall.api.SavedFailures;

/**
 * The failures that a partition knows of a job that has not ended. Each counts until a pass or a
 * machine's conviction answers it, so neither a skip nor a cancel may drop one.
 */
record HeardFailures(
    ApplyContext now, Attempts attempts, ProvisionalResults provisionals, Checkpoints checkpoints) {
  boolean inEarlierAttempts(Started job) {
    return job.failures() > 0
        || Iterables.any(
            attempts.of(job),
            it ->
                it.getFailedInDoubt()
                    || Retries.failedBeforeRelease(it)
                    || (now.format >= 10 && Retries.failedBeforeExcuse(it, job.batch.spec())));
  }

  Optional<FailureBeforeCancel> last(Started job) {
    Optional<FailureBeforeCancel> saved = saved(job);
    return provisional(job)
        .map(
            end ->
                end.hasFailedCases() || saved.isEmpty()
                    ? end
                    : end.toBuilder().setFailedCases(saved.get().getFailedCases()).build())
        .or(() -> saved)
        .or(() -> ofAttempts(job));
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
    SavedFailures saved = checkpoints.read(job).getFailures();
    return CaseReports.hasOwnFailure(saved)
        ? Optional.of(failure(Outcome.OUTCOME_FAILED, 0).setFailedCases(owed(saved)).build())
        : Optional.empty();
  }

  /** What a rerun must pass. Those that had no room for their names go by their keys. */
  private static FailedCases owed(SavedFailures saved) {
    FailedCases.Builder owed = FailedCases.newBuilder();
    for (int i = 0; i < saved.getKeysCount(); i++) {
      if (!CaseReports.isFailure(saved.getKeys(i))) {
        continue;
      }
      if (i >= saved.getCasesCount()) {
        owed.getShownBuilder().addKeys(saved.getKeys(i));
      } else if (saved.getCases(i).getFixture()) {
        owed.addCases(standIn(saved.getCases(i)));
      } else {
        owed.addNames(saved.getCases(i).getName());
      }
    }
    return owed.build();
  }

  /** If nothing tells which cases it stands for, any skip may be one of them. */
  private static Case.Builder standIn(Case failed) {
    Case.Builder brief = failed.toBuilder().clearMessage();
    return failed.hasScope() && failed.getScope().isEmpty() ? brief.setMostSkipped(0) : brief;
  }

  private Optional<FailureBeforeCancel> ofAttempts(Started job) {
    if (!inEarlierAttempts(job)) {
      return Optional.empty();
    }
    return Retries.lastFailure(attempts.of(job), job.batch.spec())
        .or(() -> Optional.of(failure(Outcome.OUTCOME_FAILED, 0).build()));
  }

  private static FailureBeforeCancel.Builder failure(Outcome outcome, int exitCode) {
    return FailureBeforeCancel.newBuilder().setOutcome(outcome).setExitCode(exitCode);
  }
}
