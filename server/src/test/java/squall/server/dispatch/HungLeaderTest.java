package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.ToyFleet.job;

import org.junit.jupiter.api.Test;
import squall.server.ToyFleet;
import squall.server.config.Thresholds;

/** Grants that wait for a hung leader may fill a server's bound, but only until they time out. */
final class HungLeaderTest {
  private static final int MACHINES = 150;
  private static final int SLOTS = 600;

  private final ToyFleet fleet = new ToyFleet();

  @Test
  void everySlotThenGetsAJobOfAnotherPartition() {
    fleet.sweep(job("q", 3_600_000), 600_000);
    fleet.cluster.advance(500);
    fleet.cluster.partition(2).setDown(true);
    fleet.cluster.partition(5).setDown(true);

    fleet.add(MACHINES, SLOTS);

    fleet.cluster.advance(250);
    assertThat(MACHINES * SLOTS - fleet.running().count())
        .isGreaterThan(Thresholds.DEFAULT.jobsInFlight());
    fleet.cluster.advance(3_250);
    assertThat(fleet.running().count()).isEqualTo(MACHINES * SLOTS);
  }
}
