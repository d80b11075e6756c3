package squall.server.board;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import squall.core.proto.Hints;
import squall.core.proto.MemoryUse;
import squall.core.proto.Totals;

/** What was last heard from one partition. Any thread may read the volatile fields. */
final class PartitionHints {
  /** Every {@link #bit}. */
  static final long ALL = -1;

  /** The bit that all partitions from 63 up have in common. */
  static final long SHARED_BIT = 1L << 63;

  final int number;

  /** It stands for this partition in a set of them. */
  final long bit;

  final Long2ObjectMap<LaneView> lanes = new Long2ObjectLinkedOpenHashMap<>();
  volatile long version;
  long branch;
  long heardMs;
  Totals totals = Totals.getDefaultInstance();
  volatile boolean diskShort;
  volatile boolean stalled;
  boolean paused;
  volatile boolean cramped;
  MemoryUse memory = MemoryUse.getDefaultInstance();

  /** The board has forgotten its lanes and queues, so only full hints will do. */
  boolean dropped;

  /** Totals come more often than queues and lanes. */
  private long totalsVersion;

  PartitionHints(int number) {
    this.number = number;
    bit = 1L << Math.min(number, 63);
  }

  void takeTotals(Hints hints) {
    if (hints.getFull() || (hints.getBranch() == branch && hints.getVersion() > totalsVersion)) {
      totals = hints.getTotals();
      totalsVersion = hints.getVersion();
    }
  }

  void drop() {
    dropped = true;
    version = 0;
    lanes.clear();
  }

  /** Whether it is worth asking for jobs. */
  boolean grants() {
    return !stalled && !paused && !cramped && !totals.getBraked();
  }
}
