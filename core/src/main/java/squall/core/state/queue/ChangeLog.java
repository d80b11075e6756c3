package squall.core.state.queue;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.function.Consumer;

/** Which keys changed last, so that a server can be told only what is new. It is not replicated. */
final class ChangeLog<K> {
  /** Beyond as many as there are keys, so that all are told again only if that is shorter. */
  private static final int KEPT = 8_192;

  private final Object2LongLinkedOpenHashMap<K> versions = new Object2LongLinkedOpenHashMap<>();

  /** Changes up to this version may have been forgotten. */
  private long floor;

  void startAt(long version) {
    floor = version;
  }

  void touch(K key, long version, int keys) {
    versions.putAndMoveToLast(key, version);
    while (versions.size() > KEPT + keys) {
      floor = versions.removeFirstLong();
    }
  }

  boolean reachesBackTo(long version) {
    return version >= floor;
  }

  void forEachAfter(long version, Consumer<K> visitor) {
    if (versions.isEmpty()) {
      return;
    }
    var entries = versions.object2LongEntrySet();
    for (var changes = entries.fastIterator(entries.last()); changes.hasPrevious(); ) {
      var change = changes.previous();
      if (change.getLongValue() <= version) {
        return;
      }
      visitor.accept(change.getKey());
    }
  }
}
