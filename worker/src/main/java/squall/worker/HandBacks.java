package squall.worker;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import squall.api.ReleaseRequest;

/**
 * Asks running jobs to save and make way. A job that was asked is stopped at its next save, however
 * late that comes, and its lease is released after that checkpoint.
 *
 * <p>Each method takes a {@code mark}, which fills in the release.
 */
final class HandBacks {
  /** A job that needs just its save time must not lose the save to the time that it took to ask. */
  private static final long LATE_MS = 1_000;

  private final Scheduler scheduler;

  HandBacks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Stops a job once it has saved, or else when its save time is over. */
  void require(HeldLease claim, Consumer<ReleaseRequest.Builder> mark) {
    if (!claim.isInterruptible() || claim.mustGo) {
      return;
    }
    claim.mustGo = true;
    claim.releaseMark = mark;
    Runner.Run run = requireNonNull(claim.run);
    boolean saving = scheduler.nowMs() < claim.saveDueAtMs && run.wasToldToSave();
    if (!saving && run.askToSave()) {
      noteAsked(claim);
    }
    if (scheduler.nowMs() < claim.saveDueAtMs) {
      scheduler.schedule(claim.saveDueAtMs - scheduler.nowMs(), claim::stopForRelease);
    } else {
      claim.stopForRelease();
    }
  }

  /** The same, but what is left of the job at the end of its save time gets no grace period. */
  void requirePromptly(HeldLease claim, Consumer<ReleaseRequest.Builder> mark) {
    require(claim, mark);
    scheduler.schedule(
        claim.saveTimeMs + LATE_MS,
        () -> {
          if (claim.run != null && claim.stopping) {
            claim.run.kill();
          }
        });
  }

  /**
   * Stops a job only if it saves. Returns false if it cannot be asked just now.
   *
   * @param onKeptRunning told if it still runs when its save time is over
   */
  boolean request(HeldLease claim, Consumer<ReleaseRequest.Builder> mark, Runnable onKeptRunning) {
    long waitMs = claim.saveTimeMs + LATE_MS;
    if (!claim.isInterruptible() || claim.mustGo || scheduler.nowMs() < claim.saveDueAtMs) {
      return false;
    }
    if (claim.run == null || !claim.run.askToSaveOrRunOn(waitMs)) {
      return false;
    }
    claim.releaseMark = mark;
    noteAsked(claim);
    scheduler.schedule(
        waitMs,
        () -> {
          if (claim.isInterruptible() && !claim.mustGo) {
            onKeptRunning.run();
          }
        });
    return true;
  }

  private void noteAsked(HeldLease claim) {
    claim.askedToSave = true;
    claim.saveDueAtMs = scheduler.nowMs() + claim.saveTimeMs + LATE_MS;
  }
}
