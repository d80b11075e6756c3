package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;
import squall.replication.wire.CommitPosition;

/** Copies of a cluster's disks run in another network, and a caller goes from one to the other. */
class RehearsalTest {
  private final SimCluster real = SimCluster.of(3, 2, 3);
  private final SimCluster copy = real.elsewhere();

  @Test
  void machinesThatNeverStopAfterAMoveAreFoundOut() {
    start(copy, disks(real));

    assertThat(servesAfter(work(copy), real)).isFalse();
  }

  /** The cluster has come further than its old disks, if only in time or only in its log. */
  @ParameterizedTest
  @CsvSource({"60000, 0", "0, 1"})
  void oldDisksThatBootDuringAnOutageAreFoundOut(long servedOnMs, int commands) {
    List<SimDisk.Backup> old = disks(real);
    real.world.runFor(servedOnMs);
    real.write(real.box("a"), commands);
    real.running().forEach(Box::losePower);
    start(copy, old);
    start(real, disks(real));

    assertThat(servesAfter(work(real), copy)).isFalse();
  }

  @Test
  void machinesThatWereStoppedAfterAMoveAreFoundOut() {
    start(copy, disks(real));
    real.running().forEach(Box::kill);
    List<CommitPosition> note = work(copy);
    start(real, disks(real));

    assertThat(servesAfter(note, real)).isFalse();
  }

  @Test
  void aNoteOfTheClusterStopsTheCopyEvenAfterAPowerCut() {
    start(copy, disks(real));
    cutPower(real);

    assertThat(servesAfter(work(real), copy)).isFalse();
  }

  @Test
  void lostWorkIsNoCopysThoughOneClockIsFarAhead() {
    real.box("b").host.jumpWallClock(3_600_000);
    passAMinute();
    real.running().forEach(Box::losePower);
    List<SimDisk.Backup> old = disks(real);
    start(real, old);
    List<CommitPosition> lost = work(real);
    real.running().forEach(Box::losePower);
    start(real, old);

    assertThat(servesAfter(lost, real)).isFalse();
  }

  /** The one that is left behind stands for machines that are resumed from their memory. */
  @Test
  void norIfItWasDoneInTimeThatTheClocksHaveSkipped() {
    List<SimDisk.Backup> disks = disks(real);
    copy.world.runFor(real.world.nowMs() + 600_000);
    start(copy, disks);
    List<CommitPosition> lost = work(copy);

    real.boxes().forEach(box -> box.host.jumpWallClock(3_600_000));
    real.world.runFor(60_000);

    assertThat(servesAfter(lost, real)).isFalse();
  }

  private static List<SimDisk.Backup> disks(SimCluster cluster) {
    return cluster.boxes().stream().map(box -> box.host.disk().backup()).toList();
  }

  private void start(SimCluster cluster, List<SimDisk.Backup> disks) {
    passAMinute();
    cluster.audits.forEach(Audit::forgiveLoss);
    cluster.audits.forEach(Audit::forgetTerms);
    for (int i = 0; i < disks.size(); i++) {
      cluster.boxes().get(i).host.disk().restore(disks.get(i));
      cluster.boxes().get(i).start();
    }
    passAMinute();
  }

  private void cutPower(SimCluster cluster) {
    cluster.running().forEach(Box::losePower);
    start(cluster, disks(cluster));
  }

  private void passAMinute() {
    real.world.runFor(60_000);
    copy.world.runFor(Math.max(60_000, real.world.nowMs() - copy.world.nowMs()));
  }

  private static List<CommitPosition> work(SimCluster cluster) {
    cluster.write(cluster.box("a"), 1);
    return cluster.box("a").node().seenPositions();
  }

  private static boolean servesAfter(List<CommitPosition> note, SimCluster cluster) {
    Box a = cluster.box("a");
    note.forEach(a.node()::requirePosition);
    boolean serves = cluster.query(a, 0) instanceof Answer.Value;
    assertThat(cluster.query(a, 1) instanceof Answer.Value).isEqualTo(serves);
    cluster.world.runFor(1_000);
    assertThat(a.node().hasGoneBack()).isEqualTo(!serves);
    return serves;
  }
}
