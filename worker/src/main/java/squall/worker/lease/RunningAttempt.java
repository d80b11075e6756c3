package squall.worker.lease;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Checkpoint;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCases;
import squall.api.Progress;
import squall.api.Strikes;
import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.Scheduler;

/** Follows one attempt from its setup to its end, and says what its lease reports. */
final class RunningAttempt implements Runner.Events {
  private static final long REVIEW_SAVE_MS = 250;

  private final HeldLeases leases;
  private final Scheduler scheduler;
  private final HeldLease held;
  private final Troubles.Past pastTroubles;
  private final String setupKey;
  private final OptionalLong clearedAfterMs;
  private @Nullable CompletableFuture<Boolean> isBlamed;

  RunningAttempt(HeldLeases leases, Scheduler scheduler, HeldLease held, Lease lease) {
    this.leases = leases;
    this.scheduler = scheduler;
    this.held = held;
    pastTroubles = Troubles.Past.of(lease, leases.worker);
    setupKey = lease.getSetupKey();
    clearedAfterMs = clearedAfterMs(lease);
    if (setupKey.isEmpty()) {
      onCommand();
    } else {
      leases.setups.await(held);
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
    held.command.onBegin(scheduler.nowMs());
    clearedAfterMs.ifPresent(ms -> scheduler.schedule(ms, this::clearSuspect));
  }

  private void clearSuspect() {
    if (held.isInterruptible()) {
      leases.capacity.suspects.clear(held);
    }
  }

  @Override
  public void setUp() {
    onCommand();
    leases.setups.pass(held, setupKey);
    leases.slices.onSetUp(held);
    leases.onChange.run();
  }

  @Override
  public void prepared() {
    leases.onPrepared(held);
  }

  @Override
  public void starting() {
    held.command.onWaitForProcess();
  }

  @Override
  public void started() {
    held.command.onProcess(scheduler.nowMs());
    reach(Progress.PROGRESS_BEGAN);
  }

  private void reach(Progress stage) {
    if (leases.setups.reach(stage)) {
      leases.onChange.run();
    }
  }

  @Override
  public void sampledCpu(long spanMs, boolean wanted, double lostMs) {
    if (held.isRunning()) {
      leases.speed.onCpuSample(held, spanMs, wanted, lostMs);
    }
  }

  @Override
  public void neverRan() {
    held.command.onGivenUp();
  }

  @Override
  public void saved(ByteString checkpoint) {
    savedUnasked(Checkpoint.newBuilder().setData(checkpoint).build());
    if (held.isDisturbed()) {
      held.interrupt();
    }
  }

  @Override
  public void savedUnasked(Checkpoint checkpoint) {
    reach(Progress.PROGRESS_GOT_ON);
    if (held.isHeld()) {
      boolean awaited = held.saves.withholdsOne();
      Runner.Run run = held.run();
      OptionalLong ranMs = run == null ? OptionalLong.empty() : run.ranMsAtLastSave();
      held.saves.add(checkpoint, ranMs.orElse(held.ranMs(scheduler.nowMs())));
      if (!awaited || !leases.blame.withholdsSaves(held)) {
        reviewSave();
      }
    }
  }

  private void reviewSave() {
    if (!held.saves.withholdsOne()) {
      return;
    }
    if (leases.blame.withholdsSaves(held)) {
      scheduler.schedule(REVIEW_SAVE_MS, this::reviewSave);
    } else {
      held.saves.passOn();
      leases.sender.post(held);
      leases.speed.onSave(held);
    }
  }

  @Override
  public void owes(OwedCases added) {
    held.hasShownCrash |=
        added.getCasesList().stream().anyMatch(it -> it.getKind() == OwedCase.Kind.KIND_CRASH);
    leases.sender.owe(held, added);
  }

  @Override
  public void decided(AttemptResult soFar) {
    if (held.isVoided()) {
      return;
    }
    if (held.verdict() == null && leases.shutdown.mayComeOfLeaving(held, soFar)) {
      held.voidExit(soFar);
    } else {
      held.decide(soFar, scheduler.nowMs());
    }
  }

  @Override
  public void timedOut(AttemptResult ifLost) {
    leases.interimVerdicts.onTimeout(held, ifLost);
  }

  @Override
  public void storing(AttemptResult ifLost) {
    leases.interimVerdicts.onStoring(held, ifLost);
  }

  @Override
  public void stalled() {
    leases.vacate(held);
  }

  @Override
  public void beforeFinally(AttemptResult ifLost, Runnable begin) {
    if (held.verdict() == null || ifLost.trouble() == null) {
      leases.interimVerdicts.onFinally(held, ifLost, begin);
      return;
    }
    leases.troubles.whenKnown(
        judge(ifLost),
        blamed -> {
          AttemptResult troubled = held.verdict();
          if (blamed && troubled != null) {
            held.decide(Troubles.verdict(held, troubled));
            leases.interimVerdicts.onFinally(held, Troubles.verdict(held, ifLost), begin);
          } else {
            held.stop(Outcome.OUTCOME_RELEASED, held.reason());
            begin.run();
          }
        });
  }

  /** Asks only once, so that the finally script and the servers are told the same. */
  private CompletableFuture<Boolean> judge(AttemptResult troubled) {
    if (isBlamed == null) {
      isBlamed = leases.troubles.judge(held, pastTroubles, troubled, hasGotOn());
    }
    return isBlamed;
  }

  /** It has made progress, or as a suspect has run past its strikes. */
  private boolean hasGotOn() {
    long ranMs = held.ranMs(scheduler.nowMs());
    return held.saves.anyIsNew() || clearedAfterMs.stream().anyMatch(ms -> ranMs >= ms);
  }

  @Override
  public void ended(AttemptResult ending) {
    held.onGone(scheduler.nowMs(), ending);
    leases.speed.onGone(held, ending);
    leases.onEnded(held, () -> conclude(ending));
  }

  private void conclude(AttemptResult ending) {
    // Lost files count even so, or a job that is always interrupted would never get its own.
    boolean lostFiles = ending.trouble() != null && ending.trouble().voidsPass();
    boolean interrupted =
        held.isDisturbed()
            || leases.shutdown.isShuttingDown()
            || ending.outcome() == Outcome.OUTCOME_RELEASED;
    if (held.isVoided() || (held.verdict() == null && !lostFiles && interrupted)) {
      // Even exit code 0 may mean only "I have saved", so the next holder must find out.
      leases.reports.release(held, ending);
    } else if (ending.passedWithoutFiles(held.skipOn) && ending.trouble() == null) {
      leases.reports.releaseUnstored(held, ending);
    } else if (ending.outcome() == Outcome.OUTCOME_SETUP_FAILED) {
      leases.failedSetups.add(setupKey, ending.output());
      leases.setups.fail(setupKey);
      leases.reports.finish(
          held, LeaseReports.release(held, ending.outcome(), ending.output(), ending));
    } else {
      held.decide(ending);
      weigh(ending);
    }
  }

  private void weigh(AttemptResult ending) {
    if (ending.outcome() == Outcome.OUTCOME_ABORTED) {
      // A user's verdict says nothing of this machine, and no second run could change it.
      leases.reports.report(held, LeaseReports.completion(held, ending));
      return;
    }
    boolean isSkip = held.skipOn.contains(ending.exitCode());
    reach(ending.succeeded() || isSkip ? Progress.PROGRESS_GOT_ON : Progress.PROGRESS_FAILING);
    if (ending.trouble() != null) {
      leases.troubles.onTrouble(held, ending, ending.trouble(), judge(ending));
    } else if (ending.succeeded()) {
      leases.reports.report(held, LeaseReports.completion(held, ending));
      leases.troubles.onSuccess();
      leases.blame.onPass(held);
      leases.lookahead.onPass(held.slots, scheduler.nowMs() - held.admittedAtMs);
    } else {
      leases.blame.onFailure(held, ending);
    }
  }
}
