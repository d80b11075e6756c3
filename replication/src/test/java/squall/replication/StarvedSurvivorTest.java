package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.replication.SimCluster.Box;

/** A partition's leader dies, and one of the two replicas that are left is short of cores. */
class StarvedSurvivorTest {
  /** By then the pauses of the start are forgotten. */
  private static final long CALM_MS = 31_000;

  /** A server stutters if its loops wait up to 30 ms, and is slow if they wait up to 100. */
  @ParameterizedTest
  @CsvSource({"30, 0", "30, 1", "100, 0", "100, 1"})
  void theWellReplicaIsElectedIfItsLogIsAsLong(int waitMs, int which) {
    Trio trio = Trio.starving(which, waitMs, 1);

    trio.leader.host.pause();
    trio.cluster.world.runFor(5_000);

    assertThat(trio.cluster.leader(0)).isEqualTo(trio.well);
    assertThat(trio.starved.node().counters().elections()).isEqualTo(trio.starvedWins);
  }

  /** Nobody else can then win, so it must not wait for another to. */
  @ParameterizedTest
  @CsvSource({"30, 1000", "100, 2000"})
  void theStarvedOneStandsAtOnceIfItsLogIsLongerAndThenHandsOver(int waitMs, long limitMs) {
    Trio trio = Trio.starving(0, waitMs, 1);
    SimCluster cluster = trio.cluster;
    new Wires(cluster.world).block(sent -> sent.from(trio.leader) && sent.to(trio.well));
    cluster.propose(trio.leader, 0, 100, _ -> {});
    cluster.world.runFor(5);

    trio.leader.host.pause();
    long diedMs = cluster.world.nowMs();
    cluster.within(10_000, () -> cluster.propose(trio.well, 0) instanceof Answer.Value);

    assertThat(cluster.world.nowMs() - diedMs).isLessThan(limitMs);
    assertThat(trio.starved.node().counters().elections()).isGreaterThan(trio.starvedWins);
    cluster.within(2_000, () -> trio.well.node().leadsHere(0));
  }

  /** Its clock of pulses runs slow, so for seconds it says that it still reaches the dead one. */
  @ParameterizedTest
  @ValueSource(ints = {300, 600})
  void theOthersDoNotTakeItsLateWordForACutInTheirOwnLinks(int waitMs) {
    Trio trio = Trio.starving(0, waitMs, 10);
    SimCluster cluster = trio.cluster;
    List<Box> sound = cluster.others(trio.leader, trio.starved);
    long before = wins(sound);
    int led = trio.leader.node().counters().leaders();

    trio.leader.host.pause();
    cluster.world.runFor(15_000);

    assertThat(wins(sound) - before).isEqualTo(led);
  }

  private static long wins(List<Box> boxes) {
    return boxes.stream().mapToLong(box -> box.node().counters().elections()).sum();
  }

  /** The replicas of partition 0, in a cluster of five servers. */
  private record Trio(SimCluster cluster, Box leader, Box starved, Box well, long starvedWins) {
    static Trio starving(int which, int waitMs, int partitions) {
      SimCluster cluster = SimCluster.of(5, partitions, 3, Tuning.DEFAULT);
      cluster.world.runFor(CALM_MS);
      Box leader = cluster.leader(0);
      List<Box> followers =
          leader.view().partitions().getFirst().voters().stream()
              .map(cluster::box)
              .filter(box -> !box.equals(leader))
              .toList();
      Box starved = followers.get(which);
      starved.host.setCrowding(_ -> waitMs);
      cluster.world.runFor(20_000);
      long wins = starved.node().counters().elections();
      return new Trio(cluster, leader, starved, followers.get(1 - which), wins);
    }
  }
}
