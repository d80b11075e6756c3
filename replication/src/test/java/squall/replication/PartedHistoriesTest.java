package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.SimDisk;
import squall.platform.sim.World;
import squall.replication.SimCluster.Box;
import squall.replication.wire.CommitPosition;

/**
 * Old disks are trusted while the only current copy is away. Leaders can tell, and that copy never
 * passes for one of the new history.
 */
class PartedHistoriesTest {
  private final SimCluster cluster = SimCluster.of(3, 1, 3);
  private final Box a = cluster.leader(0);
  private final Box b = cluster.others(a).getFirst();
  private final Box current = cluster.others(a).getLast();
  private final SimDisk.Backup oldOfA = a.host.disk().backup();
  private final SimDisk.Backup oldOfB = b.host.disk().backup();
  private final List<World.Halt> halts = new ArrayList<>();

  @BeforeEach
  void watchHalts() {
    cluster.world.onHalt(halts::add);
  }

  @Test
  void aCopyThatHasTrimmedItsLogBeyondTheLeadersEndAcknowledgesNothing() {
    for (int i = 0; i < 10; i++) {
      cluster.write(a, 50);
      cluster.world.runFor(2_000);
    }
    trustOldDisks();
    cluster.write(a, 3);

    assertOnlyTheCurrentCopyStops();
  }

  /** Without a skip, the new history would have the lost one's term at every index. */
  @Test
  void aCopyWhoseHistoryHadOneMoreElectionIsNotTakenToMatch() {
    cluster.boxes().forEach(Box::losePower);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    cluster.write(a, 3);
    trustOldDisks();
    cluster.write(a, 10);

    assertOnlyTheCurrentCopyStops();
  }

  /** The old disk has ended its poll, so the trust only lowers its floor. */
  @Test
  void aLeaderKnowsOfATrustThatCameWhileAnOldDiskCaughtUp() {
    Wires wires = new Wires(cluster.world);
    wires.block(sent -> sent.message().hasAppend() && sent.to(current));
    cluster.write(a, 3);
    wires.block(sent -> sent.message().hasAppend());
    b.losePower();
    b.host.disk().restore(oldOfB);
    b.start();
    cluster.world.runFor(500);
    a.losePower();
    wires.open();
    cluster.audits.forEach(Audit::forgiveLoss);
    cluster.world.runFor(5_000);
    assertThat(cluster.leaders(0)).isEmpty();

    assertThat(cluster.trust(b, b)).isInstanceOf(Answer.Value.class);

    cluster.write(cluster.leader(0), 1);
    assertThat(cluster.audits.getFirst().knowsOfTrust()).isTrue();
    assertThat(cluster.audits.getFirst().knowsOfLoss()).isFalse();
  }

  /** Both histories skip terms, and either may end up with the higher. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void onlyTheAbsentServerStopsThoughItsHistoryHadATrustToo(long seed) {
    SimCluster twice = new SimCluster(seed, List.of("", "", ""), 1, 3, Tuning.TINY);
    twice.world.onHalt(halts::add);
    twice.boxes().forEach(Box::start);
    twice.settle();
    Box restored = twice.box("b");
    SimDisk.Backup old = restored.host.disk().backup();
    twice.world.network().isolate(twice.box("a").host);
    restored.losePower();
    startTrustAndWrite(twice, restored);
    List<CommitPosition> overruled = restored.node().seenPositions();

    restored.losePower();
    restored.host.disk().restore(old);
    twice.world.network().heal();
    twice.world.network().isolate(twice.box("c").host);
    twice.audits.forEach(Audit::forgiveLoss);
    startTrustAndWrite(twice, restored);
    twice.world.network().heal();
    twice.world.runFor(10_000);

    assertThat(halts).extracting(World.Halt::host).containsExactly(twice.box("c").host);
    overruled.forEach(restored.node()::requirePosition);
    twice.write(restored, 3);
  }

  private static void startTrustAndWrite(SimCluster cluster, Box box) {
    box.start();
    cluster.world.runFor(5_000);
    assertThat(cluster.trust(box, box)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(5_000);
    cluster.write(box, 3);
  }

  private void trustOldDisks() {
    cluster.world.runFor(1_000);
    cluster.boxes().forEach(Box::losePower);
    cluster.audits.forEach(Audit::forgiveLoss);
    a.host.disk().restore(oldOfA);
    b.host.disk().restore(oldOfB);
    List.of(a, b).forEach(Box::start);
    cluster.world.runFor(5_000);
    assertThat(cluster.trust(a, a)).isInstanceOf(Answer.Value.class);
    assertThat(cluster.trust(b, b)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(5_000);
  }

  private void assertOnlyTheCurrentCopyStops() {
    // It replays its own history.
    cluster.audits.forEach(Audit::forgiveLoss);
    current.start();
    cluster.world.runFor(10_000);

    assertThat(halts).extracting(World.Halt::host).containsExactly(current.host);
    assertThat(halts.getFirst().reason()).contains("lacks committed entry", "Keep this");
    cluster.audits.forEach(Audit::forgiveLoss);
    cluster.write(a, 3);
  }
}
