package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.Network.Traffic;
import squall.replication.SimCluster.Box;

/** A command that is proposed patiently ends when it is lost, and not when it is merely late. */
class PatienceTest {
  private static final long TIMEOUT_MS = 1_000;

  private final SimCluster cluster = SimCluster.of(3, 1, 3, Tuning.DEFAULT);
  private final Box leader = cluster.leader(0);
  private final Box front = cluster.others(leader).getFirst();
  private final List<Answer> answers = new ArrayList<>();

  @BeforeEach
  void findTheLeader() {
    cluster.write(front, 1);
  }

  @Test
  void oneThatIsSlowToCommitIsAnswered() {
    var network = cluster.world.network();
    network.setFilter(
        sent -> {
          if (sent.traffic() == Traffic.DATA) {
            cluster.world.after(TIMEOUT_MS, () -> network.deliver(sent));
          }
          return sent.traffic() != Traffic.DATA;
        });
    propose();
    cluster.world.runFor(5 * TIMEOUT_MS);

    assertThat(answers).singleElement().isInstanceOf(Answer.Value.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatIsLostEitherWayEndsAtItsTimeLimit(boolean onItsWayThere) {
    String to = (onItsWayThere ? leader : front).host.address();
    var network = cluster.world.network();
    network.setFilter(sent -> sent.traffic() != Traffic.DATA || !sent.to().equals(to));
    propose();
    cluster.world.runFor(100);
    network.setFilter(_ -> true);
    cluster.world.runFor(TIMEOUT_MS);

    assertThat(answers).singleElement().isInstanceOf(Answer.Unknown.class);
  }

  private void propose() {
    cluster.proposePatiently(front, 0, TIMEOUT_MS, answers::add);
  }
}
