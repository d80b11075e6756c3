package squall.worker.capacity;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.api.CountedThings;
import squall.api.Lease;
import squall.worker.WorkerConfig;
import squall.worker.lease.HeldLease;

/**
 * Says which of a worker's resources each job gets. A job holds them from its start until nothing
 * of it is left, whatever has become of its lease.
 */
public final class Devices {
  /** By resource. The one that has been free longest is given next. */
  private final Map<String, Deque<String>> free = new HashMap<>();

  private final Map<HeldLease, Map<String, List<String>>> held = new HashMap<>();

  public Devices(WorkerConfig settings) {
    settings.resources().forEach((name, devices) -> free.put(name, new ArrayDeque<>(devices)));
  }

  /** The lease with its devices among its variables, or null if too few are free. */
  public @Nullable Lease take(HeldLease heldLease, Lease lease) {
    if (heldLease.use.isEmpty()) {
      return lease;
    }
    if (heldLease.use.entrySet().stream()
        .anyMatch(use -> free(use.getKey()).size() < use.getValue())) {
      return null;
    }
    Lease.Builder equipped = lease.toBuilder();
    Map<String, List<String>> own = new HashMap<>();
    heldLease.use.forEach(
        (name, count) -> {
          List<String> devices = new ArrayList<>();
          while (devices.size() < count) {
            devices.add(free(name).remove());
          }
          own.put(name, devices);
          String variable = CountedThings.variable(name);
          equipped
              .getSpecBuilder()
              .putEnv(variable, String.join(",", devices))
              .addPerJobEnv(variable);
        });
    held.put(heldLease, own);
    return equipped.build();
  }

  public void giveBack(HeldLease heldLease) {
    Objects.requireNonNull(held.remove(heldLease))
        .forEach((name, devices) -> free(name).addAll(devices));
  }

  private Deque<String> free(String name) {
    return free.computeIfAbsent(name, _ -> new ArrayDeque<>());
  }
}
