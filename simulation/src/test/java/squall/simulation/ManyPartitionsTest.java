package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Lease;
import squall.platform.sim.Host.Crash;

final class ManyPartitionsTest {
  /** See journal/bugs/slow-greetings.md. */
  @Test
  void aSweepThatIsSubmittedAfterARebootCountsItsAttemptsFromOneThoughEpochsMaySkip() {
    Lab lab = new Lab(192);
    lab.servers().forEach(server -> server.crash(Crash.POWER_LOSS, 1_000));
    lab.sim.runFor(2_000);
    lab.sim.awaitHealthy();
    lab.sim.runFor(2_000);

    lab.submitSweep(2_000, Lab.ENDLESS);
    List<Lease> leases = lab.lease(500);

    assertThat(leases).isNotEmpty();
    assertThat(leases).map(Lease::getAttempt).containsOnly(1);
    assertThat(leases).map(Lease::getEpoch).allMatch(epoch -> epoch == 1 || epoch > 1_000);
  }
}
