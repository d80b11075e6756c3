package squall.worker;

import squall.api.Attempt;
import squall.api.Lease;
import squall.api.Limits;

/**
 * What one attempt had to do with a TERM that reached more than one job. Either way it is handed
 * back for free, so its history bounds how often that happens.
 */
final class StraySignals {
  private static final String STOPPED_WORKER = "it told its worker to stop";
  private static final String AFTER_SWEEP = " after TERM went to all of its worker's processes";

  /** A job may send that TERM itself, and would then do so on every machine. */
  private static final int MOST_SWEEPS = 4;

  private final int earlierStops;
  private final int earlierSweeps;
  private boolean stoppedWorker;
  private boolean swept;

  StraySignals(Lease lease) {
    earlierStops = count(lease, STOPPED_WORKER);
    earlierSweeps = count(lease, AFTER_SWEEP);
  }

  private static int count(Lease lease, String detail) {
    int count = 0;
    for (Attempt attempt : lease.getAttemptsList()) {
      count += attempt.getDetail().endsWith(detail) ? 1 : 0;
    }
    return count;
  }

  /** Why the job is to be failed without being run, or "". */
  String accusation() {
    return earlierStops < Limits.LOSSES_TO_FAIL
        ? ""
        : "It has told its worker to stop %d times, by sending it a signal."
            .formatted(earlierStops);
  }

  void onStoppedWorker() {
    stoppedWorker = true;
  }

  /** Something has sent TERM to all of the worker's descendants while the command ran. */
  void onSweep() {
    swept = earlierSweeps < MOST_SWEEPS;
  }

  /** The job may have been cut short, and can then exit with any code. */
  boolean voidsExit() {
    return swept;
  }

  /** What the job's history is to say of an exit that was no verdict. */
  String detail(Ending exit) {
    return "it exited with code "
        + exit.exitCode()
        + (swept ? AFTER_SWEEP : " as its machine was leaving");
  }

  /** What it is to say of a release. */
  String detail(String otherwise) {
    return stoppedWorker ? STOPPED_WORKER : otherwise;
  }
}
