package squall.replication.peers;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import squall.replication.Cluster;
import squall.replication.Server;
import squall.replication.wire.Directory;
import squall.replication.wire.Listing;

/**
 * Which region each server is in, and where leaders belong. That is the home region. While it is
 * away they gather in one other, so that a call still crosses between regions only once.
 *
 * <p>See journal/regions.md.
 */
public final class Regions {
  private final String home;
  private final Map<String, String> byServer = new HashMap<>();

  /** The home, and then the others from the largest down. Empty if there is no home. */
  private final List<String> forLeaders;

  public Regions(Directory directory) {
    home = directory.getSettingsOrDefault(Cluster.HOME_REGION, ByteString.EMPTY).toStringUtf8();
    for (Listing server : directory.getServersList()) {
      byServer.put(server.getName(), Server.regionOf(server.getZone()));
    }
    Multiset<String> sizes = HashMultiset.create(byServer.values());
    forLeaders =
        sizes.elementSet().stream()
            .filter(_ -> !home.isEmpty())
            .sorted(
                Comparator.<String, Boolean>comparing(region -> !region.equals(home))
                    .thenComparingInt(region -> -sizes.count(region))
                    .thenComparing(Comparator.naturalOrder()))
            .toList();
  }

  /** Whether there is a home region, and this server is outside it. */
  public boolean isAbroad(String server) {
    return !home.isEmpty() && !home.equals(of(server));
  }

  /** Whether both are known to be in one region. */
  public boolean together(String one, String other) {
    return !of(one).isEmpty() && of(one).equals(of(other));
  }

  /** Whether they are known to be in two. */
  public boolean apart(String one, String other) {
    return !of(one).isEmpty() && !of(other).isEmpty() && !together(one, other);
  }

  /** A server should lead rather than any of a higher rank. With no home, all have the same. */
  public int rank(String server) {
    int rank = forLeaders.indexOf(of(server));
    return rank < 0 ? forLeaders.size() : rank;
  }

  /** Those of some candidates to lead that have the lowest rank, in their order. */
  public <T> List<T> best(List<T> candidates, Function<T, String> server) {
    int lowest = candidates.stream().map(server).mapToInt(this::rank).min().orElse(0);
    return candidates.stream().filter(it -> rank(server.apply(it)) == lowest).toList();
  }

  private String of(String server) {
    return byServer.getOrDefault(server, "");
  }
}
