package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
