package squall.core.command;

import squall.api.Cause;
import squall.api.JobSpec;
import squall.api.Outcome;
import squall.api.Strikes;
import squall.core.command.Transition.Count;
import squall.core.proto.Verdict;
import squall.core.state.results.Exits;

/** Turns an attempt's ending and its job's history into a transition. It reads nothing else. */
final class AttemptRules {
  private static final long FIRST_PAUSE_MS = 1_000;
  private static final long LONGEST_PAUSE_MS = 60_000;

  /** Lets a wave of shutdowns pass, which would meet a suspect on each machine that it fled to. */
  private static final long SUSPECTS_PAUSE_MS = 10_000;

  private AttemptRules() {}

  static Transition next(Ending ending, History job) {
    return switch (ending) {
      case Ending.Completed(Verdict result) -> afterResult(result, job);
      case Ending.Aborted(Verdict result) -> new Transition.End(result);
      case Ending.Sliced _ when job.spec().getSliceMs() != 0 ->
          new Transition.NextSlice(StrikeRule.count(ending, job));
      case Ending.ShutDown _ -> {
        Count count = StrikeRule.count(ending, job);
        yield new Transition.Requeue(
            count, count.strikes() >= Strikes.TO_SUSPECT ? SUSPECTS_PAUSE_MS : 0);
      }
      case Ending.Requeued it when it.elsewhere() ->
          new Transition.Elsewhere(StrikeRule.count(ending, job));
      case Ending.Outgrew _ -> new Transition.Grow(StrikeRule.count(ending, job));
      case Ending.Troubled _ -> new Transition.Move(StrikeRule.count(ending, job), 0);
      case Ending.NoRoom _ -> {
        long before =
            job.earlier().stream().filter(it -> it.getCause() == Cause.CAUSE_NO_ROOM).count();
        yield new Transition.Move(StrikeRule.count(ending, job), pauseMs(before, job));
      }
      case Ending.HandBack _, Ending.Expired _, Ending.TakenBack _ ->
          new Transition.Requeue(StrikeRule.count(ending, job), 0);
    };
  }

  /**
   * Whether an attempt that gave no verdict makes a later pass flaky, and a later skip a failure.
   */
  static boolean failedInDoubt(Ending ending, JobSpec spec) {
    return ending instanceof Ending.Referred
        || (ending instanceof Ending.Troubled(Verdict report, boolean exited)
            && !(exited && isHarmless(report.getExitCode(), spec)));
  }

  private static boolean isHarmless(int exitCode, JobSpec spec) {
    return exitCode == 0
        || spec.getSkipOnList().contains(exitCode)
        || spec.getRetryOnList().contains(exitCode);
  }

  private static Transition afterResult(Verdict result, History job) {
    Outcome outcome = result.getOutcome();
    if (outcome == Outcome.OUTCOME_SUCCEEDED || outcome == Outcome.OUTCOME_KILLS_MACHINES) {
      return new Transition.End(result);
    }
    boolean excused = Exits.isExcused(job.spec(), job.excuses(), result);
    return excused || job.failures() < job.spec().getRetries()
        ? new Transition.Retry(excused, pauseMs(job.failures() + job.excuses(), job))
        : new Transition.End(result);
  }

  /** Doubles with each try, and differs between jobs so that they do not all return at once. */
  private static long pauseMs(long earlierTries, History job) {
    long doublings = Math.min(16, earlierTries);
    long pauseMs = Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS << doublings);
    return pauseMs - pauseMs * Math.floorMod(job.seed(), 32) / 128;
  }
}
