package squall.replication.peers;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import squall.replication.Server;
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
        : Math.min(fiveWouldCrowd(directory, counted) ? 3 : OF_THE_DIRECTORY, odd);
  }

  /** The directory must outlast the loss of a zone or a region if the partitions do. */
  private static boolean fiveWouldCrowd(Directory directory, Predicate<Listing> counted) {
    return fiveWouldCrowd(directory, counted, zone -> zone)
        || fiveWouldCrowd(directory, counted, Server::regionOf);
  }

  /** Whether one area would have most of five voters, where each partition is in three areas. */
  private static boolean fiveWouldCrowd(
      Directory directory, Predicate<Listing> counted, UnaryOperator<String> areaOfZone) {
    Multiset<String> areas = HashMultiset.create();
    directory.getServersList().stream()
        .filter(server -> !server.getLeaving() && counted.test(server))
        .forEach(
            server -> {
              String area = areaOfZone.apply(server.getZone());
              areas.add(area.isEmpty() ? "@" + server.getName() : area);
            });
    int places = areas.entrySet().stream().mapToInt(area -> Math.min(2, area.getCount())).sum();
    return directory.getReplicas() <= 3
        && areas.elementSet().size() >= 3
        && places < OF_THE_DIRECTORY;
  }
}
