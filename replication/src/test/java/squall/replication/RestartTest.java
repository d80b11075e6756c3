package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;

/** Replicas that come back. The cluster's audit fails any test in which an answer is wrong. */
class RestartTest {
  enum Disk {
    OLD,
    EMPTY,
    DAMAGED
  }

  private final SimCluster cluster = SimCluster.of(3, 3, 3);
  private final Box a = cluster.box("a");
  private final Box b = cluster.box("b");
  private final Box c = cluster.box("c");
  private final SimDisk.Backup old = b.host.disk().backup();

  @ParameterizedTest
  @EnumSource
  void aBadDiskCatchesUpByItselfUnderLoad(Disk disk) {
    SteadyLoad load = new SteadyLoad(cluster, List.of(a, c), 3);
    cluster.world.runFor(8000);

    restartOn(disk);

    assertThat(b.node().caughtUp()).isFalse();
    cluster.within(5000, b.node()::caughtUp);
    load.stop();
    cluster.settle();
  }

  @ParameterizedTest
  @EnumSource
  void aBadDiskWaitsWhileTheOnlyCurrentReplicaIsAway(Disk disk) {
    c.host.pause();
    cluster.world.network().isolate(c.host);
    cluster.world.runFor(2000);
    cluster.write(a, 5);
    a.losePower();
    restartOn(disk);
    c.host.resume();
    cluster.world.network().heal();

    cluster.world.runFor(60_000);

    assertThat(cluster.query(c, 0)).isInstanceOf(Answer.Refused.class);
    assertThat(b.node().caughtUp()).isFalse();
    assertThat(c.view().problems())
        .anyMatch(
            text ->
                text.contains("wait for server a")
                    && text.contains("squall cluster remove a --lost"));
    a.start();
    cluster.settle();
  }

  @Test
  void allServersLosePowerUnderLoadAndRecoverByThemselves() {
    SteadyLoad load = new SteadyLoad(cluster, cluster.boxes(), 1);
    for (int cut = 0; cut < 5; cut++) {
      cluster.world.runFor(1500);
      cluster.boxes().forEach(Box::losePower);
      cluster.boxes().forEach(Box::start);
    }
    load.stop();

    assertThat(load.answered).isGreaterThan(3000);
    cluster.settle();
  }

  @ParameterizedTest
  @CsvSource({"3, 3, false", "5, 3, false", "5, 5, true"})
  void aRestartAMinuteAfterAnotherServerWentRecoversAndThatOneIsTakenBackFromTheLog(
      int servers, int replicas, boolean reboots) {
    var slow = SimCluster.of(servers, 5, replicas, Tuning.DEFAULT);
    Box gone = slow.box("a");
    Box restarted = slow.box("b");
    gone.losePower();
    slow.world.runFor(60_000);
    slow.write(restarted, 3);

    if (reboots) {
      restarted.losePower();
    } else {
      restarted.kill();
    }
    restarted.start();

    slow.within(3000, restarted.node()::caughtUp);
    slow.write(restarted, 1);
    gone.start();
    assertThat(slow.settle().partitions()).allMatch(p -> p.voters().size() == replicas);
    assertThat(gone.node().counters().snapshotsInstalled()).isZero();
  }

  @Test
  void aRebootAMinuteAfterAnotherOfThreeWentWaitsAndRecoversOnceThatOneIsBack() {
    var slow = SimCluster.of(3, 5, 3, Tuning.DEFAULT);
    Box gone = slow.box("a");
    Box rebooted = slow.box("b");
    gone.losePower();
    slow.world.runFor(60_000);
    slow.write(rebooted, 3);

    rebooted.losePower();
    rebooted.start();
    slow.world.runFor(60_000);
    assertThat(rebooted.node().caughtUp()).isFalse();
    gone.start();

    slow.within(3000, rebooted.node()::caughtUp);
    slow.write(rebooted, 1);
    assertThat(slow.settle().partitions()).allMatch(partition -> partition.voters().size() == 3);
    assertThat(gone.node().counters().snapshotsInstalled()).isZero();
  }

  @Test
  void bothThatAreLeftAfterALossMayRebootAndOneOnAnOldDisk() {
    c.losePower();
    cluster.world.runFor(10_000);
    cluster.remove(a, c, true);
    cluster.write(a, 1);

    a.losePower();
    a.start();
    restartOn(Disk.OLD);

    cluster.write(a, 1);
    assertThat(cluster.settle().partitions()).allMatch(p -> p.voters().size() == 2);
  }

  @Test
  void oneOfThreeNeverCarriesOnAlone() {
    c.losePower();
    cluster.world.runFor(10_000);
    b.losePower();
    cluster.world.runFor(60_000);

    assertThat(cluster.propose(a, 0)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aLeaderThatHasJustGoneDeafRemovesNobody() {
    Box leader = cluster.leader(0);
    Box absent = cluster.others(leader).getFirst();
    Box third = cluster.others(leader).getLast();
    cluster.world.network().isolate(absent.host);
    cluster.world.runFor(Tuning.TINY.replaceMs() - 750);
    cluster.world.network().cut(third.host, leader.host);
    cluster.world.runFor(2000);

    leader.losePower();
    cluster.world.network().heal();

    cluster.world.runFor(2000);
    assertThat(cluster.propose(third, 0)).isInstanceOf(Answer.Value.class);
  }

  @Test
  void declaringTheAbsentServerLostEndsTheWait() {
    c.losePower();
    b.losePower();
    b.start();
    cluster.world.runFor(20_000);
    assertThat(b.view().servers().get(1).state()).isEqualTo("waiting");

    assertThat(cluster.remove(a, c, true)).isInstanceOf(Answer.Value.class);

    assertThat(cluster.settle().servers()).hasSize(2);
  }

  @Test
  void whenMostDisksAreEmptiedTheClusterWaitsForAnOperator() {
    cluster.write(a, 5);
    cluster.world.runFor(200);
    b.restartEmpty();
    c.restartEmpty();
    cluster.world.runFor(30_000);
    assertThat(cluster.propose(a, 0)).isInstanceOf(Answer.Refused.class);
    assertThat(a.view().problems())
        .anyMatch(
            text -> text.contains("are gone") && text.contains("squall cluster remove b --lost"));

    assertThat(cluster.remove(a, b, true)).isInstanceOf(Answer.Value.class);

    assertThat(cluster.settle().servers()).hasSize(2);
    assertThat(cluster.add(a, b)).isInstanceOf(Answer.Value.class);
    assertThat(cluster.settle().partitions()).allMatch(p -> p.voters().size() == 3);
  }

  @Test
  void oneSurvivorCarriesOnOnceTheOthersAreDeclaredLostAndTheirOldDataNeverReturns() {
    cluster.world.network().isolate(a.host);
    cluster.world.runFor(2000);
    cluster.write(b, 5);
    b.losePower();
    c.losePower();
    cluster.world.network().heal();
    cluster.audits.forEach(Audit::forgiveLoss);

    assertThat(cluster.remove(a, b, true)).isInstanceOf(Answer.Value.class);
    assertThat(cluster.propose(a, 0)).isInstanceOf(Answer.Refused.class);
    assertThat(cluster.remove(a, c, true)).isInstanceOf(Answer.Value.class);

    assertThat(cluster.settle().servers()).hasSize(1);
    assertThat(a.node().settings()).containsKey("founded");
    cluster.audits.forEach(Audit::forgiveLoss);
    b.start();
    c.start();
    cluster.world.runFor(5000);
    assertThat(b.node().caughtUp()).isFalse();
    assertThat(cluster.leaders(0)).containsExactly(a);
    cluster.audits.forEach(Audit::forgiveLoss);
    cluster.add(a, b);
    cluster.add(a, c);
    assertThat(cluster.settle().partitions()).allMatch(p -> p.voters().size() == 3);
  }

  @Test
  void ofTwoSurvivorsAmongFiveTheOneWithTheBestLogCarriesOn() {
    var five = SimCluster.of(5, 3, 5);
    Box behind = five.box("a");
    five.world.network().isolate(behind.host);
    five.world.runFor(2000);
    five.write(five.box("b"), 5);
    five.world.runFor(200);
    List<Box> lost = five.others(behind, five.box("b"));
    lost.forEach(Box::losePower);
    five.world.network().heal();
    five.world.runFor(3000);

    lost.forEach(
        box -> assertThat(five.remove(behind, box, true)).isInstanceOf(Answer.Value.class));

    assertThat(five.settle().partitions()).allMatch(p -> p.voters().size() == 2);
  }

  @Test
  void emptyDisksNeverMakeACluster() {
    cluster.boxes().forEach(Box::losePower);
    cluster.boxes().forEach(Box::restartEmpty);

    cluster.world.runFor(30_000);

    assertThat(cluster.propose(a, 0)).isInstanceOf(Answer.Refused.class);
    assertThat(a.view().problems()).anyMatch(text -> text.contains("empty disk"));
  }

  private void restartOn(Disk disk) {
    b.losePower();
    switch (disk) {
      case OLD -> b.host.disk().restore(old);
      case EMPTY -> b.host.disk().wipe();
      case DAMAGED -> b.host.disk().ruinStore();
    }
    b.start();
  }
}
