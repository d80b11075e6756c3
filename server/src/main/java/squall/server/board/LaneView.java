package squall.server.board;

import java.util.Comparator;

/** One partition's part of a {@link Line}. */
public final class LaneView {
  /** By priority, and then by age. */
  public static final Comparator<LaneView> NEXT_FIRST =
      Comparator.comparingInt(LaneView::priority)
          .reversed()
          .thenComparingLong(LaneView::oldestMs)
          .thenComparingLong(LaneView::id);

  final PartitionView partition;
  final QueuePart part;
  final Line line;
  private final long id;
  long startable;
  long oldestMs;
  int length;

  /** Jobs in this server's grants that are not yet answered. */
  int pending;

  LaneView(PartitionView partition, QueuePart part, Line line, long id) {
    this.partition = partition;
    this.part = part;
    this.line = line;
    this.id = id;
  }

  public int partition() {
    return partition.number;
  }

  public QueuePart part() {
    return part;
  }

  public long id() {
    return id;
  }

  public int priority() {
    return line.key.getPriority();
  }

  /** Its jobs, or fewer under a sweep's cap. */
  public long startable() {
    return startable;
  }

  /** When its first job was submitted. */
  public long oldestMs() {
    return oldestMs;
  }

  /** The class of length of its next job, or 0 if partitions need not keep in step. */
  public int length() {
    return length;
  }

  /** How many more jobs are worth asking it for. */
  public long available() {
    return Math.min(unasked(), part.room());
  }

  /** The same, were it not for its queue's hold or cap. */
  long unasked() {
    return partition.grants() ? Math.max(0, startable - pending) : 0;
  }
}
