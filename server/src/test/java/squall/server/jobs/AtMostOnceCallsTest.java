package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.job;

import org.junit.jupiter.api.Test;
import squall.api.Outcome;

class AtMostOnceCallsTest {
  private final Desk desk = new Desk();

  @Test
  void aLostJobFailsEvenIfAllWorkersAreMadeOfPlainCalls() {
    String id = desk.submit(job("true").setAtMostOnce(true));
    assertThat(desk.lease(1)).hasSize(1);
    desk.cluster.advance(40_000);

    assertThat(desk.run(_ -> 1)).containsExactly(id);
    assertThat(desk.get(id).getResult().getOutcome()).isEqualTo(Outcome.OUTCOME_INTERRUPTED);
  }

  @Test
  void settingsThatNeedASecondStartAreRefused() {
    assertRefused(400, () -> desk.submit(job("true").setAtMostOnce(true).setRetries(1)));
    assertRefused(400, () -> desk.submit(job("true").setAtMostOnce(true).addRetryOn(75)));
  }
}
