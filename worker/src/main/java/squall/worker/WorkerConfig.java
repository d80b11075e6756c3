package squall.worker;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a worker offers.
 *
 * @param memoryMib 0 means enough for any job
 * @param secrets the names of the secrets that it holds
 * @param resources the names of its counted things, by their kind
 * @param dedicated it takes only jobs that require one of its labels, or use one of its resources
 * @param idleExit how long it may hold no job before it leaves; zero means for ever
 * @param price what its machine costs for an hour
 */
public record WorkerConfig(
    String name,
    int slots,
    int memoryMib,
    Map<String, String> labels,
    List<String> secrets,
    Map<String, List<String>> resources,
    boolean dedicated,
    Duration idleExit,
    double price) {

  /** A worker whose machine costs nothing. */
  public WorkerConfig(
      String name,
      int slots,
      int memoryMib,
      Map<String, String> labels,
      List<String> secrets,
      Map<String, List<String>> resources,
      boolean dedicated,
      Duration idleExit) {
    this(name, slots, memoryMib, labels, secrets, resources, dedicated, idleExit, 0);
  }

  /** A worker with slots and nothing else. */
  public static WorkerConfig of(String name, int slots) {
    return new WorkerConfig(name, slots, 0, Map.of(), List.of(), Map.of(), false, Duration.ZERO);
  }

  Map<String, Integer> resourceCounts() {
    Map<String, Integer> counts = new TreeMap<>();
    resources.forEach((name, devices) -> counts.put(name, devices.size()));
    return counts;
  }
}
