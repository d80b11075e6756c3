package squall.replication.peers;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.function.Predicate;
import squall.replication.wire.Directory;
import squall.replication.wire.Listing;

/** How many replicas groups should have. */
public final class Replicas {
  private static final int OF_THE_DIRECTORY = 5;

  private Replicas() {}

  /**
   * For one group, in a cluster of some size. Only the zones of the servers {@code counted} matter.
   */
  public static int wanted(
      Directory directory, int group, int servers, Predicate<Listing> counted) {
    int odd = servers > 2 && servers % 2 == 0 ? servers - 1 : servers;
    return group < directory.getPartitions()
        ? Math.min(directory.getReplicas(), servers)
        : Math.min(fiveWouldCrowdAZone(directory, counted) ? 3 : OF_THE_DIRECTORY, odd);
  }

  /**
   * Whether one zone would have most of five voters, where each partition has a copy in each of
   * three zones. The directory must outlast the loss of a zone if the partitions do.
   */
  private static boolean fiveWouldCrowdAZone(Directory directory, Predicate<Listing> counted) {
    Multiset<String> zones = HashMultiset.create();
    directory.getServersList().stream()
        .filter(server -> !server.getLeaving() && counted.test(server))
        .forEach(s -> zones.add(s.getZone().isEmpty() ? "@" + s.getName() : s.getZone()));
    int places = zones.entrySet().stream().mapToInt(zone -> Math.min(2, zone.getCount())).sum();
    return directory.getReplicas() <= 3
        && zones.elementSet().size() >= 3
        && places < OF_THE_DIRECTORY;
  }
}
