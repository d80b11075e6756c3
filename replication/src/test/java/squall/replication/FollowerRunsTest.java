package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import squall.replication.SimCluster.Box;

/** A busy follower applies its entries in runs, and is never far behind. */
class FollowerRunsTest {
  private final SimCluster cluster = SimCluster.of(3, 1, 3, Tuning.DEFAULT);
  private final Box leader = cluster.leader(0);
  private final Box follower = cluster.others(leader).getFirst();

  @Test
  void aBusyFollowerAppliesInFewRunsAndEndsLevelWithItsLeader() {
    write(100);
    Set<Long> seen = new HashSet<>();

    for (int i = 0; i < 200; i++) {
      write(1);
      seen.add(applied(follower));
      assertThat(applied(leader) - applied(follower)).isLessThan(25);
    }
    cluster.world.runFor(600);

    assertThat(seen).hasSizeBetween(10, 40);
    assertThat(follower.ledger(0).head()).isEqualTo(leader.ledger(0).head());
  }

  private void write(int commands) {
    for (int i = 0; i < commands; i++) {
      cluster.propose(leader, 0, 100, _ -> {});
      cluster.world.runFor(10);
    }
  }

  private static long applied(Box box) {
    return box.ledger(0).head().count();
  }
}
