package squall.server.board;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import squall.core.proto.MemoryUse;
import squall.core.proto.Totals;

/** What was last heard from one partition. */
final class PartitionView {
  final int number;
  final Long2ObjectMap<LaneView> lanes = new Long2ObjectLinkedOpenHashMap<>();
  long version;
  long heardMs;
  Totals totals = Totals.getDefaultInstance();
  boolean diskShort;
  boolean stalled;
  boolean paused;
  MemoryUse memory = MemoryUse.getDefaultInstance();

  PartitionView(int number) {
    this.number = number;
  }
}
