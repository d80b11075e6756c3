package squall.worker;

import java.util.Map;
import java.util.TreeMap;

/** A sum of what jobs take, or of what is left for them. */
final class ResourceSum {
  long slots;
  long memoryMib;
  final Map<String, Long> resources = new TreeMap<>();

  long of(String resource) {
    return resources.getOrDefault(resource, 0L);
  }

  void add(HeldLease claim, long times) {
    slots += times * claim.slots;
    memoryMib += times * claim.memoryMib;
    claim.use.forEach((name, count) -> resources.merge(name, times * count, Long::sum));
  }

  /** Whether there is enough of each thing that the job takes. */
  boolean covers(HeldLease claim) {
    return slots >= claim.slots
        && (claim.memoryMib == 0 || memoryMib >= claim.memoryMib)
        && claim.use.entrySet().stream().allMatch(use -> of(use.getKey()) >= use.getValue());
  }
}
