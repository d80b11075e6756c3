package squall.simulation.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.api.Lease;

/** A lease that is granted after an update has the new settings. Each update gives more memory. */
public final class UpdateRules {
  private final Trace trace;

  /** By job: what the last update that was acknowledged gave it. */
  private final Map<String, Integer> leastMib = new HashMap<>();

  UpdateRules(Trace trace) {
    this.trace = trace;
  }

  public void updated(List<String> ids, int memoryMib) {
    ids.forEach(id -> leastMib.put(id, memoryMib));
  }

  void granted(Lease lease) {
    Integer least = leastMib.get(lease.getJobId());
    if (least != null) {
      trace.count("leases after an update", 1);
      trace.require(
          lease.getSpec().getMemoryMib() >= least,
          Check.UPDATES,
          "%s was updated to %s MiB, and was granted with %s.",
          lease.getJobId(),
          least,
          lease.getSpec().getMemoryMib());
    }
  }
}
