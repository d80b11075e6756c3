package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  private void runInARow(int firstMs, int secondMs) {
    var _ = lab.worker(2);
    var _ = lab.submit(Script.lasting(firstMs));
    lab.sim.runFor(2_000);
    lab.sim.submitter().submit(lab.submission(1, Script.lasting(secondMs)), _ -> {});
    lab.sim.awaitEnd();
  }
}
