package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.platform.Network.Traffic;
import squall.platform.sim.SimNetwork;
import squall.replication.SimCluster.Box;
import squall.replication.wire.Frame;
import squall.replication.wire.Membership;
import squall.replication.wire.Report;

class DirectoryVotersTest {
  private static final int PARTITIONS = 1;

  /** As the directory's leader last told it. */
  private Membership members = Membership.getDefaultInstance();

  @Test
  void serversThatDieInTurnCanEachBeReplaced() {
    SimCluster cluster = watched(3);
    for (int round = 0; round < 5; round++) {
      cluster.running().getFirst().losePower();
      cluster.world.runFor(3_000);
      addOne(cluster);
      cluster.world.runFor(Tuning.TINY.replaceMs() + 5_000);

      List<String> live = cluster.running().stream().map(box -> box.name).toList();
      assertThat(members.getVotersList()).hasSameElementsAs(live);
      assertThat(cluster.running().getFirst().node().members())
          .extracting(Cluster.Member::name)
          .hasSameElementsAs(live);
    }
  }

  @Test
  void silenceTakesNoVoterOfFive() {
    SimCluster cluster = watched(5);
    cluster.box("a").losePower();
    cluster.world.runFor(3 * Tuning.TINY.replaceMs());
    assertThat(cluster.box("b").node().members()).hasSize(4);
    assertThat(members.getVotersList()).hasSize(5);

    cluster.box("a").start();
    cluster.within(5_000, () -> cluster.box("b").node().members().size() == 5);
    cluster.settle();
  }

  @Test
  void twoOfFiveHearNoMajorityThoughTwoOthersWereReplaced() {
    SimCluster cluster = watched(5);
    Node a = cluster.box("a").node();
    List.of("d", "e").forEach(name -> cluster.box(name).losePower());
    cluster.world.runFor(3 * Tuning.TINY.replaceMs());
    assertThat(a.members()).hasSize(3);
    assertThat(a.hearsMostOfTheDirectory()).isTrue();

    cluster.box("c").losePower();
    cluster.within(5_000, () -> !a.hearsMostOfTheDirectory());
  }

  @Test
  void aServerThatIsCutOffBeforeItHasItsCopyGetsNoVote() {
    SimCluster cluster = watched(3);
    List<String> founders = List.of("a", "b", "c");
    cluster
        .world
        .network()
        .setFilter(
            it -> watch(it) && (it.traffic() == Traffic.CONTROL || founders.contains(it.to())));
    List<Box> added = List.of(addOne(cluster), addOne(cluster));
    cluster.within(10_000, () -> members.getLearnersCount() > 0);
    added.forEach(Box::losePower);
    cluster.world.runFor(8_000);
    assertThat(members.getVotersList()).hasSameElementsAs(founders);
  }

  private static Box addOne(SimCluster cluster) {
    Box via = cluster.running().getFirst();
    Box box = cluster.newBox("");
    assertThat(cluster.add(via, box)).isInstanceOf(Answer.Value.class);
    box.start();
    return box;
  }

  private SimCluster watched(int servers) {
    SimCluster cluster = SimCluster.of(servers, PARTITIONS, 3);
    cluster.world.network().setFilter(this::watch);
    return cluster;
  }

  private boolean watch(SimNetwork.Envelope packet) {
    try {
      for (Report report : Frame.parseFrom(packet.message()).getPulse().getReportsList()) {
        if (report.getGroup() == PARTITIONS && report.hasMembership()) {
          members = report.getMembership();
        }
      }
      return true;
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
