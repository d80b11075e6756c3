package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.replication.SimCluster.Box;

/** All the servers that are left share the rebuilding, so a larger cluster takes no longer. */
class RebuildSpreadTest {
  private static final int SERVERS = 15;
  private static final int PARTITIONS = 2 * SERVERS;
  private static final int RATE = 8 << 10;
  private static final int COMMAND_BYTES = 8_000;
  private static final int COMMANDS = 10;
  private static final int REPLACE_MS = 3_000;

  @Test
  void aLostZoneIsRebuiltNearlyAsFastAsTheServersRatesAllow() {
    SimCluster cluster = filled();
    cluster.boxes().stream().filter(box -> box.server.zone().equals("z0")).forEach(Box::losePower);
    List<String> left = cluster.running().stream().map(box -> box.name).toList();

    long tookMs = cluster.within(300_000, () -> allVotersAreAmong(cluster, left)) - REPLACE_MS;

    // Each server sends one copy while it receives another.
    long leastMs = 1_000L * PARTITIONS * COMMANDS * COMMAND_BYTES / RATE / left.size();
    assertThat(tookMs).isBetween(leastMs * 3 / 4, leastMs * 3 / 2);
  }

  private static boolean allVotersAreAmong(SimCluster cluster, List<String> servers) {
    return cluster.running().getFirst().view().partitions().stream()
        .allMatch(it -> it.voters().size() == 3 && servers.containsAll(it.voters()));
  }

  private static SimCluster filled() {
    List<String> zones = IntStream.range(0, SERVERS).mapToObj(i -> "z" + i % 3).toList();
    Tuning tuning = new Tuning(REPLACE_MS, 900_000, 64 << 20, 1 << 30, 16 << 10, RATE);
    SimCluster cluster = new SimCluster(1, zones, PARTITIONS, 3, tuning);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    for (int i = 0; i < PARTITIONS * COMMANDS; i++) {
      int partition = i % PARTITIONS;
      Box leader = cluster.leader(partition);
      Answer answer =
          cluster.await(done -> cluster.propose(leader, partition, COMMAND_BYTES, done));
      assertThat(answer).isInstanceOf(Answer.Value.class);
    }
    return cluster;
  }
}
