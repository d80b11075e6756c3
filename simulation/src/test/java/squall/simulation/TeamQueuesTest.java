package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.SetTeamRequest;
import squall.api.Team;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.Setup;

/** How a team's queues share its slots on real workers. */
final class TeamQueuesTest {
  private static final int SEEDS = 6;

  /**
   * Each of the seven is due 18 starts in 16 s. One run's counts vary by a third, so this takes
   * their means. See journal/bugs/first-queue-falls-behind.md.
   */
  @Test
  void theQueueThatCameFirstKeepsItsShare() {
    List<List<Long>> runs =
        IntStream.rangeClosed(1, SEEDS)
            .mapToObj(seed -> startsOnceAllCompete(new Lab(seed, Setup.standard(3))))
            .toList();

    assertThat(
            IntStream.range(0, 7)
                .mapToLong(i -> runs.stream().mapToLong(run -> run.get(i)).sum() / SEEDS))
        .as("mean starts of %s", runs)
        .allMatch(starts -> starts >= 14);
  }

  /** About one run in four falls short. */
  @Test
  @Tag("known-issue")
  void andEachQueueGetsMostOfItsShareInEveryRun() {
    boolean always =
        IntStream.rangeClosed(1, 40)
            .mapToObj(seed -> startsOnceAllCompete(new Lab(seed, Setup.standard(3))))
            .allMatch(run -> Collections.min(run) >= 14);

    assertThatThrownBy(() -> assertThat(always).as("always fair").isTrue())
        .hasMessageContaining("always fair");
  }

  private static List<Long> startsOnceAllCompete(Lab lab) {
    List<SimWorker> workers = lab.workers(2, 16);
    for (String name : List.of("a", "b")) {
      SetTeamRequest team =
          SetTeamRequest.newBuilder().setName(name).setQueuePrefix(name + "-").build();
      var _ = lab.sim.<Team>ask((front, caller) -> front.fleets().setTeam(team, caller)).value();
    }
    lab.sim.runFor(2_000);
    for (int i = 0; i < 7; i++) {
      fill(lab, "a-" + i);
      lab.sim.runFor(3_000);
    }
    fill(lab, "b-0");
    lab.sim.runFor(4_000);
    List<Long> before = starts(workers);
    lab.sim.runFor(16_000);
    List<Long> after = starts(workers);
    return IntStream.range(0, 7).mapToObj(i -> after.get(i) - before.get(i)).toList();
  }

  private static void fill(Lab lab, String queue) {
    var _ = lab.submitSweep(900, Script.lasting(2_000), it -> it.getJobBuilder().setQueue(queue));
  }

  private static List<Long> starts(List<SimWorker> workers) {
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
