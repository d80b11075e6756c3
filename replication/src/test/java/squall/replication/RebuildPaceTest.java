package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import squall.replication.SimCluster.Box;

/** A dead server's replica is rebuilt beside the calls, and gives way to them. */
class RebuildPaceTest {
  private static final int RATE = 32 << 10;
  private static final int COMMAND_BYTES = 4_000;
  private static final int COMMANDS = 100;

  @Test
  void aRebuildSlowsDownWhileWorkWaitsForCoresOrTheDiskButOnlyToHalfSpeed() {
    long calmMs = rebuildMs(_ -> {});

    assertThat(rebuildMs(box -> box.host.setCrowding(_ -> 20)))
        .isBetween(calmMs * 3 / 2, calmMs * 5 / 2);
    assertThat(rebuildMs(box -> box.host.disk().setLatency(40, 40))).isGreaterThan(calmMs * 3 / 2);
  }

  /** A chunk then takes less time at that rate than its way through the sender's loops. */
  @Test
  void busyLoopsDoNotSlowItFurther() {
    int rate = 16 * RATE;

    long tookMs = rebuildMs(filled(rate, COMMAND_BYTES), box -> box.host.setCrowding(_ -> 20));

    long atHalfSpeedMs = 2_000L * COMMANDS * COMMAND_BYTES / rate;
    assertThat(tookMs).isLessThan(atHalfSpeedMs * 3 / 2);
  }

  @Test
  void theEntriesThatGatheredDuringTheSnapshotFollowAtTheSameRate() {
    SimCluster cluster = filled();
    Box leader = cluster.leader(0);
    Box spare = loseAFollower(cluster);
    for (int i = 0; i < COMMANDS; i++) {
      cluster.propose(leader, 0, COMMAND_BYTES, _ -> {});
    }
    cluster.within(60_000, () -> spare.node().counters().snapshotsInstalled() > 0);

    long mostInASecond = 0;
    while (!spare.node().healthy() || mostInASecond == 0) {
      long before = spare.node().counters().logBytesWritten();
      cluster.world.runFor(1_000);
      mostInASecond = Math.max(mostInASecond, spare.node().counters().logBytesWritten() - before);
    }

    assertThat(mostInASecond).isLessThan(COMMANDS * COMMAND_BYTES / 2);
    assertThat(cluster.settle().healthy()).isTrue();
  }

  private static long rebuildMs(Consumer<Box> hindrance) {
    return rebuildMs(filled(), hindrance);
  }

  private static long rebuildMs(SimCluster cluster, Consumer<Box> hindrance) {
    Box leader = cluster.leader(0);
    Box spare = loseAFollower(cluster);
    cluster.boxes().forEach(hindrance);
    long tookMs = 0;
    for (; tookMs < 120_000 && spare.node().counters().snapshotsInstalled() == 0; tookMs += 20) {
      cluster.propose(leader, 0, 16, _ -> {});
      cluster.world.runFor(20);
    }
    return tookMs;
  }

  private static SimCluster filled() {
    return filled(RATE, 16 << 10);
  }

  private static SimCluster filled(int rate, int chunkBytes) {
    SimCluster cluster =
        SimCluster.of(4, 1, 3, new Tuning(3_000, 900_000, 64 << 20, 1 << 30, chunkBytes, rate));
    for (int i = 0; i < COMMANDS; i++) {
      Box leader = cluster.leader(0);
      Answer answer = cluster.await(done -> cluster.propose(leader, 0, COMMAND_BYTES, done));
      assertThat(answer).isInstanceOf(Answer.Value.class);
    }
    return cluster;
  }

  /** Returns the server that takes its place, once that is being sent a snapshot. */
  private static Box loseAFollower(SimCluster cluster) {
    Box leader = cluster.leader(0);
    List<Box> others = cluster.others(leader);
    Box spare =
        others.stream().filter(box -> box.node().heldHere().isEmpty()).findAny().orElseThrow();
    cluster.others(leader, spare).getFirst().losePower();
    long before = leader.node().counters().snapshotBytesSent();
    cluster.within(30_000, () -> leader.node().counters().snapshotBytesSent() > before + RATE / 2);
    return spare;
  }
}
