package squall.server.board;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.core.proto.LaneKey;

/** The lanes that have one key, in all partitions: jobs that are alike to the dispatcher. */
public final class Line {
  final LaneKey key;
  final QueueView queue;
  final ShapeGroup group;
  final long id;
  final long seenMs;
  final long seenGrants;
  final List<LaneView> lanes = new ArrayList<>(2);

  /** When this server last served it, counted in grants; 0 for never. */
  long served;

  /** Its place in its group, which holds it only while it has jobs to give. */
  @Nullable Rank rank;

  long available;

  /**
   * The order of dispatch: priority, then the queue furthest below its share, then age. Within a
   * queue, each large sweep takes turns with the rest, so that nothing is stuck behind one.
   */
  public record Rank(
      Line line, int priority, double share, double queueTurn, long served, long oldestMs)
      implements Comparable<Rank> {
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

  Line(LaneKey key, QueueView queue, ShapeGroup group, long id, long seenMs, long seenGrants) {
    this.key = key;
    this.queue = queue;
    this.group = group;
    this.id = id;
    this.seenMs = seenMs;
    this.seenGrants = seenGrants;
  }

  /** Takes its place anew, after its lanes or its queue have changed. */
  void rerank() {
    if (rank != null) {
      group.ranks.remove(rank);
      rank = null;
    }
    available = 0;
    long oldestMs = Long.MAX_VALUE;
    for (LaneView lane : lanes) {
      long jobs = lane.available();
      available += jobs;
      oldestMs = jobs > 0 ? Math.min(oldestMs, lane.hint.getOldestMs()) : oldestMs;
    }
    if (available > 0) {
      long lastServed = key.getSweep() == 0 ? queue.sharedLanesServed : served;
      rank = new Rank(this, key.getPriority(), queue.share(), queue.turn, lastServed, oldestMs);
      group.ranks.add(rank);
    }
  }

  public LaneKey key() {
    return key;
  }

  public QueueView queue() {
    return queue;
  }

  public ShapeGroup group() {
    return group;
  }

  public List<LaneView> lanes() {
    return Collections.unmodifiableList(lanes);
  }

  /** Jobs that are worth asking for now. */
  public long available() {
    return available;
  }

  /** Jobs in its lanes, whether or not a cap or a hold keeps them there. */
  public long waiting() {
    return lanes.stream().mapToLong(lane -> lane.hint.getWaiting()).sum();
  }

  /** Since when, on this server's monotonic clock, it has had jobs. */
  public long seenMs() {
    return seenMs;
  }

  public boolean wasServed() {
    return served > 0;
  }
}
