package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import squall.api.JobSpec;
import squall.api.SetPoolRequest;
import squall.api.SetTeamRequest;
import squall.server.TestCluster;
import squall.server.ToyFleet;

/** A scarce thing is shared by the use of that thing, whatever else its users run. */
final class ScarceThingsTest {
  private static final long FOR_EVER_MS = 3_600_000;

  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;
  private final SplittableRandom random = new SplittableRandom(1);

  enum Thing {
    GPU,
    LICENCE,
    LABEL;

    JobSpec.Builder need(JobSpec.Builder job) {
      return switch (this) {
        case GPU -> job.putUse("gpu", 1);
        case LICENCE -> job.setPool("seats");
        case LABEL -> job.putRequire("kind", "bench");
      };
    }
  }

  /** A machine for so many jobs that need the thing. */
  private void provide(Thing thing, int count) {
    fleet.add(
        hello("bench", thing == Thing.LABEL ? count : 64)
            .putLabels("kind", "bench")
            .putResources("gpu", count));
    var pool = SetPoolRequest.newBuilder().setName("seats").setSize(count).build();
    cluster.call(cluster.front(0).fleets()::setPool, pool);
  }

  private void team(String name, int weight) {
    var team = SetTeamRequest.newBuilder().setName(name).setQueuePrefix(name).setWeight(weight);
    cluster.call(cluster.front(0).fleets()::setTeam, team.build());
  }

  private void keepBusyElsewhere(String queue) {
    fleet.add(hello("cpu", 40).putLabels("kind", "cpu"));
    fleet.submit(job(queue, FOR_EVER_MS).putRequire("kind", "cpu"), 50);
    cluster.advance(1_000);
  }

  /** Several submissions, so that they lie in several partitions. */
  private void submitVaried(JobSpec.Builder job) {
    for (int i = 0; i < 4; i++) {
      fleet.submit(
          random
              .ints(300, 1_000, 3_000)
              .mapToObj(ms -> job.setCommand(1, "" + ms).build())
              .toList());
    }
  }

  private double meanRunning(String queue) {
    cluster.advance(5_000);
    long sum = 0;
    for (int look = 0; look < 300; look++) {
      cluster.advance(100);
      sum += fleet.running(queue);
    }
    return sum / 300.0;
  }

  @ParameterizedTest
  @CsvSource({
    "GPU, 4, 1, 2",
    "GPU, 1, 1, 0.5",
    "GPU, 8, 3, 6",
    "LICENCE, 4, 1, 2",
    "LICENCE, 8, 3, 6",
    "LABEL, 4, 1, 2"
  })
  void aTeamThatIsBusyElsewhereGetsItsShare(Thing thing, int count, int weight, double share) {
    team("fw", weight);
    team("ml", 1);
    keepBusyElsewhere("fw-tests");
    submitVaried(thing.need(job("ml-1", 0)));
    submitVaried(thing.need(job("ml-2", 0)));
    submitVaried(thing.need(job("fw-1", 0)));
    provide(thing, count);

    assertThat(meanRunning("fw-1")).isCloseTo(share, withinPercentage(15));
  }

  @ParameterizedTest
  @EnumSource
  void soDoesAQueueWithinItsTeam(Thing thing) {
    team("fw", 1);
    keepBusyElsewhere("fw-busy");
    submitVaried(thing.need(job("fw-idle", 0)));
    submitVaried(thing.need(job("fw-busy", 0)));
    provide(thing, 4);

    assertThat(meanRunning("fw-idle")).isCloseTo(2, withinPercentage(15));
  }

  @Test
  void soDoesOneWhoseJobsUseSeveralDevices() {
    team("fw", 1);
    keepBusyElsewhere("fw-tests");
    submitVaried(job("ml", 0).putUse("gpu", 1));
    submitVaried(job("fw-1", 0).putUse("gpu", 2));
    provide(Thing.GPU, 8);

    assertThat(2 * meanRunning("fw-1")).isBetween(2.0, 5.0);
  }

  @ParameterizedTest
  @EnumSource
  void aThingOfWhichThereIsPlentyLeavesTheSlotsToBeSharedAsEver(Thing thing) {
    team("fw", 1);
    submitVaried(job("fw-plain", 0));
    submitVaried(thing.need(job("fw-1", 0)));
    submitVaried(thing.need(job("ml", 0)));
    provide(thing, thing == Thing.LABEL ? 64 : 1_000);

    assertThat(meanRunning("fw-plain")).isCloseTo(16, withinPercentage(10));
    assertThat(meanRunning("ml")).isCloseTo(32, withinPercentage(10));
  }
}
