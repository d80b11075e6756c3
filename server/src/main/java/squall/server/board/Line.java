package squall.server.board;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.core.proto.LaneKey;

/** The lanes that have one key, in all partitions: jobs that are alike to the dispatcher. */
public final class Line extends Ranking.Member<Line> {
  final LaneKey key;
  final Contender contender;
  final long id;
  final long seenMs;
  final long seenGrants;
  final List<LaneView> lanes = new ArrayList<>(2);

  /** When this server last served it, counted in grants; 0 for never. */
  long served;

  // Its place among its queue's lines, where it is while it has any `partitions`.
  private final int priority;
  private long sweepServed;
  private long oldestMs;

  /** Its lanes with jobs, which may be more than the bits of its partitions. */
  private int filledLanes;

  /**
   * The order of dispatch: priority, then the queue furthest below its share, then age. Within a
   * queue, each large sweep takes turns with the rest, so that nothing is stuck behind one.
   */
  public record Rank(
      Line line, int priority, double share, double queueTurn, long served, long oldestMs)
      implements Comparable<Rank> {
    public static @Nullable Rank better(@Nullable Rank first, @Nullable Rank second) {
      return first == null || (second != null && second.compareTo(first) < 0) ? second : first;
    }

    @Override
    public int compareTo(Rank other) {
      int order = Integer.compare(other.priority, priority);
      order = order != 0 ? order : Double.compare(share, other.share);
      order = order != 0 ? order : Double.compare(queueTurn, other.queueTurn);
      order = order != 0 ? order : Long.compare(served, other.served);
      order = order != 0 ? order : Long.compare(oldestMs, other.oldestMs);
      return order != 0 ? order : Long.compare(line.id, other.line.id);
    }
  }

  Line(LaneKey key, Contender contender, long id, long seenMs, long seenGrants) {
    super(id);
    this.key = key;
    this.contender = contender;
    this.id = id;
    this.seenMs = seenMs;
    this.seenGrants = seenGrants;
    priority = key.getPriority();
    memoryMib = Integer.toUnsignedLong(key.getShape().getMemoryMib());
  }

  /**
   * Takes its place anew, after its lanes have changed. Returns whether it has jobs in new ones.
   */
  boolean rerank() {
    long nowIn = 0;
    int nowFilled = 0;
    long nowOldestMs = Long.MAX_VALUE;
    for (LaneView lane : lanes) {
      if (lane.unasked() > 0) {
        nowIn |= lane.partition.bit;
        nowFilled++;
        nowOldestMs = Math.min(nowOldestMs, lane.oldestMs());
      }
    }
    long nowServed = key.getSweep() == 0 ? 0 : served;
    boolean gained = nowFilled > filledLanes || (nowIn & ~partitions) != 0;
    boolean same = nowIn == partitions && nowFilled == filledLanes;
    if (same && nowOldestMs == oldestMs && nowServed == sweepServed) {
      return false;
    }
    Ranking<Line> ranking = contender.rankingOf(this);
    if (partitions != 0) {
      ranking.remove(this);
    }
    partitions = nowIn;
    filledLanes = nowFilled;
    oldestMs = nowOldestMs;
    sweepServed = nowServed;
    if (partitions != 0) {
      ranking.add(this);
    }
    contender.markStale();
    return gained;
  }

  Rank rank() {
    QueueView queue = queue();
    long lastServed = key.getSweep() == 0 ? queue.sharedLanesServed : sweepServed;
    return new Rank(this, priority, queue.share(), queue.turn, lastServed, oldestMs);
  }

  /** The order of {@link Rank}, among lines that take their turns alike. */
  @Override
  public int compareTo(Line other) {
    int order = Integer.compare(other.priority, priority);
    order = order != 0 ? order : Long.compare(sweepServed, other.sweepServed);
    order = order != 0 ? order : Long.compare(oldestMs, other.oldestMs);
    return order != 0 ? order : Long.compare(id, other.id);
  }

  public LaneKey key() {
    return key;
  }

  public QueueView queue() {
    return contender.queue;
  }

  public ShapeGroup group() {
    return contender.group;
  }

  /** How many lines of its queue and group have jobs, itself included. */
  public int siblings() {
    return contender.rankedLines();
  }

  /** The one of those that is to be served next. */
  public @Nullable Line nextSibling(Fit fit) {
    Rank next = contender.best(fit);
    return next == null ? null : next.line;
  }

  public List<LaneView> lanes() {
    return Collections.unmodifiableList(lanes);
  }

  /** Jobs that are worth asking for now. */
  public long available() {
    long jobs = 0;
    for (LaneView lane : lanes) {
      jobs += lane.available();
    }
    return jobs;
  }

  public boolean hasAvailable() {
    for (LaneView lane : lanes) {
      if (lane.available() > 0) {
        return true;
      }
    }
    return false;
  }

  /** Since when, on this server's monotonic clock, it has had jobs. */
  public long seenMs() {
    return seenMs;
  }

  public boolean wasServed() {
    return served > 0;
  }
}
