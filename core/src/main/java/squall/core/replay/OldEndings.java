package squall.core.replay;

import java.util.List;
import squall.api.Attempt;
import squall.api.JobSpec;
import squall.api.Outcome;
import squall.core.command.AtMostOnce;
import squall.core.command.CaseVerdicts;
import squall.core.command.Endings;
import squall.core.command.Results;
import squall.core.command.Reviews;
import squall.core.model.MachineIds;
import squall.core.proto.OldFinish;
import squall.core.proto.Ruling;
import squall.core.proto.Verdict;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.PartitionView;
import squall.core.state.State;
import squall.core.state.results.Exits;
import squall.core.state.running.Started;
import squall.core.state.sweep.FailureLimits;

/**
 * Ends attempts for the entries of formats up to 10, which are only replayed. What they did was
 * acknowledged, so nothing here may change. {@link Endings} has today's rules.
 */
public final class OldEndings {
  public static final int LAST_FORMAT = 10;

  private static final long FIRST_PAUSE_MS = 1_000;
  private static final long LONGEST_PAUSE_MS = 60_000;
  private static final long SUSPECTS_PAUSE_MS = 10_000;
  private static final int MOST_SHUTDOWNS_BY_CHANCE = 10;

  private final PartitionView view;
  private final ApplyContext now;
  private final JobTransitions transitions;
  private final FailureLimits failureLimits;
  private final AtMostOnce atMostOnce;
  private final Reviews reviews;
  private final Results results;
  private final Endings endings;

  public OldEndings(State state, Reviews reviews, Endings endings) {
    this.reviews = reviews;
    this.endings = endings;
    view = new PartitionView(state);
    now = state.now;
    transitions = state.transitions;
    failureLimits = state.failureLimits;
    atMostOnce = new AtMostOnce(transitions, now);
    results = new Results(state);
  }

  /** For a report that has passed the fence. */
  public Ruling finish(Started job, OldFinish finish) {
    Verdict result = finish.hasForReview() ? finish.getForReview() : finish.getVerdict();
    if (now.format() >= 10 && Results.isPassWithoutFiles(job, result)) {
      return voidPass(job, finish);
    }
    if (finish.getProvisional()) {
      Verdict kept = finish.getVerdict();
      transitions.noteRan(job, kept.getRanMs());
      reviews.onProvisional(job, kept);
      return Ruling.RULING_ACCEPTED;
    }
    if (job.batch.spec().getAtMostOnce() && isRelease(finish.getVerdict())) {
      atMostOnce.onRelease(job, finish.getVerdict(), finish.hasForReview() ? result : null);
      transitions.requeue(job, endings.reported(job, finish.getVerdict()), 0);
      return Ruling.RULING_ACCEPTED;
    }
    Verdict verdict = judge(job, AtMostOnce.limit(job, finish.getVerdict()));
    boolean inDoubt = verdict.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT;
    if (finish.hasForReview() && inDoubt) {
      reviews.onFailure(job, machine(job, finish), finish.getForReview());
    } else if (finish.hasForReview()) {
      reviews.onPass(job, machine(job, finish), finish.getForReview());
    } else if (inDoubt || Exits.isExcused(job, verdict)) {
      reviews.voidAttempt(job);
    } else if (!isRelease(verdict)) {
      reviews.onComplete(job, verdict);
    }
    reviews.settle(job);
    if (finish.getErased()) {
      reviews.erase(job, machine(job, finish));
      transitions.requeue(job, endings.reported(job, verdict).setErased(true), 0);
      return Ruling.RULING_ACCEPTED;
    }
    if (now.format() >= 4 && finish.getShutDown() && !job.progressed()) {
      requeueAfterShutdown(job, endings.reported(job, verdict).setShutDown(true));
      return Ruling.RULING_ACCEPTED;
    }
    if (now.format() >= 4 && hasRun(job, verdict)) {
      transitions.setStrikes(job, 0);
    }
    if (now.format() >= 4 && isFailureInDoubt(job.batch.spec(), finish)) {
      Attempt.Builder failure =
          Endings.withFailedCases(endings.reported(job, verdict), finish.getForReview());
      transitions.requeue(job, failure.setFailedInDoubt(true), 0);
    } else if (isRelease(verdict) && verdict.getSliced() && job.batch.sliceMs() != 0) {
      transitions.endSlice(job, endings.reported(job, verdict));
    } else if (isRelease(verdict)) {
      transitions.requeue(job, endings.reported(job, verdict), 0);
    } else if (chargeRetry(job, verdict)) {
      Attempt.Builder failure = endings.reported(job, verdict);
      transitions.requeue(
          job, now.format() >= 4 ? Endings.withOffset(failure, verdict) : failure, pauseMs(job));
    } else {
      transitions.finish(job, verdict);
      if (verdict.getOutcome() != Outcome.OUTCOME_SUCCEEDED) {
        failureLimits.enforce(job.batch);
      }
    }
    return Ruling.RULING_ACCEPTED;
  }

  private Verdict judge(Started job, Verdict told) {
    Verdict kept = now.format() < 10 || isRelease(told) ? told : results.withKeptFailure(job, told);
    return CaseVerdicts.judge(
        view,
        job,
        now.format() < 5 && Exits.skipped(job, kept)
            ? kept.toBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED).build()
            : results.withSkip(job, kept));
  }

  private Ruling voidPass(Started job, OldFinish pass) {
    reviews.voidAttempt(job);
    if (pass.getProvisional()) {
      return Ruling.RULING_ACCEPTED;
    }
    var _ = finish(job, pass.toBuilder().clearForReview().setVerdict(Results.voidPass()).build());
    return Ruling.RULING_STALE;
  }

  private static String machine(Started job, OldFinish release) {
    return MachineIds.of(job.worker(), release.getInstance());
  }

  private void requeueAfterShutdown(Started job, Attempt.Builder attempt) {
    long tookMs = attempt.getEndedMs() - job.startedWallMs();
    List<Attempt> gone =
        transitions.earlierAttempts(job).stream()
            .filter(it -> it.getShutDown() || it.getOutcome() == Outcome.OUTCOME_LOST)
            .toList();
    boolean isLoss =
        job.losses() == 0
            || gone.size() >= MOST_SHUTDOWNS_BY_CHANCE
            || (!gone.isEmpty() && isAlike(gone.getLast(), tookMs));
    transitions.setStrikes(job, isLoss ? job.losses() + 1 : 0);
    transitions.requeue(job, attempt, job.isSuspect() ? SUSPECTS_PAUSE_MS : 0);
  }

  private static boolean isAlike(Attempt last, long tookMs) {
    long lastMs = last.getEndedMs() - last.getStartedMs();
    return last.getShutDown() && Math.abs(tookMs - lastMs) <= Math.max(5_000, lastMs / 10);
  }

  private static boolean hasRun(Started job, Verdict verdict) {
    return verdict.getOutcome() == Outcome.OUTCOME_RELEASED
        && job.confirmed()
        && !verdict.getUnstarted();
  }

  /** A pass elsewhere does not show that the machine was at fault: a flaky job passes too. */
  private static boolean isFailureInDoubt(JobSpec spec, OldFinish finish) {
    Verdict verdict = finish.getVerdict();
    int code = verdict.getExitCode();
    boolean harmless =
        code == 0 || spec.getSkipOnList().contains(code) || spec.getRetryOnList().contains(code);
    return verdict.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT
        && (finish.hasForReview() || !(finish.getExited() && harmless));
  }

  public void expire(Started job) {
    if (!job.progressed() && (job.confirmed() || !startsOnlyAfterARenewal(job))) {
      transitions.setStrikes(job, job.losses() + 1);
    }
    String detail = endings.describeLoss(job);
    atMostOnce.onLoss(job, AtMostOnce.MACHINE_LOST);
    reviews.settle(job);
    transitions.requeue(job, job.attempt().setOutcome(Outcome.OUTCOME_LOST).setDetail(detail), 0);
  }

  private boolean startsOnlyAfterARenewal(Started job) {
    return job.isSuspect()
        || (now.format() >= 4
            && transitions.earlierAttempts(job).stream()
                .filter(it -> it.getOutcome() == Outcome.OUTCOME_LOST)
                .anyMatch(it -> it.getWorker().equals(job.worker())));
  }

  public static boolean isRelease(Verdict verdict) {
    return verdict.getOutcome() == Outcome.OUTCOME_RELEASED
        || verdict.getOutcome() == Outcome.OUTCOME_SETUP_FAILED
        || verdict.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT;
  }

  /** Uses up a retry, if the attempt failed and the job has one. */
  private boolean chargeRetry(Started job, Verdict verdict) {
    Outcome outcome = verdict.getOutcome();
    if (outcome == Outcome.OUTCOME_SUCCEEDED || outcome == Outcome.OUTCOME_KILLS_MACHINES) {
      return false;
    }
    if (Exits.isExcused(job, verdict)) {
      transitions.countRetry(job, true);
      return true;
    }
    if (job.failures() < job.batch.spec().getRetries()) {
      transitions.countRetry(job, false);
      return true;
    }
    return false;
  }

  /** Doubles with each try, and differs between jobs so that they do not all return at once. */
  private static long pauseMs(Started job) {
    int doublings = Math.min(16, job.failures() + job.excuses() - 1);
    long pauseMs = Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS << doublings);
    return pauseMs - pauseMs * Math.floorMod(job.batch.id / 4_096 * 7 + job.index * 13L, 32) / 128;
  }
}
