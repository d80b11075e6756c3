package squall.replication.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore.Change;
import squall.platform.KeyValueStore.DeleteRange;
import squall.platform.KeyValueStore.Put;
import squall.platform.OrderedReads;

/** Writes held in memory, over an older layer or the store. */
final class Layer implements OrderedReads {
  private final Writes writes;

  /** Disjoint ranges that hide what is below, from each start to its end. */
  private final TreeMap<byte[], byte[]> cleared = new TreeMap<>(Arrays::compareUnsigned);

  private long clearedBytes;
  OrderedReads below;

  Layer(OrderedReads below, BlockPool pool) {
    writes = new Writes(pool);
    this.below = below;
  }

  long bytes() {
    return writes.bytes() + clearedBytes;
  }

  void put(byte[] key, byte[] value) {
    writes.put(key, value);
  }

  void putLater(byte[] key, Supplier<byte[]> value) {
    writes.putLater(key, value);
  }

  void delete(byte[] key) {
    writes.delete(key);
  }

  void deleteRange(byte[] from, byte[] to) {
    if (!before(from, to)) {
      return;
    }
    writes.forget(from, to);
    Map.Entry<byte[], byte[]> left = cleared.floorEntry(from);
    Map.Entry<byte[], byte[]> right = cleared.floorEntry(to);
    byte[] start = left != null && !before(left.getValue(), from) ? left.getKey() : from;
    byte[] end = right != null && before(to, right.getValue()) ? right.getValue() : to;
    cleared.subMap(start, end).clear();
    cleared.put(start, end);
    clearedBytes += from.length + to.length + Writes.BYTES_FOR_A_KEY;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    int record = writes.find(key);
    if (record != Writes.NONE) {
      return writes.value(record);
    }
    return clearedUntil(key) != null ? null : below.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    Merge merge = new Merge(from, to, visitor);
    for (byte[] at = from; before(at, to) && !merge.stopped; ) {
      byte[] hiddenUntil = clearedUntil(at);
      byte[] edge = hiddenUntil != null ? hiddenUntil : cleared.higherKey(at);
      byte[] end = edge != null && before(edge, to) ? edge : to;
      if (hiddenUntil == null) {
        below.scan(at, end, merge);
      }
      merge.visitOwnBefore(end);
      at = end;
    }
  }

  /** In the order in which the store must make them. The layer must no longer be written to. */
  Supplier<List<Change>> changes(StoreKeys keys) {
    return () -> {
      List<Change> changes = new ArrayList<>();
      cleared.forEach((from, to) -> changes.add(new DeleteRange(keys.wrap(from), keys.wrap(to))));
      for (int record : writes.sorted()) {
        changes.add(new Put(keys.wrap(writes.key(record)), writes.value(record)));
      }
      return changes;
    };
  }

  /** Empties a layer that is no longer read by any thread. Its arena then serves others. */
  void discard() {
    writes.free();
  }

  private byte @Nullable [] clearedUntil(byte[] key) {
    Map.Entry<byte[], byte[]> range = cleared.floorEntry(key);
    return range != null && before(key, range.getValue()) ? range.getValue() : null;
  }

  private static boolean before(byte[] a, byte[] b) {
    return Arrays.compareUnsigned(a, b) < 0;
  }

  /** Visits the keys from below, with this layer's among them. The visitor may write as it goes. */
  private final class Merge implements BiPredicate<byte[], byte[]> {
    private final BiPredicate<byte[], byte[]> visitor;
    private final byte[] to;
    private byte @Nullable [] own;
    boolean stopped;

    Merge(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      this.visitor = visitor;
      this.to = to;
      this.own = writes.next(from, true, to);
    }

    @Override
    public boolean test(byte[] key, byte[] value) {
      visitOwnBefore(key);
      if (!stopped && own != null && Arrays.equals(own, key)) {
        visitOwn(own);
      } else if (!stopped) {
        stopped = !visitor.test(key, value);
      }
      return !stopped;
    }

    void visitOwnBefore(byte[] end) {
      while (!stopped && own != null && before(own, end)) {
        visitOwn(own);
      }
    }

    private void visitOwn(byte[] key) {
      byte[] value = writes.value(writes.find(key));
      stopped = value != null && !visitor.test(key, value);
      own = writes.next(key, false, to);
    }
  }
}
