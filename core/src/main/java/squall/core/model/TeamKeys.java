package squall.core.model;

import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A team is kept as a pool is: see {@link PoolKeys}. The jobs that count as running there are those
 * of its queues, and each takes a permit for every slot.
 */
public final class TeamKeys {
  private static final String PREFIX = "\0team ";

  private TeamKeys() {}

  public static String of(String team) {
    return PREFIX + team;
  }

  public static boolean isTeam(String key) {
    return key.startsWith(PREFIX);
  }

  public static String name(String key) {
    return key.substring(PREFIX.length());
  }

  /** A queue's team, among teams by their prefixes, of which none starts with another. */
  public static <T> @Nullable T teamOf(String queue, NavigableMap<String, T> byPrefix) {
    Map.Entry<String, T> nearest = byPrefix.floorEntry(queue);
    return nearest != null && queue.startsWith(nearest.getKey()) ? nearest.getValue() : null;
  }
}
