package squall.core.state.running;

/**
 * A hash table of slots, whose keys lie in the slots themselves. Each cell holds a slot and its
 * key's hash, so that only a match reads a slot. A library's map would hold the keys a second time.
 */
public final class SlotIndex {
  public static final int NONE = -1;

  private static final int LEAST_CELLS = 16;

  /** The hash in the high half, and one more than the slot in the low. An empty cell is 0. */
  private long[] cells = new long[LEAST_CELLS];

  private int size;

  int size() {
    return size;
  }

  /**
   * One of the slots with that hash, or {@link #NONE}.
   *
   * @param skipped how many of them to pass over
   */
  int find(int hash, int skipped) {
    int mask = cells.length - 1;
    int left = skipped;
    for (int at = hash & mask; cells[at] != 0; at = (at + 1) & mask) {
      if (hashIn(cells[at]) == hash && left-- == 0) {
        return (int) cells[at] - 1;
      }
    }
    return NONE;
  }

  /** Reads the first cell that a search would. */
  long touch(int hash) {
    return cells[hash & (cells.length - 1)];
  }

  void add(int hash, int slot) {
    if (++size > cells.length / 4 * 3) {
      resize(cells.length * 2);
    }
    insert((long) hash << Integer.SIZE | (slot + 1));
  }

  /** The slot must be there. Later cells move up, so that no search stops short at the gap. */
  void remove(int hash, int slot) {
    int mask = cells.length - 1;
    int gap = hash & mask;
    while ((int) cells[gap] != slot + 1) {
      gap = (gap + 1) & mask;
    }
    for (int at = (gap + 1) & mask; cells[at] != 0; at = (at + 1) & mask) {
      if (((at - hashIn(cells[at])) & mask) >= ((at - gap) & mask)) {
        cells[gap] = cells[at];
        gap = at;
      }
    }
    cells[gap] = 0;
    if (--size < cells.length / 8 && cells.length > LEAST_CELLS) {
      resize(cells.length / 2);
    }
  }

  private void insert(long cell) {
    int mask = cells.length - 1;
    int at = hashIn(cell) & mask;
    while (cells[at] != 0) {
      at = (at + 1) & mask;
    }
    cells[at] = cell;
  }

  private void resize(int length) {
    long[] old = cells;
    cells = new long[length];
    for (long cell : old) {
      if (cell != 0) {
        insert(cell);
      }
    }
  }

  private static int hashIn(long cell) {
    return (int) (cell >>> Integer.SIZE);
  }
}
