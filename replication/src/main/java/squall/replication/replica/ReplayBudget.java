package squall.replication.replica;

import squall.replication.store.SharedStore;

/**
 * Bounds the time that a start spends replaying the log. Entries such as renewals take time and
 * change few bytes, so they alone would bring on no save; and a save lasts only once it is flushed.
 * Any loop may use it.
 */
final class ReplayBudget {
  /**
   * For all of a server's groups together: once for work not saved, and once for saves not flushed.
   */
  private static final long BUDGET_MS = 750;

  /** An entry counts for at least this fraction of a millisecond, as it would in a cold process. */
  private static final int ENTRIES_IN_MS = 20;

  /** Saves of a large image may take no more than this fraction of the time spent applying. */
  private static final int WORK_FOR_A_SAVE = 10;

  private static final long FLUSHES_APART_MS = 5000;

  private final SharedStore store;
  private final long shareMs;
  private long unflushedMs;
  private long flushedAtMs = Long.MIN_VALUE / 2;

  ReplayBudget(SharedStore store, int groups) {
    this.store = store;
    this.shareMs = Math.ceilDiv(BUDGET_MS, groups);
  }

  /** About what it takes to apply some entries again. */
  static long workMs(long entries, long spentMs) {
    return Math.max(spentMs, entries / ENTRIES_IN_MS);
  }

  /**
   * A second save between two flushes would replace the first before that had lasted. A server that
   * is short of processor time would make the most of those, since it takes longest to apply.
   */
  boolean saveDue(long workMs, long lastSaveMs, long sinceSaveMs) {
    return sinceSaveMs >= FLUSHES_APART_MS
        && workMs >= Math.max(shareMs, WORK_FOR_A_SAVE * lastSaveMs);
  }

  /** A save that holds this much work has been handed to the store. */
  synchronized void saved(long workMs, long nowMs) {
    unflushedMs += workMs;
    if (unflushedMs >= BUDGET_MS && nowMs - flushedAtMs >= FLUSHES_APART_MS) {
      flush(nowMs);
    }
  }

  synchronized void flush(long nowMs) {
    unflushedMs = 0;
    flushedAtMs = nowMs;
    store.flush();
  }
}
