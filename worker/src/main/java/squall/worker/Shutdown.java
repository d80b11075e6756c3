package squall.worker;

import java.util.Collection;
import java.util.List;
import squall.worker.LeaseState.Copy;

/** What becomes of jobs and their exits when the machine is leaving or being shut down. */
final class Shutdown {
  private static final int KILLED_BY_TERM = 128 + 15;

  private final Scheduler scheduler;
  private final Collection<HeldLease> leases;
  private final LastReports reports;
  private boolean leaving;
  private boolean shuttingDown;

  Shutdown(Scheduler scheduler, Collection<HeldLease> leases, LastReports reports) {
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
      if (claim.copy() instanceof Copy.Running(Runner.Run run) && run.hasToldWorkerToStop()) {
        claim.signals.add(Signals.Kind.STOPPED_WORKER);
        unexplained = false;
      }
    }
    for (HeldLease claim : leases) {
      if (unexplained && !claim.isWaiting()) {
        claim.signals.add(Signals.Kind.SHUTDOWN);
      }
    }
    voidFreshVerdicts();
  }

  /** The same for a shutdown that has reached only the jobs so far. */
  void onJobsSignalled() {
    for (HeldLease claim : leases) {
      if (claim.command.hasBegun()) {
        claim.signals.add(Signals.Kind.TERM_TO_ALL);
      }
      if (claim.signals.voidExits()) {
        claim.interrupt(new HandBackReason.TermToAll());
      }
    }
    voidFreshVerdicts();
  }

  boolean mayComeOfLeaving(HeldLease claim, AttemptResult exit) {
    return exit.mayComeOfASignal()
        && (shuttingDown
            || claim.signals.voidExits()
            || (leaving && exit.exitCode() == KILLED_BY_TERM));
  }

  private void voidFreshVerdicts() {
    for (HeldLease claim : List.copyOf(leases)) {
      AttemptResult exit = claim.verdict();
      if (exit != null
          && scheduler.nowMs() < claim.verdictStandsAtMs()
          && mayComeOfLeaving(claim, exit)) {
        claim.voidExit(exit);
        if (!claim.isRunning()) {
          reports.release(claim, exit);
        }
      }
    }
  }

  /**
   * Starts no more jobs. One that may run only once does not even go on from its inputs or its
   * setup to its command, as it could still run elsewhere.
   */
  void onLeaving() {
    leaving = true;
    voidFreshVerdicts();
    for (HeldLease claim : List.copyOf(leases)) {
      if (claim.isWaiting()) {
        reports.release(claim);
      } else if (claim.atMostOnce && claim.copy() instanceof Copy.Running(Runner.Run run)) {
        run.stopUnlessLaunched();
      }
    }
  }

  /** Ends the leases even of jobs that are still stopping or being tidied up. */
  void releaseAll() {
    for (HeldLease claim : leases) {
      AttemptResult verdict = claim.verdict();
      if (verdict == null || verdict.trouble() != null) {
        releaseUnfinished(claim);
      } else {
        AttemptResult ending =
            claim.copy() instanceof Copy.Running(Runner.Run run)
                ? verdict.withOutput(run.abandon())
                : verdict;
        if (ending.passedWithoutFiles(claim.skipOn)) {
          reports.releaseUnstored(claim, ending);
        } else {
          reports.finish(claim, LeaseReports.completion(claim, ending));
        }
      }
    }
  }

  private void releaseUnfinished(HeldLease claim) {
    Runner.Run run = claim.run();
    if (run == null) {
      reports.release(claim);
    } else {
      reports.release(claim, AttemptResult.exited(0, run.tail()));
    }
  }
}
