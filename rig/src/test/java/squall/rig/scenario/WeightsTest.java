package squall.rig.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class WeightsTest {
  @Test
  void sumsInOrderSoThatPartsAgreeWhateverTheirCores() {
    // Each 1 is lost in rounding when added to the first weight, but not when added to another 1.
    double[] weights = new double[1000];
    Arrays.fill(weights, 1);
    weights[0] = 1e17;

    assertThat(new Weights(weights).share(0)).isEqualTo(1);
  }
}
