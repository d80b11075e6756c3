package squall.server.route;

import java.util.Arrays;
import java.util.List;

/**
 * The time of an entry as a sign of this server's load. One that all calls share must not follow
 * some slow partitions: they refuse their own calls, and the others have time.
 */
final class UsualEntry {
  /** While one partition in so many is quick, the slow ones have a cause of their own. */
  private static final int QUICK_ONE_IN = 3;

  // A slow one counts as so many times a quick one at most, or as this long if that is more.
  private static final int MOST_TIMES = 4;
  private static final int ALWAYS_COUNTED_MS = 100;

  private UsualEntry() {}

  static long ms(List<PartitionBatcher> links) {
    long[] led =
        links.stream()
            .filter(link -> !link.leaderless)
            .mapToLong(PartitionBatcher::entryMs)
            .sorted()
            .toArray();
    if (led.length == 0) {
      return 0;
    }
    long mostMs = Math.max(ALWAYS_COUNTED_MS, MOST_TIMES * led[led.length / QUICK_ONE_IN]);
    return Arrays.stream(led).map(ms -> Math.min(ms, mostMs)).sum() / links.size();
  }
}
