package squall.replication.directory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.replication.peers.Regions;
import squall.replication.peers.Roster;
import squall.replication.wire.Directory;
import squall.replication.wire.Listing;
import squall.replication.wire.Placement;

/**
 * Where replicas and leaders should be, and the moves that spread them. Regions come before zones,
 * and those before even counts. The directory's own group is small, and counts toward nobody's
 * load.
 */
final class Layout {
  /** More than the replicas that can share a zone. */
  private static final int REGION_OVER_ZONE = 8;

  private final int partitions;
  private final Regions regions;
  private final Map<String, String> zones = new HashMap<>();
  private final List<List<String>> servers = new ArrayList<>();
  private final List<String> leaders = new ArrayList<>();
  private final Map<String, Integer> loads = new HashMap<>();

  /** Null if disks are not looked at, as for a new cluster. */
  private @Nullable DiskRoom room;

  /** As the directory has it, for servers whose disks hold what their pulses say. */
  Layout(Roster roster) {
    this(roster.directory());
    room = new DiskRoom(roster);
  }

  Layout(Directory directory) {
    partitions = directory.getPartitions();
    regions = new Regions(directory);
    for (Listing server : directory.getServersList()) {
      zones.put(server.getName(), server.getZone());
    }
    for (int group = 0; group <= partitions; group++) {
      Placement placement =
          group < directory.getPlacementsCount()
              ? directory.getPlacements(group)
              : Placement.getDefaultInstance();
      servers.add(new ArrayList<>());
      leaders.add(placement.getLeader());
      for (String server : placement.getServersList()) {
        add(group, server);
      }
    }
  }

  List<Placement> placements() {
    return IntStream.rangeClosed(0, partitions)
        .mapToObj(
            g ->
                Placement.newBuilder()
                    .addAllServers(servers.get(g))
                    .setLeader(leaders.get(g))
                    .build())
        .toList();
  }

  List<String> servers(int group) {
    return List.copyOf(servers.get(group));
  }

  String leader(int group) {
    return leaders.get(group);
  }

  void remove(int group, String server) {
    servers.get(group).remove(server);
    loads.merge(server, group < partitions ? -1 : 0, Integer::sum);
  }

  /** Those of some servers that have no place in a group, and room for a replica of it. */
  List<String> takers(int group, List<String> among) {
    return among.stream()
        .filter(server -> !servers.get(group).contains(server))
        .filter(server -> hasRoom(group, server))
        .toList();
  }

  private boolean hasRoom(int group, String server) {
    return room == null || room.fits(group, server);
  }

  /** Adds a replica: far from the others, then on the least loaded, then beside strangers. */
  boolean addBest(int group, List<String> candidates) {
    return addBest(group, candidates, _ -> true, "");
  }

  /**
   * The same for a replica that is to replace one, whose zone is then free again. If the best
   * servers are not {@code ready}, it adds none.
   */
  boolean addBest(int group, List<String> candidates, Predicate<String> ready, String replaced) {
    Optional<String> best =
        takers(group, candidates).stream()
            .min(
                Comparator.<String>comparingLong(server -> crowding(group, server, replaced))
                    .thenComparingInt(this::load)
                    .thenComparing(ready.negate()::test)
                    .thenComparingLong(server -> groupsShared(group, server)))
            .filter(ready);
    best.ifPresent(server -> add(group, server));
    return best.isPresent();
  }

  /** The last of a group's replicas in the region and zone that have most of them. */
  String leastNeeded(int group) {
    return Collections.max(
        servers(group).reversed(), Comparator.comparingLong(server -> crowding(group, server, "")));
  }

  /** Makes the one move among some servers that helps most, and returns its group, or -1. */
  int moveReplica(List<String> among, IntPredicate movable) {
    record Move(int group, String from, String to, long spreadGain, int loadGain) {}
    List<Move> moves = new ArrayList<>();
    for (int group = 0; group <= partitions; group++) {
      List<String> held = movable.test(group) ? servers(group) : List.of();
      for (String from : held.stream().filter(among::contains).toList()) {
        for (String to : among.stream().filter(it -> !held.contains(it)).toList()) {
          long spreadGain = crowding(group, from, "") - crowding(group, to, from);
          int loadGain = group < partitions ? load(from) - load(to) - 1 : 0;
          moves.add(new Move(group, from, to, spreadGain, loadGain));
        }
      }
    }
    Optional<Move> best =
        moves.stream()
            .filter(
                move -> move.spreadGain() > 0 || (move.spreadGain() == 0 && move.loadGain() > 0))
            .filter(move -> hasRoom(move.group(), move.to()))
            .max(Comparator.comparingLong(Move::spreadGain).thenComparingInt(Move::loadGain));
    best.ifPresent(
        move -> {
          remove(move.group(), move.from());
          add(move.group(), move.to());
        });
    return best.map(Move::group).orElse(-1);
  }

  /** Prefers the first of a group's replicas that qualifies, is nearest home and leads least. */
  void chooseLeader(int group, Predicate<String> qualifies) {
    servers.get(group).stream()
        .filter(qualifies)
        .min(Comparator.comparingInt(regions::rank).thenComparingInt(this::leading))
        .ifPresent(server -> leaders.set(group, server));
  }

  /** Brings one leadership home, or else evens out those that are as near as they can be. */
  boolean moveLeader(BiPredicate<Integer, String> mayLead) {
    for (int group = 0; group <= partitions; group++) {
      if (bringHome(group, mayLead)) {
        return true;
      }
    }
    return evenOut((group, server) -> isAsNear(group, server) && mayLead.test(group, server));
  }

  private boolean bringHome(int group, BiPredicate<Integer, String> mayLead) {
    String before = leader(group);
    if (servers.get(group).contains(before)) {
      chooseLeader(group, it -> regions.rank(it) < regions.rank(before) && mayLead.test(group, it));
    }
    return !leader(group).equals(before);
  }

  private boolean isAsNear(int group, String server) {
    return regions.rank(server) <= regions.rank(leader(group));
  }

  /** Takes one leadership from a server that has two more than another, by a chain of moves. */
  private boolean evenOut(BiPredicate<Integer, String> mayLead) {
    List<String> busiestFirst =
        leaders.subList(0, partitions).stream()
            .distinct()
            .sorted(Comparator.comparingInt(this::leading).reversed())
            .toList();
    return busiestFirst.stream().anyMatch(from -> relieve(from, mayLead));
  }

  private boolean relieve(String from, BiPredicate<Integer, String> mayLead) {
    // A search, breadth first. Each server reached maps to the group that it would take.
    Map<String, Integer> takes = new LinkedHashMap<>(Map.of(from, -1));
    List<String> reached = new ArrayList<>(List.of(from));
    for (int next = 0; next < reached.size(); next++) {
      String giver = reached.get(next);
      if (leading(giver) <= leading(from) - 2) {
        passAlong(giver, takes);
        return true;
      }
      for (int group = 0; group < partitions; group++) {
        for (String taker : leaders.get(group).equals(giver) ? servers(group) : List.<String>of()) {
          if (mayLead.test(group, taker) && takes.putIfAbsent(taker, group) == null) {
            reached.add(taker);
          }
        }
      }
    }
    return false;
  }

  private void passAlong(String last, Map<String, Integer> takes) {
    for (String taker = last; takes.getOrDefault(taker, -1) >= 0; ) {
      taker = leaders.set(takes.getOrDefault(taker, -1), taker);
    }
  }

  private void add(int group, String server) {
    if (room != null) {
      room.promise(group, server);
    }
    servers.get(group).add(server);
    loads.merge(server, group < partitions ? 1 : 0, Integer::sum);
  }

  private int load(String server) {
    return loads.getOrDefault(server, 0);
  }

  private int leading(String server) {
    return Collections.frequency(leaders.subList(0, partitions), server);
  }

  /**
   * How close a server is to a group's other replicas, but for one that is leaving. Of regions that
   * have equally many, the home gets the next. So five replicas lie two at home, and two and one.
   */
  private long crowding(int group, String server, String leaving) {
    long crowding = regions.isAbroad(server) ? REGION_OVER_ZONE : 0;
    for (String other : servers.get(group)) {
      if (!other.equals(server) && !other.equals(leaving)) {
        crowding += regions.together(other, server) ? 2 * REGION_OVER_ZONE : 0;
        crowding += sameZone(other, server) ? 1 : 0;
      }
    }
    return crowding;
  }

  private boolean sameZone(String one, String other) {
    String zone = zones.getOrDefault(one, "");
    return !zone.isEmpty() && zone.equals(zones.get(other));
  }

  /** Mixing the sets spreads a dead server's work over all the others. */
  private long groupsShared(int group, String server) {
    return servers.stream()
        .filter(held -> held.contains(server))
        .flatMap(List::stream)
        .filter(servers.get(group)::contains)
        .count();
  }
}
