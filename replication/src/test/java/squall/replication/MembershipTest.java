package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.sim.SimDisk;
import squall.replication.ClusterView.PartitionView;
import squall.replication.SimCluster.Box;

class MembershipTest {
  @Test
  void addingAndRemovingServersUnderLoadFailsNoCallAndEndsEven() {
    var cluster = SimCluster.of(3, 12, 3);
    Box a = cluster.box("a");
    SteadyLoad load = new SteadyLoad(cluster, List.of(a, cluster.box("b")), 5);

    for (int i = 0; i < 3; i++) {
      join(cluster, "");
    }
    cluster.world.runFor(3000);
    assertThat(cluster.settle().servers())
        .hasSize(6)
        .allMatch(s -> s.replicas() == 6 && s.leaders() == 2);

    assertThat(cluster.remove(a, cluster.box("c"), false)).isInstanceOf(Answer.Value.class);
    assertThat(cluster.remove(a, cluster.box("d"), false)).isInstanceOf(Answer.Value.class);
    cluster.within(30_000, () -> a.view().balanced());
    load.stop();
    assertThat(cluster.settle().servers())
        .hasSize(4)
        .allMatch(s -> s.replicas() == 9 && s.leaders() == 3);
    assertThat(cluster.box("c").node().counters().replicas()).isZero();
    assertThat(load.failures).isEmpty();
  }

  @Test
  void oneServerGrowsToThreeReplicas() {
    var cluster = SimCluster.of(1, 3, 3);
    cluster.write(cluster.box("a"), 10);

    join(cluster, "");
    join(cluster, "");
    assertThat(cluster.box("a").view().healthy()).isFalse();

    assertThat(cluster.settle().partitions()).allMatch(p -> p.voters().size() == 3);
    cluster.box("a").kill();
    cluster.world.runFor(1000);
    cluster.write(cluster.box("b"), 1);
  }

  @Test
  void aDeadServersReplicasAreRebuiltInItsZone() {
    var cluster = new SimCluster(1, List.of("x", "x", "y", "y", "z", "z"), 12, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();

    cluster.box("f").losePower();

    cluster.within(
        60_000,
        () -> {
          List<PartitionView> partitions = cluster.box("a").view().partitions();
          assertThat(partitions).allMatch(p -> p.voters().isEmpty() || zones(cluster, p) == 3);
          return partitions.stream().allMatch(p -> p.voters().contains("e"));
        });
  }

  @Test
  void replicasSpreadAcrossZonesAndMoveToANewOne() {
    var cluster = new SimCluster(1, List.of("x", "x", "y", "y"), 8, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    assertThat(cluster.settle().partitions()).allMatch(p -> zones(cluster, p) == 2);

    join(cluster, "z");
    cluster.world.runFor(3000);

    assertThat(cluster.settle().partitions()).allMatch(p -> zones(cluster, p) == 3);
  }

  @ParameterizedTest
  @CsvSource({"'x y z x x', ''", "'x y z', 'x x'", "'x x x x x', 'y z'", "'x y z x', 'y'"})
  void theDirectoryOutlastsAZoneThatHasMostOfTheServers(String founders, String added) {
    Splitter words = Splitter.on(' ').omitEmptyStrings();
    var cluster = new SimCluster(1, words.splitToList(founders), 4, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    for (String zone : words.split(added)) {
      join(cluster, zone);
      cluster.world.runFor(3000);
      cluster.settle();
    }

    cluster.boxes().stream().filter(box -> box.server.zone().equals("x")).forEach(Box::losePower);
    cluster.world.runFor(3000);

    Node left = cluster.running().getFirst().node();
    assertThat(cluster.<Answer>await(done -> left.refreshSettings(2000, cluster.clients, done)))
        .isInstanceOf(Answer.Value.class);
  }

  /** See journal/bugs/directory-in-one-zone.md. */
  @Test
  void withoutBothSmallZonesTheDirectoryWaits() {
    var cluster = new SimCluster(1, List.of("x", "y", "z", "x", "x"), 4, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();

    List.of(cluster.box("b"), cluster.box("c")).forEach(Box::losePower);
    cluster.world.runFor(3000);

    Node left = cluster.box("a").node();
    Answer answer = cluster.await(done -> left.refreshSettings(2000, cluster.clients, done));
    assertThat(answer).isInstanceOf(Answer.Unknown.class);

    cluster.boxes().stream().filter(box -> !box.host.isUp()).forEach(Box::start);
    cluster.settle();
  }

  @Test
  void aServerThatStaysAwayIsReplacedAndGetsItsShareBackOnReturn() {
    var cluster = SimCluster.of(5, 10, 3);
    Box gone = cluster.box("e");
    gone.losePower();

    cluster.world.runFor(Tuning.TINY.replaceMs() + 5000);

    assertThat(cluster.box("a").view().partitions())
        .allMatch(p -> p.voters().size() == 3 && !p.voters().contains("e"));
    gone.start();
    cluster.world.runFor(3000);
    assertThat(cluster.settle().servers()).allMatch(s -> s.replicas() == 6 && s.leaders() == 2);
  }

  @Test
  void aLostServersReplicasAreRebuiltOneAtATimeOnEachServerEvenIfAnHeirDiesMeanwhile() {
    var slowSnapshots = new Tuning(12_000, 4000, 8 << 10, 1 << 20, 4 << 10, 4000);
    var cluster = SimCluster.of(6, 24, 3, slowSnapshots);
    Box a = cluster.box("a");
    cluster.write(a, 50);
    cluster.box("f").losePower();
    cluster.world.runFor(3000);
    assertThat(cluster.remove(a, cluster.box("f"), true)).isInstanceOf(Answer.Value.class);

    for (int look = 0; look < 20; look++) {
      cluster.world.runFor(100);
      assertThat(learners(a)).doesNotHaveDuplicates();
      assertThat(a.view().healthy()).isFalse();
    }
    cluster.within(5000, () -> !List.of("a").containsAll(learners(a)));
    String heir = learners(a).stream().filter(name -> !name.equals("a")).findFirst().orElseThrow();
    cluster.box(heir).kill();
    cluster.world.runFor(3000);
    cluster.box(heir).start();

    assertThat(cluster.settle().partitions())
        .allMatch(p -> p.voters().size() == 3 && !p.voters().contains("f"));
  }

  @Test
  void anUnsafeRemovalIsRefusedWithTheReason() {
    var cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    Box b = cluster.box("b");
    assertThat(reason(cluster.remove(a, b, false))).contains("2 servers would be left for 3");
    assertThat(reason(cluster.remove(a, b, true))).contains("Server b is running");
    assertThat(reason(cluster.add(a, b))).contains("already has a server named b");
    assertThat(reason(cluster.remove(a, cluster.newBox(""), true))).contains("no server named d");

    join(cluster, "");
    cluster.world.network().isolate(cluster.box("c").host);
    cluster.world.runFor(3000);

    assertThat(reason(cluster.remove(a, b, false))).contains("unsafe while c cannot be reached");
  }

  @Test
  void theOnlyCopyOfAPartitionCannotBeDeclaredLost() {
    var cluster = SimCluster.of(3, 3, 1);
    cluster.box("c").losePower();
    cluster.world.runFor(3000);

    assertThat(reason(cluster.remove(cluster.box("a"), cluster.box("c"), true)))
        .contains("only copy");
  }

  @Test
  void replacingAReplicaWhileAnotherIsCutOffLosesNothing() {
    var cluster = SimCluster.of(3, 4, 3);
    Box a = cluster.box("a");
    SteadyLoad load = new SteadyLoad(cluster, List.of(a), 5);
    join(cluster, "");
    assertThat(cluster.remove(a, cluster.box("b"), false)).isInstanceOf(Answer.Value.class);

    cluster.world.network().isolate(cluster.box("c").host);
    cluster.world.runFor(20_000);
    cluster.write(a, 1);
    cluster.world.network().heal();

    cluster.within(30_000, () -> a.view().balanced());
    load.stop();
    assertThat(cluster.settle().servers())
        .extracting(s -> s.server().name())
        .containsExactly("a", "c", "d");
  }

  @Test
  void aServerThatGaveItsCopyUpNeverHelpsStaleOnesToLead() {
    var cluster = SimCluster.of(3, 1, 3);
    Box a = cluster.box("a");
    SimDisk.Backup founded = a.host.disk().backup();
    List<Box> founders = cluster.boxes();
    List<Box> heirs = List.of(join(cluster, ""), join(cluster, ""), join(cluster, ""));
    Box heir = heirs.getFirst();
    Box asleep = cluster.box("b");
    asleep.losePower();
    cluster.world.runFor(3000);
    founders.forEach(box -> cluster.remove(heir, box, false));
    cluster.within(60_000, () -> heir.view().servers().size() == 3);
    founders.forEach(box -> cluster.add(heir, box));
    cluster.write(heir, 3);

    heirs.forEach(box -> cluster.world.network().isolate(box.host));
    a.losePower();
    a.host.disk().restore(founded);
    a.start();
    asleep.start();
    cluster.world.runFor(20_000);

    assertThat(founders).noneMatch(box -> box.node().leadsHere(0));
  }

  @Test
  void aServerThatReturnsAfterAllThatItKnewWereLostRejoinsRatherThanCarriesOnAlone() {
    var cluster = SimCluster.of(3, 2, 3);
    Box absent = cluster.box("c");
    absent.losePower();
    cluster.world.runFor(3000);
    Box heir = join(cluster, "");
    join(cluster, "");
    for (Box founder : List.of(cluster.box("a"), cluster.box("b"))) {
      cluster.world.runFor(20_000);
      founder.losePower();
      cluster.world.runFor(3000);
      assertThat(cluster.remove(heir, founder, true)).isInstanceOf(Answer.Value.class);
    }
    cluster.write(heir, 3);

    cluster.boxes().forEach(box -> cluster.world.network().cut(absent.host, box.host));
    absent.start();
    cluster.world.runFor(3000);
    assertThat(absent.node().counters().leaders()).isZero();
    cluster.world.network().heal();
    cluster.world.runFor(3000);

    assertThat(cluster.query(absent, 0)).isInstanceOf(Answer.Value.class);
    assertThat(cluster.settle().partitions()).allMatch(p -> p.voters().size() == 3);
  }

  @Test
  void aSingleReplicaMovesWithoutLosingACommand() {
    var cluster = SimCluster.of(2, 4, 1);
    Box a = cluster.box("a");
    SteadyLoad load = new SteadyLoad(cluster, List.of(a), 3);

    assertThat(cluster.remove(a, cluster.box("b"), false)).isInstanceOf(Answer.Value.class);
    cluster.within(30_000, () -> a.view().balanced());
    load.stop();

    assertThat(load.failures).isEmpty();
    assertThat(cluster.settle().servers()).singleElement().matches(s -> s.replicas() == 4);
  }

  private static Box join(SimCluster cluster, String zone) {
    Box box = cluster.newBox(zone);
    box.start();
    assertThat(cluster.add(cluster.box("a"), box)).isInstanceOf(Answer.Value.class);
    return box;
  }

  private static List<String> learners(Box via) {
    return via.view().partitions().stream().flatMap(p -> p.catchingUp().stream()).toList();
  }

  private static long zones(SimCluster cluster, PartitionView partition) {
    return partition.voters().stream()
        .map(name -> cluster.box(name).server.zone())
        .distinct()
        .count();
  }

  private static String reason(Answer answer) {
    assertThat(answer).isInstanceOf(Answer.Refused.class);
    return ((Answer.Refused) answer).reason();
  }
}
