package squall.core.state.batch;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import squall.core.model.Store;
import squall.core.state.TableKeys;

/**
 * Reads some batches' values from one table of the store. Neighbours come from a single scan, which
 * is far cheaper than a look-up for each. It must not be kept across a save.
 */
final class ReadAhead {
  private static final int MAX_BYTES = 4 << 20;

  private final Store store;
  private final LongFunction<byte[]> keyOf;
  private final Long2ObjectMap<byte[]> values;
  private int bytes;

  /** The IDs are in order, and there is at least one. The scan gives up if they lie far apart. */
  ReadAhead(Store store, LongFunction<byte[]> keyOf, LongList ids) {
    this.store = store;
    this.keyOf = keyOf;
    values = new Long2ObjectOpenHashMap<>(ids.size());
    store.scan(
        keyOf.apply(ids.getLong(0)),
        keyOf.apply(ids.getLong(ids.size() - 1) + 1),
        (key, value) -> {
          values.put(TableKeys.lastNumber(key), value);
          bytes += value.length;
          return values.size() < 2 * ids.size() && bytes < MAX_BYTES;
        });
  }

  byte @Nullable [] get(long id) {
    byte[] value = values.get(id);
    return value != null ? value : store.get(keyOf.apply(id));
  }
}
