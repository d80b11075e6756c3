package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.simulation.client.Fate;
import squall.simulation.client.SimWorker;

/** One test of a sweep fails early, while the others run on and a second machine has room. */
final class LoneFailureTest {
  private static final int FAIL_MS = 8_000;

  private final JudgedFleet fleet = new JudgedFleet(1);

  @Test
  void itHasItsVerdictAfterLittleMoreThanASecondRun() {
    fleet.fails = lease -> lease.getIndex() == 1;

    assertThat(msUntilItsVerdict()).isLessThan(4 * FAIL_MS);
  }

  @Test
  void aFlakyOneDoesNotWaitForItsSecondRunToEnd() {
    fleet.fails = lease -> lease.getIndex() == 1 && lease.getAttempt() == 1;

    assertThat(msUntilItsVerdict()).isLessThan(100_000);
    assertThat(fleet.jobs().getFirst().getResult().getExitCode()).isOne();
  }

  @Test
  void anOlderWorkerStillClearsTheVictimsOfABrokenMachine() {
    SimWorker machine = fleet.sound(8);
    machine.breakFor(
        _ -> true,
        it -> new Fate(it.getIndex() > 1 && it.getAttempt() == 1 ? 55_000 : FAIL_MS, 127));
    var _ = startBesideAnOlderWorker(machine);

    var _ = fleet.awaitVerdicts(200_000);

    assertThat(fleet.misjudged()).isEmpty();
  }

  private SimWorker startBesideAnOlderWorker(SimWorker first) {
    fleet.submit(8);
    fleet.lab.sim.await("their starts", () -> first.running() == 8);
    SimWorker older =
        new SimWorker(fleet.lab.stage, fleet.lab.sim.servers(), 8, null, /* hasSecret= */ false);
    fleet.mend(older);
    return older;
  }

  private long msUntilItsVerdict() {
    fleet.sound(8);
    fleet.sound(8);
    fleet.passMs = 600_000;
    fleet.failMs = FAIL_MS;
    fleet.submit(8);
    return fleet.lab.msUntil(() -> fleet.jobs().getFirst().hasResult());
  }
}
