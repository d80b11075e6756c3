package squall.platform.sim;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore.Change;
import squall.platform.KeyValueStore.DeleteRange;
import squall.platform.KeyValueStore.Put;
import squall.platform.KeyValueStore.Snapshot;
import squall.platform.StoreException;

/** What a simulated store holds, and how to undo each write since its last flush. */
final class StoreContents {
  /** Stands, by its identity, for a value whose checksum fails. */
  private static final byte[] DAMAGED = new byte[0];

  /** The same, for one in a sector that cannot be read. */
  private static final byte[] UNREADABLE = new byte[0];

  private final RandomGenerator random;
  private final List<List<Put>> undoByWrite = new ArrayList<>();
  private Version version = new Version(new TreeMap<>(Arrays::compareUnsigned));
  private long bytes;
  private boolean ruined;
  private boolean exists;

  StoreContents(RandomGenerator random) {
    this.random = random;
  }

  long bytes() {
    return bytes;
  }

  long bytesIn(byte[] from, byte[] to) {
    return version.range(from, to).entrySet().stream()
        .mapToLong(entry -> size(entry.getKey(), entry.getValue()))
        .sum();
  }

  void write(List<Change> changes) {
    List<Put> undo = new ArrayList<>(changes.size());
    for (Change change : changes) {
      switch (change) {
        case Put(byte[] key, var value) -> undo.add(new Put(key, set(key, value)));
        case DeleteRange(byte[] from, byte[] to) -> {
          for (byte[] key : List.copyOf(version.range(from, to).keySet())) {
            undo.add(new Put(key, set(key, null)));
          }
        }
      }
    }
    undoByWrite.add(undo);
  }

  void flush() {
    undoByWrite.clear();
  }

  /** Usually loses all since the last flush, but the store may have flushed some by itself. */
  void loseMemory() {
    int kept = random.nextBoolean() ? 0 : random.nextInt(undoByWrite.size() + 1);
    while (undoByWrite.size() > kept) {
      undoByWrite.removeLast().reversed().forEach(put -> set(put.key(), put.value()));
    }
    flush();
  }

  byte @Nullable [] get(byte[] key) {
    return version.get(key);
  }

  /** Costs nothing unless the store is written while it is open. */
  Snapshot snapshot() {
    version.readers++;
    return version;
  }

  void ruin() {
    ruined = true;
  }

  void checkOpenable() {
    if (ruined) {
      throw new StoreException(StoreException.Kind.DAMAGED, "the store is ruined", null);
    }
  }

  boolean damageValue() {
    return replaceValue(DAMAGED);
  }

  boolean makeValueUnreadable() {
    return replaceValue(UNREADABLE);
  }

  static StoreException unreadable() {
    return new StoreException(
        StoreException.Kind.UNREADABLE, "the store could not read: Input/output error", null);
  }

  private boolean replaceValue(byte[] with) {
    if (version.map.isEmpty()) {
      return false;
    }
    set(Iterables.get(version.map.keySet(), random.nextInt(version.map.size())), with);
    return true;
  }

  void create() {
    exists = true;
  }

  /** What a test has ruined is there, even if no process has made it yet. */
  boolean exists() {
    return exists || ruined;
  }

  StoreContents copy() {
    StoreContents copy = new StoreContents(random);
    copy.version = new Version(new TreeMap<>(version.map));
    copy.undoByWrite.addAll(undoByWrite);
    copy.bytes = bytes;
    copy.ruined = ruined;
    copy.exists = exists;
    return copy;
  }

  static long size(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : key.length + value.length;
  }

  private byte @Nullable [] set(byte[] key, byte @Nullable [] value) {
    if (version.readers > 0) {
      version = new Version(new TreeMap<>(version.map));
    }
    byte[] old = value == null ? version.map.remove(key) : version.map.put(key, value);
    bytes += size(key, value) - size(key, old);
    return old;
  }

  /** A map that is copied rather than changed while anyone reads it. */
  private static final class Version implements Snapshot {
    final SortedMap<byte[], byte[]> map;
    int readers;

    Version(SortedMap<byte[], byte[]> map) {
      this.map = map;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      byte[] value = map.get(key);
      return value == null ? null : checked(value);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      for (var entry : range(from, to).entrySet()) {
        if (!visitor.test(entry.getKey(), checked(entry.getValue()))) {
          return;
        }
      }
    }

    @Override
    public void close() {
      readers--;
    }

    SortedMap<byte[], byte[]> range(byte[] from, byte[] to) {
      return map.subMap(from, Arrays.compareUnsigned(from, to) < 0 ? to : from);
    }

    @SuppressWarnings("ReferenceEquality")
    private static byte[] checked(byte[] value) {
      if (value == DAMAGED) {
        throw new StoreException(StoreException.Kind.DAMAGED, "a checksum failed", null);
      } else if (value == UNREADABLE) {
        throw unreadable();
      }
      return value;
    }
  }
}
