package squall.rig.check;

import static java.util.stream.Collectors.toMap;

import java.util.Map;
import java.util.Set;
import squall.api.ClusterStatus;
import squall.api.ServerStatus;

/** Which servers may fail together, and still take only one replica of each partition with them. */
public record Zones(Map<String, String> byUrl) {
  public static final Zones NONE = new Zones(Map.of());

  /** With fewer than three zones, one of them holds majorities, so they do not count. */
  public static Zones in(ClusterStatus cluster) {
    Map<String, String> byUrl =
        cluster.getServersList().stream()
            .filter(server -> !server.getZone().isEmpty())
            .collect(toMap(ServerStatus::getUrl, ServerStatus::getZone, (_, later) -> later));
    return Set.copyOf(byUrl.values()).size() < 3 ? NONE : new Zones(byUrl);
  }

  /** A server with no zone is one by itself. */
  public String of(String url) {
    return byUrl.getOrDefault(url, url);
  }
}
