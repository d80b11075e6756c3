package squall.worker;

import static squall.worker.LeaseReports.UNUSED;

import squall.api.CaseReports;
import squall.api.Cause;
import squall.api.CompleteRequest;
import squall.api.Outcome;
import squall.api.ReleaseRequest;
import squall.api.Report;

/** Ends leases, each with one report: a verdict or a release. */
final class LastReports {
  private final Scheduler scheduler;
  private final WorkerCapacity room;
  private final ReportSender outbox;
  private int held;

  LastReports(Scheduler scheduler, WorkerCapacity room, ReportSender outbox) {
    this.scheduler = scheduler;
    this.room = room;
    this.outbox = outbox;
  }

  /** How many verdicts only wait until no shutdown can void them. */
  int held() {
    return held;
  }

  void release(HeldLease claim) {
    release(claim, UNUSED);
  }

  void release(HeldLease claim, AttemptResult usage) {
    boolean noRoom = usage.cause() == Cause.CAUSE_NO_ROOM;
    release(claim, usage, noRoom ? new HandBackReason.NoRoomForInputs() : claim.reason());
  }

  /** The attempt keeps the end of its output, and below that why it was handed back. */
  private void release(HeldLease claim, AttemptResult usage, HandBackReason reason) {
    Report.Builder report =
        LeaseReports.release(claim, Outcome.OUTCOME_RELEASED, "", usage).toBuilder();
    ReleaseRequest.Builder release = report.getReleaseBuilder();
    reason.mark(release, claim);
    claim.signals.mark(release);
    String why = warning(release.getCause(), claim) + release.getDetail();
    String output = usage.output().stripTrailing();
    release.setDetail(Texts.detail(output.isEmpty() ? why : output + "\nsquall: " + why));
    finish(claim, report.build());
  }

  /** Has a pass run again, at no cost to its job. */
  void releaseUnstored(HeldLease claim, AttemptResult pass) {
    release(claim, pass, new HandBackReason.PassUnstored());
  }

  private static String warning(Cause cause, HeldLease claim) {
    return switch (cause) {
      case CAUSE_SIGNAL_UNANSWERED ->
          claim.madeProgress() && !claim.saves.anyIsNew()
              ? "it saved only what it had resumed from; "
              : "no save on its checkpoint signal; ";
      case CAUSE_SIGNAL_UNDECLARED -> "its last save needs --checkpoint-signal; ";
      default -> "";
    };
  }

  void refuse(HeldLease claim) {
    finish(
        claim,
        LeaseReports.release(
            claim, Outcome.OUTCOME_RELEASED, "its machine had no room for it", UNUSED));
  }

  /** Ends the lease of a job that has ended, but with a verdict only once that stands. */
  void report(HeldLease claim, Report last) {
    if (!last.hasComplete() || scheduler.nowMs() >= claim.verdictStandsAtMs()) {
      finish(claim, last);
      return;
    }
    held++;
    scheduler.schedule(
        claim.verdictStandsAtMs() - scheduler.nowMs(),
        () -> {
          held--;
          finish(claim, last);
        });
  }

  void finish(HeldLease claim, Report last) {
    if (claim.isHeld()) {
      if (last.hasComplete() && claim.hasPassed()) {
        claim.saves.dropAll();
      }
      claim.saves.passOn();
      claim.endWith(withSpentTime(unlessSecondRunPassed(withTimes(last, claim), claim), claim));
      room.freeUnstarted(claim);
      outbox.post(claim);
    }
  }

  /** Such a pass counts only if the machine that failed the job is found broken. */
  private static Report unlessSecondRunPassed(Report last, HeldLease claim) {
    CompleteRequest result = last.getComplete();
    if (!claim.isSecondRun
        || !last.hasComplete()
        || !AttemptResult.of(result.getOutcome(), result.getExitCode(), "").passed(claim.skipOn)) {
      return last;
    }
    boolean skipped =
        CaseReports.testedNothing(result.getExitCode(), result.getStored().getReport());
    String how = (skipped ? "it skipped itself" : "it passed") + ", as a second run";
    Report.Builder report =
        LeaseReports.release(claim, Outcome.OUTCOME_RELEASED, how, UNUSED).toBuilder();
    report.getReleaseBuilder().setProvisional(result).setRanMs(result.getRanMs());
    return report.build();
  }

  private static Report withSpentTime(Report last, HeldLease claim) {
    if (!last.hasRelease()) {
      return last;
    }
    AttemptResult verdict = claim.verdict();
    boolean timedOut = verdict != null && verdict.outcome() == Outcome.OUTCOME_TIMEOUT;
    Report.Builder report = last.toBuilder();
    report.getReleaseBuilder().setSpentMs(claim.saves.spentMs(timedOut));
    return report.build();
  }

  private Report withTimes(Report last, HeldLease claim) {
    long nowMs = scheduler.nowMs();
    long endedAtMs = claim.endedAtMs(nowMs);
    Report.Builder timed = last.toBuilder();
    if (last.hasComplete()) {
      timed
          .getCompleteBuilder()
          .setWithheldMs((int) (nowMs - endedAtMs))
          .setRanMs(Math.max(1, endedAtMs - claim.admittedAtMs));
    } else if (last.hasRelease()) {
      // A lease that still waits has had no slot. With 0, the servers would time it themselves.
      boolean waited = claim.seat == WorkerCapacity.Seat.AWAITED;
      timed.getReleaseBuilder().setRanMs(waited ? 1 : endedAtMs - claim.admittedAtMs);
    }
    return timed.build();
  }
}
