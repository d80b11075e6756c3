package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.Host.BootMemory;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;

/** A cluster never goes on from less than it is known to have had, unless an operator says so. */
class OldDisksTest {
  private SimCluster cluster = SimCluster.of(3, 2, 3);
  private Box a = cluster.box("a");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoDisksOfThreeThatTheirMarksShowToBeOldWaitUntilOneIsPutBack(boolean oneIsEmpty) {
    Box b = cluster.box("b");
    SimDisk.Backup latest = setBackAAndB(oneIsEmpty);

    assertWaits();
    assertThat(a.view().problems()).anyMatch(text -> text.contains("trust a --accept-loss"));

    b.kill();
    b.host.disk().restore(latest);
    b.start();
    cluster.settle();
    assertThat(cluster.audits).noneMatch(Audit::knowsOfLoss);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leadersKnowIfALostServerAndAnOldDiskMayHaveCommittedMore(boolean diskIsEmpty) {
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    SimDisk.Backup old = b.host.disk().backup();
    a.kill();
    cluster.world.runFor(3000);
    cluster.write(b, 3);
    List.of(b, c).forEach(Box::kill);
    b.host.disk().restore(old);
    if (diskIsEmpty) {
      b.host.disk().wipe();
    }
    List.of(a, b).forEach(Box::start);
    cluster.world.runFor(10_000);
    cluster.audits.forEach(Audit::forgiveLoss);

    assertThat(cluster.remove(a, c, true)).isInstanceOf(Answer.Value.class);

    cluster.world.runFor(20_000);
    cluster.write(a, 3);
    assertThat(cluster.audits).allMatch(Audit::knowsOfLoss);
  }

  @Test
  void soDoesALeaderThatWasPausedMeanwhile() {
    cluster = SimCluster.of(4, 1, 3);
    Box paused = cluster.leader(0);
    List<Box> followers =
        cluster.others(paused).stream()
            .filter(it -> paused.view().partitions().getFirst().voters().contains(it.name))
            .toList();
    Box lost = followers.getFirst();
    Box emptied = followers.getLast();
    paused.host.pause();
    cluster.world.network().isolate(paused.host);
    cluster.world.runFor(3000);
    cluster.write(lost, 3);
    lost.losePower();
    emptied.restartEmpty();
    cluster.world.runFor(5000);
    cluster.audits.forEach(Audit::forgiveLoss);
    Box spare = cluster.others(paused, lost, emptied).getFirst();
    assertThat(cluster.remove(spare, lost, true)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(2000);

    cluster.world.network().heal();
    paused.host.resume();

    cluster.world.runFor(20_000);
    cluster.write(paused, 3);
    assertThat(cluster.audits).allMatch(Audit::knowsOfLoss);
  }

  /** Half of four are most of the three that a move leaves, which they can commit by themselves. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void halfOfFourVotersMayHaveCommittedMore(boolean bothAreEmpty) {
    cluster = SimCluster.of(4, 1, 5);
    a = cluster.box("a");
    Box b = cluster.box("b");
    cluster.write(a, 3);
    assertThat(a.view().partitions().getFirst().voters()).hasSize(4);
    cluster.boxes().forEach(Box::losePower);
    List.of(b, cluster.box("c")).forEach(it -> it.host.disk().wipe());
    (bothAreEmpty ? cluster.boxes() : cluster.others(b)).forEach(Box::start);
    cluster.world.runFor(10_000);
    assertThat(cluster.leaders(0)).isEmpty();

    assertThat(cluster.remove(a, b, true)).isInstanceOf(Answer.Value.class);

    cluster.world.runFor(20_000);
    cluster.write(a, 3);
    assertThat(cluster.audits).allMatch(Audit::knowsOfLoss);
  }

  @Test
  void theLossOfAMinorityGivesNothingUpIfTheRebootedDisksAreTrusted() {
    cluster.write(a, 3);
    cluster.boxes().forEach(Box::losePower);
    List.of(a, cluster.box("b")).forEach(Box::start);
    cluster.world.runFor(10_000);
    cluster.running().forEach(box -> cluster.trust(box, box));

    assertThat(cluster.remove(a, cluster.box("c"), true)).isInstanceOf(Answer.Value.class);

    cluster.world.runFor(20_000);
    cluster.write(a, 3);
    assertThat(cluster.audits).noneMatch(Audit::knowsOfLoss);
  }

  @Test
  void theyStillWaitAfterARebootAndGoOnOnceTheLossIsAccepted() {
    setBackAAndB(false);
    cluster.world.runFor(1000);
    cluster.boxes().forEach(Box::losePower);
    cluster.boxes().forEach(Box::start);
    assertWaits();
    assertRefused(cluster.trust(a, a), "--accept-loss");
    cluster.audits.forEach(Audit::forgiveLoss);

    assertThat(cluster.trust(a, a, Waiver.LOSS)).isInstanceOf(Answer.Value.class);

    assertThat(cluster.settle().problems()).isEmpty();
    assertThat(cluster.audits).allMatch(Audit::knowsOfLoss);
  }

  @Test
  void noLossIsAcceptedUntilAnAbsentServerIsDeclaredLost() {
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    SimDisk.Backup oldOfA = a.host.disk().backup();
    SimDisk.Backup oldOfB = b.host.disk().backup();
    cluster.write(a, 3);
    cluster.boxes().forEach(Box::kill);
    setBack(a, oldOfA);
    setBack(b, oldOfB);
    assertWaits();

    assertRefused(cluster.trust(a, a, Waiver.LOSS), "remove c --lost");

    cluster.audits.forEach(Audit::forgiveLoss);
    assertThat(cluster.remove(a, c, true)).isInstanceOf(Answer.Value.class);
    assertWaits();
    assertThat(cluster.trust(a, a, Waiver.LOSS)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(10_000);
    cluster.write(a, 3);
  }

  @Test
  void noLossIsAcceptedWhileTheServerThatHasTheEntriesHangs() {
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    SimDisk.Backup oldOfA = a.host.disk().backup();
    SimDisk.Backup oldOfB = b.host.disk().backup();
    cluster.write(a, 3);
    cluster.world.runFor(1000);
    c.host.disk().setHungLoop("replicas-0");
    setBack(a, oldOfA);
    setBack(b, oldOfB);
    assertWaits();

    assertRefused(cluster.trust(a, a, Waiver.LOSS), "Server c may have that data");
    assertRefused(cluster.trust(b, b, Waiver.LOSS), "Server c may have that data");

    c.kill();
    assertWaits();
    c.host.disk().setHungLoop(null);
    c.start();
    cluster.settle();
  }

  @Test
  void noLossIsAcceptedWhileAServerThatTheOldDisksDoNotCountAsAMemberIsSilent() {
    cluster = SimCluster.of(2, 1, 1);
    Box holder = cluster.leader(0);
    Box other = cluster.others(holder).getFirst();
    SimDisk.Backup old = holder.host.disk().backup();
    cluster.write(holder, 3);
    new Wires(cluster.world).block(sent -> sent.from(other) && sent.message().hasPollAnswer());
    setBack(holder, old);
    cluster.world.runFor(10_000);

    assertRefused(cluster.trust(holder, holder, Waiver.LOSS), other + " may have that data");
  }

  /** The third has all that they lost, or only the first part of it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void entriesThatAServerHasShownAreNotGivenUpThoughItThenDies(boolean hasAll) {
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    SimDisk.Backup oldOfA = a.host.disk().backup();
    SimDisk.Backup oldOfB = b.host.disk().backup();
    cluster.write(a, 3);
    cluster.world.runFor(1000);
    c.kill();
    if (!hasAll) {
      cluster.world.runFor(3000);
      cluster.write(a, 3);
      cluster.audits.forEach(Audit::forgiveLoss);
    }
    Wires wires = new Wires(cluster.world);
    wires.block(sent -> sent.isRaft() || sent.message().hasChunk());
    setBack(a, oldOfA);
    setBack(b, oldOfB);
    c.start();
    cluster.world.runFor(5000);
    for (Box box : List.of(a, b)) {
      assertThat(cluster.trust(box, box, Waiver.LOSS)).isInstanceOf(Answer.Value.class);
      cluster.world.runFor(2000);
    }

    c.kill();
    wires.open();

    assertWaits();
    assertRefused(cluster.trust(a, a), "Server c may have that data");
    c.start();
    cluster.settle();
  }

  @Test
  void aDiskThatIsSetBackAgainBeforeItHasCaughtUpStillCountsAsOld() {
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    SimDisk.Backup oldOfA = a.host.disk().backup();
    SimDisk.Backup oldOfB = b.host.disk().backup();
    Wires wires = new Wires(cluster.world);
    wires.block(sent -> sent.to(c) && sent.isRaft());
    cluster.world.runFor(3000);
    cluster.write(a, 3);
    wires.block(sent -> sent.isRaft() || sent.message().hasChunk());
    setBack(a, oldOfA);
    cluster.world.runFor(2000);

    setBack(a, oldOfA);
    setBack(b, oldOfB);
    wires.open();

    assertWaits();
  }

  @Test
  void anOnlyServerOnAnOldDiskWaitsUntilTheLossIsAccepted() {
    useOneServer();
    SimDisk.Backup old = a.host.disk().backup();
    cluster.write(a, 3);
    a.kill();
    a.host.disk().restore(old);
    a.start();
    assertWaits();
    cluster.audits.forEach(Audit::forgiveLoss);

    assertThat(cluster.trust(a, a, Waiver.LOSS)).isInstanceOf(Answer.Value.class);

    cluster.settle();
    a.kill();
    a.start();
    cluster.within(500, a.node()::caughtUp);
    cluster.write(a, 1);
    assertThat(cluster.audits).allMatch(Audit::knowsOfLoss);
  }

  @Test
  void anOnlyServerWhoseLogHasLostItsEndWaits() {
    useOneServer();
    cluster.write(a, 1);
    a.kill();
    SimDisk disk = a.host.disk();
    String segment = a.segments().getLast();
    disk.zero(segment, disk.size(segment) - 30, 30);

    a.start();

    cluster.world.runFor(20_000);
    assertThat(cluster.query(a, 1)).isNotInstanceOf(Answer.Value.class);
    assertThat(a.view().problems()).anyMatch(text -> text.contains("trust a --accept-loss"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskFromBeforeTheClusterGrewCatchesUpThoughItsLinksComeUpLate(boolean rebooted) {
    for (int seed = 1; seed <= 30; seed++) {
      useOneServer(seed);
      catchUpOverLateLinks(rebooted);
    }
  }

  private void catchUpOverLateLinks(boolean rebooted) {
    SimDisk.Backup alone = a.host.disk().backup();
    grow();
    cluster.write(a, 3);
    if (rebooted) {
      a.losePower();
    } else {
      a.kill();
    }
    a.host.disk().restore(alone);
    cluster.world.network().isolate(a.host);

    a.start();

    assertThat(cluster.world.runUntil(() -> a.node().leadsHere(0), rebooted ? 2000 : 20_000))
        .isFalse();
    cluster.world.network().heal();
    cluster.settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskFromBeforeTheClusterGrewKeepsItsFloorThoughNoEntriesCome(boolean restarts) {
    useOneServer();
    SimDisk.Backup alone = a.host.disk().backup();
    grow();
    cluster.write(a, 3);
    a.losePower();
    a.host.disk().restore(alone);
    cluster.world.runFor(3_000);
    Wires wires = new Wires(cluster.world);
    wires.block(sent -> sent.to(a) && (sent.message().hasAppend() || sent.message().hasChunk()));

    a.start();
    cluster.world.runFor(1_000);
    cluster.world.network().isolate(a.host);
    if (restarts) {
      a.kill();
      a.start();
    }

    assertThat(cluster.world.runUntil(() -> a.node().leadsHere(0), 20_000)).isFalse();
    wires.open();
    cluster.world.network().heal();
    cluster.settle();
  }

  @Test
  void aSoleVoterThatRebootsWaitsForTheServersThatItLists() {
    useOneServer();
    List<Box> added = List.of(cluster.newBox(""), cluster.newBox(""));
    added.forEach(box -> cluster.add(a, box));
    SimDisk.Backup alone = a.host.disk().backup();
    added.forEach(Box::start);
    cluster.settle();
    cluster.write(a, 3);
    a.losePower();
    a.host.disk().restore(alone);
    cluster.world.network().isolate(a.host);

    a.start();

    assertWaits();
    cluster.world.network().heal();
    cluster.settle();
  }

  @Test
  void aMovedDiskIsTrustedOnlyOnTheWordThatNoCopyOfItIsLeft() {
    cluster.box("c").losePower();
    a.kill();
    a.host.moveTo(new BootMemory());
    a.start();
    cluster.world.runFor(3000);
    a.losePower();
    a.start();
    cluster.world.runFor(3000);

    assertRefused(cluster.trust(a, a), "--moved");
    assertWaits();
    assertThat(a.view().problems()).anyMatch(text -> text.contains("trust a --moved"));

    assertThat(cluster.trust(a, a, Waiver.MOVED)).isInstanceOf(Answer.Value.class);
    cluster.within(10_000, a.node()::caughtUp);
  }

  @Test
  void aDiskThatHasCaughtUpSinceItsMoveIsTrustedLikeAnyOther() {
    a.kill();
    a.host.moveTo(new BootMemory());
    a.start();
    cluster.settle();
    cluster.world.runFor(500);
    List.of(a, cluster.box("c")).forEach(Box::losePower);
    a.start();
    cluster.world.runFor(3000);

    assertThat(cluster.trust(a, a)).isInstanceOf(Answer.Value.class);

    cluster.within(10_000, a.node()::caughtUp);
  }

  /** The third lacks what they lose. Returns the disk that b should have had. */
  private SimDisk.Backup setBackAAndB(boolean bIsEmpty) {
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    SimDisk.Backup oldOfA = a.host.disk().backup();
    SimDisk.Backup oldOfB = b.host.disk().backup();
    c.kill();
    cluster.world.runFor(3000);
    cluster.write(a, 3);
    List.of(a, b).forEach(Box::kill);
    SimDisk.Backup latest = b.host.disk().backup();
    a.host.disk().restore(oldOfA);
    if (bIsEmpty) {
      b.losePower();
      b.host.disk().wipe();
    } else {
      b.host.disk().restore(oldOfB);
    }
    cluster.boxes().forEach(Box::start);
    return latest;
  }

  private static void setBack(Box box, SimDisk.Backup old) {
    box.kill();
    box.host.disk().restore(old);
    box.start();
  }

  private void useOneServer() {
    useOneServer(1);
  }

  private void useOneServer(long seed) {
    cluster = new SimCluster(seed, List.of(""), 2, 3, Tuning.TINY);
    a = cluster.box("a");
    a.start();
    cluster.settle();
  }

  private void grow() {
    for (Box box : List.of(cluster.newBox(""), cluster.newBox(""))) {
      box.start();
      cluster.add(a, box);
    }
    cluster.settle();
  }

  private void assertWaits() {
    cluster.world.runFor(20_000);
    assertThat(cluster.query(a, 0)).isNotInstanceOf(Answer.Value.class);
    assertThat(cluster.propose(a, 0)).isNotInstanceOf(Answer.Value.class);
    assertThat(a.view().healthy()).isFalse();
  }

  private static void assertRefused(Answer answer, String reason) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Refused.class, refused -> assertThat(refused.reason()).contains(reason));
  }
}
