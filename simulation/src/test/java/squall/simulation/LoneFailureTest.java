package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One test of a sweep fails early, while the others run on and a second machine has room. */
final class LoneFailureTest {
  private static final int FAIL_MS = 8_000;

  /** See journal/bugs/early-failure-waits-a-minute.md. */
  @Test
  @Tag("known-issue")
  void itHasItsVerdictAfterLittleMoreThanASecondRun() {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.sound(8);
    fleet.sound(8);
    fleet.passMs = 600_000;
    fleet.failMs = FAIL_MS;
    fleet.fails = lease -> lease.getIndex() == 1;
    fleet.submit(8);

    long ms = fleet.lab.msUntil(() -> fleet.jobs().getFirst().hasResult());

    assertThatThrownBy(() -> assertThat(ms).as("its verdict").isLessThan(4 * FAIL_MS))
        .hasMessageContaining("its verdict");
  }
}
