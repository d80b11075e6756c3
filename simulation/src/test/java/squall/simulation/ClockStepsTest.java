package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.sim.Host;
import squall.simulation.cluster.SimServer;

/** A step of the clocks is no reboot: it begins no branch, which would also hold garbage. */
class ClockStepsTest {
  private final Lab lab = new Lab(1);

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "0, true", "3, true"})
  void noEpochSkipsWhenClocksAreSetForward(int clocks, boolean whileDown) {
    lab.submit(Lab.ENDLESS);
    if (whileDown) {
      lab.servers().forEach(server -> server.host().crash(Host.Crash.KILL));
    }

    for (SimServer server : lab.servers().subList(0, clocks)) {
      server.host().jumpWallClock(60_000);
      lab.sim.runFor(whileDown ? 0 : 20_000);
    }
    lab.sim.awaitHealthy();

    assertThat(lab.lease(1).getFirst().getEpoch()).isEqualTo(1);
  }
}
