package squall.server.board;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.core.model.PoolKeys;
import squall.core.model.Shapes;
import squall.core.model.TeamKeys;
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
 * follows the active lanes, not their jobs, and a hint or a grant touches only the lanes that it
 * names. The front's loop owns it. After an exception it is built again from full hints, since it
 * holds nothing that the partitions do not.
 */
public final class Board implements HintListener {
  /** The partition that keeps queues' settings and the brake, and tells the others. */
  public static final int POLICY_HOME = 0;

  private static final Logger LOG = LoggerFactory.getLogger(Board.class);

  private static final int AGEING_MS = 500;
  private static final int BETWEEN_ERRORS_MS = 10_000;

  private final Loop loop;
  private final List<PartitionHints> partitions;
  private final Map<String, QueueView> queues = new LinkedHashMap<>();
  private final Map<String, QueueView> pools = new LinkedHashMap<>();
  private final Map<String, QueueView> teams = new LinkedHashMap<>();
  private final NavigableMap<String, QueueView> teamsByPrefix = new TreeMap<>();
  private final Map<LaneKey, Line> lines = new HashMap<>();
  private ShapeGroups groups = new ShapeGroups();
  private ThingShares things = new ThingShares();
  private final List<IntConsumer> partitionListeners = new ArrayList<>();
  private final SetMultimap<Long, Line> linesBySweep = LinkedHashMultimap.create();
  private final Set<Line> preempting = new LinkedHashSet<>();
  private final Set<Line> standingBy = new LinkedHashSet<>();
  private Runnable preemptingListener = () -> {};
  private Consumer<Line> workListener = _ -> {};
  private Consumer<QueueView> cappedListener = _ -> {};

  private @Nullable String diskShortage;

  /** Those whose shares change with time. One that is given nothing has no hints to tell it so. */
  private final Set<QueueView> ageing = new LinkedHashSet<>();

  /** The teams in which one more queue has begun to compete. Null stands for the whole fleet. */
  private final Set<@Nullable QueueView> joined = new LinkedHashSet<>();

  private long joinedMs = Long.MIN_VALUE;
  private long agedMs = Long.MIN_VALUE;
  private boolean prefixChanged;
  private long lastLine;

  /** The lines up to this ID were dropped when it was last built again. */
  private long droppedLines;

  private long quietUntilMs = Long.MIN_VALUE;
  private long grants;
  private long changesHeard;

  /** The turn of the team served last. One that was idle rejoins here, not far behind. */
  private double turn;

  public Board(int partitionCount, Loop loop) {
    this.loop = loop;
    partitions = IntStream.range(0, partitionCount).mapToObj(PartitionHints::new).toList();
  }

  /** Is told the partition's number after each of its hints. */
  public void onHints(IntConsumer listener) {
    partitionListeners.add(listener);
  }

  /** Is told when a line may have jobs to give that it had not. It must not call the board. */
  public void onNewWork(Consumer<Line> listener) {
    workListener = listener;
  }

  /**
   * A lane that loses permits for want of machines keeps less urgent lanes of its shape from having
   * them, since those would get its machines first. This takes note of which lanes those now are.
   */
  public void reviewWaitingPriorities(QueueView queue) {
    change(
        () -> {
          if (queue.noteWaitingPriorities()) {
            queue.contenders.forEach(it -> it.announce(PartitionHints.ALL, workListener));
          }
        });
  }

  /** Is told when {@link #preempting} grows. It must not call the board. */
  public void onPreempting(Runnable listener) {
    preemptingListener = listener;
  }

  /**
   * Is told when the lanes or permits of a pool, or of a queue or team with a limit, change. It
   * must not call the board.
   */
  public void onCappedChange(Consumer<QueueView> listener) {
    cappedListener = listener;
  }

  @Override
  public long version(int partition) {
    return partitions.get(partition).version;
  }

  @Override
  public void heard(int partition, Hints hints) {
    change(() -> take(partitions.get(partition), hints));
    partitionListeners.forEach(listener -> listener.accept(partition));
  }

  private void take(PartitionHints view, Hints hints) {
    view.heardMs = hints.getTotalsOnly() ? view.heardMs : loop.nowMs();
    view.diskShort = hints.getDiskShort();
    view.memory = hints.getMemory();
    boolean granted = view.grants();
    view.stalled = false;
    // A full picture is taken even if it seems old: after a loss of data, versions start again.
    boolean rewound = hints.getFull() && hints.getSince() > hints.getVersion();
    boolean branched = hints.getBranch() != view.branch;
    if (hints.getTotalsOnly()) {
      view.takeTotals(hints);
    } else if ((branched || view.dropped) && !hints.getFull()) {
      view.version = 0; // What it has may be of a lost history, so it asks for everything.
    } else if (hints.getVersion() > view.version || rewound || branched || view.dropped) {
      view.branch = hints.getBranch();
      view.dropped = false;
      apply(view, hints);
    }
    rerankIfTurned(view, granted);
  }

  /** Runs a search that changes nothing but the board. Null if it finds nothing, or throws. */
  public <T> @Nullable T search(Supplier<@Nullable T> search) {
    try {
      return search.get();
    } catch (RuntimeException bug) {
      dropAll(bug);
      return null;
    }
  }

  private void change(Runnable change) {
    try {
      change.run();
    } catch (RuntimeException bug) {
      dropAll(bug);
    }
  }

  /** Others may still hold its lines and queues, so those are left as if their jobs had gone. */
  private void dropAll(RuntimeException bug) {
    if (loop.nowMs() >= quietUntilMs) {
      quietUntilMs = loop.nowMs() + BETWEEN_ERRORS_MS;
      LOG.error("The picture of the waiting work is in doubt, and is being built again", bug);
    }
    for (Line line : lines.values()) {
      line.lanes.clear();
      line.startable = 0;
    }
    for (Map<String, QueueView> kind : List.of(queues, pools, teams)) {
      kind.values().forEach(QueueView::drop);
      kind.clear();
    }
    partitions.forEach(PartitionHints::drop);
    Stream.of(preempting, standingBy, ageing, joined).forEach(Set::clear);
    teamsByPrefix.clear();
    lines.clear();
    linesBySweep.clear();
    groups = new ShapeGroups();
    things = new ThingShares();
    droppedLines = lastLine;
  }

  /** Whether it is being built again, and still lacks some partition's work. */
  boolean isPartial() {
    return partitions.stream().anyMatch(partition -> partition.dropped);
  }

  @Override
  public void stalled(int partition) {
    PartitionHints view = partitions.get(partition);
    boolean granted = view.grants();
    view.stalled = true;
    change(() -> rerankIfTurned(view, granted));
  }

  /** How many changes of lanes and queues it has heard since it was last asked. */
  long takeChangesHeard() {
    long heard = changesHeard;
    changesHeard = 0;
    return heard;
  }

  /** Counts a grant that is on its way, so that the same jobs are not asked for twice. */
  public void asked(LaneView lane, int jobs) {
    if (lane.line.id > droppedLines) {
      change(() -> serve(lane, jobs));
    }
  }

  private void serve(LaneView lane, int jobs) {
    Line line = lane.line;
    QueueView queue = line.queue();
    QueueView sharer = line.sharer();
    double slots = (double) jobs * lane.slots();
    turn = Math.max(turn, sharer.turn);
    sharer.turn = turn + slots / sharer.weight();
    if (sharer.isTeam()) {
      sharer.queuesTurn = Math.max(sharer.queuesTurn, queue.turn);
      queue.turn = sharer.queuesTurn + slots / queue.weight();
    }
    line.served = ++grants;
    line.family.turns.take(grants);
    things.served(line, grants);
    addPending(lane, jobs);
  }

  /** The grant was answered, or failed. */
  public void settled(LaneView lane, int jobs) {
    if (lane.line.id > droppedLines) {
      change(() -> addPending(lane, -jobs));
    }
  }

  /** How many grants this server has asked for since the last one from a line. */
  public long grantsSinceServed(Line line) {
    return grants - Math.max(line.served, line.seenGrants);
  }

  /** All the groups that such a machine can run, and perhaps some others. */
  public List<ShapeGroup> groupsFor(List<String> traits, int slots) {
    return groups.candidates(traits, slots);
  }

  /** Moves a line to a group that machines without this label of its jobs will not look at. */
  public void setApart(Line line, String label) {
    ShapeGroup group = line.group();
    if (line.lanes.isEmpty() || group.shape().containsRequire(label)) {
      return;
    }
    line.unrank();
    leaveFamily(line);
    ShapeGroup apart = groups.within(group, label, line.key.getShape().getRequireOrThrow(label));
    line.family = joinFamily(line.key, line.queue(), apart);
    line.contender = line.family.contender;
    rerank(line);
  }

  public ThingShares things() {
    return things;
  }

  /** The lines whose jobs may preempt. */
  public Set<Line> preempting() {
    return Collections.unmodifiableSet(preempting);
  }

  public @Nullable Line line(LaneKey key) {
    return lines.get(key);
  }

  /** The lines for which a machine is to keep room before their teams keep permits for them. */
  public Set<Line> standingBy() {
    return Collections.unmodifiableSet(standingBy);
  }

  public void setStandingBy(Line line, boolean standsBy) {
    if (standsBy) {
      standingBy.add(line);
    } else {
      standingBy.remove(line);
    }
  }

  /** For a sweep that has lanes of its own. */
  public Set<Line> linesOf(long sweep) {
    return Collections.unmodifiableSet(linesBySweep.get(sweep));
  }

  /** Whether any line has such a shape, but for its setup, memory and labels. */
  public boolean hasShape(Predicate<Shape> test) {
    return groups.hasShape(test);
  }

  /** Whether any line has jobs to give. */
  public boolean hasWork() {
    return groups.hasWork();
  }

  /** Those with unfinished jobs or with settings. */
  public Collection<QueueView> queues() {
    return Collections.unmodifiableCollection(queues.values());
  }

  public @Nullable QueueView queue(String name) {
    return queues.get(name);
  }

  /** Those with a size or with jobs. Each is named by its {@link PoolKeys key}. */
  public Collection<QueueView> pools() {
    return Collections.unmodifiableCollection(pools.values());
  }

  public @Nullable QueueView pool(String name) {
    return pools.get(PoolKeys.of(name));
  }

  /** Each is named by its {@link TeamKeys key}. */
  public Collection<QueueView> teams() {
    return Collections.unmodifiableCollection(teams.values());
  }

  /** Keeps a team's narrower jobs from the permits that one job of this lane needs. */
  public void saveFor(QueueView team, @Nullable LaneView wide) {
    if (!Objects.equals(wide, team.savingFor)) {
      team.savingFor = wide;
      change(() -> rerankForRoom(team));
    }
  }

  /** Keeps a team's jobs below this priority from the permits that its victims give up. */
  public void saveForUrgent(QueueView team, int priority) {
    if (priority != team.leastPriority) {
      team.leastPriority = priority;
      change(() -> rerankForRoom(team));
    }
  }

  private void rerankForRoom(QueueView team) {
    QueueView.markStale(team.roomWatchers);
    team.contenders.forEach(contender -> contender.announce(PartitionHints.ALL, workListener));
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

  /** Stops grants in just these partitions. The cause is null if there are none. */
  public void stopForDisks(BitSet stopped, @Nullable String cause) {
    diskShortage = cause;
    for (PartitionHints view : partitions) {
      boolean granted = view.grants();
      view.cramped = stopped.get(view.number);
      change(() -> rerankIfTurned(view, granted));
    }
  }

  /** Why some partitions grant nothing for want of disk, or null if none is stopped so. */
  public @Nullable String diskShortage() {
    return diskShortage;
  }

  public boolean isStoppedForDisks(int partition) {
    return partitions.get(partition).cramped;
  }

  public boolean allStoppedForDisks() {
    return partitions.stream().allMatch(partition -> partition.cramped);
  }

  public boolean isStalled(int partition) {
    return partitions.get(partition).stalled;
  }

  public boolean anyStalled() {
    return partitions.stream().anyMatch(partition -> partition.stalled);
  }

  public boolean hasHeardAll() {
    return partitions.stream().allMatch(partition -> partition.heardMs != 0) && !isPartial();
  }

  /** While grants are paused, no lane has jobs to give. */
  void pauseGrants(boolean paused) {
    for (PartitionHints view : partitions) {
      boolean granted = view.grants();
      view.paused = paused;
      change(() -> rerankIfTurned(view, granted));
    }
  }

  MemoryUse memory(int partition) {
    return partitions.get(partition).memory;
  }

  long heardMs(int partition) {
    return partitions.get(partition).heardMs;
  }

  /** The lane, and even its queue, may be gone by the time that a grant is answered. */
  private void addPending(LaneView lane, int jobs) {
    lane.pending += jobs;
    lane.forEachPart(part -> part.pending += jobs * part.owner.cost(lane));
    Contender contender = lane.line.contender;
    contender.queue.pendingSlots += (long) jobs * lane.slots();
    if (contender.team != null) {
      contender.team.pendingSlots += (long) jobs * lane.slots();
    }
    ThingShares.addPending(lane.line, jobs);
    rerank(lane.line);
    lane.forEachPart(part -> changed(part.owner, lane.partition));
  }

  /** For when a whole partition may have stopped or resumed its grants. */
  private void rerankIfTurned(PartitionHints view, boolean granted) {
    if (view.grants() != granted) {
      for (LaneView lane : view.lanes.values()) {
        rerank(lane.line);
        noteIfCapped(lane);
      }
    }
  }

  private void apply(PartitionHints view, Hints hints) {
    changesHeard += hints.getQueuesCount() + hints.getLanesCount();
    view.version = hints.getVersion();
    view.takeTotals(hints);
    if (hints.getFull()) {
      dropAllBut(view, hints);
    }
    for (QueueHint hint : hints.getQueuesList()) {
      update(named(hint.getName()), view, hint);
    }
    if (!joined.isEmpty() && view.heardMs >= joinedMs + AGEING_MS) {
      joinedMs = view.heardMs;
      joined.forEach(this::noteNewRival);
      joined.clear();
    }
    if (view.heardMs >= agedMs + AGEING_MS) {
      agedMs = view.heardMs;
      ageing.removeIf(queue -> queue.age(agedMs));
    }
    if (prefixChanged) {
      assignTeams();
    }
    for (LaneHint hint : hints.getLanesList()) {
      apply(view, hint);
    }
  }

  /** A team that gives up slots takes them from all its queues. */
  private void noteNewRival(@Nullable QueueView team) {
    int sharers = (int) ageing.stream().filter(it -> Objects.equals(it.team, team)).count();
    ageing.stream()
        .filter(it -> team == null || team.equals(it.team))
        .forEach(it -> it.noteNewRival(sharers));
  }

  /** The lanes of a queue that changes its team are taken off the board, and put on anew. */
  private void assignTeams() {
    prefixChanged = false;
    teamsByPrefix.clear();
    teams.values().forEach(team -> teamsByPrefix.put(team.queuePrefix(), team));
    teamsByPrefix.remove("");
    for (QueueView queue : List.copyOf(queues.values())) {
      QueueView team = TeamKeys.teamOf(queue.name(), teamsByPrefix);
      if (!Objects.equals(team, queue.team)) {
        Map<LaneView, LaneHint> lanes = new LinkedHashMap<>();
        queue.lines.forEach(line -> line.lanes.forEach(lane -> lanes.put(lane, lane.hint())));
        lanes.keySet().forEach(this::remove);
        queue.joinTeam(team);
        lanes.forEach((lane, hint) -> apply(lane.partition, hint));
      }
    }
  }

  /** After a loss of data, an ID may come back with another key. */
  private void dropAllBut(PartitionHints view, Hints full) {
    Map<Long, LaneKey> keys = new HashMap<>();
    full.getLanesList().forEach(hint -> keys.put(hint.getId(), lineKey(hint.getKey())));
    for (LaneView lane : List.copyOf(view.lanes.values())) {
      if (!Objects.equals(lane.line.key, keys.get(lane.id()))) {
        remove(lane);
      }
    }
    Set<String> names = full.getQueuesList().stream().map(QueueHint::getName).collect(toSet());
    Stream.of(queues, pools, teams)
        .flatMap(kind -> kind.values().stream())
        .filter(queue -> queue.parts.containsKey(view.number) && !names.contains(queue.name()))
        .toList()
        .forEach(queue -> update(queue, view, QueueHint.getDefaultInstance()));
  }

  private void update(QueueView queue, PartitionHints view, QueueHint hint) {
    QueuePart part = queue.part(view);
    prefixChanged |=
        queue.isTeam()
            && !hint.getPolicy().getQueuePrefix().equals(part.hint.getPolicy().getQueuePrefix());
    boolean wasAway = queue.isIdle() && !queue.hasBacklog();
    queue.update(part, hint, view.heardMs);
    if (wasAway && queue.hasBacklog()) {
      boolean withItsTeam = queue.team != null && queue.team.isIdle();
      joined.add(withItsTeam ? null : queue.team);
    }
    if (!queue.used.isExact()) {
      ageing.add(queue);
    }
    changed(queue, view);
    noteIfCapped(queue);
    // What a lane claims of one kind of permits depends on the others.
    if (queue.team != null) {
      noteIfCapped(queue.team);
    }
    if (!pools.isEmpty()) {
      for (Contender contender : queue.contenders) {
        if (contender.pool != null) {
          contender.forEachOwner(this::noteIfCapped);
        }
      }
    }
  }

  private void apply(PartitionHints view, LaneHint hint) {
    LaneView lane = view.lanes.get(hint.getId());
    if (lane == null && hint.hasKey()) {
      lane = add(view, hint);
    }
    if (lane != null && hint.getWaiting() > 0) {
      if (hint.getWaiting() < lane.waiting
          || (lane.waiting > 0 && hint.getOldestMs() > lane.oldestMs)) {
        lane.noteServed(view.heardMs);
      }
      lane.waiting = hint.getWaiting();
      lane.length = hint.getLength();
      lane.requeuedSinceMs = lane.requeued == 0 ? view.heardMs : lane.requeuedSinceMs;
      lane.requeued = hint.getRequeued();
      lane.sliceTakers = hint.getSliceTakers();
      lane.sweepRoom = hint.hasSweepRoom() ? hint.getSweepRoom() : Long.MAX_VALUE;
      lane.update(hint.getStartable(), hint.getOldestMs());
      rerank(lane.line);
      noteIfCapped(lane);
    } else if (lane != null) {
      remove(lane);
    }
  }

  private LaneView add(PartitionHints view, LaneHint hint) {
    Line line = lines.computeIfAbsent(lineKey(hint.getKey()), this::newLine);
    LaneView lane = new LaneView(view, line, hint.getId());
    lane.forEachPart(part -> part.lanes++);
    line.lanes.add(lane);
    view.lanes.put(lane.id(), lane);
    if (lane.poolPart != null && lane.poolPart.lanes == 1) {
      changed(lane.poolPart.owner, view);
    }
    return lane;
  }

  /**
   * A lease that only records a failure, and has no command to run, needs nothing of its machine.
   * It keeps what its partition counts permits by.
   */
  private static LaneKey lineKey(LaneKey lane) {
    Shape shape = lane.getShape();
    if (!Shapes.runsNothing(shape)) {
      return lane;
    }
    Shape.Builder counted = Shape.newBuilder().setSlots(shape.getSlots()).setPool(shape.getPool());
    return lane.toBuilder().setShape(counted.setPlacement(shape.getPlacement())).build();
  }

  /** A queue, a pool or a team, made if need be. */
  private QueueView named(String name) {
    Map<String, QueueView> kind = kindOf(name);
    QueueView queue = kind.get(name);
    if (queue == null) {
      queue = new QueueView(name);
      queue.team = TeamKeys.teamOf(name, teamsByPrefix);
      kind.put(name, queue);
    }
    return queue;
  }

  private Map<String, QueueView> kindOf(String name) {
    return PoolKeys.isPool(name) ? pools : TeamKeys.isTeam(name) ? teams : queues;
  }

  /** Counts a line into the lines that it takes turns with. */
  private Siblings joinFamily(LaneKey key, QueueView queue, ShapeGroup group) {
    long id = ++lastLine;
    Contender contender = group.members.computeIfAbsent(queue, _ -> newContender(queue, group, id));
    Siblings family = contender.siblings.get(key.getSweep());
    if (family == null) {
      Turns turns =
          key.getSweep() == 0
              ? queue.sharedTurns
              : queue.sweepTurns.computeIfAbsent(key.getSweep(), _ -> new Turns());
      if (contender.siblings.size() == 1) {
        contender.siblings.values().forEach(Siblings::markStale);
      }
      family = new Siblings(contender, turns, id);
      turns.members.add(family);
      contender.siblings.put(key.getSweep(), family);
    }
    family.lines++;
    contender.shapes.merge(key.getShape(), 1, Integer::sum);
    return family;
  }

  private Line newLine(LaneKey key) {
    Siblings family = joinFamily(key, named(key.getQueue()), groups.of(key.getShape()));
    Line line = new Line(key, family, lastLine, loop.nowMs(), grants);
    family.contender.forEachOwner(owner -> owner.lines.add(line));
    things.add(line);
    if (key.getSweep() != 0) {
      linesBySweep.put(key.getSweep(), line);
    }
    if (key.getPreempt()) {
      preempting.add(line);
      preemptingListener.run();
    }

    return line;
  }

  private Contender newContender(QueueView queue, ShapeGroup group, long id) {
    String poolName = group.shape().getPool();
    QueueView pool = poolName.isEmpty() ? null : named(PoolKeys.of(poolName));
    TeamContender within = null;
    if (queue.team != null) {
      within = group.teams.computeIfAbsent(queue.team, team -> new TeamContender(team, group, id));
      within.members++;
      within.team.widest = Math.max(within.team.widest, group.shape().getSlots());
    }
    Contender contender = new Contender(queue, pool, within, group, id);
    contender.forEachOwner(owner -> owner.contenders.add(contender));
    return contender;
  }

  private void remove(LaneView lane) {
    Line line = lane.line;
    lane.noteServed(lane.partition.heardMs);
    lane.update(0, lane.oldestMs);
    lane.partition.lanes.remove(lane.id());
    lane.forEachPart(part -> part.forget(lane));
    line.lanes.remove(lane);
    rerank(line);
    if (line.lanes.isEmpty()) {
      remove(line);
    }
    lane.forEachPart(part -> changed(part.owner, lane.partition));
    noteIfCapped(lane);
  }

  private void remove(Line line) {
    lines.remove(line.key);
    linesBySweep.remove(line.key.getSweep(), line);
    preempting.remove(line);
    standingBy.remove(line);
    things.remove(line);
    line.contender.forEachOwner(owner -> owner.lines.remove(line));
    leaveFamily(line);
  }

  /** It must have no place among them. */
  private void leaveFamily(Line line) {
    Contender contender = line.contender;
    contender.shapes.computeIfPresent(line.key.getShape(), (_, n) -> n > 1 ? n - 1 : null);

    if (--line.family.lines == 0) {
      contender.rerankSiblings();
      contender.siblings.remove(line.key.getSweep());
      line.family.turns.members.remove(line.family);
      if (line.family.turns.members.isEmpty()) {
        contender.queue.sweepTurns.remove(line.key.getSweep());
      }
    }
    if (contender.siblings.isEmpty()) {
      remove(contender);
    }
  }

  private void remove(Contender contender) {
    ShapeGroup group = contender.group;
    contender.among.remove(contender);
    contender.forEachOwner(owner -> owner.contenders.remove(contender));
    TeamContender within = contender.within;
    if (within != null) {
      within.team.roomWatchers.remove(contender);
      if (--within.members == 0) {
        group.rivals.remove(within);
        group.teams.remove(within.team);
      }
    }
    group.members.remove(contender.queue);
    if (group.members.isEmpty()) {
      groups.remove(group);
    }
  }

  private void rerank(Line line) {
    if (line.rerank()) {
      workListener.accept(line);
    }
  }

  private void changed(QueueView queue, PartitionHints view) {
    if (queue.changed(view)) {
      queue.contenders.forEach(contender -> contender.announce(view.bit, workListener));
    }
    if (queue.parts.isEmpty()) {
      kindOf(queue.name()).remove(queue.name(), queue);
    }
  }

  private void noteIfCapped(LaneView lane) {
    lane.forEachPart(part -> noteIfCapped(part.owner));
  }

  private void noteIfCapped(QueueView queue) {
    if (queue.policy().getMaxRunning() > 0) {
      cappedListener.accept(queue);
    }
  }
}
