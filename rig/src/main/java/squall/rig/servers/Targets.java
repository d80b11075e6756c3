package squall.rig.servers;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import squall.api.ClusterStatus;
import squall.api.ServerStatus;
import squall.client.ServerUrl;
import squall.rig.check.Zones;
import squall.rig.history.Hit;
import squall.rig.part.Script;
import squall.rig.scenario.Seeds;
import squall.rig.scenario.ServerFault;

/**
 * Chooses the servers that each fault hits, once for the whole run. Keepers that each chose for
 * themselves could be given different statuses, and so hit two servers or none.
 */
public final class Targets {
  /** How long before a fault its target is chosen. */
  private static final long LEAD_MS = 500;

  private final Script script;
  private final Statuses statuses;
  private final Zones zones;
  private final List<ServerFault> faults;
  private final List<List<ServerUrl>> chosen = new ArrayList<>();

  public Targets(Script script, Statuses statuses, Zones zones) {
    this.zones = zones;
    this.script = script;
    this.statuses = statuses;
    faults = script.scenario().serverFaults();
  }

  /** Chooses for each fault shortly before it is due, and returns after the last. */
  public void chooseInTime(Consumer<Hit> listener) throws InterruptedException {
    for (ServerFault fault : faults) {
      script.clock().sleepUntil(fault.atMs() - LEAD_MS);
      chosen.add(choose(fault));
      Hit.Builder hit = Hit.newBuilder().setFault(chosen.size());
      chosen.getLast().forEach(url -> hit.addServers(script.cluster().servers().indexOf(url)));
      listener.accept(hit.build());
    }
  }

  private List<ServerUrl> choose(ServerFault fault) {
    List<ServerUrl> candidates = unharmedAt(fault.atMs());
    if (fault.target() == ServerFault.Target.ALL || candidates.isEmpty()) {
      return candidates;
    }
    ClusterStatus status = statuses.fromAny(candidates).orElse(ClusterStatus.getDefaultInstance());
    boolean leader = fault.target() != ServerFault.Target.ANY;
    if (leader) {
      // A tie goes against the later server, since people watch the first one's dashboard.
      Collections.reverse(candidates);
    } else {
      Collections.shuffle(
          candidates, Seeds.random(script.scenario().seed(), "fault " + chosen.size()));
    }
    Comparator<ServerUrl> fitness =
        Comparator.comparingInt(
            server ->
                Statuses.ifUp(status, server)
                    .map(ServerStatus::getLeaders)
                    .map(leads -> leader ? leads : 0)
                    .orElse(-1));
    ServerUrl first = Collections.max(candidates, fitness);
    if (fault.target() != ServerFault.Target.ZONE) {
      return List.of(first);
    }
    String zone = zones.of(first.toString());
    return candidates.stream().filter(server -> zones.of(server.toString()).equals(zone)).toList();
  }

  private List<ServerUrl> unharmedAt(long atMs) {
    List<ServerUrl> servers = new ArrayList<>(script.cluster().servers());
    for (int i = 0; i < chosen.size(); i++) {
      ServerFault earlier = faults.get(i);
      if (earlier.effect() == ServerFault.Effect.KILL || earlier.atMs() + earlier.forMs() > atMs) {
        servers.removeAll(chosen.get(i));
      }
    }
    return servers;
  }
}
