package squall.worker;

import java.util.Collections;
import java.util.List;
import squall.api.Attempt;
import squall.api.Cause;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.ReleaseRequest;

/**
 * An attempt that meets a TERM to its worker, or to all of that worker's processes, is handed back
 * for free. A job can send those itself, so its history bounds how often that happens.
 */
public final class TermLimits {
  /** A real shutdown seldom meets a job on one machine again. */
  private static final int MOST_SWEEPS_HERE = 4;

  private static final int MOST_SWEEPS = 15;

  private final int earlierStops;
  private final List<String> sweptOn;
  private boolean stoppedWorker;
  private boolean swept;

  public TermLimits(Lease lease) {
    earlierStops = workers(lease, Cause.CAUSE_STOPPED_WORKER).size();
    sweptOn = workers(lease, Cause.CAUSE_TERM_TO_ALL);
  }

  private static List<String> workers(Lease lease, Cause cause) {
    return lease.getAttemptsCount() == 0
        ? List.of()
        : lease.getAttemptsList().stream()
            .filter(it -> it.getCause() == cause)
            .map(Attempt::getWorker)
            .toList();
  }

  /** False once TERM to all must be the job's own doing. */
  public boolean heedsSweeps(String worker) {
    return Collections.frequency(sweptOn, worker) < MOST_SWEEPS_HERE
        && sweptOn.size() < MOST_SWEEPS;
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
    swept = heedsSweeps(worker);
  }

  /** The job may have been cut short, and can then save anything and exit with any code. */
  boolean voidsExit() {
    return swept;
  }

  /** What the job's history is to say of an exit that was no verdict. */
  String detail(AttemptResult exit) {
    return (exit.exitCode() < 0 ? "it ended" : "it exited with code " + exit.exitCode())
        + (swept ? " after " + Shutdown.SWEPT : " as its machine was leaving");
  }

  void mark(ReleaseRequest.Builder release) {
    if (stoppedWorker) {
      release.setCause(Cause.CAUSE_STOPPED_WORKER).setDetail("it told its worker to stop");
    } else if (swept) {
      release.setCause(Cause.CAUSE_TERM_TO_ALL);
    }
  }
}
