package squall.server.board;

import squall.core.proto.LaneHint;
import squall.core.proto.QueueHint;

/** One partition's part of a {@link Line}. */
public final class LaneView {
  final PartitionView partition;
  final Line line;
  LaneHint hint;

  /** Jobs in this server's grants that are not yet answered. */
  int pending;

  LaneView(PartitionView partition, Line line, LaneHint hint) {
    this.partition = partition;
    this.line = line;
    this.hint = hint;
  }

  public int partition() {
    return partition.number;
  }

  public LaneHint hint() {
    return hint;
  }

  /** How many more jobs are worth asking it for. */
  public long available() {
    QueueHint part = line.queue.part(partition.number);
    if (partition.stalled
        || partition.paused
        || partition.totals.getBraked()
        || part.getPolicy().getHeld()) {
      return 0;
    }
    long startable = hint.getStartable();
    if (part.getPolicy().getMaxRunning() > 0) {
      startable = Math.min(startable, part.getSparePermits());
    }
    return Math.max(0, startable - pending);
  }
}
