package squall.worker.capacity;

import java.util.Map;
import java.util.TreeMap;
import squall.worker.lease.HeldLease;

/** A sum of what jobs take, or of what is left for them. */
public final class ResourceSum {
  long slots;
  long memoryMib;
  final Map<String, Long> resources = new TreeMap<>();

  long of(String resource) {
    return resources.getOrDefault(resource, 0L);
  }

  public void add(HeldLease lease, long times) {
    slots += times * lease.slots;
    memoryMib += times * lease.memoryMib;
    lease.use.forEach((name, count) -> resources.merge(name, times * count, Long::sum));
  }

  /** Whether there is enough of each thing that the job takes. */
  public boolean covers(HeldLease lease) {
    return slots >= lease.slots
        && (lease.memoryMib == 0 || memoryMib >= lease.memoryMib)
        && lease.use.entrySet().stream().allMatch(use -> of(use.getKey()) >= use.getValue());
  }
}
