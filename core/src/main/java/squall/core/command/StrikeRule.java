package squall.core.command;

import java.util.List;
import java.util.Optional;
import squall.api.Attempt;
import squall.api.Outcome;
import squall.api.RunTime;
import squall.api.Strikes;
import squall.core.command.Transition.Count;
import squall.core.proto.Verdict;

/** Says which endings are {@link Strikes}. See journal/attempt-life.md. */
final class StrikeRule {
  /** A job that cuts off or stalls every machine must end too, which it then does after 30. */
  private static final int MOST_OUTLIVED = 24;

  /** What an ending says against the job. */
  private enum Evidence {
    /** The job cannot have caused it. */
    NONE,
    /** It may have, but a sound job on a troubled fleet meets just this. It begins a new count. */
    CHANCE,
    /** It is what a job that causes it would meet. */
    AGAINST
  }

  private StrikeRule() {}

  static Count count(Ending ending, History job) {
    return switch (weigh(ending, job)) {
      case NONE -> new Count(speaksForIt(ending, job) ? 0 : job.strikes(), false);
      case CHANCE ->
          new Count(Strikes.areBeyondChance(job.earlier()) ? job.strikes() + 1 : 1, true);
      case AGAINST -> new Count(job.strikes() + 1, true);
    };
  }

  /**
   * Whether a loss is struck off once its worker turns out to have lived through it.
   *
   * @param grants how many leases the job has had
   */
  static boolean forgivesOutlived(int grants, List<Attempt> earlier) {
    return grants <= MOST_OUTLIVED
        || earlier.stream().anyMatch(it -> it.getOutcome() != Outcome.OUTCOME_LOST)
        || earlier.stream().anyMatch(it -> !it.getStrike() && !it.getOutlived());
  }

  private static boolean speaksForIt(Ending ending, History job) {
    return job.current().progressed() || isCleared(job) || leftItsMachineWell(ending, job);
  }

  /** A machine ran it and handed it back, with no sign of harm. */
  private static boolean leftItsMachineWell(Ending ending, History job) {
    return ending instanceof Ending.Released(Verdict report)
        && job.current().renewed()
        && !report.getUnstarted()
        && !Strikes.isTrouble(report.getCause())
        && !Strikes.areBeyondChance(job.earlier());
  }

  private static Evidence weigh(Ending ending, History job) {
    boolean progressed = job.current().progressed();
    return switch (ending) {
      case Ending.Expired _ when progressed || neverStarted(job) -> Evidence.NONE;
      case Ending.Expired _ ->
          unless(isCleared(job) || (job.current().singleCalls() && wasLostHere(job)));
      case Ending.ShutDown _ when progressed -> Evidence.NONE;
      case Ending.ShutDown _ -> unless(!isAtPointOfLastShutdown(job));
      case Ending.TermToAll _ -> unless(progressed || !followsTermToAllHere(job));
      case Ending.StoppedWorker _ -> unless(progressed);
      case Ending.Troubled _ -> unless(progressed || isCleared(job) || hadTroubleOnlyHere(job));
      case Ending.Completed _,
          Ending.Aborted _,
          Ending.Released _,
          Ending.Requeued _,
          Ending.Moved _,
          Ending.Outgrew _,
          Ending.Sliced _,
          Ending.SetupFailed _,
          Ending.NoRoom _,
          Ending.Referred _,
          Ending.PassedAgain _,
          Ending.Erased _,
          Ending.TakenBack _ ->
          Evidence.NONE;
    };
  }

  private static Evidence unless(boolean chanceExplainsIt) {
    return chanceExplainsIt ? Evidence.CHANCE : Evidence.AGAINST;
  }

  /** A worker renews the lease of such a job before it starts it. */
  private static boolean neverStarted(History job) {
    return !job.current().renewed() && (job.strikes() >= Strikes.TO_SUSPECT || wasLostHere(job));
  }

  private static boolean wasLostHere(History job) {
    return job.earlier().stream()
        .anyMatch(it -> it.getOutcome() == Outcome.OUTCOME_LOST && isHere(it, job));
  }

  /** It was a suspect, but ran past its strikes, so another suspect may have run beside it. */
  private static boolean isCleared(History job) {
    return job.strikes() >= Strikes.TO_SUSPECT
        && Strikes.pastMs(job.strikes(), job.earlier(), job.current().leaseMs()).stream()
            .anyMatch(pastMs -> job.current().ranMs() >= pastMs);
  }

  /** A job that calls for a reboot meets one at the same point of each attempt. */
  private static boolean isAtPointOfLastShutdown(History job) {
    return lastStrike(job)
        .filter(Attempt::getShutDown)
        .map(last -> RunTime.of(last).ms())
        .filter(ms -> Math.abs(job.current().ranMs() - ms) <= Strikes.samePointMs(ms))
        .isPresent();
  }

  /** A real shutdown seldom meets a job on the same machine again. */
  private static boolean followsTermToAllHere(History job) {
    return lastStrike(job).filter(it -> Strikes.isTermToAll(it) && isHere(it, job)).isPresent();
  }

  /** Then that machine is the likelier cause. */
  private static boolean hadTroubleOnlyHere(History job) {
    List<Attempt> troubled = job.earlier().stream().filter(Strikes::isTrouble).toList();
    return !troubled.isEmpty() && troubled.stream().allMatch(it -> isHere(it, job));
  }

  private static boolean isHere(Attempt attempt, History job) {
    return attempt.getWorker().equals(job.current().worker());
  }

  private static Optional<Attempt> lastStrike(History job) {
    return Strikes.among(job.earlier()).reversed().stream().findFirst();
  }
}
