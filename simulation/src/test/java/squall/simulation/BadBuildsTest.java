package squall.simulation;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.simulation.client.SimWorker;

/** Much of a sweep fails everywhere. A machine is in doubt only if it fails far more than that. */
final class BadBuildsTest {
  @ParameterizedTest
  @CsvSource({"40, 640, 4000, 4000", "40, 1200, 4000, 10", "20, 200, 120000, 3000"})
  void fewFailuresRunAgainAndTheVerdictIsNotLate(int machines, int tests, int passMs, int failMs) {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.fails = JudgedFleet.percent(33);
    fleet.passMs = passMs;
    fleet.failMs = failMs;
    List<SimWorker> workers = Stream.generate(() -> fleet.sound(16)).limit(machines).toList();
    fleet.submit(tests);

    long ms = fleet.awaitVerdicts(600_000);

    assertThat(fleet.misjudged()).isEmpty();
    assertThat(ms)
        .as("the last verdict")
        .isLessThan(Math.ceilDiv(tests, 16L * machines) * passMs * 3 / 2 + 10_000);
    Set<String> ranAgain =
        workers.stream()
            .flatMap(it -> it.started().stream())
            .filter(Lease::getSecondRun)
            .map(Lease::getJobId)
            .collect(toSet());
    long failures =
        fleet.jobs().stream().filter(it -> it.getState() == JobState.JOB_STATE_FAILED).count();
    assertThat(20 * ranAgain.size())
        .as("twenty times the failures that ran again")
        .isLessThan((int) failures);
  }

  /** Some machines end on failures that began well after their last pass, as if they had broken. */
  @Test
  @Tag("known-issue")
  void norIsItLateAfterASecondWave() {
    assertThatThrownBy(() -> fewFailuresRunAgainAndTheVerdictIsNotLate(40, 1200, 4000, 4000))
        .hasMessageContaining("the last verdict");
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 4, 200, 10", "1, 3, 4, 200, 4000", "6, 2, 4, 200, 10", "4, 16, 16, 200, 4000"})
  void brokenMachinesStillFailNoSoundJob(int broken, int sound, int slots, int tests, int failMs) {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.fails = JudgedFleet.percent(33);
    fleet.failMs = failMs;
    IntStream.range(0, broken).forEach(_ -> fleet.broken(slots));
    IntStream.range(0, sound).forEach(_ -> fleet.sound(slots));
    fleet.submit(tests);

    var _ = fleet.awaitVerdicts(600_000);

    assertThat(fleet.misjudged()).isEmpty();
  }

  /** Where 40% fail, a sound machine may well fail its only jobs too. That is no proof. */
  @ParameterizedTest
  @CsvSource({"40, 1, 10", "40, 3, 10", "40, 4, 10", "0, 3, 10", "40, 5, 61000"})
  void aBrokenMachineFailsNoJobThoughChanceWouldExplainIt(int percent, int met, int afterMs) {
    JudgedFleet fleet = lateInABadBuild(percent, met);
    fleet.lab.worker(met).breakFor(JudgedFleet::isTest, afterMs);

    var _ = fleet.awaitVerdicts(900_000);

    assertThat(fleet.misjudged()).isEmpty();
  }

  /** When a sweep starts all at once, every third sound machine has such a failure. */
  @Test
  @Tag("known-issue")
  void norDoesOneThatBreaksAsItStartsItsLastJobs() {
    JudgedFleet fleet = lateInABadBuild(40, 2);
    fleet.passMs = 100;
    SimWorker machine = fleet.lab.worker(1);
    fleet.mend(machine);
    fleet.lab.sim.await("a start", () -> machine.started().size() == 1);
    fleet.spoil(machine);

    var _ = fleet.awaitVerdicts(600_000);

    assertThat(fleet.jobs()).allMatch(Job::hasResult);
    assertThatThrownBy(() -> assertThat(fleet.misjudged()).as("wrong verdicts").isEmpty())
        .hasMessageContaining("wrong verdicts");
  }

  /** Its machines are full, and a few sound tests are left. */
  private static JudgedFleet lateInABadBuild(int percent, int left) {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.fails = JudgedFleet.percent(percent).and(lease -> lease.getIndex() <= 200);
    fleet.failMs = fleet.passMs;
    IntStream.range(0, 4).forEach(_ -> fleet.sound(4));
    fleet.submit(216 + left);
    fleet.lab.sim.await("a rate of failure", () -> fleet.runs >= 200);
    fleet.passMs = 20_000;
    fleet.lab.sim.await("full machines", () -> fleet.runs >= 216);
    return fleet;
  }

  /** The sound ones fail so many tests that they are in doubt too. */
  @ParameterizedTest
  @CsvSource({"7, 1, 80", "7, 2, 120", "10, 1, 100"})
  void brokenMachinesThatAgreeWaitForOneThatPasses(int broken, int sound, int tests) {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.fails = JudgedFleet.percent(75);
    IntStream.range(0, sound).forEach(_ -> fleet.sound(4));
    fleet.submit(tests);
    fleet.lab.sim.await(
        "a pass",
        () -> fleet.jobs().stream().anyMatch(it -> it.getState() == JobState.JOB_STATE_SUCCEEDED));
    IntStream.range(0, broken).forEach(_ -> fleet.spoil(fleet.lab.worker(4)));

    var _ = fleet.awaitVerdicts(600_000);

    assertThat(fleet.misjudged()).isEmpty();
  }

  /** The third has just passed it, so it looks sound. */
  @Test
  void threeMachinesDoNotSettleAJobThatHasPassed() {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.passMs = 500;
    fleet.full(40_000);
    SimWorker third = fleet.full(8_000);
    IntStream.range(0, 2).forEach(_ -> fleet.broken(1));
    fleet.submit(1);
    fleet.lab.sim.await("a second run", () -> fleet.runs == 1);
    fleet.spoil(third);

    var _ = fleet.awaitVerdicts(600_000);

    assertThat(fleet.misjudged()).isEmpty();
  }

  @Test
  void tenThatBreakBesideThreeSoundOnesFailNoSoundJob() {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.fails = JudgedFleet.percent(33);
    List<SimWorker> spoilt = Stream.generate(() -> fleet.sound(4)).limit(10).toList();
    IntStream.range(0, 3).forEach(_ -> fleet.sound(4));
    fleet.submit(200);
    fleet.lab.sim.runFor(6_000);
    spoilt.forEach(fleet::spoil);

    var _ = fleet.awaitVerdicts(600_000);

    assertThat(fleet.misjudged()).isEmpty();
  }

  /** Until the sound machine has room, it looks like a sweep that truly fails. */
  @Test
  @Tag("known-issue")
  void brokenMachinesThatAgreeWaitForOneThatIsFull() {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.full(30_000);
    IntStream.range(0, 4).forEach(_ -> fleet.broken(4));
    fleet.submit(20);

    var _ = fleet.awaitVerdicts(600_000);

    assertThat(fleet.misjudged())
        .allMatch(job -> job.getState() == JobState.JOB_STATE_FAILED)
        .allMatch(job -> machinesOf(job).size() >= 3);
    assertThatThrownBy(() -> assertThat(fleet.misjudged()).as("wrong verdicts").isEmpty())
        .hasMessageContaining("wrong verdicts");
  }

  private static Set<String> machinesOf(Job job) {
    return job.getAttemptsList().stream().map(Attempt::getWorker).collect(toSet());
  }

  /** No pass can follow to speak for a machine, and each run takes the whole timeout. */
  @Test
  @Tag("known-issue")
  void testsThatHangAtASweepsEndRunOnThreeMachinesAtMost() {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.failMs = 600_000;
    fleet.fails = lease -> lease.getIndex() > 160;
    IntStream.range(0, 10).forEach(_ -> fleet.sound(16));
    fleet.submit(160 + 24, sweep -> sweep.getJobBuilder().setTimeoutMs(10_000));

    var _ = fleet.awaitVerdicts(600_000);

    assertThat(fleet.misjudged()).isEmpty();
    int most = fleet.jobs().stream().mapToInt(it -> machinesOf(it).size()).max().orElseThrow();
    assertThatThrownBy(() -> assertThat(most).as("machines for one job").isLessThanOrEqualTo(3))
        .hasMessageContaining("machines for one job");
  }

  /** With hardly a pass anywhere, it looks like a fleet of broken machines. */
  @ParameterizedTest
  @ValueSource(ints = {95, 100})
  @Tag("known-issue")
  void fewFailuresRunAgainThoughNearlyAllFail(int percent) {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.fails = JudgedFleet.percent(percent);
    fleet.failMs = fleet.passMs;
    IntStream.range(0, 10).forEach(_ -> fleet.sound(16));
    fleet.submit(300);

    var _ = fleet.awaitVerdicts(600_000);

    assertThat(fleet.misjudged()).isEmpty();
    assertThatThrownBy(() -> assertThat(fleet.runs).as("runs of 300 jobs").isLessThan(450))
        .hasMessageContaining("runs of 300 jobs");
  }

  /** Any share of the tests fails, and any number of machines break, at the start or midway. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void everyMixGetsTheRightVerdicts(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    JudgedFleet fleet = new JudgedFleet(seed);
    fleet.fails = JudgedFleet.percent(new int[] {0, 2, 10, 33, 50, 75}[random.nextInt(6)]);
    fleet.failMs = new int[] {10, 500, 4_000}[random.nextInt(3)];
    int slots = 4 << random.nextInt(2);
    var spoilt = IntStream.range(0, random.nextInt(5)).mapToObj(_ -> fleet.sound(slots)).toList();
    IntStream.rangeClosed(0, random.nextInt(4)).forEach(_ -> fleet.sound(slots));
    fleet.submit(60 * slots);
    fleet.lab.sim.runFor(random.nextBoolean() ? 0 : 12_000);
    spoilt.forEach(fleet::spoil);

    var _ = fleet.awaitVerdicts(900_000);

    assertThat(fleet.misjudged()).isEmpty();
  }
}
