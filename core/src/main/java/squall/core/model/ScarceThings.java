package squall.core.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What jobs may compete for besides slots: a resource, a pool, or the machines that have a label.
 * Partitions count what each queue holds of each, so that servers can share it by that use.
 */
public final class ScarceThings {
  private ScarceThings() {}

  /**
   * One thing that a job needs.
   *
   * @param name no other thing has it. Those of resources and pools sort before labels
   * @param count 0 for a label, of which a job uses as much as it has slots
   */
  public record Need(String name, int count) {
    public int amount(int slots) {
      return count == 0 ? slots : count;
    }
  }

  /** Resources first, then the pool, then labels. */
  public static List<Need> of(Map<String, String> labels, Map<String, Integer> use, String pool) {
    if (labels.isEmpty() && use.isEmpty() && pool.isEmpty()) {
      return List.of();
    }
    List<Need> needs = new ArrayList<>();
    new TreeMap<>(use).forEach((name, count) -> needs.add(new Need("#" + name, count)));
    if (!pool.isEmpty()) {
      needs.add(new Need(pool(pool), 1));
    }
    new TreeMap<>(labels).forEach((name, value) -> needs.add(new Need(label(name, value), 0)));
    return List.copyOf(needs);
  }

  /** Its name and its value may be any text, so the name's length tells where that ends. */
  private static String label(String name, String value) {
    return "=" + name.length() + ":" + name + value;
  }

  public static String pool(String name) {
    return "%" + name;
  }
}
