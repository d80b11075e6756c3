package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_MACHINE_IN_DOUBT;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobState;

class BadMachineTest {
  private final FakeCluster cluster = new FakeCluster(1);
  private final FakeTime time = cluster.time;

  @ParameterizedTest
  @CsvSource({
    "20, 1, 1000, 20",
    "20, 1, 1000, 2000",
    "20, 1, 200, 120000",
    "40, 2, 400, 60000",
    "2, 1, 12, 3000",
    "2, 1, 40, 20",
    "3, 1, 30, 200"
  })
  void machinesThatFailEverythingAreQuarantinedAndTheirVictimsPassElsewhere(
      int count, int broken, int jobCount, long runMs) {
    List<FakeMachine> machines = start(count);
    machines.forEach(machine -> machine.realProcesses = true);
    machines.stream().limit(broken).forEach(machine -> machine.broken = true);
    List<FakeJob> jobs = cluster.sweep(jobCount, runMs);
    time.advance(400_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
    assertThat(machines).allMatch(machine -> machine.broken == isQuarantined(machine));
    assertThat(machines.getFirst().session().status.getQuarantine())
        .contains("passed elsewhere", "disk is read-only");
  }

  @Test
  void aMachineThatBreaksAsASweepBeginsFailsNoneOfItWhileTheOthersAreFull() {
    start(1);
    cluster.sweep(4, 3_600_000);
    time.advance(100);
    FakeMachine machine = start(1).getFirst();
    cluster.sweep(1, 10);
    time.advance(100);
    machine.broken = true;
    List<FakeJob> jobs = cluster.sweep(2_000, 1_000);
    time.advance(60_000);

    assertThat(jobs).noneMatch(job -> job.state == JOB_STATE_FAILED);
  }

  /** See journal/bugs/leases-5.md. */
  @Test
  @Tag("known-issue")
  void aBrokenMachineThatAloneHasRoomForTenMinutesFailsSoundJobs() {
    start(1);
    cluster.sweep(4, 600_000);
    time.advance(100);
    start(1).getFirst().broken = true;
    List<FakeJob> jobs = cluster.sweep(200, 1_000);
    time.advance(1_200_000);

    assertThat(jobs).map(job -> job.state).isSubsetOf(JOB_STATE_SUCCEEDED, JOB_STATE_FAILED);
    long failed = jobs.stream().filter(job -> job.state == JOB_STATE_FAILED).count();
    assertThat(failed).isLessThanOrEqualTo(24);
    assertThatThrownBy(() -> assertThat(failed).as("sound jobs that failed").isZero())
        .hasMessageContaining("sound jobs that failed");
  }

  @Test
  void aMachineThatBreaksAfterHoursOfGoodWorkTurnsNoJobRed() {
    List<FakeMachine> machines = start(3);
    List<FakeJob> jobs = cluster.sweep(600, 1_000);
    time.advance(20_500);
    machines.getFirst().broken = true;
    time.advance(100_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
    assertThat(isQuarantined(machines.getFirst())).isTrue();
  }

  @Test
  void aQuarantinedMachineThatWasMendedComesBack() {
    FakeMachine machine = start(2).getFirst();
    machine.broken = true;
    cluster.sweep(100, 1_000);
    time.advance(60_000);
    machine.broken = false;
    time.advance(600_000);

    cluster.sweep(8, 1_000);
    time.advance(100);
    assertThat(isQuarantined(machine)).isFalse();
    assertThat(machine.running()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 20})
  void aSweepThatFailsEverywhereBansNoMachineAndIsHardlySlowed(int count) {
    List<FakeMachine> machines = start(count);
    List<FakeJob> jobs = failing(count * 400);
    time.advance(8_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_FAILED).isEmpty();
    assertThat(jobs.stream().mapToInt(job -> job.executions).sum())
        .isLessThan(jobs.size() * 12 / 10);
    assertThat(machines)
        .flatMap(FakeMachine::messages)
        .allMatch(message -> message.getStatus().getQuarantine().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 100", "2, 1", "2, 10", "2, 40", "5, 60"})
  void aSmallSweepThatFailsEverywhereRunsOnceAndIsReportedPromptly(int count, int jobCount) {
    start(count);
    List<FakeJob> jobs = failing(jobCount);
    time.advance(1_000);
    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED && job.executions == 1);
  }

  @Test
  void failuresAmongSuccessesRunOnce() {
    start(2);
    List<FakeJob> jobs = cluster.sweep(300, 50);
    IntStream.range(0, 300).filter(i -> i % 3 != 0).forEach(i -> jobs.get(i).exitCode = 1);
    time.advance(5_000);
    assertThat(jobs).allMatch(job -> job.executions == 1 && job.attempts.size() == 1);
  }

  @Test
  void quickFailuresBesideALongJobAreNotKeptWaitingForIt() {
    start(2);
    cluster.sweep(2, 60_000);
    List<FakeJob> jobs = failing(10);
    time.advance(2_000);
    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED && job.executions == 1);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, false", "1, 1, true", "2, 0, true", "2, 1, true"})
  void failuresCountAfterAllIfTheJobPassesOnTheMachineThatDoubtedItself(
      int failures, int retries, boolean passes) {
    start(1);
    cluster.sweep(4, 3_600_000);
    time.advance(100);
    start(1);
    List<FakeJob> jobs = cluster.sweep(4, 10);
    jobs.forEach(job -> job.earlyFailures = failures);
    jobs.forEach(job -> job.spec.setRetries(retries));
    time.advance(60_000);

    assertThat(jobs).allMatch(job -> job.outcomes().contains(OUTCOME_MACHINE_IN_DOUBT));
    assertThat(jobs)
        .map(job -> job.state + " " + job.flaky)
        .containsOnly(passes ? "JOB_STATE_SUCCEEDED true" : "JOB_STATE_FAILED false");
  }

  @Test
  void failuresOnASoundMachineAreNotErasedByPassesElsewhere() {
    start(1);
    cluster.sweep(4, 900);
    time.advance(100);
    start(1);
    List<FakeJob> jobs = cluster.sweep(4, 10);
    jobs.forEach(job -> job.earlyFailures = 1);
    time.advance(60_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED && job.flaky);
  }

  @Test
  void theVictimsOfAMachineThatWasFoundBadPassOnItOnceItIsMended() {
    start(1);
    FakeMachine bad = start(1).getFirst();
    bad.broken = true;
    List<FakeJob> jobs = new ArrayList<>(cluster.sweep(8, 1_000));
    jobs.addAll(cluster.sweep(40, 3_600_000));
    time.advance(60_000);
    assertThat(isQuarantined(bad)).isTrue();
    bad.broken = false;
    time.advance(20 * 3_600_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"5000, 0", "60000, 0", "0, 6000"})
  void aSlowFinallyOrSetupScriptDoesNotHideABrokenMachine(long tidyMs, long setupMs) {
    List<FakeMachine> machines = start(3);
    for (FakeMachine machine : machines) {
      machine.realProcesses = true;
      machine.tidyMs = tidyMs;
      machine.setupMs = setupMs;
    }
    machines.getFirst().broken = true;
    List<FakeJob> jobs = cluster.sweep(100, 20_000);
    jobs.forEach(job -> job.spec.setSetupScript(setupMs == 0 ? "" : "fetch"));
    jobs.forEach(job -> job.spec.setFinallyScript(tidyMs == 0 ? "" : "upload"));
    time.advance(3_600_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 600_000})
  void aMachineWhoseTroubleIsOverWhenItIsQuarantinedSoonWorksAgain(long runMs) {
    List<FakeMachine> machines = start(3);
    FakeMachine unlucky = machines.getFirst();
    unlucky.broken = true;
    List<FakeJob> jobs = cluster.sweep(1_000, 1_000);
    while (!isQuarantined(unlucky) && time.nowMs() < 60_000) {
      time.advance(1);
    }
    assertThat(isQuarantined(unlucky)).isTrue();
    unlucky.broken = false;
    jobs.forEach(job -> job.runMs = runMs);
    time.advance(15_000);

    assertThat(isQuarantined(unlucky)).isFalse();
    assertThat(unlucky.running()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 40_000})
  void anOutageOnTheOnlyFreeMachineMakesJobsFlakyButFailsNone(long outageMs) {
    start(1);
    cluster.sweep(4, 3_600_000);
    time.advance(100);
    FakeMachine late = start(1).getFirst();
    late.broken = true;
    List<FakeJob> jobs = cluster.sweep(20, 1_000);
    time.advance(outageMs);
    late.broken = false;
    time.advance(400_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED && job.flaky);
  }

  @Test
  void aMachineStopsWaitingForVictimsThatWereCancelled() {
    start(1);
    cluster.sweep(4, 3_600_000);
    time.advance(100);
    FakeMachine paused = start(1).getFirst();
    List<FakeJob> victims = failing(10);
    time.advance(12_000);
    victims.forEach(job -> job.state = JobState.JOB_STATE_CANCELLED);
    cluster.sweep(4, 60_000);
    time.advance(2_000);

    assertThat(paused.running()).isEqualTo(4);
  }

  @Test
  void aQuarantinedMachineTriesOnlyAFewJobsOfAnotherSweep() {
    FakeMachine bad = start(3).getFirst();
    bad.broken = true;
    List<FakeJob> first = cluster.sweep(1_000, 1_000);
    while (!isQuarantined(bad) && time.nowMs() < 60_000) {
      time.advance(1);
    }
    first.forEach(job -> job.state = JobState.JOB_STATE_CANCELLED);
    time.advance(1_000);
    bad.broken = false;
    int before = bad.copies.size();
    cluster.sweep(1_000, 6_000);
    time.advance(400_000);

    assertThat(bad.copies).hasSizeBetween(before + 2, before + 3);
  }

  @Test
  void aBrokenMachineTriesOnlyAFewJobsWhileItIsQuarantined() {
    FakeMachine bad = start(3).getFirst();
    bad.broken = true;
    cluster.sweep(10_000, 1_000);
    time.advance(30_000);
    int tried = bad.copies.size();
    time.advance(500_000);

    assertThat(isQuarantined(bad)).isTrue();
    assertThat(bad.copies).hasSize(tried);
  }

  private List<FakeMachine> start(int count) {
    List<FakeMachine> machines =
        IntStream.range(0, count).mapToObj(_ -> new FakeMachine(cluster, 4)).toList();
    time.advance(100);
    return machines;
  }

  private List<FakeJob> failing(int count) {
    List<FakeJob> jobs = cluster.sweep(count, 10);
    jobs.forEach(job -> job.exitCode = 1);
    return jobs;
  }

  private static boolean isQuarantined(FakeMachine machine) {
    return !machine.session().status.getQuarantine().isEmpty();
  }
}
