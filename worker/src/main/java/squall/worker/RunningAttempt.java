package squall.worker;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Checkpoint;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCases;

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
    clearedAfterMs = claim.suspect ? CrashLimit.clearedAfterMs(lease) : OptionalLong.empty();
    if (setupKey.isEmpty()) {
      onCommand();
    } else {
      leases.setups.await(claim);
    }
  }

  private void onCommand() {
    claim.commandAtMs = scheduler.nowMs();
    claim.runsFromMs = claim.commandAtMs;

    clearedAfterMs.ifPresent(ms -> scheduler.schedule(ms, () -> leases.clearSuspect(claim)));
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
    claim.runsFromMs = Long.MAX_VALUE;
  }

  @Override
  public void started() {
    claim.runsFromMs = scheduler.nowMs();
  }

  @Override
  public void neverRan() {
    claim.neverRan = true;
  }

  @Override
  public void saved(ByteString checkpoint) {
    savedUnasked(Checkpoint.newBuilder().setData(checkpoint).build());
    if (claim.askedToSave) {
      claim.stopForRelease();
    }
  }

  @Override
  public void savedUnasked(Checkpoint checkpoint) {
    if (!claim.closed && claim.last == null) {
      boolean awaited = claim.withheldSave != null;
      claim.withheldSave = checkpoint;
      claim.madeProgress = true;
      OptionalLong ranMs = claim.run == null ? OptionalLong.empty() : claim.run.ranMsAtLastSave();
      claim.spent.onSave(ranMs.orElse(claim.ranMs(scheduler.nowMs())));
      leases.slices.onSave(claim);
      if (!awaited || !leases.blame.withholdsSaves(claim)) {
        reviewSave();
      }
    }
  }

  private void reviewSave() {
    if (claim.withheldSave == null || claim.closed) {
      return;
    }
    if (leases.blame.withholdsSaves(claim)) {
      scheduler.schedule(REVIEW_SAVE_MS, this::reviewSave);
    } else {
      LastReports.passOnSave(claim);
      leases.outbox.post(claim);
    }
  }

  @Override
  public void owes(OwedCases added) {
    leases.outbox.owe(claim, added);
  }

  @Override
  public void decided(AttemptResult soFar) {
    if (claim.voided) {
      return;
    }
    if (claim.verdict == null) {
      if (leases.shutdown.mayComeOfLeaving(claim, soFar)) {
        claim.voidExit(soFar);
        return;
      }
      claim.decidedAtMs = scheduler.nowMs();
    }
    claim.verdict = soFar;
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
    if (claim.verdict == null || ifLost.trouble() == null) {
      leases.interimVerdicts.onFinally(claim, ifLost, begin);
      return;
    }
    var _ =
        judge(ifLost)
            .thenAccept(
                blamed -> {
                  if (blamed && claim.verdict != null) {
                    claim.verdict = Troubles.verdict(claim, claim.verdict);
                    leases.interimVerdicts.onFinally(claim, Troubles.verdict(claim, ifLost), begin);
                  } else {
                    claim.stop(Outcome.OUTCOME_RELEASED);
                    begin.run();
                  }
                });
  }

  /** Asks only once, so that the finally script and the servers are told the same. */
  private CompletableFuture<Boolean> judge(AttemptResult troubled) {
    if (isBlamed == null) {
      isBlamed = leases.troubles.judge(claim, pastTroubles, troubled);
    }
    return isBlamed;
  }

  @Override
  public void ended(AttemptResult ending) {
    claim.lastWords = Texts.detail(ending.output());
    leases.onEnded(claim, () -> conclude(ending));
  }

  private void conclude(AttemptResult ending) {
    // Lost files count even so, or a job that is always interrupted would never get its own.
    boolean lostFiles = ending.trouble() != null && ending.trouble().voidsPass();
    boolean interrupted = claim.stopping || claim.askedToSave || leases.shutdown.isShuttingDown();
    if (claim.voided || (claim.verdict == null && !lostFiles && interrupted)) {
      // Even exit code 0 may mean only "I have saved", so the next holder must find out.
      leases.reports.release(claim, ending);
    } else if (ending.passedWithoutFiles(claim.skipOn) && ending.trouble() == null) {
      leases.reports.releaseUnstored(claim, ending);
    } else if (ending.outcome() == Outcome.OUTCOME_SETUP_FAILED) {
      leases.failedSetups.add(setupKey, ending.output());
      leases.setups.fail(setupKey);
      leases.reports.finish(claim, claim.release(ending.outcome(), ending.output(), ending));
    } else {
      claim.verdict = ending;
      weigh(ending);
    }
  }

  private void weigh(AttemptResult ending) {
    if (ending.trouble() != null) {
      leases.troubles.onTrouble(claim, ending, ending.trouble(), judge(ending));
    } else if (ending.succeeded()) {
      leases.reports.report(claim, claim.completion(ending));
      leases.troubles.onSuccess();
      leases.blame.onPass(claim);
      leases.lookahead.onPass(claim.slots, scheduler.nowMs() - claim.admittedAtMs);
    } else {
      leases.blame.onFailure(claim, ending);
    }
  }
}
