package squall.worker.lease;

import static java.util.Comparator.comparingInt;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import squall.api.MakeWay;
import squall.api.Preemptible;
import squall.worker.capacity.ResourceSum;
import squall.worker.capacity.WorkerCapacity;

/**
 * Makes room for jobs that preempt. Such a job is leased beyond the worker's offer, and waits here
 * until others have gone. They go only once it has its inputs, its image and its setup. So no job
 * is stopped for one that starts elsewhere, or not at all.
 */
public final class Evictions {
  private static final int PRIORITIES_IN_STATUS = 64;

  /** The sort is stable, so of equal jobs the one that has run longest goes, and none starves. */
  private static final Comparator<HeldLease> FIRST_TO_GO =
      comparingInt((HeldLease lease) -> lease.priority).thenComparingInt(lease -> lease.slots);

  private record Order(MakeWay makeWay, long renewal) {}

  private final Queue<Order> orders = new ArrayDeque<>();
  private final WorkerCapacity capacity;
  private final HandBacks handBacks;
  private final Collection<HeldLease> claims;
  private final Consumer<HeldLease> onRoom;
  private final Consumer<HeldLease> onNoRoom;
  private final Set<HeldLease> waiting = new LinkedHashSet<>();

  /** The waiting jobs for which no victims have been chosen yet. */
  private final Set<HeldLease> unplanned = new LinkedHashSet<>();

  /** Of those, the ones that are being prepared, and then the renewal that each waits for. */
  private final Map<HeldLease, Long> preparing = new LinkedHashMap<>();

  /** The jobs that are making way, and for which. One that does so for no job here names itself. */
  private final Map<HeldLease, HeldLease> victims = new LinkedHashMap<>();

  /** {@code claims} is a view of all, oldest first. */
  Evictions(
      WorkerCapacity capacity,
      HandBacks handBacks,
      Collection<HeldLease> claims,
      Consumer<HeldLease> onRoom,
      Consumer<HeldLease> onNoRoom) {
    this.capacity = capacity;
    this.handBacks = handBacks;
    this.claims = claims;
    this.onRoom = onRoom;
    this.onNoRoom = onNoRoom;
  }

  /** For a job that preempts, and has taken more room than there was. */
  void admit(HeldLease lease, boolean preparesFirst) {
    if (preparesFirst) {
      preparing.put(lease, Long.MAX_VALUE);
    }
    unplanned.add(lease);
    waiting.add(lease);
  }

  /** Its victims are chosen once that renewal has brought the jobs' priorities up to date. */
  void onPrepared(HeldLease lease, long renewal) {
    preparing.replace(lease, renewal);
  }

  boolean delays(HeldLease lease) {
    return !waiting.isEmpty() && waiting.contains(lease);
  }

  /** Call it after a job's end, and after a renewal, which brings priorities up to date. */
  void review() {
    victims.keySet().removeIf(lease -> !occupies(lease));
    if (waiting.isEmpty()) {
      return;
    }
    waiting.removeIf(lease -> !lease.isWaiting() && !lease.isStaying());
    preparing.keySet().retainAll(waiting);
    unplanned.retainAll(waiting);
    ResourceSum idle = capacity.spare();
    waiting.forEach(lease -> idle.add(lease, 1));
    for (HeldLease lease : List.copyOf(waiting)) {
      if (idle.covers(lease) && leavesEnough(lease)) {
        idle.add(lease, -1);
        waiting.remove(lease);
        unplanned.remove(lease);
        preparing.remove(lease);
        onRoom.accept(lease);
      }
    }
    List.copyOf(unplanned).stream()
        .filter(lease -> lease.awaitedRenewal() == 0 && !preparing.containsKey(lease))
        .forEach(this::plan);
  }

  /** Whether the jobs that were planned before it keep the idle room that they count on. */
  private boolean leavesEnough(HeldLease overtaker) {
    List<HeldLease> before =
        waiting.stream()
            .takeWhile(it -> unplanned.contains(overtaker) || !it.equals(overtaker))
            .filter(it -> !unplanned.contains(it))
            .toList();
    ResourceSum left = capacity.spare();
    waiting.forEach(lease -> left.add(lease, lease.equals(overtaker) ? 0 : 1));
    victims.forEach(
        (victim, urgent) ->
            left.add(victim, before.contains(urgent) || !waiting.contains(urgent) ? 1 : 0));
    for (HeldLease lease : before) {
      if (!left.covers(lease)) {
        return false;
      }
      left.add(lease, -1);
    }
    return true;
  }

  /** It is obeyed once that renewal has brought the jobs' priorities up to date. */
  public void order(MakeWay order, long renewal) {
    orders.add(new Order(order, renewal));
  }

  void onRenewed(long renewal) {
    preparing.values().removeIf(awaited -> awaited <= renewal);
    review();
    while (!orders.isEmpty() && orders.element().renewal <= renewal) {
      makeWay(orders.remove().makeWay);
    }
  }

  /** Frees slots of a team, for a job that its limit keeps from having a lease. */
  private void makeWay(MakeWay order) {
    Predicate<HeldLease> inTeam = lease -> lease.queue.startsWith(order.getQueuePrefix());
    long lacking =
        order.getSlots() - victims.keySet().stream().filter(inTeam).mapToLong(it -> it.slots).sum();
    List<HeldLease> chosen = new ArrayList<>();
    var candidates = candidates(order.getPriority()).filter(inTeam).iterator();
    while (lacking > 0 && candidates.hasNext()) {
      chosen.add(candidates.next());
      lacking -= chosen.getLast().slots;
    }
    for (HeldLease lease : chosen.reversed()) {
      if (lacking + lease.slots <= 0) {
        lacking += lease.slots;
      } else {
        victims.put(lease, lease);
        handBacks.requirePromptly(lease, new HandBackReason.MadeWay("an urgent job of its team"));
      }
    }
  }

  public List<Preemptible> preemptible() {
    TreeMap<Integer, Preemptible.Builder> byPriority = null;
    for (HeldLease lease : claims) {
      if (lease.signalled && occupies(lease) && (lease.isStaying() || victims.containsKey(lease))) {
        byPriority = byPriority == null ? new TreeMap<>() : byPriority;
        int priority = lease.isStaying() ? lease.priority : Integer.MIN_VALUE;
        add(
            lease,
            byPriority.computeIfAbsent(priority, it -> Preemptible.newBuilder().setPriority(it)));
      }
    }
    return byPriority == null
        ? List.of()
        : byPriority.values().stream()
            .limit(PRIORITIES_IN_STATUS)
            .map(Preemptible.Builder::build)
            .toList();
  }

  /**
   * One that only waits for the store has given up its room, and one that preempts has none yet.
   */
  private boolean occupies(HeldLease lease) {
    return lease.isRunning() && lease.seat == WorkerCapacity.Seat.TAKEN && !delays(lease);
  }

  private static void add(HeldLease lease, Preemptible.Builder level) {
    level
        .setSlots(level.getSlots() + lease.slots)
        .setMemoryMib(level.getMemoryMib() + lease.memoryMib)
        .putSlotsByQueue(lease.queue, level.getSlotsByQueueOrDefault(lease.queue, 0) + lease.slots);
    lease.use.forEach(
        (name, count) -> level.putResources(name, level.getResourcesOrDefault(name, 0) + count));
  }

  private Stream<HeldLease> candidates(int belowPriority) {
    return claims.stream()
        .filter(it -> it.signalled && it.isStaying() && occupies(it) && it.priority < belowPriority)
        .sorted(FIRST_TO_GO);
  }

  private void plan(HeldLease urgent) {
    ResourceSum spare = capacity.spare();
    unplanned.forEach(lease -> spare.add(lease, 1));
    victims.keySet().forEach(lease -> spare.add(lease, 1));
    unplanned.remove(urgent);
    List<HeldLease> chosen = new ArrayList<>();
    var candidates = candidates(urgent.priority).iterator();
    while (!spare.covers(urgent) && candidates.hasNext()) {
      chosen.add(candidates.next());
      spare.add(chosen.getLast(), 1);
    }
    if (!spare.covers(urgent)) {
      waiting.remove(urgent);
      onNoRoom.accept(urgent);
      return;
    }
    for (HeldLease lease : chosen.reversed()) {
      spare.add(lease, -1);
      if (!spare.covers(urgent)) {
        spare.add(lease, 1);
        victims.put(lease, urgent);
        handBacks.requirePromptly(lease, new HandBackReason.MadeWay(urgent.jobId()));
      }
    }
  }
}
