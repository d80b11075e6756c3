package squall.replication.directory;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.replication.peers.Roster;
import squall.replication.wire.Report;

/** Which servers' disks have room for which replicas, by the last pulses and for one plan. */
final class DiskRoom {
  /** Sizes are estimates, and a disk should not end up just at its reserve. */
  private static final double MARGIN = 1.125;

  private final Roster roster;
  private final Map<Integer, Long> sizes = new HashMap<>();
  private final Map<String, Set<Integer>> promised = new HashMap<>();
  private final Map<String, Map<Integer, Long>> copies = new HashMap<>();

  DiskRoom(Roster roster) {
    this.roster = roster;
    for (int group = 0; group <= roster.directory().getPartitions(); group++) {
      for (String server : roster.placement(group).getServersList()) {
        promise(group, server);
      }
    }
  }

  boolean fits(int group, String server) {
    return roster.report(server, group).getHoldsData()
        || (!heldBack(roster.leaderReport(group), server)
            && hasRoom(server, Sets.union(promised.getOrDefault(server, Set.of()), Set.of(group))));
  }

  private boolean hasRoom(String server, Set<Integer> groups) {
    List<Map<Integer, Long>> others =
        roster.names().stream().filter(roster::reachable).map(this::copiesAt).toList();
    long estimate = groups.stream().mapToLong(this::size).sum();
    return Math.min(estimate, mostToAdd(copiesAt(server), groups, others))
        < roster.pulse(server).getRoomBytes();
  }

  /**
   * A store knows its whole size, but may charge one replica with another's large values. So a
   * server that is to hold only what another holds needs no more than that one has in all.
   */
  static long mostToAdd(
      Map<Integer, Long> held, Set<Integer> groups, List<Map<Integer, Long>> others) {
    Set<Integer> filled = new HashSet<>(withData(held));
    others.forEach(other -> filled.addAll(withData(other)));
    return others.stream()
        .filter(other -> other.keySet().containsAll(Sets.union(groups, held.keySet())))
        // For a while after its start, a server reports 0 for replicas that have data.
        .filter(other -> withData(other).containsAll(Sets.intersection(filled, other.keySet())))
        .mapToLong(other -> Math.max(0, (long) (MARGIN * sum(other)) - sum(held)))
        .max()
        .orElse(Long.MAX_VALUE);
  }

  private static Set<Integer> withData(Map<Integer, Long> sizes) {
    return Maps.filterValues(sizes, bytes -> bytes > 0).keySet();
  }

  private static long sum(Map<Integer, Long> sizes) {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  private Map<Integer, Long> copiesAt(String server) {
    return copies.computeIfAbsent(
        server,
        _ ->
            IntStream.rangeClosed(0, roster.directory().getPartitions())
                .filter(group -> roster.report(server, group).getHoldsData())
                .boxed()
                .collect(
                    toMap(group -> group, group -> roster.report(server, group).getStoredBytes())));
  }

  /** Sets room aside for a copy, unless the server has it already. */
  void promise(int group, String server) {
    if (!roster.report(server, group).getHoldsData()) {
      promised.computeIfAbsent(server, _ -> new HashSet<>()).add(group);
    }
  }

  /**
   * Whether a server came down to its reserve while it was sent a new replica, and gets no more.
   */
  static boolean ranOut(Roster roster, int group, String server) {
    Report leader = roster.leaderReport(group);
    return leader != null
        && leader.getMembership().getLearnersList().contains(server)
        && (roster.pulse(server).getBelowReserve() || heldBack(leader, server))
        && !roster.report(server, group).getKeepingUp();
  }

  private static boolean heldBack(@Nullable Report leader, String server) {
    return leader != null && leader.getCrowdedOutList().contains(server);
  }

  long size(int group) {
    return sizes.computeIfAbsent(group, _ -> (long) (MARGIN * largestCopy(group)));
  }

  private long largestCopy(int group) {
    return roster.names().stream()
        .filter(roster::reachable)
        .map(server -> roster.report(server, group))
        .mapToLong(copy -> copy.getStoredBytes() - copy.getExcessBytes())
        .max()
        .orElse(0);
  }
}
