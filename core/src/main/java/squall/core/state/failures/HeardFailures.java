package squall.core.state.failures;

import com.google.common.collect.Iterables;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.FailedCases;
import squall.api.FailureBeforeCancel;
import squall.api.Outcome;
import squall.api.Retries;
import squall.api.SavedFailures;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Verdict;
import squall.core.replay.OldFailures;
import squall.core.state.ApplyContext;
import squall.core.state.results.Exits;
import squall.core.state.running.Attempts;
import squall.core.state.running.Checkpoints;
import squall.core.state.running.Started;

/**
 * The failures that a partition knows of a job that has not ended. Each counts until a pass or a
 * machine's conviction answers it, so neither a skip nor a cancel may drop one.
 */
public record HeardFailures(
    ApplyContext now,
    Attempts attempts,
    ProvisionalResults provisionals,
    Checkpoints checkpoints,
    OwedLists owed) {
  public boolean keepsList(Started job) {
    return now.format >= 11 && job.batch.settings().shape().getReports();
  }

  /**
   * As {@link OwedLists#erase}, unless a failure under that name still counts. The list knows
   * machines only by their names, which need not be unique.
   */
  public void erase(Started job, String worker) {
    Predicate<Attempt> counts =
        it ->
            it.getWorker().equals(worker)
                && !it.getErased()
                && Retries.isFailure(it, job.batch.spec());
    if (keepsList(job) && (now.format < 12 || attempts.of(job).stream().noneMatch(counts))) {
      owed.erase(job, worker);
    }
  }

  public void record(Started job, Verdict failure, boolean countsCrash) {
    String id = new JobId(job.batch.id, job.index).toString();
    var saved = new OldFailures(id, job.batch.spec(), now).ofSave(checkpoints.failures(job));
    owed.record(job, failure, countsCrash, saved);
  }

  /** The job is about to end. A cancelled one that was not running has no verdict. */
  public void onRetire(Started job, @Nullable Verdict verdict) {
    if (!keepsList(job)) {
      return;
    }
    Outcome outcome = verdict == null ? Outcome.OUTCOME_CANCELLED : verdict.getOutcome();
    if (outcome == Outcome.OUTCOME_SUCCEEDED || !BatchIds.isSweep(job.batch.id)) {
      owed.drop(job);
    } else if (outcome == Outcome.OUTCOME_CANCELLED) {
      provisionalFailure(job).ifPresent(failure -> record(job, failure, true));
    }
  }

  public boolean inEarlierAttempts(Started job) {
    return job.failures() > 0
        || (keepsList(job) && owed.showsFailure(job.batch.id, job.index))
        || Iterables.any(
            attempts.of(job),
            it ->
                it.getFailedInDoubt()
                    || (now.format >= 12 && it.getFailedUnheard())
                    || Retries.failedBeforeRelease(it)
                    || (now.format >= 10 && Retries.failedBeforeExcuse(it, job.batch.spec())));
  }

  public Optional<FailureBeforeCancel> last(Started job) {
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

  private Optional<Verdict> provisionalFailure(Started job) {
    return job.hasProvisionalResult()
        ? Optional.of(provisionals.of(job)).filter(verdict -> Exits.isFailure(job, verdict))
        : Optional.empty();
  }

  private Optional<FailureBeforeCancel> provisional(Started job) {
    return provisionalFailure(job)
        .map(
            verdict -> {
              FailureBeforeCancel.Builder failure =
                  failure(verdict.getOutcome(), verdict.getExitCode());
              if (keepsList(job)) {
                failure.setReport(Exits.reportOfAttempt(job, verdict));
              }
              CaseReport report = verdict.getStored().getReport();
              return report.hasFailedCases()
                  ? failure.setFailedCases(report.getFailedCases()).build()
                  : failure.build();
            });
  }

  /** The failed cases that a worker of 0.5.0 sent with its checkpoint. */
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
