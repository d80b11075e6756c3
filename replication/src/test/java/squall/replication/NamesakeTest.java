package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.Network.Traffic;
import squall.platform.sim.SimNetwork;
import squall.platform.sim.World;
import squall.replication.SimCluster.Box;
import squall.replication.wire.Append;
import squall.replication.wire.Envelope;
import squall.replication.wire.Frame;

/** A server's name may be used again, at another address. */
class NamesakeTest {
  private final SimCluster cluster = SimCluster.of(4, 4, 3);
  private final Box a = cluster.box("a");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedServerStopsAndDoesNotPassForTheOneThatHasItsNameNow(boolean lost) {
    Box old = cluster.box("d");
    old.kill();
    cluster.world.runFor(3_000);
    assertThat(cluster.remove(a, old, lost)).isInstanceOf(Answer.Value.class);
    cluster.within(60_000, () -> a.view().servers().size() == 3);
    Box successor = cluster.newBox("d", "elsewhere", "");
    successor.start();
    assertThat(cluster.add(a, successor)).isInstanceOf(Answer.Value.class);
    cluster.settle();
    List<World.Halt> halts = new ArrayList<>();
    cluster.world.onHalt(halts::add);

    old.start();

    for (int i = 0; i < 200; i++) {
      assertThat(a.view().problems()).isEmpty();
      assertThat(a.view().servers()).allMatch(server -> server.state().equals("up"));
      cluster.world.runFor(17);
    }
    assertThat(halts).extracting(World.Halt::host).containsExactly(old.host);
    assertThat(halts.getFirst().reason()).contains("name now belongs to the server at elsewhere");
  }

  @Test
  void aLaterTermUnseatsALeaderOnlyIfItComesFromTheListedAddress() {
    Box old = cluster.box("d");
    old.kill();
    cluster.world.runFor(3_000);
    assertThat(cluster.remove(a, old, true)).isInstanceOf(Answer.Value.class);
    cluster.within(60_000, () -> a.view().servers().size() == 3);
    Box successor = cluster.newBox("d", "elsewhere", "");
    successor.start();
    assertThat(cluster.add(a, successor)).isInstanceOf(Answer.Value.class);
    var partition =
        cluster.settle().partitions().stream()
            .filter(p -> p.voters().contains("d") && !p.leader().equals("d"))
            .findFirst()
            .orElseThrow();
    int group = partition.partition();
    Envelope.Builder append =
        Envelope.newBuilder().setGroup(group).setTerm(77).setAppend(Append.getDefaultInstance());
    ByteString frame = Frame.newBuilder().setFrom("d").addEnvelopes(append).build().toByteString();
    SimNetwork network = cluster.world.network();

    network.deliver(new SimNetwork.Envelope("d", partition.leader(), Traffic.CONTROL, frame));
    cluster.world.runFor(5_000);
    assertThat(cluster.audits.get(group).highestTerm()).isLessThan(77);

    network.deliver(
        new SimNetwork.Envelope("elsewhere", partition.leader(), Traffic.CONTROL, frame));
    cluster.world.runFor(5_000);
    assertThat(cluster.audits.get(group).highestTerm()).isGreaterThan(77);
  }

  @Test
  void aServerWithAnOldDirectoryDoesNotStopTheOneThatHasTheNameNow() {
    Box stale = cluster.box("b");
    Box old = cluster.box("d");
    old.kill();
    cluster.within(
        60_000,
        () ->
            a.view().partitions().stream()
                .allMatch(p -> p.voters().size() == 3 && !p.voters().contains("d")));
    SimNetwork network = cluster.world.network();
    network.isolate(stale.host);
    cluster.world.runFor(3_000);
    assertThat(cluster.remove(a, old, true)).isInstanceOf(Answer.Value.class);
    cluster.within(60_000, () -> a.view().servers().size() == 3);
    Box successor = cluster.newBox("d", "elsewhere", "");
    assertThat(cluster.add(a, successor)).isInstanceOf(Answer.Value.class);
    List<SimNetwork.Envelope> late = new ArrayList<>();
    network.setFilter(
        sent -> !(sent.from().equals("b") && sent.to().equals("elsewhere") && late.add(sent)));
    List<World.Halt> halts = new ArrayList<>();
    cluster.world.onHalt(halts::add);

    successor.start();
    cluster.world.runFor(1_000);
    assertThat(late).isNotEmpty();
    List.copyOf(late).forEach(network::deliver);
    cluster.world.runFor(1_000);

    assertThat(halts).isEmpty();
    network.setFilter(_ -> true);
    network.heal();
    assertThat(cluster.settle().servers()).hasSize(4);
  }

  @Test
  void aServerThatIsListedUnderAnotherSpellingOfItsAddressTakesPart() {
    Box e = cluster.newBox("");
    SimNetwork network = cluster.world.network();
    cluster.world.addHost("alias");
    network.setFilter(
        sent -> {
          if (sent.to().equals("alias")) {
            var direct = new SimNetwork.Envelope(sent.from(), "e", sent.traffic(), sent.message());
            cluster.world.after(1, () -> network.deliver(direct));
          }
          return true;
        });
    e.start();
    cluster.world.runFor(1_000);
    Server alias = new Server("e", "http://e", "alias", "");
    assertThat(cluster.<Answer>await(done -> a.node().addServer(alias, cluster.clients, done)))
        .isInstanceOf(Answer.Value.class);
    cluster.settle();

    assertThat(cluster.remove(a, cluster.box("d"), false)).isInstanceOf(Answer.Value.class);

    cluster.within(60_000, () -> a.view().servers().size() == 4);
    assertThat(cluster.settle().servers()).allMatch(server -> server.replicas() == 3);
  }
}
