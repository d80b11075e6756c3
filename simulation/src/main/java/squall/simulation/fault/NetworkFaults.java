package squall.simulation.fault;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import squall.platform.sim.Host;
import squall.platform.sim.SimNetwork;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.SimServer;
import squall.simulation.cluster.Stage;

/** What goes wrong between servers. Clients still reach them all, and so can be told wrong. */
final class NetworkFaults {
  private record Link(SimServer from, SimServer to) {
    @Override
    public String toString() {
      return from + ">" + to;
    }
  }

  private final Stage stage;
  private final Servers servers;
  private final Spells spells;

  /** A link stays cut until the last of the faults that cut it is over. */
  private final Multiset<Link> cuts = HashMultiset.create();

  NetworkFaults(Stage stage, Servers servers, Spells spells) {
    this.stage = stage;
    this.servers = servers;
    this.spells = spells;
  }

  void isolate(SimServer server, long forMs) {
    cut((from, to) -> from.equals(server) || to.equals(server), forMs);
  }

  void cutSomeLinksOf(SimServer server, long forMs) {
    cut((from, to) -> (from.equals(server) || to.equals(server)) && stage.oneIn(2), forMs);
  }

  /** Makes a server either deaf or mute. */
  void isolateOneWay(SimServer server, long forMs) {
    boolean deaf = stage.oneIn(2);
    cut((from, to) -> server.equals(deaf ? to : from), forMs);
  }

  void splitInTwo() {
    List<SimServer> all = new ArrayList<>(servers.all());
    Collections.shuffle(all, stage.random());
    separate(all.subList(0, all.size() / 2), spells.anyLengthMs());
  }

  /** Cuts some servers off from the rest. */
  void separate(List<SimServer> side, long forMs) {
    cut((from, to) -> side.contains(from) != side.contains(to), forMs);
  }

  void cutOneWay() {
    if (stage.oneIn(2)) {
      isolateOneWay(servers.any(), spells.anyLengthMs());
    } else {
      cut((_, _) -> stage.oneIn(3), spells.anyLengthMs());
    }
  }

  void degrade() {
    SimNetwork network = stage.world().network();
    network.setLoss(stage.between(0, 30) / 100.0);
    network.setReordering(stage.between(0, 20) / 100.0, stage.anyScale(10, 4_000));
    network.setDelay(0.2, stage.anyScale(2, 200));
    spells.cast(
        "a bad network",
        () -> {
          network.setLoss(0);
          network.setReordering(0, 0);
          network.setDelay(0.2, 2);
        });
  }

  void spoilLinksOf(SimServer server) {
    SimNetwork network = stage.world().network();
    Host host = server.host();
    var how =
        new SimNetwork.BadLink(
            stage.between(0, 40) / 100.0, stage.anyScale(5_000, 200_000), stage.anyScale(1, 400));
    long forMs = stage.between(3_000, 12_000);
    SimServer other = servers.any();
    if (other.equals(server) || stage.oneIn(2)) {
      network.setBadLink(host, how);
      spells.cast(server + " has " + how, forMs, () -> network.setBadLink(host, null));
    } else {
      network.setBadLink(host, other.host(), how);
      spells.cast(
          "%s and %s share %s".formatted(server, other, how),
          forMs,
          () -> network.setBadLink(host, other.host(), null));
    }
  }

  /** None is lost, and the rest are prompt. */
  void delaySomeMessages(long forMs) {
    SimNetwork network = stage.world().network();
    network.setReordering(stage.between(5, 30) / 100.0, stage.anyScale(200, 4_000));
    spells.cast("some messages are late", forMs, () -> network.setReordering(0, 0));
  }

  private void cut(BiPredicate<SimServer, SimServer> chosen, long forMs) {
    SimNetwork network = stage.world().network();
    List<Link> links = new ArrayList<>();
    for (SimServer from : servers.all()) {
      for (SimServer to : servers.all()) {
        if (!from.equals(to) && chosen.test(from, to)) {
          links.add(new Link(from, to));
          network.cut(from.host(), to.host());
        }
      }
    }
    cuts.addAll(links);
    spells.cast("cut " + links, forMs, () -> links.forEach(this::mend));
  }

  private void mend(Link link) {
    if (cuts.remove(link, 1) == 1) {
      stage.world().network().mend(link.from.host(), link.to.host());
    }
  }
}
