package squall.server.board;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import squall.core.proto.QueueHint;
import squall.core.proto.QueuePolicy;

/** One queue, added up over all partitions. */
public final class QueueView {
  private final String name;
  private final Int2ObjectMap<Part> parts = new Int2ObjectOpenHashMap<>(2);
  private QueuePolicy policy = QueuePolicy.getDefaultInstance();
  private long unfinished;
  private long running;
  private long runningSlots;

  final Set<Line> lines = new LinkedHashSet<>();

  /** Slots of this server's grants that are not yet answered. */
  long pendingSlots;

  /** Rises with each grant, by slots over weight. It settles ties between equal shares. */
  double turn;

  /** When this server last served its jobs that have no lane of their own, counted in grants. */
  long sharedLanesServed;

  private record Part(QueueHint hint, long changedMs) {
    static final Part NONE = new Part(QueueHint.getDefaultInstance(), 0);
  }

  QueueView(String name) {
    this.name = name;
  }

  void update(int partition, QueueHint now, long nowMs) {
    QueueHint before = part(partition);
    unfinished += now.getUnfinished() - before.getUnfinished();
    running += now.getRunning() - before.getRunning();
    runningSlots += now.getRunningSlots() - before.getRunningSlots();
    if (now.getUnfinished() == 0 && !now.hasPolicy()) {
      parts.remove(partition);
    } else {
      parts.put(
          partition,
          new Part(
              now,
              now.getSparePermits() == before.getSparePermits()
                      && now.getRunning() == before.getRunning()
                  ? changedMs(partition)
                  : nowMs));
    }
    if (partition == Board.POLICY_HOME) {
      policy = now.getPolicy();
    }
  }

  boolean isGone() {
    return parts.isEmpty() && lines.isEmpty();
  }

  /** Slots held for each unit of weight. The queue with the least is served first. */
  double share() {
    return (double) (runningSlots + pendingSlots) / weight();
  }

  public String name() {
    return name;
  }

  public QueueHint part(int partition) {
    return parts.getOrDefault(partition, Part.NONE).hint;
  }

  /**
   * When, on this server's monotonic clock, its running jobs or permits in a partition last
   * changed.
   */
  public long changedMs(int partition) {
    return parts.getOrDefault(partition, Part.NONE).changedMs;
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

  public long runningSlots() {
    return runningSlots;
  }

  public Collection<Line> lines() {
    return Collections.unmodifiableSet(lines);
  }
}
