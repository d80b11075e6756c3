package squall.replication.store;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map that sorts only what is asked for in order. The keys with one first byte are a
 * <em>table</em>, which is hashed until then. Most tables are only ever asked for single keys.
 */
@SuppressWarnings("UndefinedEquals") // Both kinds of table compare keys by their bytes.
final class Writes {
  private static final int TABLES = 256;

  private static final Hash.Strategy<byte[]> BY_CONTENT =
      new Hash.Strategy<>() {
        // That of Arrays would give many keys that end in two numbers the same hash.
        @Override
        public int hashCode(byte[] key) {
          int hash = 0;
          for (byte next : key) {
            hash = hash * 0x9e3779b1 + next;
          }
          return hash;
        }

        @Override
        public boolean equals(byte @Nullable [] one, byte @Nullable [] other) {
          return Arrays.equals(one, other);
        }
      };

  private final List<Map<byte[], Object>> tables =
      new ArrayList<>(Collections.nCopies(TABLES, Map.of()));

  @Nullable Object get(byte[] key) {
    return tables.get(tableOf(key)).get(key);
  }

  @Nullable Object put(byte[] key, Object value) {
    int table = tableOf(key);
    if (tables.get(table).isEmpty()) {
      tables.set(table, new Object2ObjectOpenCustomHashMap<>(8, Hash.FAST_LOAD_FACTOR, BY_CONTENT));
    }
    return tables.get(table).put(key, value);
  }

  void clear() {
    tables.stream().filter(table -> !table.isEmpty()).forEach(Map::clear);
  }

  void clear(byte[] from, byte[] to) {
    for (int table = tableOf(from); table <= lastTableBefore(to); table++) {
      if (!tables.get(table).isEmpty()) {
        sort(table).subMap(from, to).clear();
      }
    }
  }

  /** The first key from, or after, this one. One at or past {@code to} may be missed. */
  byte @Nullable [] next(byte[] from, boolean inclusive, byte[] to) {
    byte[] found = null;
    for (int table = tableOf(from); found == null && table <= lastTableBefore(to); table++) {
      if (!tables.get(table).isEmpty()) {
        found = inclusive ? sort(table).ceilingKey(from) : sort(table).higherKey(from);
      }
    }
    return found;
  }

  /** In order. Another thread may walk it while this is read, but no longer written. */
  Iterable<Map.Entry<byte[], Object>> frozen() {
    return Iterables.concat(
        Lists.transform(List.copyOf(tables), table -> sorted(table).entrySet()));
  }

  private NavigableMap<byte[], Object> sort(int table) {
    NavigableMap<byte[], Object> sorted = sorted(tables.get(table));
    tables.set(table, sorted);
    return sorted;
  }

  private static NavigableMap<byte[], Object> sorted(Map<byte[], Object> table) {
    if (table instanceof TreeMap<byte[], Object> already) {
      return already;
    }
    NavigableMap<byte[], Object> sorted = new TreeMap<>(Arrays::compareUnsigned);
    sorted.putAll(table);
    return sorted;
  }

  private static int tableOf(byte[] key) {
    return key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]);
  }

  private static int lastTableBefore(byte[] key) {
    return key.length == 1 ? Math.max(0, tableOf(key) - 1) : tableOf(key);
  }
}
