package squall.replication.replica;

import org.jspecify.annotations.Nullable;
import squall.replication.store.SharedStore;
import squall.replication.store.StoreKeys;

/**
 * How much of the disk a replica takes. The store shares out its large values by each range's share
 * of the small ones, so its estimate may be many times too high. To count takes a read of every
 * value, and is done only where that estimate keeps a copy from being made. A disk loop owns it.
 */
final class ReplicaSize {
  private static final long SLICE_BYTES = 8 << 20;
  private static final int SLICE_KEYS = 50_000;

  /** A count is made again once the estimate has moved by one part in this many. */
  private static final int STALE_SHARE = 8;

  private final SharedStore store;
  private final int group;

  private volatile long estimate;
  private volatile long excess;
  private long estimateAtCount;

  /** What the last count found, as a share of the estimate. Values are counted unpacked. */
  private double share = 1;

  /** Of the count that is under way. */
  private byte @Nullable [] next;

  private long counted;
  private long keys;

  ReplicaSize(SharedStore store, int group) {
    this.store = store;
    this.group = group;
  }

  /** Any thread may ask this and the next. */
  long estimated() {
    return estimate;
  }

  long excess() {
    return excess;
  }

  void estimate() {
    estimate = store.bytesOf(group);
    excess = (long) ((1 - share) * Math.min(estimate, estimateAtCount));
  }

  /** Says whether there was anything to count. */
  boolean countSome() {
    if (next == null && Math.abs(estimate - estimateAtCount) <= estimateAtCount / STALE_SHARE) {
      return false;
    }
    byte[] from = next == null ? new StoreKeys(group, 0).first() : next;
    long untilBytes = counted + SLICE_BYTES;
    next = null;
    keys = 0;
    store.scan(
        from,
        new StoreKeys(group + 1, 0).first(),
        (key, value) -> {
          if (counted >= untilBytes || ++keys > SLICE_KEYS) {
            next = key;
            return false;
          }
          counted += key.length + value.length;
          return true;
        });
    if (next == null) {
      share = Math.min(1, (double) counted / Math.max(1, estimate));
      estimateAtCount = estimate;
      counted = 0;
    }
    return true;
  }
}
