package squall.worker.blame;

import java.util.Objects;
import squall.api.Ids;
import squall.api.JobSpec;
import squall.api.Lease;

/**
 * Like work: jobs that a broken machine would fail alike. They are those of one sweep, or outside
 * sweeps those with the same queue, program and needs.
 */
public record WorkKind(String sweep, String queue, String program, int needsHash) {
  public static WorkKind of(Lease lease) {
    if (lease.hasIndex()) {
      return new WorkKind(Ids.sweepOf(lease.getJobId()), "", "", 0);
    }
    JobSpec spec = lease.getSpec();
    return new WorkKind(
        "",
        spec.getQueue(),
        lease.getCommandCount() == 0 ? "" : lease.getCommand(0),
        Objects.hash(spec.getRequireMap(), spec.getUseMap(), lease.getSetupKey()));
  }

  public boolean isSweep() {
    return !sweep.isEmpty();
  }
}
