package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.Host.BootMemory;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;
import squall.replication.wire.CommitPosition;

/** Servers that cannot tell that they have gone back in time are found out by those who can. */
class GoneBackTest {
  private final List<String> stopped = new ArrayList<>();
  private SimCluster cluster = SimCluster.of(3, 2, 3);

  @Test
  void aMachineThatWasRolledBackWithItsMemoryIsFoundOutByACaller() {
    List<CommitPosition> seen = rollBackAWhileCIsAway();

    seen.forEach(box("b").node()::requirePosition);

    assertWaits("b", "a");
    assertThat(box("a").view().healthy()).isFalse();
  }

  @Test
  void aLongerHistoryInTheSameTermsHidesNothing() {
    List<CommitPosition> seen = rollBackAWhileCIsAway();
    cluster.write(box("a"), 30);

    seen.forEach(box("a").node()::requirePosition);

    assertWaits("a", "b");
  }

  /** A note from the rest of that term, had it run before, is then past its end. */
  @Test
  void aLeaderWhoseClockIsSetForwardAddsNothingMoreToItsTerm() {
    cluster = SimCluster.of(1, 1, 1);
    CommitPosition before = positionOfFirst(box("a"));

    box("a").host.jumpWallClock(3_000);
    cluster.write(box("a"), 30);

    assertThat(positionOfFirst(box("a")).getTerm()).isGreaterThan(before.getTerm());
    CommitPosition lost = before.toBuilder().setIndex(before.getIndex() + 3).build();
    box("a").node().requirePosition(lost);
    assertWaits("a");
  }

  /** Two runs of one seed are one cluster, until it is resumed from a snapshot of its memory. */
  @Test
  void aResumedLeaderThatHasGrownPastANoteIsFoundOut() {
    SimCluster lost = SimCluster.of(3, 2, 3);
    lost.propose(lost.box("a"), 0, 777, _ -> {});
    lost.world.runFor(1_000);
    cluster.write(box("a"), 1);
    List<CommitPosition> own = box("a").node().seenPositions();
    cluster.write(box("a"), 30);
    own.forEach(box("a").node()::requirePosition);
    assertServes("a");

    CommitPosition note = positionOfFirst(lost.box("a"));
    assertThat(note.getTermId()).isEqualTo(positionOfFirst(box("a")).getTermId());
    box("a").node().requirePosition(note);

    assertWaits("a", "b");
    bootOn(powerDownAndCopy());
    assertWaits("a", "b");
  }

  @Test
  void aNoteShowsALossAfterHundredsOfTerms() {
    List<CommitPosition> seen = rollBackAWhileCIsAway();
    cluster.write(box("a"), 5);
    while (positionOfFirst(box("a")).getTerm() < 1_000) {
      cluster.leader(0).host.jumpWallClock(3_000);
      cluster.world.runFor(500);
      cluster.write(box("a"), 1);
    }

    seen.forEach(box("a").node()::requirePosition);

    assertWaits("a");
  }

  @Test
  void aServerWithNoCopyRemembersWhatItsOwnCallersSaw() {
    cluster = SimCluster.of(4, 1, 3);
    List<String> voters = box("a").view().partitions().getFirst().voters();
    Box front = cluster.boxes().stream().filter(it -> !voters.contains(it.name)).findAny().get();
    List<SimDisk.Backup> old = voters.stream().map(it -> box(it).host.disk().backup()).toList();
    cluster.write(front, 3);

    voters.forEach(name -> box(name).losePower());
    voters.forEach(name -> box(name).host.disk().restore(old.get(voters.indexOf(name))));
    forgetHistory();
    start(voters.toArray(String[]::new));

    assertThat(cluster.query(front, 0).toString()).contains("gone back in time");
  }

  @Test
  void whatWasFoundOutlastsRestarts() {
    rollBackAWhileCIsAway().forEach(box("a").node()::requirePosition);
    assertWaits("a");

    cluster.running().forEach(Box::kill);
    start("a", "b");

    assertWaits("a", "b");
  }

  @Test
  void acceptingTheLossCoversEveryPartitionAndLocksNoCallerOut() {
    List<CommitPosition> seen = rollBackAWhileCIsAway();
    Box a = box("a");
    seen.stream().filter(it -> it.getGroup() == 0).forEach(a.node()::requirePosition);
    assertWaits("a");

    assertThat(cluster.trust(a, a)).isInstanceOf(Answer.Refused.class);
    acceptLoss(a);

    seen.forEach(a.node()::requirePosition);
    cluster.write(a, 3);
    assertThat(cluster.audits).allMatch(Audit::knowsOfLoss);
  }

  @Test
  void aLossCanBeAcceptedBeforeAnyCallerShowsIt() {
    List<CommitPosition> seen = rollBackAWhileCIsAway();
    Box a = box("a");

    acceptLoss(a);

    seen.forEach(a.node()::requirePosition);
    cluster.write(a, 3);
    assertThat(cluster.audits).allMatch(Audit::knowsOfLoss);
  }

  @Test
  void theServerThatHasTheLostWorkProvesTheLossAndStopsOnlyOnceThatIsAccepted() {
    rollBackAWhileCIsAway();
    forgetHistory();
    start("c");
    assertWaits("a", "b");
    assertThat(stopped).isEmpty();

    acceptLoss(box("a"));

    assertThat(stopped).containsExactly("c");
    cluster.write(box("a"), 3);
  }

  @Test
  void theClusterCanGoOnFromTheServerThatHasTheLostWork() {
    List<CommitPosition> seen = rollBackAWhileCIsAway();
    forgetHistory();
    start("c");
    Box c = box("c");

    cluster.others(c).forEach(Box::losePower);
    cluster.world.runFor(5_000);
    for (Box old : cluster.others(c)) {
      assertThat(cluster.remove(c, old, true)).isInstanceOf(Answer.Value.class);
    }
    cluster.world.runFor(10_000);

    seen.forEach(c.node()::requirePosition);
    cluster.write(c, 1);
    assertThat(c.ledger(0).head().count()).as("before, in and after the lost time").isEqualTo(5);
  }

  @Test
  void aCopyFromBeforeTheClusterGrewIsFoundOutByACaller() {
    bootACopyFromBeforeGrowth();

    box("b").node().seenPositions().forEach(box("a").node()::requirePosition);

    assertWaits("a");
  }

  @Test
  void neitherSuchACopyNorItsCallersStopTheRealCluster() {
    bootACopyFromBeforeGrowth();
    cluster.write(box("a"), 30);
    for (int i = 0; i < 30; i++) {
      changeSetting(box("a"), "key " + i);
    }
    forgetHistory();

    box("a").node().seenPositions().forEach(box("b").node()::requirePosition);
    cluster.write(box("b"), 3);
    cluster.world.network().heal();
    cluster.world.runFor(10_000);

    assertThat(stopped).containsExactly("a");
    cluster.write(box("b"), 3);
  }

  /** None of them has heard of the present servers, so to them it is a power cut like any other. */
  @Test
  void formerServersThatReviveTheirClusterAreFoundOutAndStop() {
    Box a = box("a");
    SimDisk.Backup old = box("b").host.disk().backup();
    a.losePower();
    for (int i = 0; i < 3; i++) {
      add(box("b"), cluster.newBox(""));
    }
    cluster.remove(box("d"), box("b"), false);
    cluster.remove(box("d"), box("c"), false);
    cluster.world.runFor(60_000);
    cluster.write(box("d"), 3);
    List<CommitPosition> seen = box("d").node().seenPositions();
    cluster.running().forEach(Box::losePower);
    box("b").host.disk().restore(old);
    box("c").host.disk().wipe();
    forgetHistory();
    start("a", "b", "c");
    cluster.write(a, 1);

    seen.forEach(a.node()::requirePosition);
    assertWaits("a");

    forgetHistory();
    start("d", "e", "f");
    assertThat(stopped).contains("a").doesNotContain("d", "e", "f");
  }

  @Test
  void aServerThatJoinedAfterTheOldDisksWereCopiedProvesTheirLoss() {
    List<Box> founders = cluster.boxes();
    founders.forEach(Box::losePower);
    List<SimDisk.Backup> old = founders.stream().map(box -> box.host.disk().backup()).toList();
    start("a", "b", "c");
    Box a = box("a");
    Box d = cluster.newBox("");
    add(a, d);
    cluster.remove(a, box("c"), false);
    cluster.world.runFor(30_000);
    cluster.write(a, 3);
    cluster.running().forEach(Box::losePower);
    forgetHistory();
    founders.forEach(box -> box.host.disk().restore(old.get(founders.indexOf(box))));
    start("a", "b", "c");
    cluster.write(a, 15);

    forgetHistory();
    start("d");
    assertWaits("a", "b");
    acceptLoss(a);

    assertThat(stopped).containsExactly("d");
    cluster.write(a, 3);
  }

  @Test
  void aRebootedDiskBesideALostServerAndALaggingOneMarksALoss() {
    Box b = box("b");
    SimDisk.Backup old = b.host.disk().backup();
    cluster.world.network().isolate(box("c").host);
    cluster.world.runFor(5_000);
    cluster.write(b, 3);
    List.of(box("a"), b).forEach(Box::losePower);
    b.host.disk().restore(old);
    cluster.world.network().heal();
    forgetHistory();
    start("b");

    assertThat(cluster.remove(b, box("a"), true)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(10_000);

    cluster.write(b, 1);
    assertThat(cluster.audits).allMatch(Audit::knowsOfLoss);
  }

  @Test
  void oneDiskOfAHistoryThatTookNoCommandStopsNoMajority() {
    bootBOnACopyThatRanElsewhere(0);

    assertServes("c");
    cluster.settle();
    assertThat(stopped).isEmpty();
    assertThat(cluster.audits).noneMatch(Audit::knowsOfLoss);
  }

  /** Its proof names an entry of the true history, and says that its own log has another there. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void norDoesOneThatWasFoundOutAfterItsUpkeepHadPassedTheNote(long seed) {
    cluster = new SimCluster(seed, List.of("", "", ""), 4, 3, Tuning.DEFAULT);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    Box a = box("a");
    List.of(a, box("b")).forEach(Box::kill);
    SimDisk.Backup old = a.host.disk().backup();
    BootMemory memory = a.host.copyBootMemory();
    start("a");
    cluster.write(a, 3);
    List<CommitPosition> seen = a.node().seenPositions();
    cluster.running().forEach(Box::kill);
    SimDisk.Backup latest = a.host.disk().backup();
    a.host.disk().restore(old);
    var _ = a.host.moveTo(memory);
    forgetHistory();
    start("a", "b");
    for (int entry = 0; entry < 40; entry++) {
      int partition = entry % cluster.audits.size();
      cluster.<Answer>await(
          done -> cluster.propose(a, partition, HashChainMachine.UPKEEP_BYTES, done));
    }
    for (int restart = 0; restart < 3; restart++) {
      cluster.running().forEach(Box::kill);
      start("a", "b");
    }
    seen.forEach(a.node()::requirePosition);
    assertWaits("a", "b");
    for (int partition = 0; partition < cluster.audits.size(); partition++) {
      assertThat(cluster.query(a, partition)).isInstanceOf(Answer.Refused.class);
      cluster.world.runFor(1_000);
    }

    a.losePower();
    box("b").kill();
    a.host.disk().restore(latest);
    cluster.world.network().isolate(box("b").host);
    start("b");
    forgetHistory();
    start("a", "c");
    cluster.world.network().heal();
    cluster.world.runFor(30_000);

    assertServes("c");
    cluster.settle();
  }

  /** Each server that comes or goes makes the old disks move their leaders again. */
  @Test
  void theirUpkeepOfTheDirectoryUndoesNoSettingOfTheTrueHistory() {
    List<SimDisk.Backup> old = powerDownAndCopy();
    start("a", "b", "c");
    changeSetting(box("a"), "revoked");
    List<SimDisk.Backup> latest = powerDownAndCopy();
    forgetHistory();
    bootOn(old);
    comeAndGo("c", 4);
    List<SimDisk.Backup> rehearsed = powerDownAndCopy();
    forgetHistory();
    bootOn(latest);
    cluster.settle();

    box("b").losePower();
    box("b").host.disk().restore(rehearsed.get(1));
    forgetHistory();
    start("b");
    cluster.world.runFor(30_000);

    cluster.boxes().forEach(it -> assertThat(it.node().settings()).containsKey("revoked"));
    cluster.settle();
  }

  /** Then the two histories may give one version to directories that have other leaders. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theLeadersComeToRestThoughBothHistoriesMovedThem(int restarts) {
    cluster = SimCluster.of(3, 6, 3);
    List<SimDisk.Backup> old = powerDownAndCopy();
    start("a", "b", "c");
    comeAndGo("c", 1);
    box("c").kill();
    cluster.world.runFor(5_000);
    SimDisk.Backup rehearsed = powerDownAndCopy().get(1);
    bootOn(old);
    comeAndGo("a", restarts);

    box("b").losePower();
    box("b").host.disk().restore(rehearsed);
    forgetHistory();
    start("b");
    cluster.world.runFor(30_000);

    cluster.settle();
  }

  private void comeAndGo(String server, int times) {
    for (int time = 0; time < times; time++) {
      box(server).kill();
      cluster.world.runFor(5_000);
      start(server);
      cluster.world.runFor(5_000);
    }
  }

  @Test
  void oneWhoseHistoryTookACommandKeepsItAndTheStatusNamesTheSides() {
    bootBOnACopyThatRanElsewhere(1);

    assertWaits("a", "c");
    assertThat(box("c").view().problems()).anyMatch(it -> it.contains("has parted from"));
    cluster.world.runFor(60_000);
    assertThat(box("b").node().counters().snapshotsInstalled())
        .as("only the directory")
        .isLessThan(2);
  }

  @Test
  void aCallerWhoOnlyReadFromCopiesStopsNothing() {
    List<SimDisk.Backup> real = powerDownAndCopy();
    start("a", "b", "c");
    assertServes("a");
    List<CommitPosition> seen = box("a").node().seenPositions();
    powerDownAndCopy();
    bootOn(real);

    seen.forEach(box("a").node()::requirePosition);

    assertServes("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void theLatestDisksEndTheWaitWithNoReboot(int moreLost) {
    bootOn(findOutOldDisks(moreLost, 0).latest());

    assertServes("a");
    cluster.settle();
    assertThat(cluster.audits).noneMatch(Audit::knowsOfLoss);
  }

  /** Every server's boot memory must be ready by the time that any status gives this advice. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void evenIfTheOldOnesAreStoppedAsSoonAsTheStatusSaysSo(String asked) {
    Disks disks = showOldDisksANote(0, 0);
    assertThat(cluster.query(box("a"), 0).toString()).contains("gone back in time");
    for (int ms = 0; !box(asked).view().problems().toString().contains("acknowledged work"); ms++) {
      assertThat(ms).isLessThan(1_000);
      cluster.world.runFor(1);
    }
    cluster.running().forEach(Box::kill);

    bootOn(disks.latest());

    assertServes("a");
  }

  /** No refusal may name the loss before the servers have noted it in their boot memory. */
  @Test
  void evenIfTheOldOnesAreStoppedAtTheirFirstRefusal() {
    Disks disks = showOldDisksANote(0, 0);
    assertThat(cluster.query(box("a"), 0).toString()).contains("gone back in time");
    cluster.running().forEach(Box::kill);

    bootOn(disks.latest());

    assertServes("a");
  }

  @Test
  void butNotIfTheOldOnesAcknowledgedWorkMeanwhile() {
    bootOn(findOutOldDisks(0, 1).latest());

    assertThat(cluster.query(box("a"), 0)).isNotInstanceOf(Answer.Value.class);
    assertThat(box("a").view().problems()).anyMatch(it -> it.contains("--accept-loss"));
  }

  @Test
  void norDoTheOldOnesIfTheyArePutBackAgain() {
    bootOn(findOutOldDisks(0, 0).old());

    assertWaits("a");
  }

  private static CommitPosition positionOfFirst(Box box) {
    return box.node().seenPositions().stream()
        .filter(it -> it.getGroup() == 0)
        .findAny()
        .orElseThrow();
  }

  private record Disks(List<SimDisk.Backup> old, List<SimDisk.Backup> latest) {}

  /**
   * Partition 0 loses a command, and each this many more. The old disks get further than the
   * latest, and are then killed.
   */
  private Disks findOutOldDisks(int moreLost, int commandsOnOld) {
    Disks disks = showOldDisksANote(moreLost, commandsOnOld);
    assertWaits("a");
    cluster.running().forEach(Box::kill);
    return disks;
  }

  private Disks showOldDisksANote(int moreLost, int commandsOnOld) {
    List<SimDisk.Backup> old = powerDownAndCopy();
    start("a", "b", "c");
    assertThat(cluster.propose(box("a"), 0)).isInstanceOf(Answer.Value.class);
    cluster.write(box("a"), moreLost);
    List<CommitPosition> seen = box("a").node().seenPositions();
    List<SimDisk.Backup> latest = powerDownAndCopy();
    bootOn(old);
    cluster.running().forEach(Box::kill);
    start("a", "b", "c");
    cluster.write(box("a"), commandsOnOld);
    seen.forEach(box("a").node()::requirePosition);
    return new Disks(old, latest);
  }

  private void bootBOnACopyThatRanElsewhere(int commandsThere) {
    List<SimDisk.Backup> real = powerDownAndCopy();
    start("a", "b", "c");
    cluster.write(box("a"), commandsThere);
    SimDisk.Backup rehearsed = powerDownAndCopy().get(1);
    bootOn(real);
    cluster.write(box("a"), 3);

    box("b").losePower();
    box("b").host.disk().restore(rehearsed);
    forgetHistory();
    start("b");
  }

  private List<SimDisk.Backup> powerDownAndCopy() {
    cluster.running().forEach(Box::losePower);
    return cluster.boxes().stream().map(box -> box.host.disk().backup()).toList();
  }

  private void bootOn(List<SimDisk.Backup> disks) {
    for (int i = 0; i < disks.size(); i++) {
      cluster.boxes().get(i).host.disk().restore(disks.get(i));
    }
    forgetHistory();
    start("a", "b", "c");
  }

  private void assertServes(String server) {
    for (int partition = 0; partition < cluster.audits.size(); partition++) {
      assertThat(cluster.query(box(server), partition)).isInstanceOf(Answer.Value.class);
    }
  }

  /** Returns what a caller saw meanwhile. */
  private List<CommitPosition> rollBackAWhileCIsAway() {
    Box a = box("a");
    List.of(a, box("b")).forEach(Box::kill);
    SimDisk.Backup disk = a.host.disk().backup();
    BootMemory memory = a.host.copyBootMemory();
    start("a");
    cluster.write(a, 3);
    List<CommitPosition> seen = a.node().seenPositions();
    cluster.running().forEach(Box::kill);
    a.host.disk().restore(disk);
    var _ = a.host.moveTo(memory);
    forgetHistory();
    start("a", "b");
    return seen;
  }

  private void bootACopyFromBeforeGrowth() {
    cluster = SimCluster.of(1, 1, 3);
    Box a = box("a");
    SimDisk.Backup alone = a.host.disk().backup();
    add(a, cluster.newBox(""));
    add(a, cluster.newBox(""));
    cluster.settle();
    cluster.write(box("b"), 3);
    a.losePower();
    cluster.world.runFor(5_000);
    a.host.disk().restore(alone);
    cluster.world.network().isolate(a.host);
    forgetHistory();
    start("a");
  }

  private void assertWaits(String... servers) {
    for (String name : servers) {
      assertThat(cluster.query(box(name), 0).toString()).contains("Refused", "gone back in time");
      assertThat(cluster.propose(box(name), 0)).isInstanceOf(Answer.Refused.class);
      cluster.world.runFor(1_000);
      assertThat(box(name).view().problems())
          .anyMatch(it -> it.contains("squall cluster trust " + name + " --accept-loss"));
    }
  }

  private void acceptLoss(Box box) {
    forgetHistory();
    assertThat(cluster.trust(box, box, Waiver.LOSS)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(10_000);
  }

  /** The audits follow one history, and another is about to run. */
  private void forgetHistory() {
    cluster.audits.forEach(Audit::forgiveLoss);
    cluster.audits.forEach(Audit::forgetTerms);
    cluster.world.onHalt(
        halt -> {
          assertThat(halt.reason()).contains("Keep this server's data folder");
          stopped.add(halt.host().address());
        });
  }

  private void changeSetting(Box via, String key) {
    Answer answer =
        cluster.await(
            done ->
                via.node()
                    .changeSetting(
                        key, null, ByteString.EMPTY, Receipt.NONE, cluster.clients, done));
    assertThat(answer).isInstanceOf(Answer.Value.class);
  }

  private void add(Box via, Box box) {
    start(box.name);
    assertThat(cluster.add(via, box)).isInstanceOf(Answer.Value.class);
  }

  private void start(String... names) {
    List.of(names).forEach(name -> box(name).start());
    cluster.world.runFor(10_000);
  }

  private Box box(String name) {
    return cluster.box(name);
  }
}
