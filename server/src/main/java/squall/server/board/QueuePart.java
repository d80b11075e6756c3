package squall.server.board;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.core.proto.QueueHint;

/** One queue, pool or team in one partition. */
public final class QueuePart {
  /** Lanes take permits by priority, then by their queue's share, then by age. */
  static final Comparator<LaneView> FIRST_SERVED =
      Comparator.comparingInt(LaneView::priority)
          .reversed()
          .thenComparingDouble(lane -> lane.queue().runningShare())
          .thenComparing(LaneView.NEXT_FIRST);

  final QueueView owner;
  final PartitionHints partition;
  QueueHint hint = QueueHint.getDefaultInstance();

  int lanes;

  /** It had no {@link #room} when its queue last looked. */
  boolean closed;

  /** Its {@link #room} then. */
  long lastRoom = Long.MAX_VALUE;

  /** The permits for this server's grants that are not yet answered. */
  int pending;

  /** Its lanes with startable jobs, by their queue. Only what has permits needs them in order. */
  @Nullable Map<QueueView, TreeSet<LaneView>> inOrder;

  /** Only while it has permits. */
  private @Nullable PermitUse use;

  QueuePart(QueueView owner, PartitionHints partition) {
    this.owner = owner;
    inOrder = owner.isPool() ? new LinkedHashMap<>() : null;
    this.partition = partition;
  }

  public int partition() {
    return partition.number;
  }

  public QueueHint hint() {
    return hint;
  }

  /**
   * Whether a lane fits no machine, or has started no job for a while, though it could have had
   * permits.
   */
  public boolean isResting(LaneView lane, long nowMs) {
    return lane.line.isUnfit(nowMs)
        || (use != null && use.isResting(lane, nowMs) && !lane.line.keepsPermits());
  }

  /** Revises its lanes' claims, by what has become of its permits since the last call. */
  public void judgeClaims(long nowMs, BiPredicate<LaneView, LaneView> isAhead) {
    if (use != null) {
      use.judge(nowMs, isAhead);
    }
  }

  /** Lets every lane claim as many permits as it has jobs. */
  public void forgetClaims() {
    if (use != null) {
      use.forgetAll();
    }
  }

  /** Visits the lanes that could start jobs, but have left permits unused. */
  void forEachCutClaim(Consumer<LaneView> visitor) {
    if (use != null && partition.grants()) {
      use.cut()
          .filter(lane -> lane.startable > 0 && !lane.part.hint.getPolicy().getHeld())
          .filter(lane -> !owner.isPool() || lane.queue().room() > 0)
          .forEach(visitor);
    }
  }

  public boolean hasHadSpareSince(long sinceMs) {
    return use != null && use.hasHadSpareSince(sinceMs);
  }

  void setHint(QueueHint now, long nowMs) {
    hint = now;
    if (!isCapped()) {
      use = null;
      return;
    }
    use = use == null ? new PermitUse(this) : use;
    use.noteSpare(now.getSparePermits(), nowMs);
  }

  /** Jobs have left a lane, which may be gone with them. */
  void noteServed(LaneView lane, long nowMs) {
    if (use != null) {
      use.noteServed(lane, nowMs);
    }
  }

  void forget(LaneView lane) {
    lanes--;
    if (use != null) {
      use.forget(lane);
    }
  }

  /**
   * Its lanes, in the order in which they should get its permits. Some may have no {@link #claim}.
   */
  public Iterable<LaneView> claimants() {
    if (inOrder == null || inOrder.isEmpty()) {
      return List.of();
    }
    if (!owner.isPool() && !owner.isTeam()) {
      return Objects.requireNonNull(inOrder.get(owner));
    }
    List<TreeSet<LaneView>> open =
        inOrder.entrySet().stream()
            .filter(lanes -> lanes.getKey().room() > 0)
            .map(Map.Entry::getValue)
            .toList();
    return Iterables.mergeSorted(open, owner.claimOrder());
  }

  /**
   * How many of its permits a lane has a use for. A job in a pool and under a cap needs both
   * permits in one partition. So the pool's go first, the queue's follow them, and a team's come
   * last.
   */
  public long claim(LaneView lane) {
    QueueView team = lane.line.contender.team;
    if (partition.cramped || lane.line.isOutranked() || (team != null && team.bars(lane.slots()))) {
      return 0;
    }
    long wanted = use == null ? lane.startable : Math.min(lane.startable, use.limit(lane));
    if (owner.isTeam()) {
      long others =
          lane.poolPart == null
              ? lane.part.spare()
              : Math.min(lane.part.spare(), lane.poolPart.spare());
      return Math.min(wanted, others) * lane.slots();
    }
    if (owner.isPool() && team != null) {
      wanted = Math.min(wanted, Math.ceilDiv(team.room(), lane.slots()));
    }
    if (lane.poolPart == null) {
      return wanted;
    }
    return Math.min(
        wanted, owner.isPool() ? lane.queue().room() : lane.poolPart.hint.getSparePermits());
  }

  void list(LaneView lane) {
    if (inOrder != null && lane.startable > 0) {
      inOrder.computeIfAbsent(lane.queue(), _ -> new TreeSet<>(LaneView.NEXT_FIRST)).add(lane);
    }
  }

  void unlist(LaneView lane) {
    if (inOrder != null) {
      inOrder.computeIfPresent(
          lane.queue(), (_, own) -> own.remove(lane) && own.isEmpty() ? null : own);
    }
  }

  Collection<? extends Collection<LaneView>> lanesByQueue() {
    return inOrder == null ? List.of() : inOrder.values();
  }

  /** Those that are spare, and those that its running jobs hold. */
  public int permits() {
    return Ints.saturatedCast(
        hint.getSparePermits() + (owner.isTeam() ? hint.getRunningSlots() : hint.getRunning()));
  }

  /** For a team: how many more of a lane's jobs this server may ask for. */
  long roomFor(LaneView lane) {
    if (lane.priority() < owner.leastPriority) {
      return 0;
    }
    LaneView wide = owner.savingFor;
    boolean yields =
        wide != null
            && wide.partition() == partition()
            && wide.slots() > lane.slots()
            && wide.priority() >= lane.priority();
    return Math.max(0, room() - (wide != null && yields ? wide.slots() : 0)) / lane.slots();
  }

  /** How many more permits its hold and its cap let this server ask for. */
  long room() {
    long spare = spare();
    return spare == Long.MAX_VALUE ? spare : Math.max(0, spare - pending);
  }

  private long spare() {
    if (!hint.hasPolicy() && !owner.isPool()) {
      return Long.MAX_VALUE;
    }
    return hint.getPolicy().getHeld() ? 0 : isCapped() ? hint.getSparePermits() : Long.MAX_VALUE;
  }

  boolean isCapped() {
    return owner.isPool() || hint.getPolicy().getMaxRunning() > 0;
  }

  boolean isGone() {
    return lanes == 0 && hint.getUnfinished() == 0 && hint.getRunning() == 0 && !hint.hasPolicy();
  }
}
