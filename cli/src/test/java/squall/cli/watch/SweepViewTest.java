package squall.cli.watch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.api.Sweep;

class SweepViewTest {
  @Test
  void aRunTimeTooShortToMeasureIsNotShownAsNone() {
    Sweep.Builder sweep = Sweep.newBuilder().setTotal(1).setSucceeded(1);
    sweep
        .getUsageBuilder()
        .setRoughTimes(true)
        .getRunMsBuilder()
        .setP90(400)
        .setP99(400)
        .setMax(400);

    assertThat(SweepView.of(sweep.build(), 0)).contains("median under 200ms, p90 400ms", "rough");
  }

  @Test
  void itSaysHowToRerunJobsWhoseFinallyScriptFailed() {
    Sweep.Builder sweep = Sweep.newBuilder().setId("s1").setTotal(1).setSucceeded(1);
    sweep.getUsageBuilder().setFinallyFailed(1).setFinallyFailedExample("s1:1");

    assertThat(SweepView.of(sweep.build(), 0)).contains("squall rerun s1 --state finally_failed");
  }

  @Test
  void theRunTimeOfResumedJobsIsThatOfAllTheirAttempts() {
    Sweep.Builder sweep = Sweep.newBuilder().setTotal(1).setSucceeded(1);
    sweep.getUsageBuilder().getRunMsBuilder().setP50(230).setMax(230);
    sweep.getUsageBuilder().getHeldMsBuilder().setP50(9_000).setMax(9_000);

    assertThat(SweepView.of(sweep.build(), 0))
        .containsPattern("Run time\\W+median 9")
        .containsPattern("Last attempt\\W+median 230ms");
  }
}
