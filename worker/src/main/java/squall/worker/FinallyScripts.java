package squall.worker;

import squall.api.Outcome;

/**
 * Leaves a verdict with the servers while the job's finally script runs, so that it outlasts this
 * machine. It goes once no shutdown can void it. A failure's script waits for that. A success's
 * does not, since losing a success in that second costs only another run.
 */
final class FinallyScripts {
  /** The script may give back a licence or a board, so it does not wait out an outage. */
  private static final long PATIENCE_MS = 5_000;

  private final Scheduler scheduler;
  private final ReportSender outbox;

  FinallyScripts(Scheduler scheduler, ReportSender outbox) {
    this.scheduler = scheduler;
    this.outbox = outbox;
  }

  /** See {@link Runner.Events#beforeFinally}. */
  void onDue(HeldLease claim, AttemptResult ifLost, Runnable begin) {
    if (claim.verdict == null) {
      claim.stop(Outcome.OUTCOME_RELEASED);
      begin.run();
      return;
    }
    long standsInMs = Math.max(0, claim.verdictStandsAtMs() - scheduler.nowMs());
    scheduler.schedule(standsInMs, () -> send(claim, ifLost, begin));
    if (ifLost.succeeded()) {
      begin.run();
    } else {
      scheduler.schedule(standsInMs + PATIENCE_MS, begin);
    }
  }

  private void send(HeldLease claim, AttemptResult ifLost, Runnable then) {
    if (claim.run == null || ifLost.trouble() != null) {
      then.run();
    } else {
      outbox.postProvisional(claim, ifLost, then);
    }
  }
}
