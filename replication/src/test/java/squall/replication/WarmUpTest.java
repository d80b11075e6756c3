package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.replication.SimCluster.Box;

/** A process that has just started leaves leading to those that are warm. */
class WarmUpTest {
  private static final int PARTITIONS = 12;

  private final SimCluster cluster = SimCluster.of(3, PARTITIONS, 3);
  private final Box cold = cluster.leader(0);
  private final Box warm = cluster.others(cold).getFirst();

  @BeforeEach
  void runForAWhile() {
    cluster.world.runFor(10_000);
  }

  @Test
  void oneThatWasSlowToCatchUpGetsItsPartitionsBackAFewAtATime() {
    cold.kill();
    cluster.world.network().isolate(cold.host);
    cold.start();
    cluster.world.runFor(10_000);
    cluster.world.network().heal();
    cluster.within(5_000, () -> cold.node().caughtUp());

    assertThat(cluster.within(20_000, () -> ledBy(cold) > 0)).isGreaterThan(10_000);
    assertThat(cluster.within(15_000, () -> ledBy(cold) == 4)).isGreaterThan(1_000);
  }

  @Test
  void oneThatIsElectedWhileItCatchesUpHandsOver() {
    cluster.others(cold, warm).getFirst().losePower();
    cluster.within(20_000, () -> ledBy(cold) == PARTITIONS / 2);
    // Its logs are then the longer ones, so it must win their elections.
    cluster.world.network().isolate(cold.host);
    IntStream.range(0, PARTITIONS)
        .forEach(partition -> cluster.propose(cold, partition, 100, _ -> {}));
    cluster.world.runFor(100);
    cold.kill();
    cluster.world.network().heal();
    cold.host.setCrowding(loop -> loop.startsWith("replicas") ? 20 : 0);
    cold.start();

    cluster.within(10_000, () -> ledBy(warm) == PARTITIONS);
  }

  private long ledBy(Box box) {
    return IntStream.range(0, PARTITIONS).filter(it -> cluster.leaders(it).contains(box)).count();
  }
}
