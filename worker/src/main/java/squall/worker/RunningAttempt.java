package squall.worker;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Checkpoint;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCases;
import squall.api.Strikes;

/** Follows one attempt from its setup to its end, and says what its lease reports. */
final class RunningAttempt implements Runner.Events {
  private static final long REVIEW_SAVE_MS = 250;

  private final HeldLeases leases;
  private final Scheduler scheduler;
  private final HeldLease claim;
  private final Troubles.Past pastTroubles;
  private final String setupKey;
  private final OptionalLong clearedAfterMs;
  private @Nullable CompletableFuture<Boolean> isBlamed;

  RunningAttempt(HeldLeases leases, Scheduler scheduler, HeldLease claim, Lease lease) {
    this.leases = leases;
    this.scheduler = scheduler;
    this.claim = claim;
    pastTroubles = Troubles.Past.of(lease, leases.worker);
    setupKey = lease.getSetupKey();
    clearedAfterMs = clearedAfterMs(lease);
    if (setupKey.isEmpty()) {
      onCommand();
    } else {
      leases.setups.await(claim);
    }
  }

  /** For a suspect: by then the servers know that it is past its strikes, even if it is lost. */
  private static OptionalLong clearedAfterMs(Lease lease) {
    return lease.getLosses() < Strikes.TO_SUSPECT
        ? OptionalLong.empty()
        : Strikes.pastMs(lease.getLosses(), lease.getAttemptsList(), lease.getTtlMs()).stream()
            .map(pastMs -> pastMs + Strikes.unseenMs(lease.getTtlMs()))
            .findAny();
  }

  private void onCommand() {
    claim.command.onBegin(scheduler.nowMs());
    clearedAfterMs.ifPresent(ms -> scheduler.schedule(ms, this::clearSuspect));
  }

  private void clearSuspect() {
    if (claim.isInterruptible()) {
      leases.room.suspects.clear(claim);
    }
  }

  @Override
  public void setUp() {
    onCommand();
    leases.setups.pass(claim, setupKey);
    leases.slices.onSetUp(claim);
    leases.onChange.run();
  }

  @Override
  public void starting() {
    claim.command.onWaitForProcess();
  }

  @Override
  public void started() {
    claim.command.onProcess(scheduler.nowMs());
  }

  @Override
  public void neverRan() {
    claim.command.onGivenUp();
  }

  @Override
  public void saved(ByteString checkpoint) {
    savedUnasked(Checkpoint.newBuilder().setData(checkpoint).build());
    if (claim.isDisturbed()) {
      claim.interrupt();
    }
  }

  @Override
  public void savedUnasked(Checkpoint checkpoint) {
    if (claim.isHeld()) {
      boolean awaited = claim.saves.withholdsOne();
      Runner.Run run = claim.run();
      OptionalLong ranMs = run == null ? OptionalLong.empty() : run.ranMsAtLastSave();
      claim.saves.add(checkpoint, ranMs.orElse(claim.ranMs(scheduler.nowMs())));
      if (!awaited || !leases.blame.withholdsSaves(claim)) {
        reviewSave();
      }
    }
  }

  private void reviewSave() {
    if (!claim.saves.withholdsOne()) {
      return;
    }
    if (leases.blame.withholdsSaves(claim)) {
      scheduler.schedule(REVIEW_SAVE_MS, this::reviewSave);
    } else {
      claim.saves.passOn();
      leases.outbox.post(claim);
    }
  }

  @Override
  public void owes(OwedCases added) {
    leases.outbox.owe(claim, added);
  }

  @Override
  public void decided(AttemptResult soFar) {
    if (claim.isVoided()) {
      return;
    }
    if (claim.verdict() == null && leases.shutdown.mayComeOfLeaving(claim, soFar)) {
      claim.voidExit(soFar);
    } else {
      claim.decide(soFar, scheduler.nowMs());
    }
  }

  @Override
  public void storing(AttemptResult ifLost) {
    leases.interimVerdicts.onStoring(claim, ifLost);
  }

  @Override
  public void stalled() {
    leases.vacate(claim);
  }

  @Override
  public void beforeFinally(AttemptResult ifLost, Runnable begin) {
    if (claim.verdict() == null || ifLost.trouble() == null) {
      leases.interimVerdicts.onFinally(claim, ifLost, begin);
      return;
    }
    var _ =
        judge(ifLost)
            .thenAccept(
                blamed -> {
                  AttemptResult troubled = claim.verdict();
                  if (blamed && troubled != null) {
                    claim.decide(Troubles.verdict(claim, troubled));
                    leases.interimVerdicts.onFinally(claim, Troubles.verdict(claim, ifLost), begin);
                  } else {
                    claim.stop(Outcome.OUTCOME_RELEASED, claim.reason());
                    begin.run();
                  }
                });
  }

  /** Asks only once, so that the finally script and the servers are told the same. */
  private CompletableFuture<Boolean> judge(AttemptResult troubled) {
    if (isBlamed == null) {
      isBlamed = leases.troubles.judge(claim, pastTroubles, troubled, hasGotOn());
    }
    return isBlamed;
  }

  /** It has made progress, or as a suspect has run past its strikes. */
  private boolean hasGotOn() {
    long ranMs = claim.ranMs(scheduler.nowMs());
    return claim.saves.anyIsNew() || clearedAfterMs.stream().anyMatch(ms -> ranMs >= ms);
  }

  @Override
  public void ended(AttemptResult ending) {
    claim.onGone(scheduler.nowMs(), ending);
    leases.onEnded(claim, () -> conclude(ending));
  }

  private void conclude(AttemptResult ending) {
    // Lost files count even so, or a job that is always interrupted would never get its own.
    boolean lostFiles = ending.trouble() != null && ending.trouble().voidsPass();
    boolean interrupted =
        claim.isDisturbed()
            || leases.shutdown.isShuttingDown()
            || ending.outcome() == Outcome.OUTCOME_RELEASED;
    if (claim.isVoided() || (claim.verdict() == null && !lostFiles && interrupted)) {
      // Even exit code 0 may mean only "I have saved", so the next holder must find out.
      leases.reports.release(claim, ending);
    } else if (ending.passedWithoutFiles(claim.skipOn) && ending.trouble() == null) {
      leases.reports.releaseUnstored(claim, ending);
    } else if (ending.outcome() == Outcome.OUTCOME_SETUP_FAILED) {
      leases.failedSetups.add(setupKey, ending.output());
      leases.setups.fail(setupKey);
      leases.reports.finish(
          claim, LeaseReports.release(claim, ending.outcome(), ending.output(), ending));
    } else {
      claim.decide(ending);
      weigh(ending);
    }
  }

  private void weigh(AttemptResult ending) {
    if (ending.trouble() != null) {
      leases.troubles.onTrouble(claim, ending, ending.trouble(), judge(ending));
    } else if (ending.succeeded()) {
      leases.reports.report(claim, LeaseReports.completion(claim, ending));
      leases.troubles.onSuccess();
      leases.blame.onPass(claim);
      leases.lookahead.onPass(claim.slots, scheduler.nowMs() - claim.admittedAtMs);
    } else {
      leases.blame.onFailure(claim, ending);
    }
  }
}
