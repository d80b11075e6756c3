package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.SetTeamRequest;
import squall.api.Team;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;

/** How a team's queues share its slots on real workers. */
final class TeamQueuesTest {
  private final Lab lab = new Lab(3);
  private final List<SimWorker> workers = lab.workers(2, 16);

  /** Each of the seven is due 18 starts in 16 s. See journal/bugs/first-queue-falls-behind.md. */
  @Test
  void theQueueThatCameFirstKeepsItsShare() {
    for (String name : List.of("a", "b")) {
      SetTeamRequest team =
          SetTeamRequest.newBuilder().setName(name).setQueuePrefix(name + "-").build();
      var _ = lab.sim.<Team>ask((front, caller) -> front.fleets().setTeam(team, caller)).value();
    }
    lab.sim.runFor(2_000);
    for (int i = 0; i < 7; i++) {
      fill("a-" + i);
      lab.sim.runFor(3_000);
    }
    fill("b-0");
    lab.sim.runFor(4_000);
    List<Long> before = starts();
    lab.sim.runFor(16_000);
    List<Long> after = starts();

    List<Long> gained = IntStream.range(0, 7).mapToObj(i -> after.get(i) - before.get(i)).toList();
    assertThat(gained).as("starts").allMatch(starts -> starts >= 14);
  }

  private void fill(String queue) {
    var _ = lab.submitSweep(900, Script.lasting(2_000), it -> it.getJobBuilder().setQueue(queue));
  }

  private List<Long> starts() {
    return IntStream.range(0, 7)
        .mapToObj(
            i ->
                workers.stream()
                    .flatMap(worker -> worker.started().stream())
                    .filter(lease -> lease.getSpec().getQueue().equals("a-" + i))
                    .count())
        .toList();
  }
}
