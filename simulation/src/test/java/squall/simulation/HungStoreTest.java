package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.replication.Tuning;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;

/** One call of a server's store does not return, while its log still syncs. */
final class HungStoreTest {
  @Test
  void aLeaderThatCannotApplyHandsOverWithinSeconds() {
    Lab lab = new Lab(Setup.standard(1).withTuning(Tuning.TINY));
    SimServer hung = lab.leaderOf(0);
    long endMs = lab.stage.nowMs() + 8_000;
    hung.disk().setHungLoop("store");

    List<Long> tookMs = lab.keepSubmitting(5, () -> lab.stage.nowMs() < endMs);
    lab.sim.runFor(12_000);

    assertThat(lab.leaderOf(0)).isNotEqualTo(hung);
    assertThat(tookMs).isNotEmpty().allMatch(ms -> ms < 5_000);
    hung.disk().setHungLoop(null);
    lab.sim.awaitHealthy();
  }
}
