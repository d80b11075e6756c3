package squall.replication.directory;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import squall.replication.Server;
import squall.replication.peers.Roster;
import squall.replication.wire.Listing;

/** Tells when a cluster that was spread over three regions no longer outlasts the loss of one. */
final class RegionAdvice {
  private static final int ENOUGH_REGIONS = 3;

  private RegionAdvice() {}

  static List<String> problems(Roster roster) {
    long regions =
        Listings.all(roster.directory())
            .flatMap(server -> Stream.of(server.getZone(), server.getStandsInFor()))
            .map(Server::regionOf)
            .filter(region -> !region.isEmpty())
            .distinct()
            .count();
    if (regions < ENOUGH_REGIONS) {
      return List.of();
    }
    Map<String, BitSet> byRegion = new TreeMap<>();
    for (int group = 0; group <= roster.directory().getPartitions(); group++) {
      List<String> servers = roster.placement(group).getServersList();
      Map<String, Long> copies =
          servers.stream().collect(groupingBy(name -> regionOf(roster, name), counting()));
      for (var region : copies.entrySet()) {
        if (servers.size() >= ENOUGH_REGIONS
            && 2 * region.getValue() > servers.size()
            && !region.getKey().isEmpty()) {
          byRegion.computeIfAbsent(region.getKey(), _ -> new BitSet()).set(group);
        }
      }
    }
    return byRegion.entrySet().stream()
        .map(
            it ->
                "Region %s has most copies of %s, so its loss would stop the cluster and could lose the latest changes. Start a spare in the region that lacks a server."
                    .formatted(it.getKey(), RecoveryAdvice.describe(roster, it.getValue())))
        .toList();
  }

  private static String regionOf(Roster roster, String name) {
    Listing server = roster.listing(name);
    return server == null ? "" : Server.regionOf(server.getZone());
  }
}
