package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.platform.sim.SimNetwork.BadLink;
import squall.replication.SimCluster.Box;

/** What is sent to a server with an empty disk. */
class RebuildTrafficTest {
  private static final int PARTITIONS = 4;
  private static final int COMMANDS = 64;
  private static final int COMMAND_BYTES = 2_000;
  private static final long DATA_BYTES = (long) PARTITIONS * COMMANDS * COMMAND_BYTES;

  @Test
  void aLowLimitOnRepairsSendsNothingTwice() {
    assertThat(bytesToRebuild(6 << 10, new BadLink(0, 1 << 30, 0))).isLessThan(DATA_BYTES * 5 / 4);
  }

  @Test
  void norDoesANarrowLink() {
    assertThat(bytesToRebuild(1 << 20, new BadLink(0, 64 << 10, 0))).isLessThan(DATA_BYTES * 5 / 4);
  }

  private static long bytesToRebuild(long bytesPerSecond, BadLink link) {
    Tuning tuning = new Tuning(900_000, 4_000, 8 << 10, 1 << 20, 16 << 10, bytesPerSecond);
    SimCluster cluster = SimCluster.of(3, PARTITIONS, 3, tuning);
    Box a = cluster.box("a");
    Box c = cluster.box("c");
    for (int i = 0; i < PARTITIONS * COMMANDS; i++) {
      int partition = i % PARTITIONS;
      Answer answer = cluster.await(done -> cluster.propose(a, partition, COMMAND_BYTES, done));
      assertThat(answer).isInstanceOf(Answer.Value.class);
    }
    cluster.world.runFor(15_000);
    c.restartEmpty();
    cluster.world.network().setBadLink(c.host, link);

    cluster.within(400_000, () -> c.node().counters().snapshotsInstalled() >= PARTITIONS);

    return cluster.boxes().stream().mapToLong(it -> it.node().counters().snapshotBytesSent()).sum();
  }
}
