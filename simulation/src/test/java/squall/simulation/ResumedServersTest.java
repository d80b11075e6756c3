package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.sim.Host;
import squall.simulation.cluster.SimServer;

/** Servers whose clocks are set forward may have been resumed from snapshots of their memory. */
class ResumedServersTest {
  private final Lab lab = new Lab(1);

  @ParameterizedTest
  @CsvSource({
    "1, false, false",
    "2, false, true",
    "3, false, true",
    "0, true, false",
    "3, true, true"
  })
  void epochsSkipOnceMostClocksHaveBeenSet(int clocks, boolean whileDown, boolean skips) {
    lab.submit(Lab.ENDLESS);
    if (whileDown) {
      lab.servers().forEach(server -> server.host().crash(Host.Crash.KILL));
    }

    for (SimServer server : lab.servers().subList(0, clocks)) {
      server.host().jumpWallClock(60_000);
      lab.sim.runFor(whileDown ? 0 : 20_000);
    }
    lab.sim.awaitHealthy();

    assertThat(lab.lease(1).getFirst().getEpoch() > 1).isEqualTo(skips);
  }
}
