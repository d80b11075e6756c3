package squall.replication;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import squall.replication.ClusterView.PartitionView;
import squall.replication.ClusterView.ServerView;
import squall.replication.SimCluster.Box;

/** Where replicas and leaders go when zones name their regions. */
class RegionPlacementTest {
  private static final List<String> NINE =
      List.of("eu/a", "eu/b", "eu/c", "us/a", "us/a", "us/b", "za/a", "za/b", "za/c");

  private SimCluster cluster = start(NINE, 5);

  private static SimCluster start(List<String> zones, int replicas) {
    SimCluster cluster = new SimCluster(1, zones, 12, replicas, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    return cluster;
  }

  private ClusterView setHome(@Nullable String region) {
    Node node = cluster.running().getFirst().node();
    ByteString was = node.settings().get(Cluster.HOME_REGION);
    ByteString home = region == null ? null : ByteString.copyFromUtf8(region);
    Answer answer =
        cluster.await(
            done ->
                node.changeSetting(
                    Cluster.HOME_REGION, was, home, Receipt.NONE, cluster.clients, done));
    assertThat(answer).isInstanceOf(Answer.Value.class);
    return cluster.settle();
  }

  private String zoneOf(String server) {
    return cluster.box(server).server.zone();
  }

  private Map<String, Long> byRegion(PartitionView partition) {
    return partition.voters().stream()
        .collect(groupingBy(voter -> Server.regionOf(zoneOf(voter)), counting()));
  }

  @Test
  void fiveReplicasLieTwoTwoAndOneWithTwoAtHomeAndEachInAZoneOfItsOwn() {
    assertThat(cluster.settle().partitions())
        .allSatisfy(it -> assertThat(byRegion(it).values()).containsExactlyInAnyOrder(2L, 2L, 1L));

    ClusterView view = setHome("us");

    for (PartitionView partition : view.partitions()) {
      assertThat(byRegion(partition)).containsEntry("us", 2L).hasSize(3);
      assertThat(partition.voters()).map(this::zoneOf).doesNotHaveDuplicates();
    }
    assertThat(view.servers()).map(ServerView::leaders).containsExactly(0, 0, 0, 4, 4, 4, 0, 0, 0);
  }

  @Test
  void leadersFollowTheHomeAndSpreadWhenThereIsNone() {
    setHome("eu");
    assertThat(setHome("za").partitions()).allMatch(it -> zoneOf(it.leader()).startsWith("za/"));
    assertThat(setHome(null).servers()).allMatch(it -> it.leaders() == 1 || it.leaders() == 2);
  }

  @Test
  void threeReplicasAndTheDirectoryOutlastTheRegionThatHasMostServers() {
    cluster = start(List.of("eu/a", "eu/b", "eu/c", "us/a", "za/a"), 3);
    setHome("eu");

    cluster.boxes().subList(0, 3).forEach(Box::losePower);

    cluster.world.runFor(2_000);
    Box survivor = cluster.box("e");
    cluster.write(survivor, 1);
    Answer directory =
        cluster.await(done -> survivor.node().refreshSettings(3_000, cluster.clients, done));
    assertThat(directory).isInstanceOf(Answer.Value.class);
  }
}
