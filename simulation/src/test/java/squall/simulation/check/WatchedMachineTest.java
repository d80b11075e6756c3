package squall.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

final class WatchedMachineTest {
  /** Seeds would run the interface's default in place of the product's own rule. */
  @Test
  void itPassesEveryCallOnToTheRealMachine() {
    assertThat(WatchedMachine.class.getMethods()).filteredOn(Method::isDefault).isEmpty();
  }
}
