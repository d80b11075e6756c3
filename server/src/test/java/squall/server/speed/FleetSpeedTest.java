package squall.server.speed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.MovableJob;
import squall.api.Slowness;
import squall.api.SpeedReport;
import squall.server.proto.SpeedCensus;

/** Judges made-up machines against a made-up fleet. */
final class FleetSpeedTest {
  private static final int KIND = 1;
  private static final int OUTSIDE_SWEEPS = 2;
  private static final int MINUTE = 60_000;

  private final RandomGenerator random = new SplittableRandom(7);
  private final LifeTables tables = new LifeTables();

  @Test
  void fewSoundMachinesAreEverSuspectedAndNoneIsCalledSlow() {
    for (DoubleSupplier lengths :
        List.<DoubleSupplier>of(this::uniformMs, this::paretoMs, this::twoSortsMs)) {
      FleetSpeed fleet = new FleetSpeedTest().fleetOf(KIND, lengths, 0);
      int suspected = 0;
      for (int machine = 0; machine < 2_000; machine++) {
        double[] jobs = DoubleStream.generate(lengths).limit(16).toArray();
        List<Slowness> found =
            IntStream.rangeClosed(1, 40)
                .mapToObj(it -> fleet.judge(report(KIND, jobs, it * MINUTE)).slowness())
                .toList();
        assertThat(found).noneMatch(Slowness::getSure);
        suspected += found.stream().anyMatch(Slowness::getLate) ? 1 : 0;
      }
      assertThat(suspected).isLessThan(30);
    }
  }

  @Test
  void aSlowMachineIsSuspectedBeforeAnyOfItsJobsIsOverdue() {
    FleetSpeed fleet = fleetOf(KIND, this::uniformMs, 0);

    long suspected =
        Stream.generate(() -> DoubleStream.generate(() -> 5 * uniformMs()).limit(32).toArray())
            .limit(200)
            .filter(jobs -> fleet.judge(report(KIND, jobs, 35 * MINUTE)).isSlow())
            .count();

    assertThat(suspected).isGreaterThan(190);
  }

  @Test
  void anOlderTypeOfMachineIsNotSlowThoughAllItsJobsAreLate() {
    FleetSpeed fleet = fleetOf(KIND, () -> MINUTE, 0);

    for (int ms = 1_000; ms < 3 * MINUTE; ms += 1_000) {
      assertThat(fleet.judge(report(KIND, alike(32, 1.4 * MINUTE), ms)).isSlow()).isFalse();
    }
  }

  @Test
  void twoHungJobsSayNothingOfTheirMachine() {
    FleetSpeed fleet = fleetOf(KIND, () -> MINUTE, 0);

    assertThat(fleet.judge(report(KIND, alike(2, 1e9), 100 * MINUTE)).isSlow()).isFalse();
    assertThat(fleet.judge(report(KIND, alike(4, 1e9), 4 * MINUTE)).slowness().getSure()).isTrue();
    assertThat(fleet.judge(report(KIND, alike(6, 1e9), 999 * MINUTE)).slowness().getSure())
        .isTrue();
  }

  @Test
  void jobsOutsideSweepsProveNothing() {
    FleetSpeed fleet = fleetOf(OUTSIDE_SWEEPS, () -> MINUTE, 0);

    Slowness found = fleet.judge(report(OUTSIDE_SWEEPS, alike(32, 1e9), 100 * MINUTE)).slowness();

    assertThat(List.of(found.getLate(), found.getSure())).containsExactly(true, false);
  }

  @Test
  void whereManyMachinesLookLateItIsTheWork() {
    FleetSpeed fleet = fleetOf(KIND, () -> MINUTE, 300);

    assertThat(fleet.judge(report(KIND, alike(32, 1e9), 100 * MINUTE)).isSlow()).isFalse();
  }

  @Test
  void aJobThatCannotSaveStartsAgainUnlessItIsNearlyDone() {
    FleetSpeed fleet = fleetOf(KIND, () -> MINUTE, 0);
    FleetSpeed.Finding starved =
        fleet.judge(SpeedReport.newBuilder().setCpuFactor(5).setStarved(true).build());
    MovableJob.Builder job = MovableJob.newBuilder().setKind(KIND).setCpuFactor(5);

    assertThat(fleet.gainsByRestart(starved, job.setServedMs(10_000).build())).isTrue();
    assertThat(fleet.gainsByRestart(starved, job.setServedMs(50_000).build())).isFalse();
    assertThat(fleet.delays(starved, job.setCpuFactor(1).build())).isFalse();
  }

  @Test
  void aJobThatIsOnlyKnownToBeLateIsNotStartedAgain() {
    FleetSpeed fleet = fleetOf(KIND, () -> MINUTE, 0);

    for (int ms = MINUTE; ms < 14 * MINUTE; ms += 1_000) {
      FleetSpeed.Finding late = fleet.judge(report(KIND, alike(8, 1e9), ms));
      assertThat(
              fleet.gainsByRestart(
                  late, MovableJob.newBuilder().setKind(KIND).setRanMs(ms).build()))
          .as("at %d ms", ms)
          .isFalse();
    }
  }

  @Test
  void norAreLongJobsAmongShortOnesThoughTheyShareAMachine() {
    FleetSpeed fleet = fleetOf(KIND, () -> random.nextInt(20) == 0 ? 2e9 : 10_000, 0);

    for (int ms = MINUTE; ms < 120 * MINUTE; ms += MINUTE) {
      FleetSpeed.Finding late = fleet.judge(report(KIND, alike(8, 1e9), ms));
      MovableJob job = MovableJob.newBuilder().setKind(KIND).setRanMs(ms).build();
      assertThat(fleet.gainsByRestart(late, job)).as("at %d ms", ms).isFalse();
    }
  }

  @Test
  void aYoungJobStartsAgainOnceOthersHaveEndedLateOnItsMachine() {
    FleetSpeed fleet = fleetOf(KIND, () -> MINUTE, 0);

    FleetSpeed.Finding late = fleet.judge(report(KIND, alike(8, 6 * MINUTE), 7 * MINUTE));

    MovableJob.Builder job = MovableJob.newBuilder().setKind(KIND);
    assertThat(fleet.gainsByRestart(late, job.setRanMs(MINUTE).build())).isTrue();
    assertThat(fleet.gainsByRestart(late, job.setRanMs(11 * MINUTE / 2).build())).isFalse();
  }

  @Test
  void aReportOfNonsenseHarmsNothing() {
    SpeedReport.Builder odd = SpeedReport.newBuilder().setCpuFactor(Float.NaN).setStarved(true);
    for (int i = 0; i < 1_000; i++) {
      odd.addKinds(KIND)
          .addRanMs(random.nextInt())
          .addToldMs(random.nextInt())
          .addEnded(i % 2 == 0);
    }
    tables.add(odd.build());
    tables.add(odd.clone().clearToldMs().build());

    assertThat(fleetOf(KIND, () -> MINUTE, 0).judge(odd.build()).slowness().getStarved()).isFalse();
  }

  private double uniformMs() {
    return random.nextDouble(MINUTE, 40 * MINUTE);
  }

  private double paretoMs() {
    return Math.min(40 * MINUTE, MINUTE / Math.pow(1 - random.nextDouble(), 1 / 1.5));
  }

  private double twoSortsMs() {
    return random.nextInt(10) < 3 ? 30 * MINUTE : 200;
  }

  private static double[] alike(int jobs, double ms) {
    return DoubleStream.generate(() -> ms).limit(jobs).toArray();
  }

  private FleetSpeed fleetOf(int kind, DoubleSupplier lengths, int lateMachines) {
    for (int machine = 0; machine < 100; machine++) {
      tables.add(
          report(kind, DoubleStream.generate(lengths).limit(50).toArray(), Integer.MAX_VALUE));
    }
    SpeedCensus.Builder census =
        SpeedCensus.newBuilder()
            .setMachines(1_000)
            .setLateMachines(lateMachines)
            .putByCpuFactor(1, 1_000);
    tables.addTo(census, List.of(kind));
    return new FleetSpeed(List.of(census.build()));
  }

  /** Of jobs that all started so long ago. */
  private static SpeedReport report(int kind, double[] lengthsMs, int ageMs) {
    SpeedReport.Builder report = SpeedReport.newBuilder();
    for (double ms : lengthsMs) {
      report.addKinds(kind).addRanMs((int) Math.min(ms, ageMs)).addToldMs(0).addEnded(ms <= ageMs);
    }
    return report.build();
  }
}
