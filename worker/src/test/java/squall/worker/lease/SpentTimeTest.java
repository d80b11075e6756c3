package squall.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_MACHINE_IN_DOUBT;

import org.junit.jupiter.api.Test;
import squall.api.Attempt;
import squall.api.Cause;
import squall.api.Lease;

final class SpentTimeTest {
  private final Lease.Builder lease = Lease.newBuilder().setSecondRun(true);

  @Test
  void aSaveThatIsNotSentCostsLaterRunsNothing() {
    failInDoubt(5_000);
    SpentTime spent = new SpentTime(lease.build());

    spent.onSave(2_000);
    assertThat(spent.inReleaseMs(false)).isEqualTo(5_000);
    spent.onSaveSent();
    assertThat(spent.inReleaseMs(false)).isEqualTo(7_000);
  }

  @Test
  void aSecondRunHasAWholeLimitOnlyIfItServesAsARetry() {
    lease.getSpecBuilder().setRetries(1);
    failInDoubt(5_000);
    assertThat(SpentTime.beforeMs(lease.build())).isZero();

    failInDoubt(3_000);
    assertThat(SpentTime.beforeMs(lease.build())).isEqualTo(3_000);
  }

  @Test
  void slicesAddUpThroughTroubleAndOtherAttemptsDoNot() {
    lease.setSecondRun(false).getSpecBuilder().setRetries(1);
    failInDoubt(5_000).setCause(Cause.CAUSE_SHORTAGE);
    assertThat(SpentTime.beforeMs(lease.build())).isZero();

    lease.getSpecBuilder().setSliceMs(1_000);
    assertThat(SpentTime.beforeMs(lease.build())).isEqualTo(5_000);
  }

  private Attempt.Builder failInDoubt(long spentMs) {
    return lease
        .addAttemptsBuilder()
        .setOutcome(OUTCOME_MACHINE_IN_DOUBT)
        .setFailedInDoubt(true)
        .setSpentMs(spentMs);
  }
}
