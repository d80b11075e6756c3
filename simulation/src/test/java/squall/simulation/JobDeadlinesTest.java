package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;
import squall.simulation.check.SecondRunRules;
import squall.simulation.client.Script;
import squall.simulation.cluster.Setup;

final class JobDeadlinesTest {
  private final Lab lab = new Lab(Setup.standard(1).withBacklogLimit(1));

  @Test
  void aJobThatAFullBacklogKeepsOutIsNotLate() {
    runInARow(160_000, 160_000);

    assertThat(lab.truth.submitted()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"305000, 10", "10000, 305000"})
  void noAcceptedJobGainsTimeFromAFullBacklog(int firstMs, int secondMs) {
    assertThatThrownBy(() -> runInARow(firstMs, secondMs)).hasMessageContaining("RECOVERS");
  }

  /** Its own runs take 200 s, and their second runs twice as long again. */
  @Test
  void secondRunsUnderACapMakeNoJobLate() {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.fails = _ -> true;
    fleet.failMs = 19_000;
    IntStream.range(0, 3).forEach(_ -> fleet.sound(1));
    fleet.submit(10, sweep -> sweep.getOptionsBuilder().setMaxRunning(1));

    fleet.lab.sim.awaitEnd();

    assertThat(fleet.lab.stage.nowMs()).isGreaterThan(Simulation.PATIENCE_MS);
    assertThat(fleet.misjudged()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobThatGoesToAndFroForEverIsCaught(boolean exits) {
    SecondRunRules rules = lab.stage.audit().secondRuns();
    Lease again = Lease.newBuilder().setJobId("s1:1").setSecondRun(true).build();

    for (int run = 0; run <= 40; run++) {
      lab.stage.trace().throwIfBreached();
      rules.started(again, 10);
      if (exits) {
        rules.exited(again, "machine " + run % 2, run % 2);
      }
    }

    assertThatThrownBy(lab.stage.trace()::throwIfBreached).hasMessageContaining("41 second runs");
  }

  private void runInARow(int firstMs, int secondMs) {
    var _ = lab.worker(2);
    var _ = lab.submit(Script.lasting(firstMs));
    lab.sim.runFor(2_000);
    lab.sim.submitter().submit(lab.submission(1, Script.lasting(secondMs)), _ -> {});
    lab.sim.awaitEnd();
  }
}
