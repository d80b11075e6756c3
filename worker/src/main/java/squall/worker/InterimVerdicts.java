package squall.worker;

/**
 * Leaves a verdict with the servers while the job's files are stored and its finally script runs,
 * so that it outlasts this machine. It goes once no shutdown can void it. The script waits for
 * that, since it may act on the verdict, or take the machine down.
 */
final class InterimVerdicts {
  /** The script may give back a licence or a board, so it does not wait out an outage. */
  private static final long PATIENCE_MS = 5_000;

  private final Scheduler scheduler;
  private final ReportSender outbox;

  InterimVerdicts(Scheduler scheduler, ReportSender outbox) {
    this.scheduler = scheduler;
    this.outbox = outbox;
  }

  /** See {@link Runner.Events#storing}. */
  void onStoring(HeldLease claim, AttemptResult ifLost) {
    AttemptResult untilStored = claim.verdict();
    if (untilStored != null && !ifLost.passed(claim.skipOn)) {
      scheduler.schedule(
          Math.max(0, claim.verdictStandsAtMs() - scheduler.nowMs()),
          () -> {
            if (untilStored.equals(claim.verdict())) {
              send(claim, ifLost, () -> {});
            }
          });
    }
  }

  /** See {@link Runner.Events#beforeFinally}. */
  void onFinally(HeldLease claim, AttemptResult ifLost, Runnable begin) {
    if (claim.verdict() == null) {
      begin.run();
      return;
    }
    long standsInMs = Math.max(0, claim.verdictStandsAtMs() - scheduler.nowMs());
    scheduler.schedule(standsInMs, () -> send(claim, ifLost, begin));
    scheduler.schedule(standsInMs + PATIENCE_MS, begin);
  }

  private void send(HeldLease claim, AttemptResult ifLost, Runnable then) {
    if (!claim.isRunning() || ifLost.trouble() != null || ifLost.passedWithoutFiles(claim.skipOn)) {
      then.run();
    } else {
      outbox.postProvisional(claim, ifLost, then);
    }
  }
}
