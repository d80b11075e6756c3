package squall.replication.store;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Orders records in an {@link Arena} by their keys, as far as anyone asks. The keys with one first
 * byte are a <em>table</em>, and most tables are only ever asked for single keys. So a record waits
 * in its table's list until that is read in order, and then joins the table's tree, which is a
 * treap. Both are linked through the start of each record.
 */
final class KeyOrder {
  static final int NONE = 0;
  static final int LINK_BYTES = 2 * Integer.BYTES;

  private static final int TABLES = 256;

  // Where a record's two links are. A list uses the first.
  private static final int LOWER = 0;
  private static final int HIGHER = Integer.BYTES;

  /** Compares a record's key with another. */
  interface KeyComparator {
    int compare(int record, byte[] key);
  }

  private final Arena arena;
  private final IntComparator records;
  private final KeyComparator keys;
  private final int[] lists = new int[TABLES];
  private final int[] trees = new int[TABLES];

  KeyOrder(Arena arena, IntComparator records, KeyComparator keys) {
    this.arena = arena;
    this.records = records;
    this.keys = keys;
  }

  /** No record here may have that key. */
  void add(byte[] key, int record) {
    setLink(record, LOWER, lists[tableOf(key)]);
    lists[tableOf(key)] = record;
  }

  /** The first from, or after, a key, or {@link #NONE}. One at or past {@code to} may be missed. */
  int next(byte[] from, boolean inclusive, byte[] to) {
    int found = NONE;
    for (int table = tableOf(from); found == NONE && table <= lastTableBefore(to); table++) {
      for (int node = tree(table); node != NONE; ) {
        boolean fits = keys.compare(node, from) >= (inclusive ? 0 : 1);
        found = fits ? node : found;
        node = link(node, fits ? LOWER : HIGHER);
      }
    }
    return found;
  }

  /** Takes out the records with keys in [from, to). */
  void remove(byte[] from, byte[] to, IntConsumer removed) {
    for (int table = tableOf(from); table <= lastTableBefore(to); table++) {
      trees[table] = without(tree(table), from, to, removed);
    }
  }

  void clear() {
    Arrays.fill(lists, NONE);
    Arrays.fill(trees, NONE);
  }

  private int tree(int table) {
    while (lists[table] != NONE) {
      int record = lists[table];
      lists[table] = link(record, LOWER);
      setLink(record, LOWER, NONE);
      setLink(record, HIGHER, NONE);
      trees[table] = with(trees[table], record);
    }
    return trees[table];
  }

  private int with(int root, int record) {
    if (root == NONE) {
      return record;
    }
    int side = records.compare(record, root) < 0 ? LOWER : HIGHER;
    int child = with(link(root, side), record);
    if (rank(child) < rank(root)) {
      setLink(root, side, child);
      return root;
    }
    int other = LOWER + HIGHER - side;
    setLink(root, side, link(child, other));
    setLink(child, other, root);
    return child;
  }

  private int without(int root, byte[] from, byte[] to, IntConsumer removed) {
    if (root == NONE) {
      return NONE;
    }
    boolean below = keys.compare(root, from) < 0;
    boolean above = keys.compare(root, to) >= 0;
    int lower = below ? link(root, LOWER) : without(link(root, LOWER), from, to, removed);
    int higher = above ? link(root, HIGHER) : without(link(root, HIGHER), from, to, removed);
    if (!below && !above) {
      removed.accept(root);
      return join(lower, higher);
    }
    setLink(root, LOWER, lower);
    setLink(root, HIGHER, higher);
    return root;
  }

  private int join(int lower, int higher) {
    if (lower == NONE || higher == NONE) {
      return lower == NONE ? higher : lower;
    }
    if (rank(lower) > rank(higher)) {
      setLink(lower, HIGHER, join(link(lower, HIGHER), higher));
      return lower;
    }
    setLink(higher, LOWER, join(lower, link(higher, LOWER)));
    return higher;
  }

  /** A record is above those of a lower rank. Ranks are as good as random, so trees are shallow. */
  private static int rank(int record) {
    return HashCommon.murmurHash3(record);
  }

  private int link(int record, int side) {
    return arena.getInt(record + side);
  }

  private void setLink(int record, int side, int to) {
    arena.setInt(record + side, to);
  }

  private static int tableOf(byte[] key) {
    return key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]);
  }

  private static int lastTableBefore(byte[] key) {
    return key.length == 1 ? Math.max(0, tableOf(key) - 1) : tableOf(key);
  }
}
