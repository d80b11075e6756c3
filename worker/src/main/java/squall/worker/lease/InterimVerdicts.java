package squall.worker.lease;

import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.Scheduler;
import squall.worker.connection.ReportSender;

/**
 * Leaves a verdict with the servers while the job's files are stored and its scripts run, so that
 * it outlasts this machine. It goes once no shutdown can void it. The finally script waits for
 * that, since it may act on the verdict, or take the machine down.
 */
final class InterimVerdicts {
  /** The script may give back a licence or a board, so it does not wait out an outage. */
  private static final long PATIENCE_MS = 5_000;

  private final Scheduler scheduler;
  private final ReportSender sender;

  InterimVerdicts(Scheduler scheduler, ReportSender sender) {
    this.scheduler = scheduler;
    this.sender = sender;
  }

  /** See {@link Runner.Events#timedOut}. No shutdown voids a timeout. */
  void onTimeout(HeldLease lease, AttemptResult ifLost) {
    if (ifLost.trouble() == null) {
      var result = LeaseReports.provisional(lease, ifLost).toBuilder().setStillRuns(true);
      sender.postProvisional(lease, result.build(), () -> {});
    }
  }

  /** See {@link Runner.Events#storing}. */
  void onStoring(HeldLease lease, AttemptResult ifLost) {
    AttemptResult untilStored = lease.verdict();
    if (untilStored != null && !ifLost.passed(lease.skipOn)) {
      scheduler.schedule(
          Math.max(0, lease.verdictStandsAtMs() - scheduler.nowMs()),
          () -> {
            if (untilStored.equals(lease.verdict())) {
              send(lease, ifLost, () -> {});
            }
          });
    }
  }

  /** See {@link Runner.Events#beforeFinally}. */
  void onFinally(HeldLease lease, AttemptResult ifLost, Runnable begin) {
    if (lease.verdict() == null) {
      begin.run();
      return;
    }
    long standsInMs = Math.max(0, lease.verdictStandsAtMs() - scheduler.nowMs());
    scheduler.schedule(standsInMs, () -> send(lease, ifLost, begin));
    scheduler.schedule(standsInMs + PATIENCE_MS, begin);
  }

  private void send(HeldLease lease, AttemptResult ifLost, Runnable then) {
    if (!lease.isRunning() || ifLost.trouble() != null || ifLost.passedWithoutFiles(lease.skipOn)) {
      then.run();
    } else {
      sender.postProvisional(lease, LeaseReports.provisional(lease, ifLost), then);
    }
  }
}
