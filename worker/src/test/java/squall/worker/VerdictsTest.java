package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_LOST;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Cause;
import squall.api.Outcome;
import squall.api.Stored;

/** Trouble on a machine is never a verdict, and a verdict that was earned is never erased. */
class VerdictsTest {
  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "143, 0", "0, 3000", "1, 3000", "1, 40000"})
  void anExitJustBeforeAShutdownIsNoVerdict(int exitCode, long tidyMs) {
    FakeMachine machine = machine(4);
    machine.tidyMs = tidyMs;
    FakeJob job = cluster.submit(10_000);
    job.exitCode = exitCode;
    time.advance(10_900);
    machine.worker.shutDown();
    time.advance(20_000);
    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
    assertThat(job.attempts.getFirst().getDetail()).contains("exited with code " + exitCode);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "0, true"})
  void aFailedCaseIsProvisionalLikeAFailedExit(int failedCases, boolean isFinal) {
    FakeMachine machine = machine(2);
    List<FakeJob> jobs = cluster.sweep(2, 60_000);
    time.advance(500);
    Stored.Builder stored = Stored.newBuilder();
    stored.getReportBuilder().getCountsBuilder().setFailed(failedCases);

    machine
        .copies
        .getFirst()
        .endIn(0, AttemptResult.of(OUTCOME_FAILED, -1, "").withStored(stored.build()));
    time.advance(1_500);

    assertThat(jobs.stream().anyMatch(job -> job.outcomes().contains(OUTCOME_FAILED)))
        .isEqualTo(isFinal);
  }

  @Test
  void aJobThatSavedOnAShutdownAndExitedWithZeroKeepsThatSave() {
    FakeMachine machine = machine(4);
    FakeJob job = cluster.submit(60_000);
    time.advance(1_000);
    machine.copies.getFirst().save("last");
    machine.copies.getFirst().endIn(0, AttemptResult.exited(0, ""));
    time.advance(0);
    machine.worker.shutDown();
    time.advance(2_000);

    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
    assertThat(job.checkpoint.getData().toStringUtf8()).isEqualTo("last");
  }

  @ParameterizedTest
  @CsvSource({"0, 3000", "1, 3000", "0, 40000", "1, 40000"})
  void aVerdictOutlastsAShutdownDuringTheFinallyScript(int exitCode, long tidyMs) {
    FakeMachine machine = machine(8);
    machine.tidyMs = tidyMs;
    List<FakeJob> jobs = cluster.sweep(8, 10);
    jobs.forEach(job -> job.exitCode = exitCode);
    time.advance(1_200);
    machine.worker.shutDown();
    time.advance(20_000);

    assertThat(jobs)
        .map(FakeJob::outcomes)
        .containsOnly(List.of(exitCode == 0 ? OUTCOME_SUCCEEDED : OUTCOME_FAILED));
    assertThat(machine.exit).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aVerdictOutlastsAMachineThatVanishesDuringTheFinallyScript(int exitCode) {
    FakeMachine machine = machine(1);
    FakeJob job = withFinallyScript(machine, exitCode);
    time.advance(11_100);
    machine.worker.vanish();
    machine(1);
    time.advance(40_000);

    assertThat(job.outcomes())
        .containsExactly(OUTCOME_LOST, exitCode == 0 ? OUTCOME_SUCCEEDED : OUTCOME_FAILED);
    assertThat(job.executions).isOne();
  }

  @ParameterizedTest
  @CsvSource({"2000, 13100", "60000, 16100"})
  void aFailuresFinallyScriptWaitsForTheServersButNotForLong(long delayMs, long beginsByMs) {
    FakeMachine machine = machine(1);
    cluster.reportDelayMs = delayMs;
    withFinallyScript(machine, 1);
    time.advance(beginsByMs - 200);
    assertThat(machine.copies.getFirst().tidying).isFalse();
    time.advance(200);
    assertThat(machine.copies.getFirst().tidying).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anExitJustBeforeAShutdownIsNotLeftWithTheServers(int exitCode) {
    FakeMachine machine = machine(1);
    FakeJob job = withFinallyScript(machine, exitCode);
    time.advance(10_900);
    machine.worker.shutDown();
    time.advance(20_000);

    assertThat(job.provisional).isNull();
    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
  }

  @ParameterizedTest
  @ValueSource(longs = {9_000, 10_500})
  void aFinallyScriptDoesNotTurnAReclaimIntoAFailure(long noticeAtMs) {
    FakeMachine machine = machine(1);
    FakeJob job = withFinallyScript(machine, 143);
    machine.tidyMs = 3_000;
    time.advance(noticeAtMs);
    machine.worker.leave(Duration.ofMinutes(2));
    time.advance(20_000);

    assertThat(job.provisional).isNull();
    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
  }

  private FakeJob withFinallyScript(FakeMachine machine, int exitCode) {
    machine.tidyMs = 300_000;
    FakeJob job = cluster.submit(10_000);
    job.spec.setFinallyScript("upload");
    job.exitCode = exitCode;
    return job;
  }

  @Test
  void aReclaimNoticeSignalsNoJobAndSoVoidsNoVerdict() {
    FakeMachine machine = machine(4);
    FakeJob job = cluster.submit(10_000);
    job.exitCode = 1;
    time.advance(10_100);
    machine.worker.leave(Duration.ZERO);
    time.advance(2_000);
    assertThat(job.outcomes()).containsExactly(OUTCOME_FAILED);
  }

  @Test
  void aVerdictThatWaitsHoldsUpNoOtherJob() {
    machine(4);
    List<FakeJob> jobs = cluster.sweep(600, 1);
    time.advance(990);
    assertThat(jobs).allMatch(job -> job.executions == 1 && job.attempts.isEmpty());
  }

  @Test
  void aResultSaysHowLongItWasWithheld() {
    FakeMachine machine = machine(4);
    machine.tidyMs = 300;
    cluster.submit(200);
    time.advance(2_000);
    assertThat(machine.reports()).map(it -> it.getComplete().getWithheldMs()).containsExactly(700);
    assertThat(machine.reports()).map(it -> it.getComplete().getRanMs()).containsExactly(500L);
  }

  @Test
  void aHandBackSaysHowLongTheLeaseWasHeld() {
    FakeMachine machine = machine(4);
    time.advance(1_000);
    cluster.submit(600_000);
    time.advance(20_000);
    machine.worker.leave(Duration.ZERO);
    time.advance(20_000);
    assertThat(machine.reports())
        .filteredOn(it -> it.hasRelease())
        .singleElement()
        .satisfies(it -> assertThat(it.getRelease().getRanMs()).isBetween(19_000L, 30_000L));
  }

  @Test
  void aMachineWithRoomForFewJobsRunsThatManyAndSeldomTriesMore() {
    FakeMachine machine = machine(64);
    machine.roomForJobs = 10;
    List<FakeJob> jobs = cluster.sweep(1_000, 1_000);
    time.advance(110_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED);
    assertThat(executions(jobs)).isLessThan(1_120);

    machine.roomForJobs = 64;
    cluster.sweep(64, 100_000);
    time.advance(40_000);
    assertThat(machine.running()).isEqualTo(64);
  }

  @Test
  void aMachineThatCanStartNothingFailsNothingSaysWhyAndRecovers() {
    FakeMachine machine = machine(4);
    machine.roomForJobs = 0;
    List<FakeJob> jobs = cluster.sweep(100, 10);
    time.advance(600_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_QUEUED);
    assertThat(executions(jobs)).isLessThan(40);
    assertThat(machine.session().status.getQuarantine()).contains("no descriptors");

    machine.roomForJobs = 4;
    time.advance(35_000);
    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED);
    assertThat(machine.session().status.getQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 500", "2, 1", "20, 1", "20, 500"})
  void jobsThatFillEveryDiskStillEnd(int machines, int count) {
    IntStream.range(0, machines).forEach(_ -> machine(4));
    List<FakeJob> jobs = cluster.sweep(count, 100);
    jobs.forEach(job -> job.diskNeed = 1_000);
    time.advance(count == 1 ? 15_000 : 90_000);
    assertThat(jobs)
        .map(job -> job.state + " " + job.executions)
        .allMatch(s -> s.matches("JOB_STATE_FAILED [1-7]"));
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 60_000})
  void aJobThatFillsOneSmallDiskWaitsForAnotherMachine(long othersBusyMs) {
    machine(1);
    cluster.submit(othersBusyMs);
    time.advance(10);
    machine(4).disk = 1;
    FakeJob job = cluster.submit(100);
    job.diskNeed = 50;
    time.advance(70_000);
    assertThat(job.state).isEqualTo(JOB_STATE_SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"0, true, FAILED", "77, true, FAILED", "0, false, SUCCEEDED"})
  void aPassWithoutItsFilesStandsOnlyIfTheJobAloneCanHaveRemovedThem(
      int exitCode, boolean voidsPass, String outcome) {
    FakeMachine machine = machine(1);
    FakeJob job = cluster.submit(600_000);
    job.spec.addSkipOn(77);
    for (int attempt = 0; attempt < 5; attempt++) {
      time.advance(30_000);
      Trouble loss = new Trouble(Cause.CAUSE_FILES_LOST, "its files are gone", true, voidsPass);
      machine.copies.getLast().endIn(0, AttemptResult.exited(exitCode, "").with(loss));
    }
    time.advance(5_000);

    assertThat(job.outcomes()).hasSize(5).last().hasToString("OUTCOME_" + outcome);
    assertThat(machine.reports().getLast().getComplete().getExitCode()).isNotEqualTo(77);
  }

  @Test
  void aBrokenMachinesDoubtsDoNotCountAsTroubleThatAJobHasMet() {
    FakeJob job = cluster.submit(600_000);
    for (int i = 0; i < 4; i++) {
      job.endAttempt(Outcome.OUTCOME_MACHINE_IN_DOUBT, "no such library", JOB_STATE_QUEUED);
    }
    Trouble loss = new Trouble("its folder was removed", true);
    machine(1).copies.getFirst().endIn(0, AttemptResult.exited(1, "").with(loss));
    time.advance(700_000);

    assertThat(job.state).isEqualTo(JOB_STATE_SUCCEEDED);
  }

  @Test
  void failuresThatAMachineHoldsBackOutlastIt() {
    machine(1);
    cluster.submit(100_000);
    time.advance(100);
    FakeMachine holder = machine(1);
    List<FakeJob> jobs = cluster.sweep(20, 4_000);
    jobs.forEach(job -> job.exitCode = 1);
    time.advance(43_000);
    holder.worker.vanish();
    jobs.forEach(job -> job.exitCode = 0);
    time.advance(200_000);

    assertThat(jobs.subList(0, 10))
        .allMatch(job -> job.state == JOB_STATE_FAILED && job.executions == 1);
  }

  @Test
  void aFleetsOnlyMachineHoldsNoFailureForLong() {
    machine(1);
    List<FakeJob> jobs = cluster.sweep(20, 4_000);
    jobs.forEach(job -> job.exitCode = 1);
    time.advance(50_000);

    assertThat(jobs.subList(0, 10)).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  private FakeMachine machine(int slots) {
    FakeMachine machine = new FakeMachine(cluster, slots);
    machine.realProcesses = true;
    time.advance(100);
    return machine;
  }

  private static int executions(List<FakeJob> jobs) {
    return jobs.stream().mapToInt(job -> job.executions).sum();
  }
}
