package squall.core.command;

import java.util.List;
import squall.api.Attempt;
import squall.api.Limits;
import squall.api.Outcome;

/**
 * Decides whether a shutdown with no notice counts as a lost machine. A job that calls for a reboot
 * cannot be told from its neighbours, but it meets one at the same point of each attempt, and a job
 * on a churning fleet does not.
 */
final class Shutdowns {
  /** Lets a wave of shutdowns pass, which would meet the job on each machine that it fled to. */
  static final long SUSPECTS_PAUSE_MS = 10_000;

  /** Once its history holds so many machines that went, each one counts. */
  private static final int MOST_BY_CHANCE = 10;

  private Shutdowns() {}

  /** The first counts, so that a row begins with it. */
  static boolean isLoss(long tookMs, int losses, List<Attempt> earlier) {
    List<Attempt> gone =
        earlier.stream()
            .filter(it -> it.getShutDown() || it.getOutcome() == Outcome.OUTCOME_LOST)
            .toList();
    return losses == 0
        || gone.size() >= MOST_BY_CHANCE
        || (!gone.isEmpty() && isAlike(gone.getLast(), tookMs));
  }

  private static boolean isAlike(Attempt last, long tookMs) {
    long lastMs = last.getEndedMs() - last.getStartedMs();
    return last.getShutDown() && Math.abs(tookMs - lastMs) <= Limits.samePointMs(lastMs);
  }
}
