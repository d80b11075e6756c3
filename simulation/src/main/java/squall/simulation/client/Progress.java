package squall.simulation.client;

import com.google.protobuf.ByteString;
import squall.api.Lease;
import squall.rig.check.Evidence;

/** How far one attempt at a {@link Script} has come, from the checkpoint in its lease. */
final class Progress {
  final Lease lease;
  private final Script script;
  private int doneMs;

  Progress(Lease lease) {
    this.lease = lease;
    script = Script.of(lease);
    doneMs = Evidence.savePoint(lease.getJobId(), 0, lease.getCheckpoint().getData()).getWorkMs();
  }

  /** Moves on to its next checkpoint or its end, and returns how long that takes. */
  int advance() {
    int before = doneMs;
    doneMs = script.nextStopMs(doneMs);
    return doneMs - before;
  }

  boolean isDone() {
    return doneMs >= script.runMs();
  }

  ByteString checkpoint() {
    return Evidence.checkpoint(
        lease.getJobId(), lease.getEpoch(), doneMs, script.checkpointBytes());
  }

  int exitCode() {
    return script.exitCode(lease);
  }

  String output() {
    return Evidence.output(lease.getJobId(), lease.getEpoch(), exitCode());
  }
}
