package squall.worker.lease;

import static java.util.Objects.requireNonNull;

import squall.worker.Runner;
import squall.worker.Scheduler;
import squall.worker.lease.LeaseState.Copy;
import squall.worker.lease.LeaseState.Course;

/**
 * Asks running jobs to save and make way. A job that was asked is stopped at its next save, however
 * late that comes, and its lease is released after that checkpoint.
 */
public final class HandBacks {
  /** A job that needs just its save time must not lose the save to the time that it took to ask. */
  private static final long LATE_MS = 1_000;

  private final Scheduler scheduler;

  HandBacks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Stops a job once it has saved, or else when its save time is over. */
  public void require(HeldLease lease, HandBackReason why) {
    if (lease.copy() instanceof Copy.Running(Runner.Run leaving)) {
      leaving.hurry();
    }
    if (!lease.isStaying()) {
      return;
    }
    Runner.Run run = requireNonNull(lease.run());
    long leftMs = saveTimeLeftMs(lease);
    if (!(leftMs > 0 && run.wasToldToSave()) && run.askToSave()) {
      leftMs = lease.saveTimeMs + LATE_MS;
    }
    if (leftMs > 0) {
      lease.onMustGo(why);
      scheduler.schedule(leftMs, lease::interrupt);
    } else {
      lease.interrupt(why);
    }
  }

  /** The same, but what is left of the job at the end of its save time gets no grace period. */
  void requirePromptly(HeldLease lease, HandBackReason why) {
    require(lease, why);
    scheduler.schedule(
        lease.saveTimeMs + LATE_MS,
        () -> {
          if (lease.isStopped() && lease.copy() instanceof Copy.Running(Runner.Run run)) {
            run.kill();
          }
        });
  }

  /**
   * Stops a job only if it saves. Returns false if it cannot be asked just now.
   *
   * @param onKeptRunning told if it still runs when its save time is over
   */
  public boolean request(HeldLease lease, HandBackReason why, Runnable onKeptRunning) {
    long waitMs = lease.saveTimeMs + LATE_MS;
    // On a slow machine, an exit long after the signal may still be the answer to it.
    boolean mayFailLater = !(why instanceof HandBackReason.MachineSlow);
    if (!lease.isStaying()
        || saveTimeLeftMs(lease) > 0
        || !requireNonNull(lease.run()).askToSaveOrRunOn(waitMs, mayFailLater)) {
      return false;
    }
    lease.onAskedToSave(why, scheduler.nowMs() + waitMs);
    scheduler.schedule(
        waitMs,
        () -> {
          if (lease.isStaying()) {
            onKeptRunning.run();
          }
        });
    return true;
  }

  private long saveTimeLeftMs(HeldLease lease) {
    return lease.course() instanceof Course.AskedToSave asked
        ? asked.dueAtMs() - scheduler.nowMs()
        : 0;
  }
}
