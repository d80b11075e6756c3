package squall.rig.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.rig.history.ServerChange;

/**
 * The times at which servers were out in so many zones that a partition may have had no majority.
 */
final class Outages {
  private record Change(long atMs, String server, boolean down) {}

  private final int tolerated;
  private final Zones zones;
  private final List<Change> changes = new ArrayList<>();

  Outages(int tolerated, Zones zones) {
    this.zones = zones;
    this.tolerated = tolerated;
  }

  /** Changes may be told late, and in any order. */
  void add(long atMs, ServerChange change) {
    if (change.getKind() != ServerChange.Kind.KIND_BACK) {
      boolean down = change.getKind() == ServerChange.Kind.KIND_DOWN;
      changes.add(new Change(atMs, change.getName(), down));
      changes.sort(Comparator.comparingLong(Change::atMs));
    }
  }

  long msWithin(long fromMs, long untilMs) {
    Set<String> down = new HashSet<>();
    long totalMs = 0;
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      if (change.down()) {
        down.add(change.server());
      } else {
        down.remove(change.server());
      }
      if (down.stream().map(zones::of).distinct().count() > tolerated) {
        long endMs = i + 1 < changes.size() ? changes.get(i + 1).atMs() : untilMs;
        totalMs += Math.max(0, Math.min(endMs, untilMs) - Math.max(change.atMs(), fromMs));
      }
    }
    return totalMs;
  }
}
