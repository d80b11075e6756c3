package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.sim.SimDisk;
import squall.platform.sim.SimNetwork;
import squall.replication.SimCluster.Box;

/** Servers that a partition has left do not revive it, though none of them knows that it left. */
class FormerVotersTest {
  enum Fate {
    LOST,
    EMPTY,
    OLD
  }

  private final SimCluster cluster = SimCluster.of(6, 1, 3);
  private final List<Box> voters = votersAt(cluster.box("a")).stream().map(cluster::box).toList();
  private final Box first = voters.get(0);
  private final Box second = voters.get(1);
  private final Box third = voters.get(2);
  private final List<Box> heirs = cluster.others(first, second, third);
  private final Box heir = heirs.getFirst();

  @ParameterizedTest
  @CsvSource({"LOST, EMPTY", "LOST, OLD", "EMPTY, OLD", "OLD, OLD"})
  void aLongAbsentVoterWaitsForAllIfTheOthersMayHaveForgotten(Fate ofSecond, Fate ofThird) {
    cluster.write(heir, 3);
    cluster.world.runFor(1000);
    SimDisk.Backup old = third.host.disk().backup();
    SimDisk.Backup oldOfSecond = second.host.disk().backup();
    for (Box box : voters) {
      box.losePower();
      cluster.within(60_000, () -> isRebuiltWithout(box));
      cluster.write(heir, 3);
    }
    if (ofSecond == Fate.LOST) {
      assertThat(cluster.remove(heir, second, true)).isInstanceOf(Answer.Value.class);
    }
    // The news of the loss reaches the third from one heir, which alone is no majority.
    heirs.forEach(Box::losePower);
    second.host.disk().restore(oldOfSecond);
    if (ofSecond == Fate.EMPTY) {
      second.host.disk().wipe();
    }
    third.host.disk().restore(old);
    if (ofThird == Fate.EMPTY) {
      third.host.disk().wipe();
    }
    List.of(heir, third).forEach(Box::start);
    cluster.world.runFor(3000);
    List.of(heir, third).forEach(Box::losePower);

    (ofSecond == Fate.LOST ? List.of(first, third) : voters).forEach(Box::start);
    cluster.world.runFor(15_000);

    assertThat(cluster.leaders(0)).isEmpty();
    showTheRealLogForAWhile();
    cluster.world.runFor(15_000);
    assertThat(cluster.leaders(0)).isEmpty();
    heirs.forEach(Box::start);
    cluster.settle();
    assertThat(cluster.audits).noneMatch(Audit::knowsOfLoss);
  }

  /** Of five servers none is retired, as each is a voter of the directory. */
  @Test
  void aVoterThatIsBelowItsFloorDoesNotVouchForTheOldGroup() {
    SimCluster five = SimCluster.of(5, 1, 3);
    List<Box> old = votersAt(five.box("a")).stream().map(five::box).toList();
    Box sleeper = old.get(0);
    Box former = old.get(1);
    Box member = old.get(2);
    List<Box> later = five.others(sleeper, former, member);
    SimNetwork network = five.world.network();
    five.world.runFor(1000);
    SimDisk.Backup before = member.host.disk().backup();
    network.isolate(sleeper.host);
    five.within(60_000, () -> !votersAt(member).contains(sleeper.name));
    former.losePower();
    five.within(60_000, () -> !votersAt(member).contains(former.name));
    five.write(member, 3);

    Wires wires = new Wires(five.world);
    wires.block(
        sent -> sent.to(member) && (sent.message().hasAppend() || sent.message().hasChunk()));
    member.losePower();
    member.host.disk().restore(before);
    member.start();
    five.world.runFor(5000);
    later.forEach(Box::losePower);
    wires.open();
    network.heal();
    former.restartEmpty();

    assertThat(five.world.runUntil(() -> !five.leaders(0).isEmpty(), 20_000)).isFalse();
    later.forEach(Box::start);
    five.settle();
  }

  @Test
  void processesRestartBesideALostVoterWithoutTheServersThatHoldNoCopy() {
    loseAVoterWhileNoneCanReplaceIt();
    List.of(first, third).forEach(Box::kill);
    List.of(first, third).forEach(Box::start);

    cluster.write(cluster.leader(0), 3);
  }

  @Test
  void afterARebootTheyNameThoseServersAndATrustEndsTheWait() {
    loseAVoterWhileNoneCanReplaceIt();
    first.losePower();
    first.start();
    cluster.world.runFor(15_000);
    assertThat(cluster.leaders(0)).isEmpty();
    assertThat(first.view().problems()).anyMatch(text -> text.contains("trust " + first.name));

    assertThat(cluster.trust(first, first)).isInstanceOf(Answer.Value.class);

    cluster.write(cluster.leader(0), 3);
  }

  /** That ends the polls of the former voters, with a floor that they must not then give up. */
  private void showTheRealLogForAWhile() {
    SimNetwork network = cluster.world.network();
    for (Box one : heirs) {
      heirs.stream().filter(it -> !it.equals(one)).forEach(it -> network.cut(one.host, it.host));
    }
    heirs.forEach(Box::start);
    cluster.world.runFor(5000);
    heirs.forEach(Box::losePower);
    network.heal();
  }

  private void loseAVoterWhileNoneCanReplaceIt() {
    heirs.forEach(Box::losePower);
    second.losePower();
    cluster.world.runFor(3000);
    assertThat(cluster.remove(first, second, true)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(3000);
  }

  private boolean isRebuiltWithout(Box box) {
    List<String> now = votersAt(heir);
    return now.size() == 3 && !now.contains(box.name);
  }

  private static List<String> votersAt(Box box) {
    return box.view().partitions().getFirst().voters();
  }
}
