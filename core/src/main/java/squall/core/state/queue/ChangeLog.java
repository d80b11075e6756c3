package squall.core.state.queue;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** Which keys changed last, so that a server can be told only what is new. It is not replicated. */
final class ChangeLog<K> {
  /** Beyond as many as there are keys, so that all are told again only if that is shorter. */
  private static final int KEPT = 8_192;

  private final SequencedMap<K, Long> versions = new LinkedHashMap<>();

  /** Changes up to this version may have been forgotten. */
  private long floor;

  void startAt(long version) {
    floor = version;
  }

  void touch(K key, long version, int keys) {
    versions.putLast(key, version);
    while (versions.size() > KEPT + keys) {
      floor = versions.pollFirstEntry().getValue();
    }
  }

  boolean reachesBackTo(long version) {
    return version >= floor;
  }

  void forEachAfter(long version, Consumer<K> visitor) {
    for (var change : versions.reversed().entrySet()) {
      if (change.getValue() <= version) {
        return;
      }
      visitor.accept(change.getKey());
    }
  }
}
