package squall.cli.watch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.api.Sweep;

class SweepViewTest {
  @Test
  void aRunTimeTooShortToMeasureIsNotShownAsNone() {
    Sweep.Builder sweep = Sweep.newBuilder().setTotal(1).setSucceeded(1);
    sweep.getUsageBuilder().getRunMsBuilder().setP90(400).setP99(400).setMax(400);

    assertThat(SweepView.of(sweep.build(), 0)).contains("median under 200ms, p90 400ms");
  }
}
