package squall.simulation.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import squall.api.Lease;
import squall.platform.sim.World;
import squall.worker.Runner;

/**
 * Bounds each job's second runs by what the manual allows, and adds up the time that they take. A
 * deadline may leave that time out: a job that goes round for ever breaks the bound, and one that
 * waits for ever earns no time.
 */
public final class SecondRunRules {
  /** Sixteen relapses convict a machine. A storm may lose the results of a few more. */
  private static final int MOST_ROUNDS = 20;

  private final World world;
  private final Trace trace;
  private final Map<String, Tally> byJob = new HashMap<>();
  private long takenMs;
  private long busyUntilMs;

  private static final class Tally {
    final Set<Object> failedOn = new HashSet<>();
    int secondRuns;
  }

  SecondRunRules(World world, Trace trace) {
    this.world = world;
    this.trace = trace;
  }

  /** A second run counts from its start, as its time does, even if it is then stopped or lost. */
  public void started(Lease lease, long lengthMs) {
    if (!lease.getSecondRun()) {
      return;
    }
    count(lease);
    // A worker holds each exit for a moment, in which the job keeps its place under any limit.
    long untilMs = world.nowMs() + lengthMs + Runner.SHUTDOWN_RACE_MS;
    if (untilMs > busyUntilMs) {
      takenMs += untilMs - Math.max(busyUntilMs, world.nowMs());
      busyUntilMs = untilMs;
    }
  }

  /** In each try, the job may go to and fro for each machine that fails it. */
  public void exited(Lease lease, Object machine, int exitCode) {
    if (exitCode != 0) {
      byJob.computeIfAbsent(lease.getJobId(), _ -> new Tally()).failedOn.add(machine);
    }
  }

  private void count(Lease lease) {
    Tally job = byJob.computeIfAbsent(lease.getJobId(), _ -> new Tally());
    job.secondRuns++;
    int tries = 1 + lease.getSpec().getRetries();
    trace.require(
        job.secondRuns <= 2 * MOST_ROUNDS * tries * Math.max(1, job.failedOn.size()),
        Check.RETRIES,
        "%s has had %d second runs.",
        lease.getJobId(),
        job.secondRuns);
  }

  /** For how long at least one second run has been under way. */
  public long takenMs() {
    return takenMs - Math.max(0, busyUntilMs - world.nowMs());
  }
}
