package squall.worker.lease;

import java.util.Optional;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Outcome;
import squall.api.Outputs;
import squall.api.ReleaseRequest;
import squall.api.Report;
import squall.api.Stored;
import squall.worker.AttemptResult;
import squall.worker.Texts;
import squall.worker.lease.LeaseState.Copy;

/** Writes the reports on how a lease's attempt ended. It sends nothing. */
public final class LeaseReports {
  static final AttemptResult UNUSED = AttemptResult.exited(0, "");

  private LeaseReports() {}

  public static Report completion(HeldLease lease, AttemptResult ending) {
    CompleteRequest.Builder complete =
        CompleteRequest.newBuilder()
            .setId(lease.jobId())
            .setEpoch(lease.ref.getEpoch())
            .setOutcome(ending.outcome())
            .setExitCode(ending.exitCode())
            .setFinallyFailed(ending.finallyFailed())
            .addAllKilledProcesses(ending.killedProcesses())
            .setOutputOffset(ending.outputOffset())
            .setCpuMs(ending.cpuMs())
            .setPeakMemoryMib(ending.peakMemoryMib());
    Outputs.put(complete, ending.output());
    if (!ending.stored().equals(Stored.getDefaultInstance())) {
      complete.setStored(ending.stored());
    }
    if (ending.data().getFieldsCount() > 0) {
      complete.setData(ending.data());
    }
    return Report.newBuilder().setComplete(complete).build();
  }

  /** Records how the command ended under an earlier lease. */
  static Report completion(HeldLease lease, CompleteRequest earlier) {
    return Report.newBuilder()
        .setComplete(earlier.toBuilder().setId(lease.jobId()).setEpoch(lease.ref.getEpoch()))
        .build();
  }

  /** A result that is no verdict yet. A failure carries the save that its retry would need. */
  public static CompleteRequest provisional(HeldLease lease, AttemptResult ending) {
    CompleteRequest.Builder result = completion(lease, ending).getComplete().toBuilder();
    if (lease.copy() instanceof Copy.Gone gone) {
      result.setRanMs(Math.max(1, gone.atMs() - lease.admittedAtMs));
    }
    CheckpointRequest withheld = lease.saves.withheld();
    if (withheld != null && lease.hasRetryLeft && !ending.passed(lease.skipOn)) {
      result.setWithheldSave(withheld);
    }
    return result.build();
  }

  public static Report release(
      HeldLease lease, Outcome outcome, String detail, AttemptResult usage) {
    boolean givenUp = lease.command.wasGivenUp();
    boolean begun = lease.command.hasBegun();
    ReleaseRequest.Builder release =
        release(lease)
            .setOutcome(outcome)
            .setCause(usage.cause())
            .setDetail(Texts.detail(detail))
            .setUnstarted(!begun || givenUp)
            .setNeverRun(lease.atMostOnce && (givenUp || (!begun && !lease.isRunning())))
            .setShutDown(lease.signals.metShutdown() && outcome == Outcome.OUTCOME_RELEASED)
            .setCpuMs(usage.cpuMs())
            .setPeakMemoryMib(usage.peakMemoryMib());
    if (outcome == Outcome.OUTCOME_MACHINE_IN_DOUBT) {
      if (usage.outcome() == Outcome.OUTCOME_UNSPECIFIED) {
        release.setExitCode(usage.exitCode());
      } else if (givenUp
          || (usage.outcome() == Outcome.OUTCOME_LAUNCH_FAILED && usage.trouble() == null)) {
        release.setExitCode(0); // A test that never ran has not failed.
      }
    }
    return report(release);
  }

  /**
   * For a cancelled job that has gone: the end of its output and its files. With reports it is sent
   * even if there are none, since a verdict may wait to hear that no case has failed.
   */
  static Optional<Report> afterCancel(HeldLease lease) {
    AttemptResult ending = lease.copy() instanceof Copy.Gone gone ? gone.ending() : UNUSED;
    ReleaseRequest.Builder release =
        release(lease).setCancelled(true).setDetail(Texts.detail(ending.output()));
    Stored stored = ending.stored();
    if (stored.hasFiles() || stored.hasLog() || stored.getLacksFiles()) {
      release.setStored(stored);
    }
    return lease.hasReports || release.hasStored() || !ending.output().isEmpty()
        ? Optional.of(report(release))
        : Optional.empty();
  }

  /**
   * For a lease that has run out: that this worker has outlived it, and any failure of its command
   * through no fault of the machine. A loss after a job's first save was no strike, so that needs
   * no word.
   */
  static Optional<Report> afterLoss(HeldLease lease) {
    Report refused = lease.last();
    if (refused != null
        && (refused.getRelease().getOutlived() || refused.getRelease().getCancelled())) {
      return Optional.empty(); // Such a report is always refused.
    }
    ReleaseRequest.Builder release = release(lease).setOutlived(true);
    AttemptResult end = lease.verdict();
    if (end != null
        && !lease.command.wasGivenUp()
        && !end.passed(lease.skipOn)
        && end.trouble() == null
        && !lease.retryOn.contains(end.exitCode())) {
      release.setFailedUnheard(true).setExitCode(end.exitCode());
      return Optional.of(report(release.setDetail(Texts.detail(end.output()))));
    }
    return lease.saves.anyAccepted() && !lease.resumed
        ? Optional.empty()
        : Optional.of(report(release));
  }

  private static ReleaseRequest.Builder release(HeldLease lease) {
    return ReleaseRequest.newBuilder()
        .setId(lease.jobId())
        .setEpoch(lease.ref.getEpoch())
        .setOutcome(Outcome.OUTCOME_RELEASED);
  }

  private static Report report(ReleaseRequest.Builder release) {
    return Report.newBuilder().setRelease(release).build();
  }
}
