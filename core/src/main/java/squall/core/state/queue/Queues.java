package squall.core.state.queue;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.core.model.Footprints;
import squall.core.model.PoolKeys;
import squall.core.model.SmallSet;
import squall.core.model.Store;
import squall.core.model.TeamKeys;
import squall.core.proto.Hints;
import squall.core.proto.Image;
import squall.core.proto.LaneHint;
import squall.core.proto.LaneKey;
import squall.core.proto.LaneRoom;
import squall.core.proto.QueueHint;
import squall.core.proto.StoredLane;
import squall.core.proto.StoredQueue;
import squall.core.proto.Totals;
import squall.core.state.ApplyContext;
import squall.core.state.batch.Batch;

/** A partition's active queues and lanes, its totals, and the hints that describe them. */
public final class Queues {
  /** So many lanes cost little. A partition may always have them, or nothing might ever run. */
  private static final int FEW_LANES = 100;

  /** While a lane has this many jobs, it matters little to a board how many. */
  private static final int LONG_LANE = 64;

  private final Store store;
  private final ApplyContext now;
  private final Map<String, QueueState> queues = new LinkedHashMap<>();
  private final Long2ObjectMap<Lane> lanes = new Long2ObjectLinkedOpenHashMap<>();
  private final Map<LaneKey, Lane> lanesByKey = new HashMap<>();
  private final ChangeLog<String> queueChanges = new ChangeLog<>();
  private final ChangeLog<Long> laneChanges = new ChangeLog<>();
  private final Map<String, Set<Lane>> lanesByQueue = new HashMap<>();
  private final Totals.Builder totals;

  /** Capped queues that have changed, and so may have permits to send, by name. */
  private final SortedSet<String> changedCapped = new TreeSet<>();

  /** By their prefixes. */
  private final NavigableMap<String, QueueState> teams = new TreeMap<>();

  private long lastLane;
  private long changedAt;
  private long newsAt;
  private long laneBytes;

  public Queues(Store store, ApplyContext now, Image image) {
    this.store = store;
    this.now = now;
    totals = image.getTotals().toBuilder();
    lastLane = image.getLastLane();
    changedAt = now.index;
    newsAt = now.index;
    queueChanges.startAt(now.index);
    laneChanges.startAt(now.index);
    for (StoredQueue stored : image.getQueuesList()) {
      queues.put(stored.getName(), new QueueState(stored));
      if (stored.hasPermits()) {
        changedCapped.add(stored.getName());
      }
    }
    image.getLanesList().forEach(this::add);
    assignTeams(_ -> {});
  }

  public void save(Image.Builder image) {
    image.setTotals(totals).setLastLane(lastLane);
    queues.values().forEach(queue -> image.addQueues(queue.encode()));
    lanes.values().forEach(lane -> image.addLanes(lane.encode()));
  }

  public Totals totals() {
    return totals.build();
  }

  public int watches() {
    return totals.getWatches();
  }

  /** About the heap that the lanes and queues take. */
  public long bytes() {
    return laneBytes + (long) Footprints.QUEUE * queues.size();
  }

  public LaneRoom laneRoom() {
    return totals.getLaneRoom();
  }

  /** The least room with which a batch's jobs may all join their lanes. */
  public LaneRoom roomNeeded(Batch batch) {
    if (lanes.size() < FEW_LANES
        || batch.buckets.stream()
            .allMatch(bucket -> lanesByKey.containsKey(batch.laneKey(bucket.kind())))) {
      return LaneRoom.LANE_ROOM_NONE;
    }
    return countLanes(batch.queue()) < FEW_LANES
        ? LaneRoom.LANE_ROOM_FOR_QUEUES_WITH_FEW
        : LaneRoom.LANE_ROOM_FOR_ALL;
  }

  public boolean isBraked() {
    return totals.getBraked();
  }

  public Totals.Builder changeTotals() {
    changedAt = now.index;
    return totals;
  }

  public Iterable<QueueState> all() {
    return queues.values();
  }

  /** The caller removes those that it has dealt with. */
  SortedSet<String> changedCapped() {
    return changedCapped;
  }

  public @Nullable QueueState find(String name) {
    return queues.get(name);
  }

  /** How many more jobs a pool lets start here. One that has no size lets none. */
  public int roomInPool(String name) {
    QueueState pool = queues.get(PoolKeys.of(name));
    return pool == null || pool.permits == null ? 0 : pool.room();
  }

  public boolean isHeld(String name) {
    QueueState queue = queues.get(name);
    return queue != null && queue.isHeld();
  }

  /** The queue, made if need be, for a caller that is about to change it. */
  public QueueState change(String name) {
    QueueState queue = queues.get(name);
    if (queue == null) {
      queue = new QueueState(name);
      queue.team = TeamKeys.teamOf(name, teams);
      queues.put(name, queue);
    }
    return changed(queue);
  }

  /** The same for a batch's queue, which is seldom looked up. */
  public QueueState changeQueueOf(Batch batch) {
    if (batch.lastQueue == null || batch.lastQueue.dropped) {
      batch.lastQueue = change(batch.queue());
    }
    return changed(batch.lastQueue);
  }

  private QueueState changed(QueueState queue) {
    if (queue.notedAt != now.index) {
      queue.notedAt = now.index;
      changedAt = now.index;
      queueChanges.touch(queue.name, now.index, queues.size());
    }
    if (queue.permits != null) {
      newsAt = now.index;
      changedCapped.add(queue.name);
    }
    return queue;
  }

  Collection<QueueState> teams() {
    return teams.values();
  }

  /** After a team's prefix has changed: moves queues to their teams, with their running jobs. */
  void assignTeams(Consumer<List<QueueState>> beforeMoving) {
    teams.clear();
    queues.values().stream()
        .filter(team -> !team.queuePrefix().isEmpty())
        .forEach(team -> teams.put(team.queuePrefix(), team));
    List<QueueState> moving =
        queues.values().stream()
            .filter(queue -> !Objects.equals(TeamKeys.teamOf(queue.name, teams), queue.team))
            .toList();
    beforeMoving.accept(moving);
    for (QueueState queue : moving) {
      countInTeam(queue, -queue.running, -queue.runningSlots, false);
      queue.team = TeamKeys.teamOf(queue.name, teams);
      countInTeam(queue, queue.running, queue.runningSlots, false);
    }
  }

  public void countInTeam(QueueState queue, int jobs, long slots, boolean restored) {
    if (queue.team != null && jobs != 0) {
      change(queue.team.name).countRunning(jobs, slots, restored);
    }
  }

  public void dropIfIdle(QueueState queue) {
    if (queue.unfinished == 0 && queue.running == 0 && queue.policy == null) {
      QueueState gone = queues.remove(queue.name);
      if (gone != null) {
        gone.dropped = true;
      }
    }
  }

  /** Notes whether a batch has any jobs that are held or blocked. */
  public void noteSetAside(Batch batch, boolean hasAny) {
    QueueState queue = queues.get(batch.queue());
    if (queue != null) {
      queue.noteSetAside(batch.id, hasAny);
    }
  }

  public int countLanes(String queue) {
    return lanesByQueue.getOrDefault(queue, Set.of()).size();
  }

  /**
   * Whether a lane that seemed to be from that time is now younger than one that it then came
   * before. A sweep with lanes of its own takes turns with the others, whatever its age.
   */
  public boolean hasFallenBehind(Lane lane, long seemedMs) {
    return lanesByQueue.getOrDefault(lane.key.getQueue(), Set.of()).stream()
        .filter(other -> other.key.getPriority() == lane.key.getPriority())
        .filter(other -> other.key.getSweep() == lane.key.getSweep())
        .anyMatch(other -> seemedMs <= other.oldestMs() && other.oldestMs() < lane.oldestMs());
  }

  boolean hasLane(LaneKey key) {
    return lanesByKey.containsKey(key);
  }

  public Iterable<Lane> lanes() {
    return lanes.values();
  }

  public List<Lane> lanesOf(String queue) {
    return List.copyOf(lanesByQueue.getOrDefault(queue, Set.of()));
  }

  public @Nullable Lane lane(long id) {
    return lanes.get(id);
  }

  /** The lane, made if need be, for a caller that is about to change it. */
  public Lane change(LaneKey key) {
    Lane lane = lanesByKey.get(key);
    if (lane == null) {
      lane = add(StoredLane.newBuilder().setId(++lastLane).setKey(key).build());
    }
    changed(lane);
    return lane;
  }

  /** The same for the lane of some of a batch's jobs. Comparing two keys reads all their parts. */
  public Lane changeLaneOf(Batch batch, Bucket.Kind kind) {
    LaneKey key = batch.laneKey(kind);
    Lane lane = change(key);
    batch.shareLaneKey(key, lane.key);
    return lane;
  }

  public void changed(Lane lane) {
    changedAt = now.index;
    if (lane.waiting < LONG_LANE || lane.room != Integer.MAX_VALUE) {
      newsAt = now.index;
    }
    if (lane.notedAt != now.index) {
      lane.notedAt = now.index;
      laneChanges.touch(lane.id, now.index, lanes.size());
    }
  }

  public void dropIfEmpty(Lane lane) {
    if (lane.waiting == 0) {
      lane.discard();
      lanes.remove(lane.id);
      laneBytes -= lanesByKey.remove(lane.key) == null ? 0 : Footprints.of(lane.key);
      lanesByQueue.computeIfPresent(
          lane.key.getQueue(), (_, own) -> own.remove(lane) && own.isEmpty() ? null : own);
    }
  }

  public boolean changedAfter(long version) {
    return changedAt > version || version > now.index;
  }

  /** Whether a change may have made work startable or ended that, and not only altered counts. */
  public boolean hasNewsAfter(long version) {
    return newsAt > version || version > now.index;
  }

  public Hints.Builder totalsHint() {
    return Hints.newBuilder()
        .setVersion(now.index)
        .setTotals(totals)
        .setBranch(now.branch.getSeed());
  }

  public Hints hints(long since) {
    Hints.Builder hints = totalsHint().setSince(since);
    boolean known = queueChanges.reachesBackTo(since) && laneChanges.reachesBackTo(since);
    if (since == 0 || since > now.index || !known) {
      queues.values().forEach(queue -> hints.addQueues(queue.hint()));
      lanes.values().forEach(lane -> hints.addLanes(lane.hint(0)));
      return hints.setFull(true).build();
    }
    queueChanges.forEachAfter(
        since,
        name -> {
          QueueState queue = queues.get(name);
          hints.addQueues(
              queue == null ? QueueHint.newBuilder().setName(name).build() : queue.hint());
        });
    laneChanges.forEachAfter(
        since,
        id -> {
          Lane lane = lane(id);
          hints.addLanes(lane == null ? LaneHint.newBuilder().setId(id).build() : lane.hint(since));
        });
    return hints.build();
  }

  private Lane add(StoredLane stored) {
    Lane lane = new Lane(store, now, stored);
    lanes.put(lane.id, lane);
    lanesByKey.put(lane.key, lane);
    lanesByQueue.computeIfAbsent(lane.key.getQueue(), _ -> new SmallSet<>()).add(lane);
    laneBytes += Footprints.of(lane.key);
    return lane;
  }
}
