package squall.replication.store;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The last write to each of some keys. They outlive several collections, each of which would copy
 * every object, so keys and values lie in an {@link Arena}. A key's <em>record</em> there is found
 * by hash, and only a scan puts records in order.
 */
final class Writes {
  static final int NONE = KeyOrder.NONE;

  // A record has these numbers after its links, and then its key.
  private static final int KEY_LENGTH = KeyOrder.LINK_BYTES;
  private static final int VALUE = KEY_LENGTH + Integer.BYTES;
  private static final int VALUE_LENGTH = VALUE + Integer.BYTES;
  private static final int KEY = VALUE_LENGTH + Integer.BYTES;

  // In place of a value's length: the key is deleted; VALUE is a place in `later`; no write.
  private static final int DELETED = -1;
  private static final int LATER = -2;
  private static final int FORGOTTEN = -3;

  /** About what a key takes beyond its bytes, here and in the store's own buffer. */
  static final int BYTES_FOR_A_KEY = 112;

  private static final int FIRST_SLOTS = 16;

  private final Arena arena;
  private final KeyOrder order;

  private final List<Supplier<byte[]>> later = new ArrayList<>();

  /** Open addressing. A slot has a key's hash in its high half, and its record in the low. */
  private long[] slots = new long[FIRST_SLOTS];

  private int count;
  private long bytes;

  Writes(BlockPool pool) {
    arena = new Arena(pool);
    order = new KeyOrder(arena, this::compare, this::compare);
  }

  /** About the memory that they take. */
  long bytes() {
    return bytes;
  }

  /** The key's record, or {@link #NONE} if there is no write to it. */
  int find(byte[] key) {
    int record = (int) slots[slotOf(key, hash(key))];
    return record == NONE || valueLength(record) == FORGOTTEN ? NONE : record;
  }

  byte[] key(int record) {
    return arena.read(record + KEY, keyLength(record));
  }

  /** Null if the write is a delete. */
  byte @Nullable [] value(int record) {
    int length = valueLength(record);
    int place = arena.getInt(record + VALUE);
    return switch (length) {
      case DELETED -> null;
      case LATER -> later.get(place).get();
      default -> arena.read(place, length);
    };
  }

  void put(byte[] key, byte[] value) {
    int record = recordFor(key);
    if (valueLength(record) < value.length) {
      arena.setInt(record + VALUE, arena.allocate(value.length));
      bytes += value.length;
    }
    arena.write(arena.getInt(record + VALUE), value);
    arena.setInt(record + VALUE_LENGTH, value.length);
  }

  void putLater(byte[] key, Supplier<byte[]> value) {
    int record = recordFor(key);
    arena.setInt(record + VALUE, later.size());
    arena.setInt(record + VALUE_LENGTH, LATER);
    later.add(value);
  }

  void delete(byte[] key) {
    arena.setInt(recordFor(key) + VALUE_LENGTH, DELETED);
  }

  /** Forgets the writes to the keys in [from, to). */
  void forget(byte[] from, byte[] to) {
    order.remove(from, to, record -> arena.setInt(record + VALUE_LENGTH, FORGOTTEN));
  }

  /** The first key from, or after, this one. One at or past {@code to} may be missed. */
  byte @Nullable [] next(byte[] from, boolean inclusive, byte[] to) {
    int record = order.next(from, inclusive, to);
    return record == NONE ? null : key(record);
  }

  /** All records, by key. Another thread may ask while this is read, but no longer written. */
  int[] sorted() {
    int[] records =
        Arrays.stream(slots)
            .mapToInt(slot -> (int) slot)
            .filter(record -> record != NONE && valueLength(record) != FORGOTTEN)
            .toArray();
    // Most keys differ in their first two words, which then are all that is read again and again.
    long[] firsts = new long[records.length];
    long[] seconds = new long[records.length];
    for (int i = 0; i < records.length; i++) {
      firsts[i] = keyWord(records[i], 0);
      seconds[i] = keyWord(records[i], Long.BYTES);
    }
    int[] places = IntStream.range(0, records.length).toArray();
    LongArrays.radixSortIndirect(places, firsts, seconds, /* stable= */ false);
    int[] sorted = Arrays.stream(places).map(i -> records[i]).toArray();
    for (int from = 0, to = 1; from < places.length; to++) {
      if (to == places.length
          || firsts[places[to]] != firsts[places[from]]
          || seconds[places[to]] != seconds[places[from]]) {
        IntArrays.quickSort(sorted, from, to, this::compare);
        from = to;
      }
    }
    return sorted;
  }

  /** Some bytes of a key, with zeros past its end, as a number that sorts as they do. */
  private long keyWord(int record, int from) {
    return arena.bigEndian(record + KEY, keyLength(record), from) ^ Long.MIN_VALUE;
  }

  /** Leaves it empty, with its memory given back. */
  void free() {
    slots = new long[FIRST_SLOTS];
    count = 0;
    bytes = 0;
    later.clear();
    order.clear();
    arena.free();
  }

  /** For a write that the caller must finish. */
  private int recordFor(byte[] key) {
    int hash = hash(key);
    int slot = slotOf(key, hash);
    int record = (int) slots[slot];
    if (record == NONE) {
      record = newRecord(key);
      slots[slot] = (long) hash << Integer.SIZE | record;
      if (2 * ++count > slots.length) {
        growSlots();
      }
      order.add(key, record);
    } else if (valueLength(record) == FORGOTTEN) {
      order.add(key, record);
    }
    return record;
  }

  private int newRecord(byte[] key) {
    // One more, so that even an empty key has its address in that block.
    int record = arena.allocateTogether(KEY + key.length + 1);
    arena.setInt(record + KEY_LENGTH, key.length);
    arena.setInt(record + VALUE_LENGTH, DELETED);
    arena.write(record + KEY, key);
    bytes += BYTES_FOR_A_KEY + key.length;
    return record;
  }

  /** The one that has the key, or else the free one where it belongs. */
  private int slotOf(byte[] key, int hash) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0
        && (hashIn(slots[slot]) != hash || compare((int) slots[slot], key) != 0)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growSlots() {
    long[] larger = new long[2 * slots.length];
    int mask = larger.length - 1;
    for (long entry : slots) {
      if (entry != 0) {
        int slot = hashIn(entry) & mask;
        while (larger[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        larger[slot] = entry;
      }
    }
    slots = larger;
  }

  private int compare(int record, byte[] key) {
    return arena.compare(record + KEY, keyLength(record), key);
  }

  private int compare(int record, int other) {
    return arena.compare(record + KEY, keyLength(record), other + KEY, keyLength(other));
  }

  private int keyLength(int record) {
    return arena.getInt(record + KEY_LENGTH);
  }

  private int valueLength(int record) {
    return arena.getInt(record + VALUE_LENGTH);
  }

  private static int hashIn(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** That of Arrays would give many keys that end in two numbers the same hash. */
  private static int hash(byte[] key) {
    int hash = key.length;
    for (byte next : key) {
      hash = hash * 0x9e3779b1 + next;
    }
    return HashCommon.murmurHash3(hash);
  }
}
