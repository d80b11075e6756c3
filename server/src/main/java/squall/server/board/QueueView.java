package squall.server.board;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.core.model.PoolKeys;
import squall.core.model.ScarceThings;
import squall.core.model.SmallMap;
import squall.core.model.SmallSet;
import squall.core.model.TeamKeys;
import squall.core.proto.QueueHint;
import squall.core.proto.QueuePolicy;
import squall.core.proto.Shape;

/**
 * One queue, added up over all partitions. A pool or a team is kept in the same way: see {@link
 * PoolKeys}.
 */
public final class QueueView {
  /** A queue whose wide job has just ended lets others have their turn for this long. */
  private static final int LATELY_MS = 1_000;

  private final String name;
  private final boolean isPool;
  private final boolean isTeam;
  private QueuePolicy policy = QueuePolicy.getDefaultInstance();
  private long unfinished;
  private long running;
  private long runningSlots;

  final UsedSlots used = new UsedSlots();

  // By the names of ScarceThings: what its jobs hold, and what this server's grants will add.
  final Map<String, Long> held = new SmallMap<>();
  final Map<String, Long> beingGranted = new SmallMap<>();

  long secondRunOfferedMs = Long.MIN_VALUE / 2;
  private final PassedOver passedOver = new PassedOver();

  /** For each shape, the highest priority of its lanes whose claims have been cut. */
  private Map<Shape, Integer> waitingPriorities = Map.of();

  /** The partitions in which a hold or a lack of permits stops its jobs. */
  private long closedPartitions;

  /** Its contenders whose places rest on its share, turn and permits as they are now. */
  final Set<Rival> watchers = new SmallSet<>();

  @Nullable QueueView team;

  // The mean width of its running jobs when it last had any, and when that was.
  private long ranWidth;
  private long ranMs;

  /** For a team: its queues' contenders, whose places rest on its permits alone. */
  final Set<Rival> roomWatchers = new SmallSet<>();

  /** For a team: that of the queue that it served last. */
  double queuesTurn;

  /** The most permits that one of its jobs has needed. */
  int widest = 1;

  /** For a team: see {@link WideTurn}. */
  @Nullable LaneView savingFor;

  /** For a team: see {@link Board#saveForUrgent}. */
  int leastPriority = Integer.MIN_VALUE;

  Map<Integer, QueuePart> parts = new SmallMap<>();
  Set<Line> lines = new SmallSet<>();
  Set<Contender> contenders = new SmallSet<>();

  /** By sweep, for those that have lines of their own. */
  final Map<Long, Turns> sweepTurns = new SmallMap<>();

  /** Slots of this server's grants that are not yet answered. */
  long pendingSlots;

  /** Rises with each grant, by slots over weight. It settles ties between equal shares. */
  double turn;

  /** Of its jobs that have no lane of their own. */
  final Turns sharedTurns = new Turns();

  QueueView(String name) {
    this.name = name;
    isPool = PoolKeys.isPool(name);
    isTeam = TeamKeys.isTeam(name);
  }

  /** Made if need be. */
  QueuePart part(PartitionHints partition) {
    return parts.computeIfAbsent(partition.number, _ -> new QueuePart(this, partition));
  }

  void update(QueuePart part, QueueHint now, long nowMs) {
    QueueHint before = part.hint;
    used.advance(nowMs, runningSlots);
    // A part's total starts again when it has had no jobs.
    if (before.getRunning() > 0 && now.getUnusedSlotMs() != 0) {
      used.addUnused(now.getUnusedSlotMs() - before.getUnusedSlotMs());
    }
    if (running > 0) {
      ranWidth = runningSlots / running;
      ranMs = nowMs;
    }
    unfinished += now.getUnfinished() - before.getUnfinished();
    running += now.getRunning() - before.getRunning();
    runningSlots += now.getRunningSlots() - before.getRunningSlots();

    if (before.getInUseCount() + now.getInUseCount() > 0) {
      now.getInUseList().forEach(thing -> countHeld(thing.getName(), thing.getAmount()));
      before.getInUseList().forEach(thing -> countHeld(thing.getName(), -thing.getAmount()));
    }

    if (before.hasPolicy() && now.getCalls() > before.getCalls()) {
      passedOver.heard(now.getPassedOverList(), nowMs);
    }

    part.setHint(now, nowMs);
    if (part.partition() == Board.POLICY_HOME) {
      policy = now.getPolicy();
    }
    if (!part.isCapped()) {
      part.inOrder = null;
    } else if (part.inOrder == null) {
      part.inOrder = new LinkedHashMap<>(2);
      lines.stream()
          .flatMap(line -> line.lanes.stream())
          .filter(lane -> lane.partition() == part.partition())
          .forEach(part::list);
    }
  }

  private void countHeld(String thing, long amount) {
    ThingShares.add(held, thing, amount);
    if (team != null) {
      team.countHeld(thing, amount);
    }
  }

  /** Leaves it with nothing to give or to review. */
  void drop() {
    parts = new SmallMap<>();
    lines = new SmallSet<>();
    contenders = new SmallSet<>();
    savingFor = null;
  }

  void joinTeam(@Nullable QueueView other) {
    for (var thing : held.entrySet()) {
      if (team != null) {
        team.countHeld(thing.getKey(), -thing.getValue());
      }
      if (other != null) {
        other.countHeld(thing.getKey(), thing.getValue());
      }
    }
    team = other;
  }

  /** The order in which lanes take its permits: by priority, then by share, then by age. */
  public Comparator<LaneView> claimOrder() {
    if (!isSharedByItsUse()) {
      return QueuePart.FIRST_SERVED;
    }
    return Comparator.comparingInt(LaneView::priority)
        .reversed()
        .thenComparingDouble(lane -> placesOf(lane.line.sharer(), 0))
        .thenComparingDouble(lane -> placesOf(lane.queue(), 0))
        .thenComparing(LaneView.NEXT_FIRST);
  }

  /** Whether the first lane could take one more permit, and still have no more than its share. */
  public boolean isBelowShare(LaneView first, LaneView second) {
    QueueView queue = first.queue();
    if (!isSharedByItsUse()) {
      return queue.runningShare() + (double) first.slots() / queue.weight()
          <= second.queue().runningShare();
    }
    return first.line.sharer().equals(second.line.sharer())
        ? placesOf(queue, 1) <= placesOf(second.queue(), 0)
        : placesOf(first.line.sharer(), 1) <= placesOf(second.line.sharer(), 0);
  }

  /** A pool that is mostly empty is not what its jobs wait for, so its permits follow the slots. */
  private boolean isSharedByItsUse() {
    return isPool && room() <= Math.ceilDiv(policy.getMaxRunning(), 2);
  }

  /** For a pool: the places that a team or a queue holds, with some more, for its weight. */
  private double placesOf(QueueView user, int more) {
    long places = user.held.getOrDefault(ScarceThings.pool(PoolKeys.name(name)), 0L);
    return (double) (places + more) / user.weight();
  }

  boolean isIdle() {
    return used.isIdle(runningSlots);
  }

  boolean hasBacklog() {
    return unfinished > running + 1;
  }

  void noteNewRival(int sharers) {
    used.noteNewRival(sharers);
    markStale(watchers);
  }

  /** Lets time pass for its share. Returns whether more would make no difference. */
  boolean age(long nowMs) {
    used.advance(nowMs, runningSlots);
    markStale(watchers);
    return used.isExact();
  }

  /** Takes note of a change in one part. Returns whether that may start jobs again. */
  boolean changed(PartitionHints partition) {
    markStale(watchers);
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
    return isTeam ? noteRoom(part) : wasClosed && !part.closed;
  }

  /** Above what one job needs and another is saved, a team's room makes no difference to any. */
  private boolean noteRoom(QueuePart part) {
    long before = part.lastRoom;
    part.lastRoom = part.room();
    if (before == part.lastRoom || Math.min(before, part.lastRoom) >= 2L * widest - 1) {
      return false;
    }
    markStale(roomWatchers);
    return part.lastRoom > before;
  }

  static void markStale(Set<Rival> watchers) {
    while (!watchers.isEmpty()) {
      Rival first = watchers.iterator().next();
      watchers.remove(first);
      first.markStale();
    }
  }

  /** For a team. It goes by any partition that has it, since that one will enforce its limit. */
  String queuePrefix() {
    return Stream.concat(
            Stream.of(policy), parts.values().stream().map(part -> part.hint.getPolicy()))
        .map(QueuePolicy::getQueuePrefix)
        .filter(prefix -> !prefix.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** The permits that one of a lane's jobs takes. */
  int cost(LaneView lane) {
    return isTeam ? lane.slots() : 1;
  }

  /** For a team: whether such a job is wider than its limit. */
  public boolean bars(int slots) {
    return policy.getMaxRunning() > 0 && slots > policy.getMaxRunning();
  }

  /** For a team: the lane for whose next job it keeps slots from one of this width. */
  public @Nullable LaneView savingFor(int slots) {
    return savingFor != null && savingFor.slots() > slots ? savingFor : null;
  }

  /** Whether its jobs that run, or that have only just ended, are about this wide. */
  boolean latelyRan(int slots, long nowMs) {
    return ranWidth >= slots && (running > 0 || nowMs - ranMs < LATELY_MS);
  }

  public @Nullable QueueView team() {
    return team;
  }

  public boolean isTeam() {
    return isTeam;
  }

  private long permitsHeld() {
    return isTeam ? runningSlots : running;
  }

  /** It may have more than those that are open. */
  long openPartitions() {
    return ~closedPartitions | PartitionHints.SHARED_BIT;
  }

  /** Slots in use for each unit of weight. The queue with the least is served first. */
  double share() {
    return used.of(runningSlots + pendingSlots) / weight();
  }

  /**
   * The same without grants on their way. If those counted, each would send away the very permits
   * that it is about to use.
   */
  double runningShare() {
    return (double) runningSlots / weight();
  }

  boolean isPool() {
    return isPool;
  }

  public String name() {
    return name;
  }

  /** The partitions in which it has unfinished jobs or settings. */
  public Collection<QueuePart> parts() {
    return Collections.unmodifiableCollection(parts.values());
  }

  /** Its part that counts one of its lanes. */
  public QueuePart part(LaneView lane) {
    return Objects.requireNonNull(isPool ? lane.poolPart : isTeam ? lane.teamPart : lane.part);
  }

  public QueuePolicy policy() {
    return policy;
  }

  boolean hasSettings() {
    return !policy.getName().isEmpty();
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

  boolean outranks(Line line) {
    return !waitingPriorities.isEmpty()
        && waitingPriorities.getOrDefault(line.key.getShape(), Integer.MIN_VALUE)
            > line.key.getPriority();
  }

  /** Returns whether that has changed. */
  boolean noteWaitingPriorities() {
    Map<Shape, Integer> now = new HashMap<>(0);
    for (QueuePart part : parts.values()) {
      part.forEachCutClaim(lane -> now.merge(lane.line.key.getShape(), lane.priority(), Math::max));
    }
    boolean changed = !now.equals(waitingPriorities);
    waitingPriorities = changed ? Map.copyOf(now) : waitingPriorities;
    return changed;
  }

  public PassedOver passedOver() {
    return passedOver;
  }

  /**
   * Some shapes of its waiting jobs. A pool or a team leaves out queues that are held or at their
   * cap.
   */
  public Set<Shape> shapes(int limit) {
    Set<Shape> shapes = new LinkedHashSet<>(2);
    for (Contender contender : contenders) {
      if (equals(contender.queue) || contender.queue.room() > 0) {
        for (Shape shape : contender.shapes.keySet()) {
          if (shapes.add(shape) && shapes.size() == limit) {
            return shapes;
          }
        }
      }
    }
    return shapes;
  }

  /** Whether that sweep has lines of its own here, and other work waits too. */
  public boolean hasWorkBeside(long sweep) {
    return contenders.stream().anyMatch(it -> it.siblings.containsKey(sweep))
        && contenders.stream()
            .anyMatch(it -> it.siblings.size() > 1 || !it.siblings.containsKey(sweep));
  }

  public long runningSlots() {
    return runningSlots;
  }

  /** Its limit was lowered, so a job that is handed back could not start again. */
  public boolean isOverItsLimit() {
    int cap = policy.getMaxRunning();
    return (cap != 0 || isPool) && permitsHeld() > cap;
  }

  /**
   * How many more of its jobs may run, by its hold and its cap, or by its size as a pool. For a
   * team, how many more slots.
   */
  public long room() {
    int cap = policy.getMaxRunning();
    return policy.getHeld()
        ? 0
        : cap == 0 && !isPool ? Long.MAX_VALUE : Math.max(0, cap - permitsHeld());
  }

  /** The jobs in its lanes, less those that a sweep's cap keeps from starting. */
  public long startable() {
    return lines.stream().mapToLong(line -> line.startable).sum();
  }

  public Collection<Line> lines() {
    return Collections.unmodifiableSet(lines);
  }
}
