package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.replication.ClusterView.ServerView;
import squall.replication.SimCluster.Box;

class ClusterTest {
  private static final ByteString ONE = ByteString.copyFromUtf8("one");
  private static final ByteString TWO = ByteString.copyFromUtf8("two");

  @ParameterizedTest
  @CsvSource({"1,4,3", "2,4,3", "3,12,3", "5,10,3", "5,10,5", "15,30,3", "3,6,1"})
  void aNewClusterServesWithinASecondWithEvenReplicasAndLeaders(
      int servers, int partitions, int replicas) {
    var zones = Collections.nCopies(servers, "");
    var cluster = new SimCluster(1, zones, partitions, replicas, Tuning.DEFAULT);
    cluster.boxes().forEach(Box::start);

    cluster.within(1000, () -> cluster.boxes().stream().allMatch(box -> box.node().caughtUp()));

    for (ServerView server : cluster.settle().servers()) {
      assertThat(server.leaders()).isEqualTo(partitions / servers);
      assertThat(server.replicas()).isEqualTo(partitions * Math.min(replicas, servers) / servers);
    }
    cluster.boxes().forEach(box -> cluster.write(box, 1));
  }

  @Test
  void anIdleClusterWritesNothingAndElectsNobody() {
    var cluster = SimCluster.of(3, 6, 3, Tuning.DEFAULT);
    cluster.world.runFor(1000);
    List<Counters> before = cluster.boxes().stream().map(box -> box.node().counters()).toList();

    cluster.world.runFor(120_000);

    assertThat(cluster.boxes().stream().map(box -> box.node().counters())).isEqualTo(before);
  }

  @Test
  void aSilentLeaderIsReplacedAndCallsToItEndWithinASecond() {
    var cluster = SimCluster.of(5, 10, 3, Tuning.DEFAULT);
    Box leader = cluster.leader(0);
    SteadyLoad load = new SteadyLoad(cluster, cluster.others(leader), 2);
    cluster.world.runFor(500);

    leader.losePower();
    cluster.world.runFor(3000);
    load.stop();

    assertThat(load.slowestMs).isBetween(400L, 800L);
    assertThat(load.failures).isNotEmpty().allMatch(Answer.Unknown.class::isInstance);
  }

  @Test
  void aKilledLeaderIsReplacedSooner() {
    var cluster = SimCluster.of(3, 1, 3);
    Box leader = cluster.leader(0);
    leader.kill();

    cluster.within(500, () -> cluster.leaders(0).size() == 1);
    cluster.write(cluster.others(leader).getFirst(), 1);
  }

  @Test
  void aPausedLeaderNeverAnswersFromItsOldState() {
    var cluster = SimCluster.of(3, 1, 3);
    Box old = cluster.leader(0);
    old.host.pause();
    cluster.world.network().isolate(old.host);
    cluster.world.runFor(2000);
    cluster.write(cluster.leader(0), 3);

    old.host.resume();

    assertThat(cluster.query(old, 0)).isNotInstanceOf(Answer.Value.class);
  }

  @Test
  void aPauseOfEveryServerAtOnceStartsNoElection() {
    var cluster = SimCluster.of(3, 6, 3);
    long before = elections(cluster);

    cluster.boxes().forEach(box -> box.host.pause());
    cluster.world.runFor(60_000);
    cluster.boxes().forEach(box -> box.host.resume());
    cluster.world.runFor(3000);

    assertThat(elections(cluster)).isEqualTo(before);
  }

  @Test
  void aStallOfTheLastFollowerIsWaitedOutForAFewSeconds() {
    var cluster = SimCluster.of(3, 1, 3, Tuning.DEFAULT);
    Box leader = cluster.leader(0);
    cluster.others(leader).getFirst().kill();
    Box last = cluster.others(leader).getLast();
    cluster.world.runFor(6000);
    long before = leader.node().counters().elections();

    last.host.pause();
    cluster.world.after(3000, last.host::resume);
    cluster.world.runFor(4000);
    assertThat(cluster.propose(leader, 0)).isInstanceOf(Answer.Value.class);
    assertThat(leader.node().leadsHere(0)).isTrue();
    assertThat(leader.node().counters().elections()).isEqualTo(before);

    last.host.pause();
    cluster.world.runFor(7000);
    assertThat(leader.node().leadsHere(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void aLeaderWaitsForNoFollowerThatHasBeenDeclaredLost(String name) {
    var cluster = SimCluster.of(3, 6, 3, Tuning.DEFAULT);
    Box lost = cluster.box(name);
    Box away = cluster.others(lost).getFirst();
    cluster.world.network().isolate(away.host);
    cluster.world.runFor(35_000);
    lost.losePower();
    cluster.world.network().heal();
    cluster.world.runFor(2100);

    assertThat(cluster.remove(away, lost, true)).isInstanceOf(Answer.Value.class);

    assertThat(cluster.settle().partitions()).allMatch(p -> p.voters().size() == 2);
  }

  @Test
  void aServerThatHasCaughtUpStaysSoAsLeadershipReturnsToIt() {
    var cluster = SimCluster.of(3, 12, 3, Tuning.DEFAULT);
    Box box = cluster.boxes().getFirst();
    box.kill();
    cluster.world.runFor(3000);
    box.start();
    cluster.within(5000, box.node()::caughtUp);
    assertThat(box.node().counters().leaders()).isZero();

    for (int ms = 0; ms < 10_000; ms++) {
      cluster.world.runFor(1);
      assertThat(box.node().caughtUp()).isTrue();
    }
    assertThat(box.node().counters().leaders()).isPositive();
  }

  @Test
  void aRollingRestartFailsNoCall() {
    var cluster = SimCluster.of(3, 12, 3, Tuning.DEFAULT);
    SteadyLoad load = new SteadyLoad(cluster, cluster.boxes(), 2);
    for (Box box : cluster.boxes()) {
      load.useOnly(cluster.others(box));
      cluster.<Boolean>await(
          done -> box.node().handOver(5000, cluster.clients, () -> done.accept(true)));
      assertThat(box.node().counters().leaders()).isZero();
      box.kill();
      cluster.world.runFor(1000);
      box.start();
      cluster.within(5000, box.node()::caughtUp);
    }
    cluster.world.runFor(5000);
    load.stop();

    assertThat(load.failures).isEmpty();
    assertThat(load.slowestMs).isLessThan(200);
    assertThat(cluster.settle().servers()).allMatch(server -> server.leaders() == 4);
  }

  @Test
  void theSurvivorsShareADeadServersLeadersEvenly() {
    var cluster = SimCluster.of(3, 12, 3, Tuning.DEFAULT);
    cluster.box("a").losePower();

    cluster.world.runFor(8000);

    assertThat(cluster.running()).allMatch(box -> box.node().counters().leaders() == 6);
  }

  @Test
  void twoServersThatCannotReachEachOtherLeaveLeadingToTheThird() {
    var cluster = SimCluster.of(3, 6, 3, Tuning.DEFAULT);
    cluster.world.network().cut(cluster.box("a").host, cluster.box("b").host);

    cluster.world.runFor(6000);

    cluster.boxes().forEach(box -> cluster.write(box, 1));
    cluster.world.network().heal();
    cluster.world.runFor(3000);
    assertThat(cluster.settle().servers()).allMatch(server -> server.leaders() == 2);
  }

  @Test
  void aSettingChangesOnlyFromWhatWasExpectedAndOutlastsARestart() {
    var cluster = SimCluster.of(7, 2, 3);
    Box via = cluster.box("g");

    assertThat(change(cluster, via, null, ONE)).isInstanceOf(Answer.Value.class);
    assertThat(cluster.boxes()).allMatch(box -> ONE.equals(box.node().settings().get("key")));
    assertThat(change(cluster, via, null, TWO)).isInstanceOf(Answer.Refused.class);
    assertThat(change(cluster, via, ONE, TWO)).isInstanceOf(Answer.Value.class);

    cluster.world.runFor(100);
    cluster.boxes().forEach(Box::losePower);
    via.start();
    assertThat(via.node().settings()).containsEntry("key", TWO).containsKey("founded");
    assertThat(
            cluster.<Answer>await(done -> via.node().refreshSettings(500, cluster.clients, done)))
        .isInstanceOf(Answer.Unknown.class);
    assertThat(cluster.add(via, cluster.newBox(""))).isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void aLateCopyOfAChangeUndoesNoLaterOneEvenAfterARestart() {
    var cluster = SimCluster.of(3, 1, 3);
    Receipt first = new Receipt(7, 1);
    change(cluster, cluster.box("a"), null, ONE, first);
    change(cluster, cluster.box("a"), ONE, TWO, new Receipt(8, 2));
    cluster.world.runFor(100);
    cluster.boxes().forEach(Box::losePower);
    cluster.boxes().forEach(Box::start);
    cluster.settle();

    Box via = cluster.box("b");
    assertThat(change(cluster, via, TWO, ONE, first)).isInstanceOf(Answer.Value.class);
    assertThat(change(cluster, via, TWO, ONE, new Receipt(7, 9)))
        .isInstanceOf(Answer.Refused.class);
    assertThat(via.node().settings()).containsEntry("key", TWO);
    assertThat(via.node().receipt(7)).contains(first);
  }

  @Test
  void aServiceAnswersCallsFromAnyServer() {
    var cluster = SimCluster.of(3, 1, 3);
    Box b = cluster.box("b");
    b.node().serve("twice", cluster.clients, (in, reply) -> reply.accept(in.concat(in)));

    for (Box via : cluster.boxes()) {
      assertThat(call(cluster, via, "b", "twice")).isEqualTo(new Answer.Value(ONE.concat(ONE)));
    }
    assertThat(call(cluster, b, "a", "twice")).isInstanceOf(Answer.Refused.class);
    assertThat(call(cluster, b, "z", "twice")).isInstanceOf(Answer.Refused.class);
    b.losePower();
    assertThat(call(cluster, cluster.box("a"), "b", "twice")).isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void commandsOfManyMegabytesCommitAndOversizedOnesAreRefusedByName() {
    var cluster = SimCluster.of(3, 1, 3, Tuning.DEFAULT);
    Box via = cluster.others(cluster.leader(0)).getFirst();

    assertThat(cluster.<Answer>await(done -> cluster.propose(via, 0, 9 << 20, done)))
        .isInstanceOf(Answer.Value.class);
    assertThat(cluster.<Answer>await(done -> cluster.propose(via, 0, 25 << 20, done)))
        .isEqualTo(new Answer.Refused("A call of 26214400 bytes is over the limit of 25165824."));
  }

  private static long elections(SimCluster cluster) {
    return cluster.boxes().stream().mapToLong(box -> box.node().counters().elections()).sum();
  }

  private static Answer change(
      SimCluster cluster, Box via, @Nullable ByteString expected, ByteString value) {
    return change(cluster, via, expected, value, Receipt.NONE);
  }

  private static Answer change(
      SimCluster cluster,
      Box via,
      @Nullable ByteString expected,
      ByteString value,
      Receipt receipt) {
    return cluster.await(
        done -> via.node().changeSetting("key", expected, value, receipt, cluster.clients, done));
  }

  private static Answer call(SimCluster cluster, Box via, String server, String service) {
    return cluster.await(
        done -> via.node().call(server, service, ONE, 1000, cluster.clients, done));
  }
}
