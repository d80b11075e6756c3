package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.KeyValueStore;
import squall.platform.sim.SimDisk;
import squall.platform.sim.World;
import squall.replication.SimCluster.Box;
import squall.replication.store.StoreKeys;

class DiskTest {
  private static final long ROOMY = 1L << 40;

  private final SimCluster cluster = SimCluster.of(3, 3, 3);
  private final Box a = cluster.box("a");
  private final Box b = cluster.box("b");
  private final SimDisk disk = b.host.disk();

  @Test
  void aBitFlippedMidLogIsSetAsideAndRebuiltBeforeTheReplicaLeads() {
    cluster.write(a, 30);
    b.kill();
    String segment = b.segments().getFirst();
    disk.flipBit(segment, disk.size(segment) / 2);

    b.start();

    assertThat(disk.fileNames()).contains("damaged-" + segment);
    assertThat(cluster.settle().servers()).allMatch(server -> server.leaders() == 1);
    assertThat(b.node().counters().snapshotsInstalled()).isEqualTo(4);
    assertThat(disk.fileNames()).noneMatch(name -> name.startsWith("damaged-"));
  }

  @Test
  void aZeroedBlockBeforeGoodRecordsIsRepairedFromPeersAndNeverTrimmed() {
    cluster.write(a, 30);
    b.kill();
    String segment = b.segments().getFirst();
    disk.zero(segment, disk.size(segment) / 4, 512);

    b.start();

    assertThat(disk.fileNames()).contains("damaged-" + segment);
    cluster.settle();
    assertThat(b.node().counters().snapshotsInstalled()).isEqualTo(4);
  }

  @Test
  void aWipedDiskIsRebuiltFromPeersThatKeepWhatTheyHave() {
    cluster.write(a, 100);

    b.restartEmpty();

    cluster.settle();
    assertThat(b.node().counters().snapshotsInstalled()).isEqualTo(4);
    assertThat(cluster.others(b)).allMatch(box -> box.node().counters().snapshotsInstalled() == 0);
  }

  @Test
  void aDamagedReplicaStaysOutOfElectionsWhileTheOnlyWholeCopyIsAway() {
    Box c = cluster.box("c");
    cluster.world.network().isolate(c.host);
    cluster.world.runFor(2000);
    cluster.write(a, 30);
    a.losePower();
    b.kill();
    String segment = b.segments().getFirst();
    disk.flipBit(segment, disk.size(segment) / 2);

    b.start();
    cluster.world.network().heal();
    cluster.world.runFor(30_000);

    assertThat(List.of(b, c)).allMatch(box -> box.node().counters().leaders() == 0);
    assertThat(cluster.query(b, 0)).isNotInstanceOf(Answer.Value.class);
    a.start();
    cluster.settle();
  }

  @Test
  void aZeroedTailIsTrimmedAndFetchedAgainFromTheLog() {
    cluster.write(a, 1);
    cluster.world.runFor(50);
    b.kill();
    String segment = b.segments().getLast();
    disk.zero(segment, disk.size(segment) - 20, 20);

    b.start();

    cluster.settle();
    assertThat(b.node().counters().snapshotsInstalled()).isZero();
  }

  @Test
  void aDamagedSavedStateIsRebuiltFromPeers() {
    cluster.write(a, 100);
    cluster.world.runFor(6000);
    b.kill();
    assertThat(disk.damageStoredValue()).isTrue();

    b.start();

    cluster.settle();
    assertThat(b.node().counters().snapshotsInstalled()).isEqualTo(4);
  }

  @Test
  void damageFoundWhileRunningStopsTheServerAndItsNextStartRebuildsIt() {
    List<World.Halt> halts = new ArrayList<>();
    cluster.world.onHalt(halts::add);
    cluster.write(a, 20);
    b.segments().forEach(name -> disk.zero(name, 0, (int) disk.size(name)));

    cluster.world.runFor(10_000);

    assertThat(halts).singleElement().satisfies(h -> assertThat(h.reason()).contains("is damaged"));
    b.start();
    cluster.settle();
  }

  @Test
  void nothingIsAnsweredBeforeAMajorityHasSyncedIt() {
    for (int servers : List.of(1, 3)) {
      var stalled = SimCluster.of(servers, 1, 3);
      Box leader = stalled.leader(0);
      leader.host.disk().setStalled(true);
      stalled.others(leader).stream().limit(1).forEach(box -> box.host.disk().setStalled(true));

      assertThat(stalled.propose(leader, 0)).isInstanceOf(Answer.Unknown.class);
    }
  }

  @Test
  void aSoleServerRestsWhileItWaitsForItsDisk() {
    var alone = SimCluster.of(1, 1, 3);
    alone.box("a").host.disk().setStalled(true);
    alone.propose(alone.box("a"), 0, 10, _ -> {});
    long before = alone.world.steps();
    alone.world.runFor(500);

    assertThat(alone.world.steps() - before).isLessThan(1_000);
  }

  @Test
  void theOnlyCopyIsNeverSetAside() {
    var alone = SimCluster.of(1, 1, 3);
    Box only = alone.box("a");
    alone.write(only, 5);
    only.kill();
    only.host.disk().flipBit(only.segments().getFirst(), 60);
    List<String> files = only.host.disk().fileNames();

    only.start();

    assertThatThrownBy(() -> alone.world.runFor(1))
        .hasMessageContaining("No other server has a copy");
    assertThat(only.host.disk().fileNames()).isEqualTo(files);
  }

  @Test
  void anotherServersDiskIsRefusedByName() {
    b.kill();
    disk.restore(a.host.disk().backup());

    b.start();

    assertThatThrownBy(() -> cluster.world.runFor(1))
        .hasMessageContaining("belongs to server a of cluster test");
  }

  @Test
  void aFullDiskHoldsNobodyElseUpAndAllRecoverWhenThereIsRoom() {
    disk.setCapacity(disk.usedBytes());
    cluster.propose(a, 0);
    cluster.world.runFor(1000);
    assertThat(b.node().diskFull()).isTrue();
    assertThat(a.view().healthy()).isFalse();
    cluster.write(b, 10);

    cluster.boxes().forEach(box -> box.host.disk().setCapacity(0));
    cluster.audits.forEach(audit -> cluster.propose(a, cluster.audits.indexOf(audit)));
    assertThat(cluster.propose(a, 0))
        .isInstanceOfSatisfying(
            Answer.Refused.class, r -> assertThat(r.reason()).endsWith("is full."));
    assertThat(cluster.query(a, 0)).isInstanceOf(Answer.Value.class);
    assertThat(a.view().problems()).anyMatch(text -> text.contains("disk of server b is full"));

    b.kill();
    b.start();
    cluster.boxes().forEach(box -> box.host.disk().setCapacity(ROOMY));
    cluster.world.runFor(1000);
    cluster.settle();
    assertThat(cluster.boxes()).noneMatch(box -> box.node().diskFull());
  }

  @Test
  void aLeaderWhoseDiskStallsHoldsNoCallUpAndHandsOver() {
    SteadyLoad load = new SteadyLoad(cluster, cluster.boxes(), 3);
    disk.setStalled(true);

    cluster.world.runFor(5000);
    load.stop();

    assertThat(load.failures).isEmpty();
    assertThat(load.slowestMs).isLessThan(100);
    assertThat(b.node().counters().leaders()).isZero();
    disk.setStalled(false);
    cluster.settle();
  }

  @Test
  void anIdleServerWhoseStoreHangsHandsOverAndIsNamed() {
    cluster.write(a, 20);
    b.host.disk().setHungLoop("store");

    cluster.world.runFor(25_000);

    assertThat(b.node().counters().leaders()).isZero();
    assertThat(a.view().healthy()).isFalse();
    assertThat(a.view().problems())
        .singleElement()
        .asString()
        .contains("server b", "has not ended");
    b.host.disk().setHungLoop(null);
    cluster.settle();
  }

  @Test
  void aFailingDiskIsNotCalledFull() {
    disk.setFailsSyncs(true);
    cluster.propose(a, 0);

    cluster.world.runFor(5000);

    assertThat(a.view().problems())
        .singleElement()
        .asString()
        .contains("server b", "Input/output error")
        .doesNotContain("full");
    assertThat(b.node().counters().leaders()).isZero();
    disk.setFailsSyncs(false);
    cluster.settle();
  }

  @Test
  void aServerWhoseReplicasHangRefusesCallsAndIsNamed() {
    disk.setHungLoop("replicas-0");

    cluster.world.runFor(8000);

    assertThat(cluster.propose(b, 0)).isInstanceOf(Answer.Refused.class);
    assertThat(a.view().problems()).singleElement().asString().contains("server b", "hang");
    cluster.write(a, 1);
    disk.setHungLoop(null);
    cluster.settle();
  }

  @Test
  void callsThatCameJustAsItsReplicasHungAreAnsweredToo() {
    disk.setHungLoop("replicas-0");
    cluster.world.runFor(1000);
    List<Answer> answers = new ArrayList<>();

    cluster.propose(b, 0, 100, answers::add);
    cluster.query(b, 0, answers::add);
    cluster.world.runFor(6000);

    assertThat(answers).hasSize(2).allMatch(Answer.Unknown.class::isInstance);
    disk.setHungLoop(null);
    cluster.settle();
    assertThat(answers).hasSize(2);
  }

  @Test
  void aFollowerWithAFullDiskIsSentOneWindowHoweverOftenTheLeaderTrims() {
    var busy = SimCluster.of(3, 1, 3, Tuning.TINY.withLog(1000, 1 << 30));
    Box leader = busy.leader(0);
    Box full = busy.others(leader).getFirst();
    Wires wires = new Wires(busy.world);
    full.host.disk().setCapacity(0);

    long sent = 0;
    for (int i = 0; i < 400; i++) {
      busy.<Answer>await(done -> busy.propose(leader, 0, 200_000, done));
      busy.world.runFor(50);
      sent +=
          wires.seen.stream()
              .filter(each -> each.to(full) && each.message().hasAppend())
              .mapToLong(each -> each.message().getSerializedSize())
              .sum();
      wires.seen.clear();
    }

    assertThat(sent).isLessThan(25 << 20);
    full.host.disk().setCapacity(ROOMY);
    busy.settle();
  }

  @Test
  void aFollowerThatCannotWriteTakesNoMoreHoweverOftenItIsSentAnew() {
    var lossy = SimCluster.of(3, 1, 3, Tuning.DEFAULT);
    Box leader = lossy.leader(0);
    Box full = lossy.others(leader).getFirst();
    Wires wires = new Wires(lossy.world);
    wires.block(
        sent ->
            sent.to(full)
                && sent.message().hasAppend()
                && (sent.message().getAppend().getPreviousIndex()
                            + sent.message().getAppend().getAttempt())
                        % 7
                    == 0);
    full.host.disk().setCapacity(0);

    long taken = 0;
    for (int i = 0; i < 100; i++) {
      lossy.<Answer>await(done -> lossy.propose(leader, 0, 1 << 20, done));
      lossy.world.runFor(200);
      for (Wires.Sent sent : wires.seen) {
        taken = Math.max(taken, sent.message().getReject().getLastIndex());
      }
      wires.seen.clear();
    }

    assertThat(taken).isBetween(50L, 75L);
    wires.open();
    full.host.disk().setCapacity(ROOMY);
    lossy.settle();
  }

  @Test
  void aRestartReplaysLittleHoweverManyEntriesTheLogKeeps() throws IOException {
    var alone = SimCluster.of(1, 1, 3, Tuning.DEFAULT);
    Box only = alone.box("a");
    for (int i = 0; i < 700; i++) {
      for (int j = 0; j < 100; j++) {
        alone.propose(only, 0, 8, _ -> {});
      }
      alone.world.runFor(50);
    }
    long applied = only.ledger(0).head().count();
    only.kill();

    try (KeyValueStore store = only.host.start().openStore()) {
      assertThat(applied).isGreaterThan(70_000);
      assertThat(applied - StoreKeys.readSaved(store, 0).getIndex()).isLessThan(45_000);
    }
  }

  @Test
  void aBusyReplicaSavesNoMoreOftenThanItsSavesAreFlushed() {
    var alone = SimCluster.of(1, 1, 3, Tuning.DEFAULT);
    Box only = alone.box("a");
    long savesBefore = only.node().counters().saves();
    for (int i = 0; i < 400; i++) {
      for (int j = 0; j < 100; j++) {
        alone.propose(only, 0, 8, _ -> {});
      }
      alone.world.runFor(10);
    }

    assertThat(only.ledger(0).head().count()).isGreaterThan(35_000);
    assertThat(only.node().counters().saves() - savesBefore).isEqualTo(1);
  }

  @Test
  void aStalledLeaderResignsIfItCannotMakeTheSnapshotThatItsMajorityNeeds() {
    Box leader = cluster.leader(0);
    Box emptied = cluster.others(leader).getFirst();
    emptied.losePower();
    leader.host.disk().setStalled(true);
    cluster.propose(leader, 0, 100, _ -> {});
    emptied.restartEmpty();

    cluster.world.runFor(6000);

    cluster.write(emptied, 1);
  }

  @Test
  void disksSlowerThanAnyTimeoutStillElectAndCommit() {
    cluster.boxes().forEach(box -> box.host.disk().setLatency(400, 1200));
    b.losePower();

    cluster.within(30_000, () -> cluster.propose(a, 1) instanceof Answer.Value);
    cluster.within(30_000, () -> a.node().counters().leaderless() == 0);
  }

  @Test
  void theLogLevelsOffEvenBesideAGroupThatCannotCommit() {
    Wires wires = new Wires(cluster.world);
    wires.block(sent -> sent.message().hasAck());
    Box stuck = cluster.leader(0);
    assertThat(cluster.propose(stuck, 0)).isInstanceOf(Answer.Unknown.class);

    long largest = 0;
    for (int i = 0; i < 4000; i++) {
      cluster.<Answer>await(done -> cluster.propose(a, 1, 2000, done));
      largest = Math.max(largest, stuck.node().counters().logBytes());
    }

    assertThat(stuck.node().counters().logBytesWritten()).isGreaterThan(8_000_000);
    assertThat(largest).isLessThan(Tuning.TINY.logCapBytes() * 5 / 4);
    cluster.boxes().forEach(Box::losePower);
    wires.open();
    cluster.boxes().forEach(Box::start);
    cluster.settle();
  }

  @Test
  void theLogKeepsToItsCapHoweverLongItsEntriesMayStay() {
    Tuning forADay = Tuning.TINY.withLog(86_400_000, 1 << 20);
    var patient = SimCluster.of(3, 1, 3, forADay);
    Box leader = patient.leader(0);

    for (int i = 0; i < 2000; i++) {
      patient.<Answer>await(done -> patient.propose(leader, 0, 2000, done));
      assertThat(leader.node().counters().logBytes()).isLessThan(forADay.logCapBytes() * 5 / 4);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 21_000, 22_000, 23_000, 24_000, 25_000})
  void aServerThatIsAwayForLessThanEntriesAreKeptNeedsNoSnapshot(int beforeMs) {
    var busy = SimCluster.of(3, 1, 3, Tuning.TINY.withLog(10_000, 4 << 20));
    Box leader = busy.leader(0);
    Box away = busy.others(leader).getFirst();
    writeSteadily(busy, leader, beforeMs);

    away.losePower();
    writeSteadily(busy, leader, 9_000);
    away.start();
    writeSteadily(busy, leader, 5_000);

    assertThat(away.node().caughtUp()).isTrue();
    assertThat(away.node().counters().snapshotsInstalled()).isZero();
  }

  private static void writeSteadily(SimCluster on, Box through, int forMs) {
    for (int ms = 0; ms < forMs; ms += 20) {
      on.propose(through, 0, 2000, _ -> {});
      on.world.runFor(20);
    }
  }

  @Test
  void theLogUsesMuchOfASmallDiskAndMakesWayWhenRoomShrinks() {
    var small = SimCluster.of(3, 1, 3, Tuning.TINY.withLog(86_400_000, 1 << 30));
    Box leader = small.leader(0);

    for (long capacity : new long[] {8 << 20, 6 << 20}) {
      leader.host.disk().setCapacity(capacity);
      long largest = 0;
      for (int i = 0; i < 2000; i++) {
        Answer answer = small.await(done -> small.propose(leader, 0, 2000, done));
        assertThat(answer).isInstanceOf(Answer.Value.class);
        assertThat(leader.node().diskFull()).isFalse();
        largest = Math.max(largest, leader.node().counters().logBytes());
      }
      assertThat(largest).isBetween(capacity / 3, capacity * 3 / 4);
    }
  }

  /** The ledger keeps 64 to 96 commands. At 300 bytes each, they take 7 to 16 s to send. */
  @Test
  void aSnapshotSlowerThanTheLogIsKeptStillArrivesOnce() {
    var slow = SimCluster.of(3, 1, 3, new Tuning(12_000, 1000, 8 << 10, 1 << 20, 4 << 10, 2000));
    Box leader = slow.leader(0);
    Box emptied = slow.others(leader).getFirst();
    Runnable write =
        () -> {
          slow.propose(leader, 0, 300, _ -> {});
          slow.world.runFor(15);
        };
    IntStream.range(0, 200).forEach(_ -> write.run());

    emptied.restartEmpty();
    long beganMs = slow.world.nowMs();
    do {
      write.run();
    } while (!emptied.node().caughtUp() && slow.world.nowMs() - beganMs <= 30_000);

    assertThat(slow.world.nowMs() - beganMs).isBetween(5001L, 30_000L);
    assertThat(emptied.node().counters().snapshotsInstalled()).isEqualTo(2);
    slow.settle();
  }
}
