package squall.rig.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import squall.rig.history.Vitals;

class RigHealthTest {
  @Test
  void oneStallThatCouldCostLeasesMeansThatTheRigDidNotKeepUp() {
    RigHealth health = new RigHealth(0);
    health.add(1, Vitals.newBuilder().addAllLateMs(Collections.nCopies(1_000, 1)).build());
    health.add(2, Vitals.newBuilder().addLateMs(900).build());
    assertThat(health.report(0).keptUp()).isTrue();

    health.add(3, Vitals.newBuilder().addLateMs(30_000).build());
    assertThat(health.report(0).keptUp()).isFalse();
  }
}
