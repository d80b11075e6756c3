package squall.replication.peers;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import squall.replication.wire.Listing;

/**
 * The servers that have been listed since this one started, and have yet to be heard. The control
 * loop writes it and any thread may read.
 */
final class Newcomers {
  private final Map<String, Integer> unheardForerunners = new ConcurrentHashMap<>();

  /** How many in a row took a place before this one, and lost it before they were heard. */
  int unheardForerunners(String name) {
    return unheardForerunners.getOrDefault(name, 0);
  }

  void listed(Set<String> before, Map<String, Listing> now) {
    int forerunners =
        now.values().stream()
            .filter(it -> it.getSuperseded() && unheardForerunners.containsKey(it.getName()))
            .mapToInt(it -> unheardForerunners(it.getName()) + 1)
            .max()
            .orElse(0);
    unheardForerunners.keySet().retainAll(now.keySet());
    now.keySet().stream()
        .filter(name -> !before.contains(name))
        .forEach(name -> unheardForerunners.put(name, forerunners));
  }

  void heard(String name) {
    unheardForerunners.remove(name);
  }
}
