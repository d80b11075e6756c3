package squall.server.board;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Hints;
import squall.core.proto.LaneHint;
import squall.core.proto.LaneKey;
import squall.core.proto.MemoryUse;
import squall.core.proto.QueueHint;
import squall.core.proto.Shape;
import squall.core.proto.Totals;
import squall.platform.Loop;
import squall.server.route.HintListener;

/**
 * One server's picture of the work that waits in all partitions, made from their hints. It is some
 * milliseconds old, so it only steers: every partition checks what it is asked for. Its size
 * follows the active queues, not their jobs. The front's loop owns it.
 */
public final class Board implements HintListener {
  /** The partition that keeps queues' settings and the brake, and tells the others. */
  public static final int POLICY_HOME = 0;

  private final Loop loop;
  private final List<PartitionView> partitions;
  private final Map<String, QueueView> queues = new LinkedHashMap<>();
  private final Map<LaneKey, Line> lines = new HashMap<>();
  private final Map<Shape, ShapeGroup> groups = new HashMap<>();
  private final Set<ShapeGroup> withWork = new LinkedHashSet<>();
  private final Set<QueueView> capped = new LinkedHashSet<>();
  private final Set<QueueView> changed = new LinkedHashSet<>();
  private final List<IntConsumer> partitionListeners = new ArrayList<>();
  private Consumer<ShapeGroup> workListener = _ -> {};

  private long lastLine;
  private long grants;

  /** The turn of the queue served last. A queue that was idle rejoins here, not far behind. */
  private double turn;

  public Board(int partitionCount, Loop loop) {
    this.loop = loop;
    partitions = IntStream.range(0, partitionCount).mapToObj(PartitionView::new).toList();
  }

  /** Is told the partition's number after each of its hints. */
  public void onHints(IntConsumer listener) {
    partitionListeners.add(listener);
  }

  /** Is told when a shape that had no jobs to give has some. */
  public void onNewWork(Consumer<ShapeGroup> listener) {
    workListener = listener;
  }

  @Override
  public long version(int partition) {
    return partitions.get(partition).version;
  }

  @Override
  public void heard(int partition, Hints hints) {
    PartitionView view = partitions.get(partition);
    view.heardMs = loop.nowMs();
    view.diskShort = hints.getDiskShort();
    view.memory = hints.getMemory();
    setStalled(view, false);
    // A full picture is taken even if it seems old: after a loss of data, versions start again.
    boolean rewound = hints.getFull() && hints.getSince() > hints.getVersion();
    if (hints.getVersion() > view.version || rewound) {
      apply(view, hints);
    }
    rerank();
    partitionListeners.forEach(listener -> listener.accept(partition));
  }

  @Override
  public void stalled(int partition) {
    setStalled(partitions.get(partition), true);
    rerank();
  }

  /** Counts a grant that is on its way, so that the same jobs are not asked for twice. */
  public void asked(LaneView lane, int jobs) {
    Line line = lane.line;
    QueueView queue = line.queue;
    turn = Math.max(turn, queue.turn);
    queue.turn = turn + (double) jobs * line.key.getShape().getSlots() / queue.weight();
    line.served = ++grants;
    if (line.key.getSweep() == 0) {
      queue.sharedLanesServed = grants;
    }
    addPending(lane, jobs);
  }

  /** The grant was answered, or failed. */
  public void settled(LaneView lane, int jobs) {
    addPending(lane, -jobs);
  }

  /** How many grants this server has asked for since the last one from a line. */
  public long grantsSinceServed(Line line) {
    return grants - Math.max(line.served, line.seenGrants);
  }

  /** The shapes that have jobs to give. */
  public Collection<ShapeGroup> work() {
    return Collections.unmodifiableSet(withWork);
  }

  /** Those with unfinished jobs or with settings. */
  public Collection<QueueView> queues() {
    return Collections.unmodifiableCollection(queues.values());
  }

  public Collection<QueueView> cappedQueues() {
    return Collections.unmodifiableSet(capped);
  }

  public @Nullable QueueView queue(String name) {
    return queues.get(name);
  }

  public Totals totals(int partition) {
    return partitions.get(partition).totals;
  }

  /** Jobs that are queued or running, in all partitions. */
  public long unfinished() {
    return partitions.stream().mapToLong(p -> p.totals.getSubmitted() - p.totals.getEnded()).sum();
  }

  public boolean braked() {
    return totals(POLICY_HOME).getBraked();
  }

  /** Whether the partition's leader is down to its reserve of disk. */
  public boolean diskShort(int partition) {
    return partitions.get(partition).diskShort;
  }

  public boolean isStalled(int partition) {
    return partitions.get(partition).stalled;
  }

  public boolean anyStalled() {
    return partitions.stream().anyMatch(partition -> partition.stalled);
  }

  public boolean hasHeardAll() {
    return partitions.stream().allMatch(partition -> partition.heardMs != 0);
  }

  /** While grants are paused, no lane has jobs to give. */
  void pauseGrants(boolean paused) {
    partitions.forEach(view -> view.paused = paused);
    changed.addAll(queues.values());
    rerank();
  }

  MemoryUse memory(int partition) {
    return partitions.get(partition).memory;
  }

  long heardMs(int partition) {
    return partitions.get(partition).heardMs;
  }

  private void addPending(LaneView lane, int jobs) {
    lane.pending += jobs;
    lane.line.queue.pendingSlots += (long) jobs * lane.line.key.getShape().getSlots();
    changed.add(lane.line.queue);
    rerank();
  }

  private void setStalled(PartitionView view, boolean stalled) {
    if (view.stalled != stalled) {
      view.stalled = stalled;
      view.lanes.values().forEach(lane -> changed.add(lane.line.queue));
    }
  }

  private void apply(PartitionView view, Hints hints) {
    if (hints.getFull()) {
      List.copyOf(view.lanes.values()).forEach(this::remove);
      for (QueueView queue : queues.values()) {
        queue.update(view.number, QueueHint.getDefaultInstance(), view.heardMs);
        changed.add(queue);
      }
    } else if (hints.getTotals().getBraked() != view.totals.getBraked()) {
      changed.addAll(queues.values());
    }
    view.version = hints.getVersion();
    view.totals = hints.getTotals();
    for (QueueHint hint : hints.getQueuesList()) {
      touch(hint.getName()).update(view.number, hint, view.heardMs);
    }
    hints.getLanesList().forEach(hint -> apply(view, hint));
  }

  private void apply(PartitionView view, LaneHint hint) {
    LaneView lane = view.lanes.get(hint.getId());
    if (lane != null && hint.hasKey()) {
      lane.hint = hint;
      changed.add(lane.line.queue);
    } else if (lane != null) {
      remove(lane);
    } else if (hint.hasKey()) {
      Line line = lines.computeIfAbsent(hint.getKey(), this::newLine);
      LaneView added = new LaneView(view, line, hint);
      line.lanes.add(added);
      view.lanes.put(hint.getId(), added);
      changed.add(line.queue);
    }
  }

  private Line newLine(LaneKey key) {
    ShapeGroup group = groups.computeIfAbsent(key.getShape(), ShapeGroup::new);
    group.lines++;
    Line line = new Line(key, touch(key.getQueue()), group, ++lastLine, loop.nowMs(), grants);
    line.queue.lines.add(line);
    return line;
  }

  private void remove(LaneView lane) {
    lane.partition.lanes.remove(lane.hint.getId());
    lane.line.lanes.remove(lane);
    changed.add(lane.line.queue);
  }

  private QueueView touch(String name) {
    QueueView queue = queues.computeIfAbsent(name, QueueView::new);
    changed.add(queue);
    return queue;
  }

  private void rerank() {
    for (QueueView queue : changed) {
      queue.lines.removeIf(line -> !rerank(line));
      if (queue.policy().getMaxRunning() > 0) {
        capped.add(queue);
      } else {
        capped.remove(queue);
      }
      if (queue.isGone()) {
        queues.remove(queue.name(), queue);
      }
    }
    changed.clear();
  }

  /** Returns whether the line still has lanes. */
  private boolean rerank(Line line) {
    line.rerank();
    ShapeGroup group = line.group;
    if (!group.hasWork()) {
      withWork.remove(group);
    } else if (withWork.add(group)) {
      workListener.accept(group);
    }
    if (line.lanes.isEmpty()) {
      lines.remove(line.key);
      if (--group.lines == 0) {
        groups.remove(group.shape());
      }
    }
    return !line.lanes.isEmpty();
  }
}
