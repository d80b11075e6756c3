package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.Host;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;

/** A majority of the configured replicas is needed to answer, and with whole disks is enough. */
class MajorityTest {
  private static final long LONG_MS = 3 * Tuning.TINY.replaceMs();

  private SimCluster cluster = SimCluster.of(3, 3, 3);
  private Box a = cluster.box("a");
  private Box b = cluster.box("b");
  private Box c = cluster.box("c");

  @Test
  void twoOfFiveAnswerNothingHoweverLongTheOthersHaveBeenAway() {
    use(5, 5);
    isolate("d", "e");
    cluster.world.runFor(LONG_MS);
    cluster.write(a, 1);

    isolate("c");

    assertAnswersNothing(a);
  }

  @Test
  void halfOfAnEvenNumberOfVotersAnswerNothing() {
    cluster = SimCluster.of(2, 1, 3);
    Box leader = cluster.leader(0);
    cluster.write(leader, 1);

    isolate(leader.name);

    assertAnswersNothing(leader);
  }

  @Test
  void aLeaderThatHearsOnlyHalfOfItsVotersMakesWayForTheRest() {
    cluster = SimCluster.of(4, 1, 5);
    Box leader = cluster.leader(0);
    cluster.write(leader, 1);

    cluster.others(leader).stream()
        .skip(1)
        .forEach(unheard -> cluster.world.network().cut(unheard.host, leader.host));
    cluster.world.runFor(15_000);

    assertThat(cluster.leader(0)).isNotSameAs(leader);
    cluster.write(cluster.leader(0), 1);
  }

  @Test
  void twoOfFiveAnswerNothingWhileLostReplicasAreStillToBeRebuiltOnSpareServers() {
    use(7, 5);
    List<String> voters = a.view().partitions().getFirst().voters();
    List<Box> holders = voters.stream().map(cluster::box).toList();
    cluster.others(holders.toArray(Box[]::new)).forEach(box -> box.host.disk().setStalled(true));
    holders.subList(3, 5).forEach(Box::losePower);
    cluster.world.runFor(3000);
    holders.subList(3, 5).forEach(box -> cluster.remove(holders.getFirst(), box, true));
    cluster.world.runFor(3000);

    isolate(voters.get(2));

    assertAnswersNothing(holders.getFirst());
  }

  @Test
  void aGroupWithTooFewVotersCountsItsAbsentMembersAtOnce() {
    placeFiveReplicasWithVoters(3);

    isolate("c");

    assertAnswersNothing(a);
  }

  @Test
  void twoVotersThatStandForFiveReplicasAnswerNothingUntilAThirdReturns() {
    placeFiveReplicasWithVoters(2);
    assertAnswersNothing(a);

    c.start();

    cluster.world.runFor(5000);
    cluster.write(a, 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 30, 700, 1200, 5000, 45_000})
  void oneServerIsGoneAndAnothersProcessRestartsAtAnyMoment(long afterMs) {
    SteadyLoad load = new SteadyLoad(cluster, List.of(c), 2);
    cluster.world.runFor(500);
    a.losePower();
    cluster.world.runFor(afterMs);

    for (int changes = 0; changes < 6; changes++) {
      b.host.crashAfterDiskChanges(changes, Host.Crash.KILL);
      cluster.world.runFor(changes * 20L);
      restart(b);
      assertServes(b);
    }
    load.stop();
    a.start();
    cluster.settle();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5, 500, 1100, 3000})
  void bothThatAreLeftMayRestartAgainAndAgain(long gapMs) {
    a.losePower();
    for (Box box : List.of(b, c, c, b, b, c)) {
      restart(box);
      cluster.world.runFor(gapMs);
    }

    assertServes(b);
  }

  @Test
  void oneThatWasLongAwayMakesAMajorityWithTheOneThatIsLeft() {
    isolate("c");
    cluster.world.runFor(LONG_MS);
    cluster.write(a, 20);

    a.losePower();
    cluster.world.network().heal();

    assertServes(c);
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "5, 3", "5, 4"})
  void allAreKilledAndAMajorityReturns(int servers, int returning) {
    use(servers, servers);
    cluster.boxes().forEach(Box::kill);

    cluster.boxes().subList(0, returning).forEach(Box::start);

    assertServes(a);
  }

  @Test
  void anEmptyDiskCatchesUpFromAMajorityThoughAnotherServerIsGone() {
    use(5, 5);
    cluster.box("e").losePower();

    b.restartEmpty();

    cluster.within(5000, b.node()::caughtUp);
    c.losePower();
    assertServes(b);
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "5, 4"})
  void allLosePowerAndAMajorityWaitsUntilItsDisksAreTrusted(int servers, int returning) {
    use(servers, servers);
    Box absent = cluster.boxes().getLast();
    cluster.boxes().forEach(Box::losePower);
    cluster.boxes().subList(0, returning).forEach(Box::start);
    cluster.world.runFor(LONG_MS);
    assertAnswersNothing(a);
    assertThat(a.view().problems().getFirst())
        .containsSubsequence(
            "wait for server " + absent, "cluster trust a", "cluster trust b", "--lost");
    assertThat(cluster.trust(a, absent)).isInstanceOf(Answer.Refused.class);

    for (Box box : cluster.running()) {
      assertThat(cluster.trust(a, box)).isInstanceOf(Answer.Value.class);
    }

    assertServes(a);
    absent.start();
    assertThat(cluster.settle().servers()).hasSize(servers);
  }

  @Test
  void trustInOneDiskSaysNothingOfAnotherOrOfItsNextBoot() {
    cluster.boxes().forEach(Box::losePower);
    a.start();
    b.start();
    cluster.world.runFor(500);

    cluster.trust(a, a);
    cluster.world.runFor(5000);
    assertAnswersNothing(a);
    cluster.trust(a, b);
    assertServes(a);

    b.losePower();
    b.start();
    cluster.world.runFor(5000);
    assertAnswersNothing(a);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskThatWasSwappedWithNoRebootWaitsAndCannotBeTrusted(boolean empty) {
    SimDisk.Backup old = b.host.disk().backup();
    writeWithout(c);
    b.kill();
    if (empty) {
      b.host.disk().wipe();
    } else {
      b.host.disk().restore(old);
    }

    assertWaitsWithout(a, b);

    assertThat(cluster.trust(c, b)).isInstanceOf(Answer.Refused.class);
    assertThat(c.view().problems()).noneMatch(problem -> problem.contains("trust"));
    a.start();
    cluster.settle();
  }

  @Test
  void anOldDiskProvesNothingByRestartingBeforeItHasCaughtUp() {
    SimDisk.Backup old = b.host.disk().backup();
    Wires wires = new Wires(cluster.world);
    wires.block(sent -> sent.to(c) && sent.message().hasAppend());
    cluster.write(a, 1);
    wires.block(sent -> sent.message().hasAppend());
    b.losePower();
    b.host.disk().restore(old);
    b.start();
    cluster.world.runFor(1500);
    b.kill();
    a.losePower();
    wires.open();

    assertWaitsWithout(a, b);
  }

  @Test
  void aMarkIsVoidOnceTheDiskHasRunOnAnotherMachine() {
    b.kill();
    SimDisk.Backup asItLeft = b.host.disk().backup();
    Host.BootMemory first = b.host.moveTo(new Host.BootMemory());
    b.start();
    cluster.within(5000, b.node()::caughtUp);
    writeWithout(c);

    b.kill();
    b.host.moveTo(first);
    b.host.disk().restore(asItLeft);

    assertWaitsWithout(a, b);
    a.start();
    cluster.settle();
  }

  @Test
  void twoOfFiveThatRestartedCarryOnOnceTheOthersAreDeclaredLost() {
    use(5, 5);
    List<Box> lost = cluster.others(a, b);
    List.of(a, b).forEach(Box::kill);
    lost.forEach(Box::kill);
    List.of(a, b).forEach(Box::start);
    cluster.world.runFor(3000);

    lost.forEach(box -> cluster.remove(a, box, true));

    assertServes(a);
  }

  @Test
  void serversThatWereDeclaredLostDoNotResumeFromTheirMarks() {
    b.kill();
    c.kill();
    cluster.world.runFor(3000);
    cluster.remove(a, b, true);
    cluster.remove(a, c, true);
    assertServes(a);

    isolate("a");
    cluster.world.after(800, cluster.world.network()::heal);
    b.start();
    c.start();

    assertThat(cluster.world.runUntil(() -> cluster.leaders(0).size() > 1, 10_000)).isFalse();
  }

  /** As earlier releases left a group whose other members had been away. Those stay down. */
  private void placeFiveReplicasWithVoters(int voters) {
    cluster = SimCluster.of(voters, 1, 5);
    a = cluster.box("a");
    Wires wires = new Wires(cluster.world);
    wires.block(sent -> sent.message().hasPollAnswer());
    List<Box> late = IntStream.range(voters, 5).mapToObj(_ -> cluster.newBox("")).toList();
    for (Box box : late) {
      box.start();
      cluster.add(a, box);
    }
    cluster.world.runFor(5000);
    late.forEach(Box::losePower);
    wires.open();
    cluster.world.runFor(3000);
    c = cluster.box("c");
  }

  private void use(int servers, int replicas) {
    cluster = SimCluster.of(servers, 3, replicas);
    a = cluster.box("a");
    b = cluster.box("b");
    c = cluster.box("c");
  }

  private void isolate(String... names) {
    List.of(names).forEach(name -> cluster.world.network().isolate(cluster.box(name).host));
  }

  private void writeWithout(Box box) {
    isolate(box.name);
    cluster.world.runFor(3000);
    cluster.write(a, 3);
  }

  private static void restart(Box box) {
    box.kill();
    box.start();
  }

  private void assertWaitsWithout(Box absent, Box restarted) {
    absent.losePower();
    restarted.start();
    cluster.world.network().heal();
    cluster.world.runFor(LONG_MS);
    assertAnswersNothing(restarted);
  }

  private void assertAnswersNothing(Box via) {
    assertThat(cluster.propose(via, 0)).isNotInstanceOf(Answer.Value.class);
    assertThat(cluster.query(via, 0)).isNotInstanceOf(Answer.Value.class);
  }

  private void assertServes(Box via) {
    cluster.within(5000, () -> via.node().caughtUp() && via.node().counters().leaderless() == 0);
    cluster.world.runFor(1500);
    cluster.write(via, 1);
  }
}
