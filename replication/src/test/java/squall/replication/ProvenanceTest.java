package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.platform.sim.Host;
import squall.replication.SimCluster.Box;

/** Servers know whether they may all be running on copies of the real disks. */
class ProvenanceTest {
  private final SimCluster cluster = SimCluster.of(3, 2, 3);

  @Test
  void disksThatAllRunElsewhereMayBeCopiesUntilAnOperatorSaysOtherwise() {
    cluster.world.runFor(10_000);
    cluster.boxes().forEach(Box::kill);
    cluster.boxes().forEach(this::startElsewhere);
    cutPower();
    assertThat(cluster.boxes()).allMatch(box -> box.node().caughtUp() && box.node().mayBeCopy());

    cluster.box("b").node().confirmNoCopy(Runnable::run, () -> {});
    cluster.world.runFor(1_000);
    cutPower();
    assertThat(cluster.boxes()).noneMatch(box -> box.node().mayBeCopy());
  }

  @Test
  void aBlankDiskVouchesForNoCopy() {
    cluster.world.runFor(10_000);
    cluster.boxes().forEach(Box::kill);
    cluster.box("c").host.disk().wipe();
    cluster.boxes().forEach(this::startElsewhere);

    assertThat(cluster.boxes()).allMatch(box -> box.node().caughtUp() && box.node().mayBeCopy());
  }

  @Test
  void serversThatRebootOrMoveOneAtATimeAreTheRealCluster() {
    cluster.world.runFor(10_000);
    cutPower();
    for (Box box : cluster.boxes()) {
      box.kill();
      startElsewhere(box);
    }

    assertThat(cluster.boxes()).noneMatch(box -> box.node().mayBeCopy());
  }

  private void startElsewhere(Box box) {
    box.host.moveTo(new Host.BootMemory());
    box.start();
    cluster.world.runFor(10_000);
  }

  private void cutPower() {
    cluster.boxes().forEach(Box::losePower);
    cluster.boxes().forEach(Box::start);
    cluster.world.runFor(10_000);
  }
}
