package squall.worker.blame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.Finding;
import squall.api.Lease;
import squall.worker.AttemptResult;
import squall.worker.lease.HeldLease;

final class SecondRunsTest {
  /** See journal/bugs/failure-waits-over-an-hour.md. */
  @Test
  @Tag("known-issue")
  void noFailureWaitsOverAnHourWhileLikeWorkFillsTheOtherMachines() {
    Lease lease = Lease.newBuilder().setJobId("s1:1").setIndex(1).build();
    var failure = new ProvisionalFailure(new HeldLease(lease), AttemptResult.exited(1, ""), 0);
    failure.hear(
        Finding.newBuilder().setFailedOn(1).setOthers(1).setLikeWorkGetsOn(true).build(), 0);
    var machine = new SecondRuns.Machine(false, false, false, true, true, true, 0, 0, false);

    long ms = SecondRuns.patienceMs(failure, machine, 0);

    assertThatThrownBy(() -> assertThat(ms).as("its wait").isLessThanOrEqualTo(3_600_000))
        .hasMessageContaining("its wait");
  }
}
