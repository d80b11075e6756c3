package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.worker.FakeServers.Health;

/** A worker whose server falls silent tries another one first. */
class FirstScoutTest {
  private final FakeServers cluster = new FakeServers(1);

  @Test
  void thoughThatServerWasNotTheFirstThatItTried() {
    cluster.health[0] = Health.FROZEN;
    List<FakeMachine> machines =
        IntStream.range(0, 100).mapToObj(_ -> new FakeMachine(cluster, 1)).toList();
    cluster.sweep(100, 3_600_000);
    cluster.time.advance(10_000);
    cluster.health[0] = Health.WELL;
    cluster.health[1] = Health.FROZEN;
    int opened = cluster.sessions.size();

    cluster.time.advance(20_000);

    assertThat(cluster.sessions.stream().skip(opened).map(it -> it.server)).containsOnly(0, 2);
    assertThat(machines).allMatch(machine -> machine.session().server != 1);
  }
}
