package squall.server.board;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import squall.core.proto.QueueHint;
import squall.core.proto.QueuePolicy;

/** One queue, added up over all partitions. */
public final class QueueView {
  private final String name;
  private QueuePolicy policy = QueuePolicy.getDefaultInstance();
  private long unfinished;
  private long running;
  private long runningSlots;
  private long ranMs = Long.MIN_VALUE;
  private long startableJobs;
  private long startableSlots;

  /** The partitions in which a hold or a lack of permits stops its jobs. */
  private long closedPartitions;

  /** Its contenders whose places rest on its share, turn and permits as they are now. */
  private final List<Contender> watchers = new ArrayList<>(1);

  final Int2ObjectMap<QueuePart> parts = new Int2ObjectOpenHashMap<>(2);
  final Set<Line> lines = new LinkedHashSet<>(2);
  final Map<ShapeGroup, Contender> contenders = new LinkedHashMap<>(2);

  /** Slots of this server's grants that are not yet answered. */
  long pendingSlots;

  /** Rises with each grant, by slots over weight. It settles ties between equal shares. */
  double turn;

  /** When this server last served its jobs that have no lane of their own, counted in grants. */
  long sharedLanesServed;

  QueueView(String name) {
    this.name = name;
  }

  /** Made if need be. */
  QueuePart part(PartitionView partition) {
    return parts.computeIfAbsent(partition.number, _ -> new QueuePart(partition));
  }

  void update(QueuePart part, QueueHint now, long nowMs) {
    QueueHint before = part.hint;
    unfinished += now.getUnfinished() - before.getUnfinished();
    running += now.getRunning() - before.getRunning();
    runningSlots += now.getRunningSlots() - before.getRunningSlots();
    if (now.getSparePermits() != before.getSparePermits()
        || now.getRunning() != before.getRunning()) {
      part.changedMs = nowMs;
    }
    ranMs = before.getRunning() > 0 ? nowMs : ranMs;
    part.hint = now;
    if (part.partition() == Board.POLICY_HOME) {
      policy = now.getPolicy();
    }
    if (!part.isCapped()) {
      part.inOrder = null;
    } else if (part.inOrder == null) {
      part.inOrder = new TreeSet<>(LaneView.NEXT_FIRST);
      lines.stream()
          .flatMap(line -> line.lanes.stream())
          .filter(lane -> lane.partition() == part.partition() && lane.startable > 0)
          .forEach(part.inOrder::add);
    }
  }

  void update(LaneView lane, long startable, long oldestMs) {
    TreeSet<LaneView> inOrder = lane.part.inOrder;
    if (inOrder != null) {
      inOrder.remove(lane);
    }
    startableJobs += startable - lane.startable;
    startableSlots += (startable - lane.startable) * lane.line.key.getShape().getSlots();
    lane.startable = startable;
    lane.oldestMs = oldestMs;
    if (inOrder != null && startable > 0) {
      inOrder.add(lane);
    }
  }

  /** Takes note of a change in one part. Returns whether that may start jobs again. */
  boolean changed(PartitionView partition) {
    for (Contender watcher : watchers) {
      watcher.watching = false;
      watcher.markStale();
    }
    watchers.clear();
    QueuePart part = parts.get(partition.number);
    if (part == null) {
      return false;
    }
    boolean wasClosed = part.closed;
    part.closed = !part.isGone() && part.room() == 0;
    closedPartitions =
        part.closed ? closedPartitions | partition.bit : closedPartitions & ~partition.bit;
    if (part.isGone()) {
      parts.remove(partition.number);
    }
    return wasClosed && !part.closed;
  }

  void watch(Contender contender) {
    if (!contender.watching) {
      contender.watching = true;
      watchers.add(contender);
    }
  }

  /** It may have more than those that are open. */
  long openPartitions() {
    return ~closedPartitions | PartitionView.SHARED_BIT;
  }

  /** Slots held for each unit of weight. The queue with the least is served first. */
  double share() {
    return (double) (runningSlots + pendingSlots) / weight();
  }

  public String name() {
    return name;
  }

  /** The partitions in which it has unfinished jobs or settings. */
  public Collection<QueuePart> parts() {
    return Collections.unmodifiableCollection(parts.values());
  }

  public QueuePolicy policy() {
    return policy;
  }

  public int weight() {
    return Math.max(1, policy.getWeight());
  }

  public long unfinished() {
    return unfinished;
  }

  public long running() {
    return running;
  }

  /** Whether it has had a running job since then, on this server's monotonic clock. */
  public boolean ranSince(long sinceMs) {
    return running > 0 || ranMs >= sinceMs;
  }

  public long runningSlots() {
    return runningSlots;
  }

  /** What its queued jobs would take if there were machines. Under a cap, by their mean width. */
  public long startableSlots() {
    int cap = policy.getMaxRunning();
    long room = policy.getHeld() ? 0 : cap == 0 ? Long.MAX_VALUE : Math.max(0, cap - running);
    return room >= startableJobs
        ? startableSlots
        : Math.round((double) startableSlots * room / startableJobs);
  }

  public Collection<Line> lines() {
    return Collections.unmodifiableSet(lines);
  }
}
