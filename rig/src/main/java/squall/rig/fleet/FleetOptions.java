package squall.rig.fleet;

import java.nio.file.Path;
import squall.rig.part.PartId;
import squall.rig.part.Script;
import squall.rig.scenario.FleetPlan;

/**
 * How a part runs its machines.
 *
 * @param realJobs the jobs that each real worker runs as processes at once, or {@link #BY_MEMORY}
 * @param connectionsPerServer simulated machines share connections, once they need more than this
 * @param dir for real workers' logs and jobs
 */
public record FleetOptions(
    boolean realWorkers, int realJobs, int connectionsPerServer, int threads, Path dir) {
  public static final int BY_MEMORY = -1;

  /** The sockets that a whole fleet of simulated machines opens. */
  public long connections(int peakMachines, int servers) {
    return Math.min(peakMachines, (long) connectionsPerServer * servers);
  }

  /** How many connections each loop shares out for each server; 0 if each machine has its own. */
  int sharedPerLoop(Script script, FleetPlan plan, PartId part) {
    boolean own = connections(plan.peak(), script.cluster().servers().size()) == plan.peak();
    return own ? 0 : Math.ceilDiv(connectionsPerServer, part.count() * threads);
  }
}
