package squall.worker.lease;

import java.util.Collection;
import java.util.List;
import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.Scheduler;
import squall.worker.lease.LeaseState.Copy;

/** What becomes of jobs and their exits when the machine is leaving or being shut down. */
public final class Shutdown {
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
  public void onShutdown(boolean mayBeAskedFor) {
    boolean unexplained = mayBeAskedFor && !leaving;
    shuttingDown = true;
    for (HeldLease lease : leases) {
      if (lease.copy() instanceof Copy.Running(Runner.Run run) && run.hasToldWorkerToStop()) {
        lease.signals.add(Signals.Kind.STOPPED_WORKER);
        unexplained = false;
      }
    }
    for (HeldLease lease : leases) {
      if (unexplained && !lease.isWaiting()) {
        lease.signals.add(Signals.Kind.SHUTDOWN);
      }
    }
    voidFreshVerdicts();
  }

  /** The same for a shutdown that has reached only the jobs so far. */
  public void onJobsSignalled() {
    for (HeldLease lease : leases) {
      if (lease.command.hasBegun()) {
        lease.signals.add(Signals.Kind.TERM_TO_ALL);
      }
      if (lease.signals.voidExits()) {
        lease.interrupt(new HandBackReason.TermToAll());
      }
    }
    voidFreshVerdicts();
  }

  boolean mayComeOfLeaving(HeldLease lease, AttemptResult exit) {
    return exit.mayComeOfASignal()
        && (shuttingDown
            || lease.signals.voidExits()
            || (leaving && exit.exitCode() == KILLED_BY_TERM));
  }

  private void voidFreshVerdicts() {
    for (HeldLease lease : List.copyOf(leases)) {
      AttemptResult exit = lease.verdict();
      if (exit != null
          && scheduler.nowMs() < lease.verdictStandsAtMs()
          && mayComeOfLeaving(lease, exit)) {
        lease.voidExit(exit);
        if (!lease.isRunning()) {
          reports.release(lease, exit);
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
    for (HeldLease lease : List.copyOf(leases)) {
      if (lease.isWaiting()) {
        reports.release(lease);
      } else if (lease.atMostOnce && lease.copy() instanceof Copy.Running(Runner.Run run)) {
        run.stopUnlessLaunched();
      }
    }
  }

  /** Ends the leases even of jobs that are still stopping or being tidied up. */
  void releaseAll() {
    for (HeldLease lease : leases) {
      AttemptResult verdict = lease.verdict();
      if (verdict == null || verdict.trouble() != null) {
        releaseUnfinished(lease);
      } else {
        AttemptResult ending =
            lease.copy() instanceof Copy.Running(Runner.Run run)
                ? verdict.withOutput(run.abandon())
                : verdict;
        if (ending.passedWithoutFiles(lease.skipOn)) {
          reports.releaseUnstored(lease, ending);
        } else {
          reports.finish(lease, LeaseReports.completion(lease, ending));
        }
      }
    }
  }

  private void releaseUnfinished(HeldLease lease) {
    Runner.Run run = lease.run();
    if (run == null) {
      reports.release(lease);
    } else {
      reports.release(lease, AttemptResult.exited(0, run.tail()));
    }
  }
}
