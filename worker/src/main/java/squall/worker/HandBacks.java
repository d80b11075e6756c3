package squall.worker;

import static java.util.Objects.requireNonNull;

import squall.worker.LeaseState.Copy;
import squall.worker.LeaseState.Course;

/**
 * Asks running jobs to save and make way. A job that was asked is stopped at its next save, however
 * late that comes, and its lease is released after that checkpoint.
 */
final class HandBacks {
  /** A job that needs just its save time must not lose the save to the time that it took to ask. */
  private static final long LATE_MS = 1_000;

  private final Scheduler scheduler;

  HandBacks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Stops a job once it has saved, or else when its save time is over. */
  void require(HeldLease claim, HandBackReason why) {
    if (!claim.isStaying()) {
      return;
    }
    Runner.Run run = requireNonNull(claim.run());
    long leftMs = saveTimeLeftMs(claim);
    if (!(leftMs > 0 && run.wasToldToSave()) && run.askToSave()) {
      leftMs = claim.saveTimeMs + LATE_MS;
    }
    if (leftMs > 0) {
      claim.onMustGo(why);
      scheduler.schedule(leftMs, claim::interrupt);
    } else {
      claim.interrupt(why);
    }
  }

  /** The same, but what is left of the job at the end of its save time gets no grace period. */
  void requirePromptly(HeldLease claim, HandBackReason why) {
    require(claim, why);
    scheduler.schedule(
        claim.saveTimeMs + LATE_MS,
        () -> {
          if (claim.isStopped() && claim.copy() instanceof Copy.Running(Runner.Run run)) {
            run.kill();
          }
        });
  }

  /**
   * Stops a job only if it saves. Returns false if it cannot be asked just now.
   *
   * @param onKeptRunning told if it still runs when its save time is over
   */
  boolean request(HeldLease claim, HandBackReason why, Runnable onKeptRunning) {
    long waitMs = claim.saveTimeMs + LATE_MS;
    if (!claim.isStaying()
        || saveTimeLeftMs(claim) > 0
        || !requireNonNull(claim.run()).askToSaveOrRunOn(waitMs)) {
      return false;
    }
    claim.onAskedToSave(why, scheduler.nowMs() + waitMs);
    scheduler.schedule(
        waitMs,
        () -> {
          if (claim.isStaying()) {
            onKeptRunning.run();
          }
        });
    return true;
  }

  private long saveTimeLeftMs(HeldLease claim) {
    return claim.course() instanceof Course.AskedToSave asked
        ? asked.dueAtMs() - scheduler.nowMs()
        : 0;
  }
}
