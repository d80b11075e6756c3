package squall.worker;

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

/**
 * Makes room for jobs that preempt. Such a job is leased beyond the worker's offer, and waits here
 * until others have gone. So no job is stopped for one that starts elsewhere, or not at all.
 */
final class Evictions {
  private static final int PRIORITIES_IN_STATUS = 64;

  /** The sort is stable, so of equal jobs the one that has run longest goes, and none starves. */
  private static final Comparator<HeldLease> FIRST_TO_GO =
      comparingInt((HeldLease claim) -> claim.priority).thenComparingInt(claim -> claim.slots);

  private record Order(MakeWay makeWay, long renewal) {}

  private final Queue<Order> orders = new ArrayDeque<>();
  private final WorkerCapacity room;
  private final HandBacks handBacks;
  private final Collection<HeldLease> claims;
  private final Consumer<HeldLease> onRoom;
  private final Consumer<HeldLease> onNoRoom;
  private final Set<HeldLease> waiting = new LinkedHashSet<>();

  /** The waiting jobs for which no victims have been chosen yet. */
  private final Set<HeldLease> unplanned = new LinkedHashSet<>();

  /** The jobs that are making way, and for which. One that does so for no job here names itself. */
  private final Map<HeldLease, HeldLease> victims = new LinkedHashMap<>();

  /** {@code claims} is a view of all, oldest first. */
  Evictions(
      WorkerCapacity room,
      HandBacks handBacks,
      Collection<HeldLease> claims,
      Consumer<HeldLease> onRoom,
      Consumer<HeldLease> onNoRoom) {
    this.room = room;
    this.handBacks = handBacks;
    this.claims = claims;
    this.onRoom = onRoom;
    this.onNoRoom = onNoRoom;
  }

  /** For a job that preempts, and has taken more room than there was. */
  void admit(HeldLease claim) {
    unplanned.add(claim);
    waiting.add(claim);
  }

  boolean delays(HeldLease claim) {
    return !waiting.isEmpty() && waiting.contains(claim);
  }

  /** Call it after a job's end, and after a renewal, which brings priorities up to date. */
  void review() {
    victims.keySet().removeIf(claim -> !occupies(claim));
    if (waiting.isEmpty()) {
      return;
    }
    waiting.removeIf(claim -> !claim.isWaiting());
    unplanned.retainAll(waiting);
    ResourceSum idle = room.spare();
    waiting.forEach(claim -> idle.add(claim, 1));
    for (HeldLease claim : List.copyOf(waiting)) {
      if (idle.covers(claim) && leavesEnough(claim)) {
        idle.add(claim, -1);
        waiting.remove(claim);
        unplanned.remove(claim);
        onRoom.accept(claim);
      }
    }
    List.copyOf(unplanned).stream()
        .filter(claim -> claim.awaitedRenewal() == 0)
        .forEach(this::plan);
  }

  /** Whether the jobs that were planned before it keep the idle room that they count on. */
  private boolean leavesEnough(HeldLease overtaker) {
    List<HeldLease> before =
        waiting.stream()
            .takeWhile(it -> unplanned.contains(overtaker) || !it.equals(overtaker))
            .filter(it -> !unplanned.contains(it))
            .toList();
    ResourceSum left = room.spare();
    waiting.forEach(claim -> left.add(claim, claim.equals(overtaker) ? 0 : 1));
    victims.forEach(
        (victim, urgent) ->
            left.add(victim, before.contains(urgent) || !waiting.contains(urgent) ? 1 : 0));
    for (HeldLease claim : before) {
      if (!left.covers(claim)) {
        return false;
      }
      left.add(claim, -1);
    }
    return true;
  }

  /** It is obeyed once that renewal has brought the jobs' priorities up to date. */
  void order(MakeWay order, long renewal) {
    orders.add(new Order(order, renewal));
  }

  void onRenewed(long renewal) {
    review();
    while (!orders.isEmpty() && orders.element().renewal <= renewal) {
      makeWay(orders.remove().makeWay);
    }
  }

  /** Frees slots of a team, for a job that its limit keeps from having a lease. */
  private void makeWay(MakeWay order) {
    Predicate<HeldLease> inTeam = claim -> claim.queue.startsWith(order.getQueuePrefix());
    long lacking =
        order.getSlots() - victims.keySet().stream().filter(inTeam).mapToLong(it -> it.slots).sum();
    List<HeldLease> chosen = new ArrayList<>();
    var candidates = candidates(order.getPriority()).filter(inTeam).iterator();
    while (lacking > 0 && candidates.hasNext()) {
      chosen.add(candidates.next());
      lacking -= chosen.getLast().slots;
    }
    for (HeldLease claim : chosen.reversed()) {
      if (lacking + claim.slots <= 0) {
        lacking += claim.slots;
      } else {
        victims.put(claim, claim);
        handBacks.requirePromptly(claim, new HandBackReason.MadeWay("an urgent job of its team"));
      }
    }
  }

  List<Preemptible> preemptible() {
    TreeMap<Integer, Preemptible.Builder> byPriority = null;
    for (HeldLease claim : claims) {
      if (claim.signalled && occupies(claim) && (claim.isStaying() || victims.containsKey(claim))) {
        byPriority = byPriority == null ? new TreeMap<>() : byPriority;
        int priority = claim.isStaying() ? claim.priority : Integer.MIN_VALUE;
        add(
            claim,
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

  /** One that only waits for the store has given up its room. */
  private static boolean occupies(HeldLease claim) {
    return claim.isRunning() && claim.seat == WorkerCapacity.Seat.TAKEN;
  }

  private static void add(HeldLease claim, Preemptible.Builder level) {
    level
        .setSlots(level.getSlots() + claim.slots)
        .setMemoryMib(level.getMemoryMib() + claim.memoryMib)
        .putSlotsByQueue(claim.queue, level.getSlotsByQueueOrDefault(claim.queue, 0) + claim.slots);
    claim.use.forEach(
        (name, count) -> level.putResources(name, level.getResourcesOrDefault(name, 0) + count));
  }

  private Stream<HeldLease> candidates(int belowPriority) {
    return claims.stream()
        .filter(it -> it.signalled && it.isStaying() && occupies(it) && it.priority < belowPriority)
        .sorted(FIRST_TO_GO);
  }

  private void plan(HeldLease urgent) {
    ResourceSum spare = room.spare();
    unplanned.forEach(claim -> spare.add(claim, 1));
    victims.keySet().forEach(claim -> spare.add(claim, 1));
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
    for (HeldLease claim : chosen.reversed()) {
      spare.add(claim, -1);
      if (!spare.covers(urgent)) {
        spare.add(claim, 1);
        victims.put(claim, urgent);
        handBacks.requirePromptly(claim, new HandBackReason.MadeWay(urgent.jobId()));
      }
    }
  }
}
