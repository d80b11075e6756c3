package squall.server.board;

import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.core.proto.LaneHint;

/** One partition's part of a {@link Line}. */
public final class LaneView {
  /** By priority, and then by age. */
  public static final Comparator<LaneView> NEXT_FIRST =
      Comparator.comparingInt(LaneView::priority)
          .reversed()
          .thenComparingLong(LaneView::oldestMs)
          .thenComparingLong(LaneView::id);

  final PartitionHints partition;
  final QueuePart part;

  /** Its pool in that partition. */
  final @Nullable QueuePart poolPart;

  final @Nullable QueuePart teamPart;
  final Line line;
  private final long id;
  long waiting;
  long startable;
  long oldestMs;
  int length;
  int sliceTakers;
  int requeued;

  /** Since when it has had requeued jobs, on this server's monotonic clock. */
  long requeuedSinceMs;

  /** How many more jobs its sweep may start, from all its lanes together. */
  long sweepRoom;

  /** Jobs in this server's grants that are not yet answered. */
  int pending;

  LaneView(PartitionHints partition, Line line, long id) {
    this.partition = partition;
    part = line.queue().part(partition);
    poolPart = line.contender.pool == null ? null : line.contender.pool.part(partition);
    teamPart = line.contender.team == null ? null : line.contender.team.part(partition);
    this.line = line;
    this.id = id;
  }

  public int partition() {
    return partition.number;
  }

  public Line line() {
    return line;
  }

  public QueueView queue() {
    return line.queue();
  }

  public int slots() {
    return line.key.getShape().getSlots();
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

  /** How many of its jobs could start if running ones of their sweep gave way. */
  public int sliceTakers() {
    return partition.grants() && !part.hint().getPolicy().getHeld() ? sliceTakers : 0;
  }

  /** The jobs at its head that have had a lease before, less those that are being granted. */
  public int requeued() {
    return Math.max(0, requeued - pending);
  }

  public long requeuedSinceMs() {
    return requeuedSinceMs;
  }

  /** How many more jobs are worth asking it for. */
  public long available() {
    long room = poolPart == null ? part.room() : Math.min(part.room(), poolPart.room());
    return Math.min(unasked(), teamPart == null ? room : Math.min(room, teamPart.roomFor(this)));
  }

  /** The same, were it not for its queue's hold or cap, its pool or its team. */
  long unasked() {
    return partition.grants() ? Math.max(0, startable - pending) : 0;
  }

  /** Visits what counts its jobs: its queue's part, and any pool's and team's. */
  void forEachPart(Consumer<QueuePart> visitor) {
    visitor.accept(part);
    if (poolPart != null) {
      visitor.accept(poolPart);
    }
    if (teamPart != null) {
      visitor.accept(teamPart);
    }
  }

  /** What would put it on the board again. */
  LaneHint hint() {
    LaneHint.Builder hint =
        LaneHint.newBuilder()
            .setId(id)
            .setKey(line.key)
            .setWaiting(waiting)
            .setStartable(startable)
            .setOldestMs(oldestMs)
            .setLength(length)
            .setRequeued(requeued)
            .setSliceTakers(sliceTakers);
    return (sweepRoom == Long.MAX_VALUE ? hint : hint.setSweepRoom((int) sweepRoom)).build();
  }

  void noteServed(long nowMs) {
    line.leftMs = nowMs;
    forEachPart(each -> each.noteServed(this, nowMs));
  }

  void update(long nowStartable, long nowOldestMs) {
    forEachPart(each -> each.unlist(this));
    line.startable += nowStartable - startable;
    startable = nowStartable;
    oldestMs = nowOldestMs;
    forEachPart(each -> each.list(this));
  }
}
