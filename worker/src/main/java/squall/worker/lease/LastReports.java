package squall.worker.lease;

import static squall.worker.lease.LeaseReports.UNUSED;

import squall.api.CaseReports;
import squall.api.Cause;
import squall.api.CompleteRequest;
import squall.api.Outcome;
import squall.api.ReleaseRequest;
import squall.api.Report;
import squall.worker.AttemptResult;
import squall.worker.Scheduler;
import squall.worker.Texts;
import squall.worker.capacity.WorkerCapacity;
import squall.worker.connection.ReportSender;

/** Ends leases, each with one report: a verdict or a release. */
public final class LastReports {
  private final Scheduler scheduler;
  private final WorkerCapacity capacity;
  private final ReportSender sender;
  private int held;

  LastReports(Scheduler scheduler, WorkerCapacity capacity, ReportSender sender) {
    this.scheduler = scheduler;
    this.capacity = capacity;
    this.sender = sender;
  }

  /** How many verdicts only wait until no shutdown can void them. */
  int held() {
    return held;
  }

  void release(HeldLease lease) {
    release(lease, UNUSED);
  }

  void release(HeldLease lease, AttemptResult usage) {
    release(
        lease,
        usage,
        switch (usage.cause()) {
          case CAUSE_NO_ROOM -> new HandBackReason.NoRoomForInputs();
          case CAUSE_OUTGREW_MEMORY -> new HandBackReason.Outgrew();
          default -> lease.reason();
        });
  }

  /** The attempt keeps the end of its output, and below that why it was handed back. */
  private void release(HeldLease lease, AttemptResult usage, HandBackReason reason) {
    Report.Builder report =
        LeaseReports.release(lease, Outcome.OUTCOME_RELEASED, "", usage).toBuilder();
    ReleaseRequest.Builder release = report.getReleaseBuilder();
    reason.mark(release, lease);
    lease.signals.mark(release);
    String why = warning(release.getCause(), lease) + release.getDetail();
    String output = usage.output().stripTrailing();
    release.setDetail(Texts.detail(output.isEmpty() ? why : output + "\nsquall: " + why));
    finish(lease, report.build());
  }

  /** Has a pass run again, at no cost to its job. */
  void releaseUnstored(HeldLease lease, AttemptResult pass) {
    release(lease, pass, new HandBackReason.PassUnstored());
  }

  private static String warning(Cause cause, HeldLease lease) {
    return switch (cause) {
      case CAUSE_SIGNAL_UNANSWERED ->
          lease.madeProgress() && !lease.saves.anyIsNew()
              ? "it saved only what it had resumed from; "
              : "no save on its checkpoint signal; ";
      case CAUSE_SIGNAL_UNDECLARED -> "its last save needs --checkpoint-signal; ";
      case CAUSE_SAVED_IN_CONTAINER -> "its saves stayed in its container; ";
      default -> "";
    };
  }

  void refuse(HeldLease lease) {
    finish(
        lease,
        LeaseReports.release(
            lease, Outcome.OUTCOME_RELEASED, "its machine had no room for it", UNUSED));
  }

  /** Ends the lease of a job that has ended, but with a verdict only once that stands. */
  public void report(HeldLease lease, Report last) {
    if (!last.hasComplete() || scheduler.nowMs() >= lease.verdictStandsAtMs()) {
      finish(lease, last);
      return;
    }
    held++;
    scheduler.schedule(
        lease.verdictStandsAtMs() - scheduler.nowMs(),
        () -> {
          held--;
          finish(lease, last);
        });
  }

  void finish(HeldLease lease, Report last) {
    if (lease.isHeld()) {
      if (last.hasComplete() && lease.hasPassed()) {
        lease.saves.dropAll();
      }
      lease.saves.passOn();
      lease.endWith(withSpentTime(unlessSecondRunPassed(withTimes(last, lease), lease), lease));
      capacity.freeUnstarted(lease);
      sender.post(lease);
    }
  }

  /** Such a pass counts only if the machine that failed the job is found broken. */
  private static Report unlessSecondRunPassed(Report last, HeldLease lease) {
    CompleteRequest result = last.getComplete();
    if (!lease.isSecondRun
        || !last.hasComplete()
        || !AttemptResult.of(result.getOutcome(), result.getExitCode(), "").passed(lease.skipOn)) {
      return last;
    }
    boolean skipped =
        CaseReports.testedNothing(result.getExitCode(), result.getStored().getReport());
    String how = (skipped ? "it skipped itself" : "it passed") + ", as a second run";
    Report.Builder report =
        LeaseReports.release(lease, Outcome.OUTCOME_RELEASED, how, UNUSED).toBuilder();
    report.getReleaseBuilder().setProvisional(result).setRanMs(result.getRanMs());
    return report.build();
  }

  private static Report withSpentTime(Report last, HeldLease lease) {
    if (!last.hasRelease()) {
      return last;
    }
    AttemptResult verdict = lease.verdict();
    boolean timedOut = verdict != null && verdict.outcome() == Outcome.OUTCOME_TIMEOUT;
    Report.Builder report = last.toBuilder();
    report.getReleaseBuilder().setSpentMs(lease.saves.spentMs(timedOut));
    return report.build();
  }

  private Report withTimes(Report last, HeldLease lease) {
    long nowMs = scheduler.nowMs();
    long endedAtMs = lease.endedAtMs(nowMs);
    Report.Builder timed = last.toBuilder();
    if (last.hasComplete()) {
      timed
          .getCompleteBuilder()
          .setWithheldMs((int) (nowMs - endedAtMs))
          .setRanMs(Math.max(1, endedAtMs - lease.admittedAtMs));
    } else if (last.hasRelease()) {
      // A lease that still waits has had no slot. With 0, the servers would time it themselves.
      boolean waited = lease.seat == WorkerCapacity.Seat.AWAITED;
      timed.getReleaseBuilder().setRanMs(waited ? 1 : endedAtMs - lease.admittedAtMs);
    }
    return timed.build();
  }
}
