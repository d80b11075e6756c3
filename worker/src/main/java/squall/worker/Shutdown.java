package squall.worker;

import java.util.Collection;
import java.util.List;

/** What becomes of jobs and their exits when the machine is leaving or being shut down. */
final class Shutdown {
  static final String SWEPT = "TERM went to all of its worker's processes";

  private static final int KILLED_BY_TERM = 128 + 15;

  private final String worker;
  private final Scheduler scheduler;
  private final Collection<HeldLease> leases;
  private final LastReports reports;
  private boolean leaving;
  private boolean shuttingDown;

  Shutdown(String worker, Scheduler scheduler, Collection<HeldLease> leases, LastReports reports) {
    this.worker = worker;
    this.scheduler = scheduler;
    this.leases = leases;
    this.reports = reports;
  }

  boolean isLeaving() {
    return leaving;
  }

  boolean isShuttingDown() {
    return shuttingDown;
  }

  /**
   * Voids the verdicts that the same shutdown may have caused.
   *
   * @param mayBeAskedFor a job could have caused it, as by calling for a reboot
   */
  void onShutdown(boolean mayBeAskedFor) {
    boolean unexplained = mayBeAskedFor && !leaving;
    shuttingDown = true;
    for (HeldLease claim : leases) {
      if (claim.run != null && claim.run.hasToldWorkerToStop()) {
        claim.signals.onStoppedWorker();
        unexplained = false;
      }
    }
    for (HeldLease claim : leases) {
      claim.metShutdown |= unexplained && claim.unstarted == null;
    }
    voidFreshVerdicts();
  }

  /** The same for a shutdown that has reached only the jobs so far. */
  void onJobsSignalled() {
    for (HeldLease claim : leases) {
      if (claim.commandAtMs <= scheduler.nowMs()) {
        claim.signals.onSweep(worker);
      }
      if (claim.signals.voidsExit() && claim.isInterruptible()) {
        claim.releaseMark = release -> release.setDetail(SWEPT);
        claim.stopForRelease();
      }
    }
    voidFreshVerdicts();
  }

  boolean mayComeOfLeaving(HeldLease claim, AttemptResult exit) {
    return exit.mayComeOfASignal()
        && (shuttingDown
            || claim.signals.voidsExit()
            || (leaving && exit.exitCode() == KILLED_BY_TERM));
  }

  private void voidFreshVerdicts() {
    for (HeldLease claim : List.copyOf(leases)) {
      AttemptResult exit = claim.verdict;
      if (exit != null
          && scheduler.nowMs() < claim.verdictStandsAtMs()
          && mayComeOfLeaving(claim, exit)) {
        claim.voidExit(exit);
        if (claim.run == null) {
          reports.release(claim, exit);
        }
      }
    }
  }

  /** Starts no more jobs. */
  void onLeaving() {
    leaving = true;
    voidFreshVerdicts();
    for (HeldLease claim : List.copyOf(leases)) {
      if (claim.unstarted != null) {
        reports.release(claim);
      }
    }
  }

  /** Ends the leases even of jobs that are still stopping or being tidied up. */
  void releaseAll() {
    for (HeldLease claim : leases) {
      AttemptResult verdict = claim.verdict;
      if (verdict == null || verdict.trouble() != null) {
        releaseUnfinished(claim);
      } else {
        AttemptResult ending =
            claim.run == null ? verdict : verdict.withOutput(claim.run.abandon());
        if (ending.passedWithoutFiles(claim.skipOn)) {
          reports.releaseUnstored(claim, ending);
        } else {
          reports.finish(claim, claim.completion(ending));
        }
      }
    }
  }

  private void releaseUnfinished(HeldLease claim) {
    if (claim.verdict != null) {
      claim.releaseMark = claim.releaseMark.andThen(claim.verdict::addFailedCasesTo);
    }
    Runner.Run run = claim.run;
    if (run == null) {
      reports.release(claim);
    } else {
      reports.release(claim, AttemptResult.exited(0, run.tail()).withStored(run.failuresShown()));
    }
  }
}
