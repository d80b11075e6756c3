package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Verb;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Fate;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;

/** No sound job fails because of the machine that it was given. */
final class BrokenMachinesTest {
  private final JudgedFleet fleet = new JudgedFleet(1);

  @ParameterizedTest
  @CsvSource({"19, 1, 0, 10", "1, 1, 2, 10", "1, 2, 2, 10", "1, 4, 0, 10", "1, 1, 0, 8000"})
  void theirVictimsPassElsewhere(int sound, int broken, int cap, int failMs) {
    fleet.failMs = failMs;
    IntStream.range(0, broken).forEach(_ -> fleet.broken(4));
    IntStream.range(0, sound).forEach(_ -> fleet.sound(cap == 0 ? 2 : 1));
    fleet.submit(20 + 2 * sound, sweep -> sweep.getOptionsBuilder().setMaxRunning(cap));

    awaitRightVerdicts();
    assertThat(fleet.jobs()).noneMatch(Job::getFlaky);
    assertThat(fleet.quarantined()).isEqualTo(broken);
  }

  @Test
  void aBlockOfTrueFailuresExcusesNone() {
    fleet.fails = lease -> lease.getIndex() <= 60;
    fleet.broken(4);
    fleet.sound(4);
    fleet.submit(90);

    awaitRightVerdicts();
  }

  @Test
  void aLoneJobGoesToAndFroUntilItsMachineIsShownBroken() {
    failALoneJob(4_000);

    awaitRightVerdicts();
    assertThat(fleet.jobs().getFirst().getAttemptsList())
        .filteredOn(Attempt::getErased)
        .hasSize(10);
  }

  @Test
  void soDoesOneWhoseRoundsTakeMinutes() {
    failALoneJob(20_000);

    awaitRightVerdicts();
  }

  /** Sixteen rounds would take hours. */
  @Test
  @Tag("known-issue")
  void aLoneLongJobPassesToo() {
    failALoneJob(800_000);

    var _ = fleet.awaitVerdicts(7_200_000);
    assertThat(fleet.jobs()).allMatch(Job::hasResult);
    assertThat(fleet.runs).isLessThan(8);
    assertThatThrownBy(this::awaitRightVerdicts).hasMessageContaining("JOB_STATE_FAILED");
  }

  private void failALoneJob(int passMs) {
    fleet.passMs = passMs;
    fleet.broken(1);
    fleet.submit(1);
    fleet.lab.sim.await("a start", () -> fleet.jobs().getFirst().getEpoch() > 0);
    fleet.sound(1);
  }

  @Test
  void fourLongJobsAreEnoughToShowAMachineBroken() {
    fleet.passMs = 70_000;
    SimWorker machine = fleet.broken(4);
    fleet.submit(4);
    fleet.lab.sim.await("their starts", () -> machine.started().size() == 4);
    fleet.sound(4);

    awaitRightVerdicts();
  }

  @Test
  void oneThatPassesOtherWorkIsShownBrokenByLikeWork() {
    fleet.broken(4);
    fleet.submit(1);
    fleet.lab.sim.await("a start", () -> fleet.jobs().getFirst().getEpoch() > 0);
    fleet.sound(4);
    fleet.runOtherWork(10);

    awaitRightVerdicts();
    assertThat(fleet.jobs().getFirst().getAttemptsList())
        .filteredOn(Attempt::getErased)
        .hasSizeGreaterThan(8);
  }

  @Test
  void failuresWaitForAsLongAsTheirSweepFillsTheSoundMachines() {
    fleet.passMs = 50_000;
    SimWorker sound = fleet.sound(8);
    fleet.submit(16);
    fleet.lab.sim.await("a full machine", () -> sound.running() == 8);
    IntStream.range(0, 3).forEach(_ -> fleet.broken(2));

    awaitRightVerdicts();
  }

  @ParameterizedTest
  @CsvSource({"1, 0, false", "1, 2, true", "2, 0, true"})
  void theyTakeFewJobsAndFailNoneWhileOtherWorkFillsTheFleet(
      int machines, int retries, boolean havePassed) {
    fleet.full(120_000);
    List<SimWorker> broken = Stream.generate(() -> fleet.broken(4)).limit(machines).toList();
    fleet.runOtherWork(havePassed ? 2 : 0);
    fleet.lab.sim.runFor(3_000);
    fleet.submit(80, sweep -> sweep.getJobBuilder().setRetries(retries));

    fleet.lab.sim.runFor(100_000);
    assertThat(fleet.jobs())
        .filteredOn(job -> job.getEpoch() > 0)
        .hasSizeLessThan(30 * broken.size());
    awaitRightVerdicts();
  }

  @ParameterizedTest
  @CsvSource({"false, true, 1", "true, true, 60", "true, false, 60"})
  void oneThatPassesOtherWorkDrainsNoSweep(boolean once, boolean fleetIsFull, int tooMany) {
    var _ = fleetIsFull ? fleet.full(90_000) : fleet.sound(2);
    fleet.broken(4);
    fleet.passMs = 1_000;
    fleet.failMs = 300;
    fleet.submit(150, sweep -> sweep.getJobBuilder().setAtMostOnce(once));
    fleet.runOtherWork(80);

    var _ = fleet.awaitVerdicts(300_000);
    assertThat(fleet.misjudged().size()).isLessThan(tooMany);
  }

  @Test
  void aSweepThatFailedEverywhereEarlierShieldsNone() {
    fleet.fails = _ -> true;
    SimWorker machine = fleet.full(5_000);
    fleet.sound(4);
    fleet.submit(80, sweep -> sweep.getJobBuilder().setAtMostOnce(true));
    awaitRightVerdicts();
    fleet.runOtherWork(1);
    fleet.lab.sim.runFor(60_000);
    fleet.fails = _ -> false;
    fleet.spoil(machine);
    fleet.passMs = 500;
    fleet.submit(300, sweep -> sweep.getJobBuilder().setAtMostOnce(true));

    var _ = fleet.awaitVerdicts(300_000);
    assertThat(fleet.misjudged().size()).isLessThan(100);
  }

  @Test
  void oneThatIsBarredFromASweepFailsNoSingleJob() {
    SimWorker full = fleet.sound(2);
    var _ = fleet.lab.submitSweep(2, Script.lasting(70_000), _ -> {});
    fleet.lab.sim.await("a full machine", () -> full.running() == 2);
    fleet.sound(4).breakFor(_ -> true, 10);
    fleet.passMs = 500;
    fleet.submit(40);
    fleet.lab.sim.runFor(40_000);
    String single = fleet.lab.submit(Script.lasting(100));

    awaitRightVerdicts();
    fleet.lab.sim.awaitEnd();
    assertThat(fleet.lab.job(single).getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void oneTakesFewJobsThatPreempt() {
    fleet.full(30_000);
    SimWorker machine = fleet.broken(4);
    fleet.passMs = 500;
    fleet.submit(100, sweep -> sweep.getJobBuilder().setPriority(1).setPreempt(true));

    fleet.lab.sim.runFor(28_000);
    assertThat(machine.started().size()).isLessThan(30);
    awaitRightVerdicts();
  }

  @Test
  void oneTakesFewJobsOfManySweepsWhileTheFleetIsFull() {
    fleet.full(200_000);
    SimWorker machine = fleet.broken(4);
    fleet.passMs = 500;
    IntStream.range(0, 8).forEach(_ -> fleet.submit(40));

    fleet.lab.sim.runFor(190_000);
    assertThat(machine.started().size()).isLessThan(120);
    awaitRightVerdicts();
  }

  @Test
  void victimsThatHadSavedGetTheTimeToStartUpAgain() {
    SimWorker machine = fleet.broken(16);
    machine.decideFates(_ -> new Fate(8_000, 127, false, true));
    fleet.submit(16, sweep -> sweep.getJobBuilder().setTimeoutMs(10_000));
    fleet.lab.sim.await("a full machine", () -> machine.running() == 16);
    fleet.sound(16).decideFates(_ -> new Fate(7_000, 0));

    var _ = fleet.awaitVerdicts(120_000);
    assertThat(fleet.misjudged()).isEmpty();
    assertThat(fleet.quarantined()).isOne();
  }

  /** A fix must keep {@code TrueFailuresTest.aFasterMachinePassesNoOverrunByResumingIt}. */
  @Test
  @Tag("known-issue")
  void aSlowOneFailsNoJobThatSaves() {
    Lab lab = fleet.lab;
    lab.worker(16).slowDown(4);
    var _ = lab.worker(16);
    Script saving = new Script(7_000, 1_000, 0);
    var sweep = lab.submitSweep(32, saving, it -> it.getJobBuilder().setTimeoutMs(10_000));

    lab.sim.awaitEnd();
    List<Outcome> outcomes =
        sweep.ids().stream().map(id -> lab.truth.job(id).getResult().getOutcome()).toList();
    assertThat(outcomes).filteredOn(Outcome.OUTCOME_SUCCEEDED::equals).hasSizeGreaterThan(15);
    assertThatThrownBy(() -> assertThat(outcomes).containsOnly(Outcome.OUTCOME_SUCCEEDED))
        .hasMessageContaining("OUTCOME_TIMEOUT");
  }

  @Test
  void oneOnWhichEveryTestHangsIsFound() {
    fleet.failMs = 600_000;
    fleet.broken(4);
    fleet.sound(8);
    fleet.submit(200, sweep -> sweep.getJobBuilder().setTimeoutMs(7_000));

    awaitRightVerdicts();
    assertThat(fleet.quarantined()).isOne();
  }

  @Test
  void oneWhoseFalseFindingsAreAcceptedStopsGettingThatWork() {
    fleet.fails = Lease::hasCheckpoint;
    fleet.broken(4).decideFates(_ -> new Fate(2_000, 127, false, true));
    fleet.sound(8);
    fleet.submit(400);

    var _ = fleet.awaitVerdicts(600_000);
    assertThat(fleet.jobs()).allMatch(Job::hasResult);
    assertThat(fleet.jobs())
        .filteredOn(job -> job.getState() == JobState.JOB_STATE_FAILED)
        .hasSizeLessThan(60);
    assertThat(failures().getBrokenMachinesList()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 10, false", "1, 10, true", "2, 10, false", "1, 3000, false"})
  void theyFailFewJobsThatMayRunOnlyOnce(int machines, int failMs, boolean fleetIsFull) {
    fleet.failMs = failMs;
    if (fleetIsFull) {
      fleet.full(60_000);
    } else {
      fleet.sound(2);
    }
    IntStream.range(0, machines).forEach(_ -> fleet.broken(4));
    fleet.submit(250, sweep -> sweep.getJobBuilder().setAtMostOnce(true));

    var _ = fleet.awaitVerdicts(900_000);
    assertThat(fleet.jobs()).allMatch(job -> job.hasResult() && job.getAttemptsCount() == 1);
    assertThat(fleet.misjudged().size()).isLessThan(60 * machines);
    assertThat(failures().getBrokenMachinesList()).hasSize(machines);
  }

  /** Promise 3 forbids a run from before an accepted checkpoint. */
  @Test
  void aRetryResumesFromAFalseFindingThatWasAccepted() {
    fleet.fails = Lease::hasCheckpoint;
    SimWorker machine = fleet.broken(1);
    machine.decideFates(_ -> new Fate(4_000, 127, false, true));
    fleet.submit(1, sweep -> sweep.getJobBuilder().setRetries(3));
    fleet.lab.sim.runFor(3_500);
    machine.warn();
    fleet.sound(1);

    var _ = fleet.awaitVerdicts(120_000);
    Job job = fleet.jobs().getFirst();
    assertThat(job.hasResult()).isTrue();
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_FAILED);
  }

  /** Its machine stays, and fails every job that it begins, while the other passes all its own. */
  @Test
  @Tag("known-issue")
  void jobsWhoseFalseFindingsWereAcceptedPassInTheEnd() {
    fleet.fails = Lease::hasCheckpoint;
    fleet.broken(4, new Fate(3_000, 127, false, true));
    fleet.sound(12);
    fleet.submit(32, sweep -> sweep.getJobBuilder().setRetries(3));

    var _ = fleet.awaitVerdicts(600_000);
    assertThat(fleet.jobs()).allMatch(Job::hasResult);
    assertThatThrownBy(
            () ->
                assertThat(fleet.jobs())
                    .extracting(Job::getState)
                    .containsOnly(JobState.JOB_STATE_SUCCEEDED))
        .hasMessageContaining("JOB_STATE_FAILED");
  }

  /** Its passes of the other tests vouch for it. */
  @Test
  @Tag("known-issue")
  void oneThatLacksWhatOnlySomeTestsNeedFailsNone() {
    fleet.sound(4).breakFor(lease -> lease.getIndex() % 4 == 0, 10);
    fleet.sound(4);
    fleet.submit(200);

    var _ = fleet.awaitVerdicts(600_000);
    assertThat(fleet.jobs()).allMatch(Job::hasResult);
    assertThatThrownBy(this::awaitRightVerdicts).hasMessageContaining("JOB_STATE_FAILED");
  }

  @Test
  void oneThatLeavesUnjudgedGivesNoRetryItsLastSave() {
    fleet.fails = Lease::hasCheckpoint;
    fleet.full(30_000);
    SimWorker machine = fleet.broken(8);
    machine.decideFates(_ -> new Fate(10, 127, true));
    fleet.submit(24, sweep -> sweep.getJobBuilder().setRetries(1));
    fleet.lab.sim.runFor(10_000);
    machine.warn();

    var _ = fleet.awaitVerdicts(300_000);
    assertThat(fleet.jobs()).extracting(Job::getState).containsOnly(JobState.JOB_STATE_SUCCEEDED);
  }

  /** The other test's one failure comes before the conviction, or as a trial after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConvictionErasesNoFailureOfOtherWork(boolean asTrial) {
    SimWorker machine = fleet.sound(20);
    Predicate<Lease> isOther = lease -> lease.getSpec().getPriority() == 1;
    Runnable submitOther = () -> fleet.submit(1, sweep -> sweep.getJobBuilder().setPriority(1));
    machine.breakFor(isOther.negate(), 10);
    fleet.passMs = asTrial ? 4_000 : 40_000;
    if (!asTrial) {
      fleet.fails = isOther.and(lease -> lease.getAttempt() == 1);
      submitOther.run();
      fleet.lab.sim.await("a start", () -> !machine.started().isEmpty());
    }
    SimWorker second = fleet.sound(20);
    fleet.lab.sim.await("a second run", () -> asTrial || second.running() == 1);
    fleet.passMs = 2_000;
    fleet.submit(200);
    fleet.lab.sim.await("a quarantine", () -> fleet.quarantined() == 1);
    if (asTrial) {
      var _ = fleet.awaitVerdicts(60_000);
      second.decideFates(lease -> isOther.test(lease) ? new Fate(100, 0) : null);
      var _ = fleet.lab.submit(20, Script.lasting(45_000));
      fleet.lab.sim.await("a full machine", () -> second.running() >= 19);
      fleet.fails = isOther.and(lease -> lease.getAttempt() == 1);
      submitOther.run();
    }

    awaitRightVerdicts();
    assertThat(fleet.jobs())
        .filteredOn(job -> job.getState() == JobState.JOB_STATE_FAILED)
        .hasSize(1);
  }

  @Test
  void aTrialOfOtherWorkIsErasedOnceThatRelapsesToo() {
    fleet.broken(4);
    fleet.sound(4);
    fleet.submit(20);
    awaitRightVerdicts();
    fleet.submit(120);

    awaitRightVerdicts();
    assertThat(fleet.jobs().subList(20, 140))
        .anyMatch(job -> job.getAttemptsList().stream().anyMatch(Attempt::getErased));
  }

  @Test
  @Tag("known-issue")
  void aSecondRunsSavesAreAccepted() {
    fleet.broken(1);
    fleet.submit(1);
    fleet.lab.sim.await("a start", () -> fleet.jobs().getFirst().getEpoch() > 0);
    SimWorker sound = fleet.sound(1);
    sound.decideFates(_ -> new Fate(30_000, 0, false, true));
    fleet.lab.sim.runFor(25_000);

    assertThat(sound.running()).isOne();
    assertThatThrownBy(() -> assertThat(fleet.jobs().getFirst().hasCheckpoint()).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void passesOfJobsThatBeganBeforeAMachineBrokeVouchForNothing() {
    SimWorker machine = fleet.sound(4);
    fleet.sound(4);
    fleet.submit(60);
    fleet.lab.sim.runFor(7_000);
    fleet.spoil(machine);

    awaitRightVerdicts();
  }

  @Test
  void aMendedMachineWorksAgainAfterATrial() {
    SimWorker machine = fleet.broken(4);
    fleet.sound(4);
    fleet.submit(80);
    fleet.lab.sim.await("a quarantine", () -> fleet.quarantined() == 1);
    fleet.mend(machine);

    awaitRightVerdicts();
    assertThat(fleet.quarantined()).isZero();
  }

  @Test
  void longFailuresThatComeTogetherAreAllInDoubt() {
    fleet.failMs = 61_000;
    SimWorker machine = fleet.broken(16);
    fleet.submit(16);
    fleet.lab.sim.await("a full machine", () -> machine.running() == 16);
    fleet.sound(8);

    awaitRightVerdicts();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void soAreThoseThatComeOneAfterAnother(int slots) {
    fleet.failMs = 600_000;
    fleet.passMs = 1_000;
    fleet.full(65_000);
    fleet.broken(slots);
    fleet.submit(30, sweep -> sweep.getJobBuilder().setTimeoutMs(12_000));

    awaitRightVerdicts();
  }

  /** A second run would tell, but would make every sweep that ends on a true failure late. */
  @Test
  @Tag("known-issue")
  void soAreFourThatNoJobFollows() {
    fleet.failMs = 61_000;
    SimWorker machine = fleet.broken(4);
    fleet.submit(4);
    fleet.lab.sim.await("a full machine", () -> machine.running() == 4);
    fleet.sound(4);

    assertThatThrownBy(this::awaitRightVerdicts).hasMessageContaining("JOB_STATE_FAILED");
  }

  /** The first four fail while there is no other machine. */
  @Test
  void failuresThatStoodAreNamedOnceTheirMachineIsFoundBroken() {
    fleet.failMs = 61_000;
    SimWorker machine = fleet.broken(16);
    fleet.submit(4);
    var _ = fleet.awaitVerdicts(75_000);
    fleet.submit(16);
    fleet.lab.sim.await("a full machine", () -> machine.running() == 16);
    fleet.sound(8);
    var _ = fleet.awaitVerdicts(300_000);

    FailuresReply reply = failures();
    assertThat(fleet.misjudged()).hasSize(4);
    assertThat(reply.getBrokenMachines(0).getWorker()).isEqualTo(machine.name());
    assertThat(reply.getBrokenMachines(0).getJobsList())
        .containsExactlyInAnyOrderElementsOf(fleet.misjudged().stream().map(Job::getId).toList());
  }

  @Test
  void workersThatShareANameJudgeEachOther() {
    SimWorker broken = fleet.broken(4);
    fleet.mend(new SimWorker(fleet.lab.stage, fleet.lab.sim.servers(), 4, broken.name()));
    fleet.lab.sim.runFor(50);
    fleet.submit(30);

    awaitRightVerdicts();
    assertThat(fleet.quarantined()).isOne();
  }

  @Test
  void theirVictimsKeepTheirRetries() {
    fleet.broken(4);
    fleet.sound(4);
    fleet.submit(30, sweep -> sweep.getJobBuilder().setRetries(1));

    awaitRightVerdicts();
    assertThat(fleet.jobs()).noneMatch(Job::getFlaky);
  }

  /** Under a cap, a broken machine fails too few jobs at first to be in doubt. */
  @ParameterizedTest
  @CsvSource({"500, false", "500, true", "20000, false"})
  void aFlakyVictimKeepsItsRetryForItsOwnFailure(int passMs, boolean savesAFalseFinding) {
    Set<String> flaked = new HashSet<>();
    fleet.passMs = passMs;
    fleet.fails =
        lease -> lease.hasCheckpoint() || (lease.getIndex() <= 5 && flaked.add(lease.getJobId()));
    fleet.broken(3, new Fate(10, 1, savesAFalseFinding));
    fleet.submit(
        40,
        sweep -> {
          sweep.getJobBuilder().setRetries(1);
          sweep.getOptionsBuilder().setMaxRunning(4);
        });
    fleet.lab.sim.await("a start", () -> fleet.jobs().getFirst().getEpoch() > 0);
    IntStream.range(0, 2).forEach(_ -> fleet.sound(3));

    var _ = fleet.awaitVerdicts(900_000);
    assertThat(fleet.jobs())
        .filteredOn(it -> it.getState() != JobState.JOB_STATE_SUCCEEDED)
        .isEmpty();
  }

  @Test
  void theirFalseSavesAreErasedThoughARetryIsLeft() {
    fleet.fails = Lease::hasCheckpoint;
    fleet.broken(8).decideFates(_ -> new Fate(10, 127, true));
    fleet.sound(8);
    fleet.submit(60, sweep -> sweep.getJobBuilder().setRetries(1));

    awaitRightVerdicts();
    assertThat(fleet.jobs()).extracting(Job::getState).containsOnly(JobState.JOB_STATE_SUCCEEDED);
    assertThat(fleet.quarantined()).isOne();
  }

  /** So it is while its server is frozen. A retry would resume from the false save. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void failuresWaitForAMachineThatIsOutOfTouch(int retries) {
    fleet.passMs = 500;
    fleet.fails = Lease::hasCheckpoint;
    fleet.sound(4).cutOff(22_000);
    fleet.lab.sim.runFor(10_000);
    fleet.broken(4, new Fate(10, 127, true));
    fleet.submit(3, sweep -> sweep.getJobBuilder().setRetries(retries));

    var _ = fleet.awaitVerdicts(600_000);
    assertThat(fleet.jobs()).extracting(Job::getState).containsOnly(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void soDoTheyAfterAnEarlierWaitHasRunOut() {
    fleet.fails = lease -> lease.getIndex() == 1;
    fleet.lab.servers().getLast().crash(Crash.KILL, 60_000);
    fleet.lab.sim.runFor(10_000);
    SimWorker machine = fleet.sound(1);
    fleet.submit(3, sweep -> sweep.getOptionsBuilder().setMaxRunning(1));
    fleet.lab.sim.await("a verdict", () -> fleet.jobs().stream().anyMatch(Job::hasResult));
    fleet.act(Verb.VERB_HOLD);
    fleet.lab.sim.runFor(120_000);
    fleet.sound(1).cutOff(22_000);
    fleet.lab.sim.runFor(10_000);
    fleet.spoil(machine);
    fleet.act(Verb.VERB_RELEASE);

    awaitRightVerdicts();
    assertThat(fleet.quarantined()).isOne();
  }

  /** The first are too few to wait long. For the rest, the sound machine is the last to be back. */
  @ParameterizedTest
  @CsvSource({"3, 5000, 40000, 0", "12, 60000, 100000, 27000"})
  void anOutageOfTheServersLetsNoFailureStand(int tests, int atMs, int fullMs, int cutOffMs) {
    fleet.passMs = 500;
    SimWorker sound = fleet.full(fullMs);
    fleet.broken(4);
    fleet.submit(tests);
    fleet.lab.sim.runFor(atMs);
    sound.cutOff(cutOffMs);
    fleet.lab.sim.servers().all().forEach(it -> it.crash(Crash.KILL, 24_000));

    awaitRightVerdicts();
  }

  @Test
  void aSecondRunThatRetryOnExcusesIsTriedAgain() {
    Set<String> excused = new HashSet<>();
    fleet.fails = lease -> excused.add(lease.getJobId());
    fleet.exitCode = 75;
    fleet.broken(4);
    fleet.sound(4);
    fleet.submit(30, sweep -> sweep.getJobBuilder().addRetryOn(75));

    var _ = fleet.awaitVerdicts(120_000);
    assertThat(fleet.jobs()).extracting(Job::getState).containsOnly(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void theWaitForASecondRunDoesNotRunOutWhileItsJobIsHeld() {
    SimWorker machine = fleet.sound(4);
    fleet.submit(30);
    fleet.lab.sim.await("a pass", () -> fleet.jobs().stream().anyMatch(Job::hasResult));
    fleet.sound(1);
    fleet.spoil(machine);
    fleet.lab.sim.await(
        "failures", () -> fleet.jobs().stream().filter(Job::getProvisionalFailure).count() >= 8);
    fleet.act(Verb.VERB_HOLD);
    fleet.lab.sim.runFor(120_000);
    fleet.act(Verb.VERB_RELEASE);

    awaitRightVerdicts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMendedMachineThatIsLeftAloneErasesNoFailure(boolean flaky) {
    SimWorker machine = fleet.broken(4);
    SimWorker other = fleet.sound(4);
    fleet.submit(12);
    awaitRightVerdicts();
    other.warn();
    fleet.mend(machine);
    List<String> earlier = fleet.jobs().stream().map(Job::getId).toList();
    fleet.fails =
        lease ->
            !earlier.contains(lease.getJobId())
                && lease.getIndex() == 1
                && (!flaky || lease.getAttempt() == 1);
    fleet.submit(10);

    awaitRightVerdicts();
    assertThat(fleet.quarantined()).isZero();
  }

  @Test
  void theFailuresOfASoundMachineThatLeavesUnjudgedStand() {
    fleet.fails = lease -> lease.getAttempt() == 1;
    leaveUnjudged(() -> fleet.sound(4));

    assertThat(fleet.jobs()).extracting(Job::getState).containsOnly(JobState.JOB_STATE_FAILED);
  }

  /** It leaves the same record as that one, so its jobs cannot pass. But users must be told. */
  @Test
  @Tag("known-issue")
  void thoseOfABrokenMachineThatLeavesUnjudgedAreNamedForARerun() {
    leaveUnjudged(() -> fleet.broken(4));

    assertThat(fleet.jobs()).allMatch(Job::hasResult);
    List<String> wrong = fleet.misjudged().stream().map(Job::getId).toList();
    List<String> named =
        failures().getBrokenMachinesList().stream()
            .flatMap(it -> it.getJobsList().stream())
            .toList();
    assertThatThrownBy(() -> assertThat(named).as("jobs to rerun").containsAll(wrong))
        .hasMessageContaining("jobs to rerun");
  }

  private void leaveUnjudged(Supplier<SimWorker> newMachine) {
    fleet.full(30_000);
    SimWorker machine = newMachine.get();
    fleet.submit(12);
    fleet.lab.sim.runFor(10_000);
    machine.warn();
    var _ = fleet.awaitVerdicts(600_000);
  }

  private FailuresReply failures() {
    FailuresRequest all = FailuresRequest.getDefaultInstance();
    return fleet.lab.sim.<FailuresReply>ask((front, to) -> front.jobs().failures(all, to)).value();
  }

  private void awaitRightVerdicts() {
    var _ = fleet.awaitVerdicts(600_000);
    assertThat(fleet.misjudged()).isEmpty();
  }
}
