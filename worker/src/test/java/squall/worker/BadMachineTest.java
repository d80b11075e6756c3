package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_LOST;
import static squall.api.Outcome.OUTCOME_MACHINE_IN_DOUBT;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.JobState;
import squall.api.Outcome;

class BadMachineTest {
  private final FakeServers cluster = new FakeServers(1);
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
    fillAMachineFor(3_600_000);
    FakeMachine machine = start(1).getFirst();
    cluster.sweep(1, 10);
    time.advance(100);
    machine.broken = true;
    List<FakeJob> jobs = cluster.sweep(2_000, 1_000);
    time.advance(60_000);

    assertThat(jobs).noneMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @ParameterizedTest
  @CsvSource({"600000, 200", "600000, 4", "14400000, 200"})
  void aBrokenMachineThatAloneHasRoomFailsNoSoundJobHoweverLongThatLasts(long fullMs, int count) {
    fillAMachineFor(fullMs);
    start(1).getFirst().broken = true;
    List<FakeJob> jobs = cluster.sweep(count, 1_000);
    time.advance(fullMs + 600_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
  }

  @Test
  void aFailingSweepGetsItsVerdictsOnceAnotherMachineHasRoom() {
    fillAMachineFor(3_600_000);
    start(1);
    List<FakeJob> jobs = failing(200);
    time.advance(3_660_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void failuresThatWaitForAnotherMachineStandOnceAJobBehindThemPasses() {
    fillAMachineFor(14_400_000);
    start(1);
    List<FakeJob> jobs = failing(30);
    FakeJob behind = cluster.submit(100);
    time.advance(420_000);

    assertThat(behind.state).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void failuresThatNoOtherMachineCouldRunDoNotWaitForOne() {
    fillAMachineFor(14_400_000);
    Map<String, String> rare = Map.of("board", "rare");
    var _ =
        new FakeMachine(
            cluster, new WorkerConfig("rig", 4, 0, rare, List.of(), Map.of(), Duration.ZERO));
    List<FakeJob> jobs = failing(10);
    jobs.forEach(job -> job.spec.putAllRequire(rare));
    time.advance(420_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void machinesThatEachGetTheirOwnFailuresBackDoNotWaitForEachOther(int count) {
    cluster.sticky = true;
    start(count);
    List<FakeJob> jobs = failing(100 * count);
    jobs.forEach(job -> job.runMs = 1_400);
    time.advance(30_000);
    assertThat(jobs).anyMatch(job -> job.state == JOB_STATE_FAILED);
    time.advance(210_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 300})
  void aBrokenMachineWaitsForASoundOneThatDoubtsItselfOverAnotherSweep(int count) {
    fillAMachineFor(3_600_000);
    startWith("good", Map.of("board", "yes", "rack", "a"));
    List<FakeJob> bad = failing(40);
    bad.forEach(job -> job.spec.putRequire("board", "yes"));
    time.advance(8_000);
    startWith("broken", Map.of("rack", "a")).broken = true;
    List<FakeJob> sound = cluster.sweep(count, 10);
    sound.forEach(job -> job.spec.putRequire("rack", "a"));
    time.advance(900_000);

    assertThat(sound).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
    assertThat(bad).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void aSmallSweepIsNotFailedByABrokenMachineWhileTheSoundOnePauses() {
    FakeMachine good = startWith("good", Map.of("board", "yes"));
    FakeMachine bad = startWith("broken", Map.of());
    bad.broken = true;
    failing(24).forEach(job -> job.spec.putRequire("board", "yes"));
    while (!good.session().status.getInDoubt() && time.nowMs() < 5_000) {
      time.advance(1);
    }
    good.session().replyDelayMs = 3_000;
    List<FakeJob> sound = cluster.sweep(10, 10);
    time.advance(200_000);

    assertThat(sound).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"30, 0", "30, 700", "60, 0", "60, 1500", "200, 0", "200, 300"})
  void aSecondOpinionOnOneSweepDoesNotExcuseAnother(int failures, long brokenJoinsMs) {
    List<FakeJob> bad = failing(failures);
    List<FakeJob> sound = cluster.sweep(300, 500);
    startWith("good", Map.of());
    time.advance(brokenJoinsMs);
    startWith("broken", Map.of()).broken = true;
    time.advance(400_000);

    assertThat(sound).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
    assertThat(bad).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void aSweepThatOnlyABrokenMachineCouldRunDoesNotExcuseAnother() {
    fillAMachineFor(3_600_000);
    startWith("broken", Map.of("board", "yes")).broken = true;
    List<FakeJob> its = cluster.sweep(10, 500);
    its.forEach(job -> job.spec.putRequire("board", "yes"));
    List<FakeJob> shared = cluster.sweep(100, 500);
    time.advance(4_000_000);

    assertThat(its).allMatch(job -> job.state == JOB_STATE_FAILED);
    assertThat(shared).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 6", "0, 30", "10, 6"})
  void rowsThatOnlyABrokenMachineCouldRunDoNotExcuseTheRestOfTheirSweep(int first, int count) {
    fillAMachineFor(3_600_000);
    startWith("broken", Map.of("board", "yes")).broken = true;
    List<FakeJob> jobs = cluster.sweep(300, 500);
    List<FakeJob> its = jobs.subList(first, first + count);
    its.forEach(job -> job.spec.putRequire("board", "yes"));
    time.advance(4_000_000);

    assertThat(jobs)
        .filteredOn(job -> !its.contains(job))
        .allMatch(job -> job.state == JOB_STATE_SUCCEEDED);
  }

  @Test
  void rowsThatEachNeedSomethingElseOfTheOnlyFitMachineAreSettledTogether() {
    fillAMachineFor(14_400_000);
    Map<String, String> boards = new HashMap<>();
    IntStream.range(0, 20).forEach(i -> boards.put("board" + i, "yes"));
    startWith("rig", boards);
    List<FakeJob> jobs = failing(20);
    IntStream.range(0, 20).forEach(i -> jobs.get(i).spec.putRequire("board" + i, "yes"));
    time.advance(420_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED && job.executions <= 6);
  }

  @Test
  void aBrokenMachineWaitsForALateOneThoughAThirdThatCannotRunTheJobsIsCounted() {
    FakeMachine good = startWith("good", Map.of("rig", "a"));
    startWith("broken", Map.of("rig", "a")).broken = true;
    start(1);
    good.session().late = true;
    List<FakeJob> jobs = cluster.sweep(200, 500);
    jobs.forEach(job -> job.spec.putRequire("rig", "a"));
    time.advance(8_000);
    good.session().late = false;
    time.advance(200_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED);
  }

  @Test
  void failuresThatNoOtherMachineCouldRunAreReportedThoughOneStaysLate() {
    startWith("rig", Map.of("rig", "a"));
    start(2).getFirst().session().late = true;
    List<FakeJob> jobs = failing(200);
    jobs.forEach(job -> job.spec.putRequire("rig", "a"));
    time.advance(80_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @ParameterizedTest
  @CsvSource({"16, 4, 6000", "4, 4, 500", "16, 10, 6000", "16, 10, 120000"})
  void trueFailuresThatASoundMachineHandsBackDoNotExcuseABrokenOne(
      int slots, int every, long runMs) {
    new FakeMachine(cluster, slots).realProcesses = true;
    FakeMachine bad = new FakeMachine(cluster, slots);
    bad.broken = true;
    bad.realProcesses = true;
    time.advance(100);
    List<FakeJob> jobs = failing(200);
    for (int i = every - 1; i < jobs.size(); i += every) {
      jobs.get(i).exitCode = 0;
      jobs.get(i).runMs = runMs;
    }
    time.advance(600_000);

    assertThat(jobs)
        .allMatch(job -> job.state == (job.exitCode == 0 ? JOB_STATE_SUCCEEDED : JOB_STATE_FAILED));
  }

  /** See journal/bugs/mostly-failing-sweep-excuses-a-broken-machine.md. */
  @Test
  @Tag("known-issue")
  void aBlockOfTrueFailuresDoesNotExcuseABrokenMachineForTheRestOfItsSweep() {
    start(2).getFirst().broken = true;
    List<FakeJob> jobs = cluster.sweep(200, 500);
    for (FakeJob job : jobs.subList(0, 100)) {
      job.exitCode = 1;
      job.runMs = 10;
    }
    time.advance(600_000);

    assertThatSoundJobsStillFail(jobs.subList(100, 200), 0);
  }

  @Test
  void twoBrokenMachinesUnderACapDoNotConfirmEachOtherBesideABusySoundOne() {
    start(3).stream().skip(1).forEach(machine -> machine.broken = true);
    cluster.maxRunning = 6;
    List<FakeJob> jobs = cluster.sweep(200, 30_000);
    time.advance(3_600_000);

    assertThat(jobs)
        .filteredOn(job -> job.state != JOB_STATE_SUCCEEDED)
        .hasSizeLessThanOrEqualTo(2 * 3);
  }

  /** See journal/bugs/capped-failures-wait-for-a-long-job.md. */
  @Test
  @Tag("known-issue")
  void twoMachinesSettleFailuresUnderACapWhileLongJobsOfTheSweepFillAThird() {
    start(1);
    cluster.maxRunning = 4 + 2;
    List<FakeJob> jobs = cluster.sweep(100, 3_600_000);
    List<FakeJob> failing = jobs.subList(4, 100);
    for (FakeJob job : failing) {
      job.exitCode = 1;
      job.runMs = 10;
    }
    time.advance(100);
    start(2);

    assertThatVerdictsStillComeLate(failing);
  }

  /** See journal/bugs/flaky-jobs-slow-a-failing-sweep.md. */
  @Test
  @Tag("known-issue")
  void aFewFlakyJobsAmongFailuresDoNotKeepTwoMachinesWaitingForAFullThird() {
    fillAMachineFor(14_400_000);
    cluster.sticky = true;
    start(2);
    List<FakeJob> jobs = failing(200);
    jobs.forEach(job -> job.runMs = 1_400);
    for (int i = 0; i < jobs.size(); i += 20) {
      jobs.get(i).exitCode = 0;
      jobs.get(i).earlyFailures = 1;
      jobs.get(i).runMs = 10;
    }

    assertThatVerdictsStillComeLate(jobs.stream().filter(job -> job.exitCode != 0).toList());
  }

  @Test
  void soundMachinesThatBothRunLongJobsOfASweepBelieveEachOthersFailures() {
    IntStream.range(0, 2).forEach(_ -> new FakeMachine(cluster, 16));
    time.advance(100);
    List<FakeJob> jobs = failing(200);
    for (int i = 0; i < jobs.size(); i += 11) {
      jobs.get(i).exitCode = 0;
      jobs.get(i).runMs = 3_600_000;
    }
    time.advance(30_000);

    assertThat(jobs)
        .filteredOn(job -> job.exitCode != 0)
        .allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void twoMachinesSettleAFailingSweepThoughTheCountOfBusySlotsLags() {
    cluster.staleBusySlots = 1;
    start(2);
    List<FakeJob> jobs = failing(200);
    IntStream.range(0, 200).forEach(i -> jobs.get(i).runMs = 1_400L + i * 37 % 200);
    time.advance(120_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void machinesThatEachDoubtAnotherSweepDoNotWaitForEachOther() {
    cluster.sticky = true;
    start(1);
    List<FakeJob> jobs = new ArrayList<>(failing(24));
    time.advance(100);
    start(1);
    jobs.addAll(failing(24));
    time.advance(30_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void machinesThatGetTheirOwnFailuresBackWaitOnlySomeMinutesForAFullThird() {
    fillAMachineFor(14_400_000);
    cluster.sticky = true;
    start(2);
    List<FakeJob> jobs = failing(200);
    jobs.forEach(job -> job.runMs = 1_400);
    time.advance(300_000);
    assertThat(jobs).as("both may be broken").noneMatch(job -> job.state == JOB_STATE_FAILED);
    time.advance(600_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  /** See journal/bugs/idle-machines-wait-for-each-other.md. */
  @Test
  @Tag("known-issue")
  void twoMachinesKeepUpWithALargeFailingSweepBesideAFullThird() {
    fillAMachineFor(14_400_000);
    cluster.sticky = true;
    start(2);
    List<FakeJob> jobs = failing(3_000);
    jobs.forEach(job -> job.runMs = 1_400);
    time.advance(1_200_000);
    boolean soon = jobs.stream().allMatch(job -> job.state == JOB_STATE_FAILED);
    time.advance(3_600_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
    assertThatThrownBy(() -> assertThat(soon).as("all ended in 20 minutes").isTrue())
        .hasMessageContaining("all ended in 20 minutes");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void trueFailuresAmongSlowPassesDoNotExcuseABrokenMachine(int every) {
    start(2).getFirst().broken = true;
    List<FakeJob> jobs = cluster.sweep(200, 6_000);
    for (int i = 0; i < jobs.size(); i += every) {
      jobs.get(i).exitCode = 1;
      jobs.get(i).runMs = 10;
    }
    time.advance(600_000);

    assertThat(jobs)
        .allMatch(job -> job.state == (job.exitCode == 0 ? JOB_STATE_SUCCEEDED : JOB_STATE_FAILED));
  }

  @Test
  void aSweepThatNoOtherMachineCouldRunWaitsOutFivePausesOnceAndNotForEach24Jobs() {
    fillAMachineFor(14_400_000);
    startWith("rig", Map.of("board", "rare"));
    List<FakeJob> jobs = failing(500);
    jobs.forEach(job -> job.spec.putRequire("board", "rare"));
    time.advance(420_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void rowsThatDifferOnlyInVariablesThatTheirSetupNeverGetsAreSettledTogether() {
    fillAMachineFor(14_400_000);
    startWith("rig", Map.of("board", "rare")).setupMs = 1;
    List<FakeJob> jobs = failing(300);
    for (FakeJob job : jobs) {
      job.spec.putRequire("board", "rare").setSetupScript("true");
      job.spec.putEnv("SEED", job.id).addPerJobEnv("SEED");
    }
    time.advance(420_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void aBrokenMachineWaitsForASoundOneThatIsAwayForSomeSeconds() {
    FakeMachine full = start(1).getFirst();
    cluster.sweep(4, 600_000);
    time.advance(100);
    FakeMachine bad = start(1).getFirst();
    bad.broken = true;
    List<FakeJob> jobs = cluster.sweep(100, 1_000);
    time.advance(60_000);
    int tried = bad.copies.size();
    while (bad.copies.size() == tried && time.nowMs() < 200_000) {
      time.advance(1);
    }
    full.worker.vanish();
    full.session().open = false;
    time.advance(20_000);
    start(3);
    time.advance(400_000);

    assertThat(jobs).noneMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void aBrokenMachineWaitsForAFullOneThatOnceDoubtedItself() {
    fillAMachineFor(20_000);
    start(1);
    List<FakeJob> cancelled = failing(10);
    time.advance(12_000);
    cancelled.forEach(job -> job.state = JobState.JOB_STATE_CANCELLED);
    cluster.sweep(8, 3_600_000);
    time.advance(120_000);
    start(1).getFirst().broken = true;
    List<FakeJob> jobs = cluster.sweep(40, 1_000);
    time.advance(4_200_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED);
  }

  @Test
  void workersThatShareANameGiveEachOtherASecondOpinion() {
    IntStream.range(0, 2).forEach(_ -> new FakeMachine(cluster, WorkerConfig.of("twin", 4)));
    List<FakeJob> jobs = failing(800);
    time.advance(10_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
  }

  @Test
  void aBrokenMachineDoesNotTakeSlowServersToSayThatItIsAlone() {
    start(3).getFirst().broken = true;
    cluster.censusFromMs = time.nowMs() + 15_000;
    List<FakeJob> jobs = cluster.sweep(600, 1_000);
    time.advance(200_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
  }

  @Test
  void failuresAreReportedThoughTheFleetCanNeverBeCounted() {
    start(1);
    cluster.censusFromMs = Long.MAX_VALUE;
    List<FakeJob> jobs = failing(200);
    time.advance(40_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED && job.executions == 1);
  }

  @Test
  void aBrokenMachineDoesNotExcuseItselfWhileIdleMachinesAreSlowToGetItsVictims() {
    FakeMachine slow = start(1).getFirst();
    slow.session().replyDelayMs = 3_000;
    start(1).getFirst().broken = true;
    List<FakeJob> jobs = cluster.sweep(100, 10);
    time.advance(400_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
  }

  @Test
  void aBrokenMachineIsCaughtThoughItIsSoCrowdedThatSomeJobsTakeSecondsToFail() {
    FakeMachine bad = start(3).getFirst();
    bad.broken = true;
    bad.failMs = () -> (bad.copies.size() - 1) / 4 % 2 == 0 ? 100 : 3_000;
    List<FakeJob> jobs = cluster.sweep(600, 1_000);
    time.advance(200_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 6_000, 12_000})
  void aBrokenMachineIsCaughtThoughItTakesSecondsToStartEachJob(long startMs) {
    FakeMachine bad = start(3).getFirst();
    bad.broken = true;
    bad.startMs = startMs;
    List<FakeJob> jobs = cluster.sweep(2_000, 1_000);
    time.advance(400_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).isEmpty();
    assertThat(isQuarantined(bad)).isTrue();
  }

  @Test
  void victimsThatSkipThemselvesElsewhereDoNotClearABrokenMachine() {
    start(3).getFirst().broken = true;
    List<FakeJob> jobs = cluster.sweep(600, 1_000);
    jobs.forEach(job -> job.spec.addSkipOn(77));
    IntStream.range(0, 300).forEach(i -> jobs.get(2 * i).exitCode = 77);
    time.advance(200_000);

    assertThat(jobs)
        .filteredOn(job -> job.exitCode == 0)
        .allMatch(job -> job.state == JOB_STATE_SUCCEEDED);
  }

  /** Saves that come after a second are passed on until the first failure. */
  @ParameterizedTest
  @CsvSource({"10, 0", "2000, 4"})
  void aSecondOpinionDoesNotResumeFromWhatABrokenMachineSaved(long failMs, int mostFailed) {
    FakeMachine bad = start(2).getFirst();
    bad.broken = true;
    bad.savesFailures = true;
    bad.failMs = () -> failMs;
    List<FakeJob> jobs = cluster.sweep(200, 2_000);
    time.advance(200_000);

    assertThat(jobs)
        .filteredOn(job -> job.state != JOB_STATE_SUCCEEDED)
        .hasSizeLessThanOrEqualTo(mostFailed);
    assertThat(isQuarantined(bad)).isTrue();
  }

  @Test
  void aSaveThatWasWithheldGoesAheadOfAFailureThatStands() {
    FakeMachine only = start(1).getFirst();
    only.broken = true;
    only.savesFailures = true;
    FakeJob job = cluster.submit(100);
    time.advance(2_000);

    assertThat(job.state).isEqualTo(JOB_STATE_FAILED);
    assertThat(job.checkpoint.getSequence()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1, new", "2, new", "3, new", "1, proven", "2, proven", "3, proven", "1, busy"})
  void aBrokenMachineIsCaughtThoughACapSendsItFewJobsAtATime(int cap, String past) {
    FakeMachine bad = start(1).getFirst();
    if (!past.equals("new")) {
      cluster.submit(past.equals("busy") ? 3_600_000 : 10);
    }
    time.advance(100);
    start(1);
    cluster.maxRunning = cap + (int) bad.running();
    bad.broken = true;
    List<FakeJob> jobs = cluster.sweep(200, 500);
    time.advance(300_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).hasSizeLessThan(4);
    assertThat(isQuarantined(bad)).isTrue();
  }

  /** See journal/bugs/cap-hides-a-broken-machine.md. */
  @Test
  @Tag("known-issue")
  void aMachineThatBreaksAfterGoodWorkFailsNoSoundJobUnderACap() {
    fillAMachineFor(600_000);
    cluster.maxRunning = 1 + 4;
    FakeMachine machine = start(1).getFirst();
    List<FakeJob> jobs = cluster.sweep(100, 500);
    time.advance(5_000);
    machine.broken = true;
    time.advance(1_200_000);

    assertThat(jobs).filteredOn(job -> job.state == JOB_STATE_FAILED).hasSizeLessThan(24);
    assertThatSoundJobsStillFail(jobs, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aBrokenMachineUnderACapWaitsForAFullOne(int cap) {
    fillAMachineFor(3_600_000);
    cluster.maxRunning = cap + 4;
    start(1).getFirst().broken = true;
    List<FakeJob> jobs = cluster.sweep(200, 500);
    time.advance(4_000_000);

    assertThat(jobs).filteredOn(job -> job.state != JOB_STATE_SUCCEEDED).hasSizeLessThan(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void someTrueFailuresAmongPassesUnderACapDoNotWaitForAFullMachine(int cap) {
    fillAMachineFor(3_600_000);
    cluster.maxRunning = cap + 4;
    start(1);
    List<FakeJob> jobs = cluster.sweep(40, 500);
    jobs.subList(8, 28).forEach(job -> job.exitCode = 1);
    time.advance(60_000);

    assertThat(jobs)
        .allMatch(job -> job.state == (job.exitCode == 0 ? JOB_STATE_SUCCEEDED : JOB_STATE_FAILED))
        .allMatch(job -> job.executions <= 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aFailingSweepUnderACapBansNoMachineAndSeldomRunsAJobTwice(int cap) {
    cluster.maxRunning = cap;
    List<FakeMachine> machines = start(2);
    List<FakeJob> jobs = failing(200);
    time.advance(200_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_FAILED);
    assertThat(jobs.stream().mapToInt(job -> job.executions).sum()).isLessThan(220);
    assertThat(machines).noneMatch(BadMachineTest::isQuarantined);
  }

  @ParameterizedTest
  @CsvSource({"1, 30", "2, 30", "3, 30", "1, 600"})
  void trueFailuresUnderACapDoNotStallTheOnlyMachineThatCouldRunThem(int cap, int failures) {
    cluster.maxRunning = cap;
    Map<String, String> rare = Map.of("board", "rare");
    var _ =
        new FakeMachine(
            cluster, new WorkerConfig("rig", 4, 0, rare, List.of(), Map.of(), Duration.ZERO));
    start(1);
    List<FakeJob> jobs = cluster.sweep(8 + failures + 12, 500);
    jobs.forEach(job -> job.spec.putAllRequire(rare));
    jobs.subList(8, 8 + failures).forEach(job -> job.exitCode = 1);
    time.advance(jobs.size() * 1_200L);

    assertThat(jobs)
        .allMatch(job -> job.state == (job.exitCode == 0 ? JOB_STATE_SUCCEEDED : JOB_STATE_FAILED))
        .allMatch(job -> job.executions <= 2);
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void retriesThatComeAFewAtATimeAreNoReasonForDoubt(int cap) {
    cluster.maxRunning = cap;
    start(2);
    List<FakeJob> jobs = failing(10);
    Attempt failed = Attempt.newBuilder().setOutcome(Outcome.OUTCOME_FAILED).setExitCode(1).build();
    jobs.subList(3, 10).forEach(job -> job.attempts.add(failed));
    time.advance(60_000);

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
    fillAMachineFor(3_600_000);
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
  void aPassIsFlakyThoughTheLeaseOfItsFailureInDoubtWasLost() {
    fillAMachineFor(3_600_000);
    FakeMachine machine = start(1).getFirst();
    List<FakeJob> jobs = cluster.sweep(4, 10);
    jobs.forEach(job -> job.earlyFailures = 1);
    jobs.forEach(job -> job.spec.setRetries(1));
    cluster.reportDelayMs = 200;
    while (machine.reports().isEmpty()) {
      time.advance(1);
    }
    jobs.forEach(job -> job.endAttempt(OUTCOME_LOST, JobState.JOB_STATE_QUEUED));
    time.advance(60_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED && job.flaky);
    assertThat(jobs).allMatch(job -> job.executions == 2);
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
    assertThat(jobs).allMatch(job -> job.flaky == job.executions > 1);
    assertThat(jobs).anyMatch(job -> !job.flaky);
    assertThat(jobs)
        .anyMatch(job -> job.flaky && job.holder.equals(job.attempts.getFirst().getWorker()));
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
    fillAMachineFor(3_600_000);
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
    fillAMachineFor(3_600_000);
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

  private FakeMachine startWith(String name, Map<String, String> labels) {
    return new FakeMachine(
        cluster, new WorkerConfig(name, 4, 0, labels, List.of(), Map.of(), Duration.ZERO));
  }

  private void fillAMachineFor(long ms) {
    start(1);
    cluster.sweep(4, ms);
    time.advance(100);
  }

  private List<FakeJob> failing(int count) {
    List<FakeJob> jobs = cluster.sweep(count, 10);
    jobs.forEach(job -> job.exitCode = 1);
    return jobs;
  }

  private void assertThatVerdictsStillComeLate(List<FakeJob> failing) {
    time.advance(120_000);
    long missing = failing.stream().filter(job -> job.state != JOB_STATE_FAILED).count();
    time.advance(600_000);

    assertThat(failing).allMatch(job -> job.state == JOB_STATE_FAILED);
    assertThatThrownBy(() -> assertThat(missing).as("missing after two minutes").isZero())
        .hasMessageContaining("missing after two minutes");
  }

  private static void assertThatSoundJobsStillFail(List<FakeJob> sound, int allowed) {
    long failed = sound.stream().filter(job -> job.state == JOB_STATE_FAILED).count();
    assertThatThrownBy(
            () -> assertThat(failed).as("sound jobs that failed").isLessThanOrEqualTo(allowed))
        .hasMessageContaining("sound jobs that failed");
  }

  private static boolean isQuarantined(FakeMachine machine) {
    return !machine.session().status.getQuarantine().isEmpty();
  }
}
