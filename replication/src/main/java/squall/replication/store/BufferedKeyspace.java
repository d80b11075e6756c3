package squall.replication.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore.Change;
import squall.platform.OrderedReads;
import squall.replication.Keyspace;

/**
 * A replica's keys: a layer that takes writes, over layers that are being saved, over the store. A
 * frozen layer reads the same whether or not the store has taken it yet. It belongs to the
 * replica's loop.
 */
public final class BufferedKeyspace implements Keyspace {
  private final StoreKeys keys;
  private final OrderedReads stored;
  private final BlockPool pool;

  /** Oldest first. */
  private final Deque<Layer> layers = new ArrayDeque<>();

  public BufferedKeyspace(OrderedReads store, StoreKeys keys) {
    this(store, keys, new BlockPool());
  }

  public BufferedKeyspace(OrderedReads store, StoreKeys keys, BlockPool pool) {
    this.pool = pool;
    this.keys = keys;
    this.stored = new Slot(store, keys);
    layers.add(new Layer(stored, pool));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return layers.getLast().get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    layers.getLast().scan(from, to, visitor);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    layers.getLast().put(key, value);
  }

  @Override
  public void putLater(byte[] key, Supplier<byte[]> value) {
    layers.getLast().putLater(key, value);
  }

  @Override
  public void delete(byte[] key) {
    layers.getLast().delete(key);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    layers.getLast().deleteRange(from, to);
  }

  /** About how much memory the writes since the last freeze take. */
  public long bufferedBytes() {
    return layers.getLast().bytes();
  }

  /** Whether a frozen layer is yet to be stored. */
  public boolean saving() {
    return layers.size() > 1;
  }

  /** Sets the writes so far aside. Another loop may list them, and then write them. */
  public Supplier<List<Change>> freeze() {
    Layer frozen = layers.getLast();
    layers.add(new Layer(frozen, pool));
    return frozen.changes(keys);
  }

  /** The store has taken the oldest frozen layer. */
  public void thaw() {
    layers.removeFirst().discard();
    layers.getFirst().below = stored;
  }

  private record Slot(OrderedReads store, StoreKeys keys) implements OrderedReads {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return store.get(keys.wrap(key));
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      store.scan(keys.wrap(from), keys.wrap(to), (k, value) -> visitor.test(keys.unwrap(k), value));
    }
  }
}
