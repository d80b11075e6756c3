package squall.rig.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.rig.scenario.ScenarioReaderTest.shipped;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.rig.scenario.FleetPlan.Life;

class FleetPlanTest {
  private final List<Life> squeeze = new FleetPlan(shipped("zone-squeeze", 1, 1)).lives();

  @Test
  void everyPartMakesTheSamePlan() {
    assertThat(new FleetPlan(shipped("zone-squeeze", 1, 1)).lives()).isEqualTo(squeeze);
  }

  @Test
  void aLostZoneGoesAtOnceAndTheOthersRefillTheFleet() {
    assertThat(squeeze.stream().filter(life -> life.vanishMs() == 300_000))
        .hasSizeBetween(5800, 6200)
        .allMatch(life -> life.zone() == 0);
    assertThat(squeeze.stream().filter(life -> life.joinMs() > 300_000 && life.joinMs() < 600_000))
        .hasSizeBetween(3498, 3501)
        .noneMatch(life -> life.zone() == 0);
  }

  @Test
  void reclaimsComeAtTheirRateAndHalfAreWarned() {
    List<Life> reclaimed =
        squeeze.stream()
            .filter(life -> life.vanishMs() != FleetPlan.NEVER && life.vanishMs() != 300_000)
            .toList();
    assertThat(reclaimed).hasSizeBetween(240, 330);
    assertThat(reclaimed.stream().filter(life -> life.vanishMs() - life.warnMs() == 120_000))
        .hasSizeBetween(110, 175);
  }

  @Test
  void theFleetStaysWithinItsCapWhichJoinsRaise() {
    assertThat(new FleetPlan(shipped("corvane", 0.1, 1)).peak()).isEqualTo(4000);
    assertThat(new FleetPlan(shipped("stampede", 1, 1)).peak()).isBetween(10_195, 10_200);
  }
}
