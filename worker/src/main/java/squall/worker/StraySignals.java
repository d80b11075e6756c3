package squall.worker;

import java.util.Collections;
import java.util.List;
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

  /** A job may send that TERM itself. A real shutdown seldom meets it on one machine again. */
  private static final int MOST_SWEEPS_HERE = 4;

  private final int earlierStops;
  private final List<String> sweptOn;
  private boolean stoppedWorker;
  private boolean swept;

  StraySignals(Lease lease) {
    earlierStops = workers(lease, STOPPED_WORKER).size();
    sweptOn = workers(lease, AFTER_SWEEP);
  }

  private static List<String> workers(Lease lease, String detail) {
    return lease.getAttemptsCount() == 0
        ? List.of()
        : lease.getAttemptsList().stream()
            .filter(it -> it.getDetail().endsWith(detail))
            .map(Attempt::getWorker)
            .toList();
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
  void onSweep(String worker) {
    swept =
        Collections.frequency(sweptOn, worker) < MOST_SWEEPS_HERE
            && sweptOn.size() < Judge.MOST_DOUBTS;
  }

  /** The job may have been cut short, and can then exit with any code. */
  boolean voidsExit() {
    return swept;
  }

  /** What the job's history is to say of an exit that was no verdict. */
  String detail(AttemptResult exit) {
    return "it exited with code "
        + exit.exitCode()
        + (swept ? AFTER_SWEEP : " as its machine was leaving");
  }

  /** What it is to say of a release. */
  String detail(String otherwise) {
    return stoppedWorker ? STOPPED_WORKER : otherwise;
  }
}
