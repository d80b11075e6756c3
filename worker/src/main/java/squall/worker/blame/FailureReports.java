package squall.worker.blame;

import squall.api.CompleteRequest;
import squall.api.Outcome;
import squall.api.Report;
import squall.worker.AttemptResult;
import squall.worker.Texts;
import squall.worker.connection.ReportSender;
import squall.worker.lease.HandBackReason;
import squall.worker.lease.HeldLease;
import squall.worker.lease.LastReports;
import squall.worker.lease.LeaseReports;

/** The ways in which the servers hear of a failed attempt. */
public final class FailureReports {
  private final LastReports reports;
  private final ReportSender sender;

  public FailureReports(LastReports reports, ReportSender sender) {
    this.reports = reports;
    this.sender = sender;
  }

  void complete(HeldLease lease, AttemptResult ending) {
    reports.report(lease, LeaseReports.completion(lease, ending));
  }

  /** Leaves it with the servers, once, and keeps the lease. */
  void post(ProvisionalFailure failure) {
    if (!failure.posted) {
      failure.posted = true;
      sender.postProvisional(
          failure.lease, LeaseReports.provisional(failure.lease, failure.ending), () -> {});
    }
  }

  /** Hands the job back with its failure, for another machine to run. */
  void refer(ProvisionalFailure failure) {
    HeldLease lease = failure.lease;
    AttemptResult ending = failure.ending;
    CompleteRequest result = LeaseReports.provisional(lease, ending);
    Report.Builder report = inDoubt(lease, ending);
    report.getReleaseBuilder().setProvisional(result);
    failure.referred = true;
    failure.ending = AttemptResult.exited(ending.exitCode(), Texts.detail(ending.output()));
    reports.report(lease, report.build());
  }

  /** Hands the job back as if it had not run. */
  void erase(HeldLease lease, AttemptResult ending) {
    Report.Builder report = inDoubt(lease, ending);
    report.getReleaseBuilder().setErased(true);
    reports.report(lease, report.build());
  }

  /** Stops a second run that can no longer change anything. */
  void cutShort(HeldLease lease) {
    lease.interrupt(new HandBackReason.FailureStands());
  }

  /** A run that resumed from its last save would only repeat what a broken machine had found. */
  private static Report.Builder inDoubt(HeldLease lease, AttemptResult ending) {
    lease.saves.dropWithheld();
    return LeaseReports.release(lease, Outcome.OUTCOME_MACHINE_IN_DOUBT, ending.output(), ending)
        .toBuilder();
  }
}
