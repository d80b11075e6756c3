package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.FitReply;
import squall.api.JobSpec;
import squall.api.TimelineRequest;
import squall.server.TestCluster;
import squall.server.ToyMachine;

/** A fleet that takes several turns of the loop to walk is still counted exactly. */
class LargeCensusTest {
  @Test
  void eachLiveMachineCountsOnce() {
    TestCluster cluster = new TestCluster(1, 1, 2, TestCluster.DEFAULTS);
    int machines = SessionWalk.IN_SLICE + 100;
    List<ToyMachine> fleet =
        IntStream.range(0, machines)
            .mapToObj(it -> new ToyMachine(cluster, 0, ToyMachine.hello("m" + it, 1 + it % 2)))
            .toList();
    cluster.advance(1_000);
    fleet.subList(SessionWalk.IN_SLICE - 5, SessionWalk.IN_SLICE + 5).forEach(ToyMachine::vanish);
    cluster.advance(12_000);

    var fleets = cluster.front(0).fleets();
    FitReply fit = cluster.call(fleets::fit, JobSpec.newBuilder().setSlots(2).build());
    var sample =
        cluster
            .call(fleets::getTimeline, TimelineRequest.getDefaultInstance())
            .getSamplesList()
            .getLast();

    assertThat(fit.getMachines()).isEqualTo(machines - 10);
    assertThat(fit.getFitting()).isEqualTo((machines - 10) / 2);
    assertThat(sample.getMachines()).isEqualTo(machines - 10);
  }
}
