package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.SubmitReply;
import squall.api.Verb;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Fate;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission;

/** A failure on a sound machine stands, soon and at little cost. */
final class TrueFailuresTest {
  private JudgedFleet fleet = new JudgedFleet(1);
  private final Lab lab = fleet.lab;

  @Test
  void failuresAmongPassesSeldomRunAgain() {
    fleet.fails = JudgedFleet.percent(2);
    fleet.failMs = fleet.passMs;
    IntStream.range(0, 4).forEach(_ -> fleet.sound(16));
    fleet.submit(1_000);

    awaitRightVerdicts(120_000);
    assertThat(fleet.jobs()).anyMatch(job -> job.getState() == JobState.JOB_STATE_FAILED);
    assertThat(fleet.secondRunMs).isLessThan(fleet.slotMs / 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 4_000})
  void aFailingSweepThatMayRunOnlyOnceQuarantinesNoMachine(int failMs) {
    fleet.fails = _ -> true;
    fleet.failMs = failMs;
    IntStream.of(2, 4, 8).forEach(fleet::sound);
    fleet.submit(300, sweep -> sweep.getJobBuilder().setAtMostOnce(true));

    awaitRightVerdicts(120_000);
    assertThat(fleet.quarantined()).isZero();
    assertThat(fleet.runs).isEqualTo(300);
  }

  /** See "The bounds" in journal/other-machines-judge.md. */
  @Test
  @Tag("known-issue")
  void failuresInManySmallSweepsSeldomRunAgain() {
    fleet.fails = lease -> Math.floorMod(lease.getJobId().hashCode(), 50) == 0;
    fleet.failMs = fleet.passMs;
    IntStream.range(0, 100).forEach(_ -> fleet.submit(10));
    IntStream.range(0, 4).forEach(_ -> fleet.sound(16));

    awaitRightVerdicts(120_000);
    assertThatThrownBy(
            () -> assertThat(fleet.secondRunMs).as("second runs").isLessThan(fleet.slotMs / 500))
        .hasMessageContaining("second runs");
  }

  @Test
  void jobsThatSaveAndTimeOutGoOnByTheirRetriesAlone() {
    Function<Lease, @Nullable Fate> fates =
        lease ->
            lease.getCheckpoint().getSequence() < 2
                ? new Fate(6_000, 0, false, true)
                : new Fate(10, 0);
    IntStream.range(0, 3).forEach(_ -> fleet.sound(6).decideFates(fates));
    fleet.submit(18, sweep -> sweep.getJobBuilder().setTimeoutMs(4_000).setRetries(2));

    awaitRightVerdicts(60_000);
    assertThat(fleet.jobs()).allMatch(job -> job.getAttemptsCount() == 3);
  }

  /** Each is too long for either machine, but after its save the rest would fit the faster. */
  @Test
  void aFasterMachinePassesNoOverrunByResumingIt() {
    SimWorker slower = fleet.sound(16);
    slower.decideFates(lease -> new Fate(16_000, 0, false, !lease.hasCheckpoint()));
    fleet.submit(16, sweep -> sweep.getJobBuilder().setTimeoutMs(10_000));
    lab.sim.await("a full machine", () -> slower.running() == 16);
    fleet.sound(16).decideFates(_ -> new Fate(7_000, 0));

    var _ = fleet.awaitVerdicts(120_000);
    assertThat(fleet.jobs()).extracting(Job::getState).containsOnly(JobState.JOB_STATE_FAILED);
    assertThat(fleet.quarantined()).isZero();
  }

  @Test
  void aLoneTimeoutRunsOnce() {
    fleet.passMs = 600_000;
    IntStream.range(0, 3).forEach(_ -> fleet.sound(1));
    fleet.submit(1, sweep -> sweep.getJobBuilder().setTimeoutMs(5_000));

    var _ = fleet.awaitVerdicts(7_000);
    assertThat(fleet.jobs().getFirst().getState()).isEqualTo(JobState.JOB_STATE_FAILED);
    assertThat(fleet.runs).isOne();
  }

  @Test
  void aRunningJobsSaveIsAcceptedThoughItsMachineHasJustFailedSeveral() {
    SimWorker machine = fleet.sound(5);
    machine.decideFates(
        _ ->
            machine.started().size() <= 5 ? new Fate(15_000, 1) : new Fate(20_000, 0, false, true));
    fleet.submit(6);

    lab.sim.runFor(28_000);
    assertThat(fleet.jobs()).anyMatch(Job::hasCheckpoint);
  }

  @ParameterizedTest
  @ValueSource(ints = {80, 95})
  void aSweepThatMostlyFailsKeepsEnoughMachines(int percent) {
    fleet.fails = JudgedFleet.percent(percent);
    fleet.passMs = 500;
    IntStream.range(0, 4).forEach(_ -> fleet.sound(4));
    fleet.submit(600);

    awaitRightVerdicts(150_000);
    assertThat(fleet.quarantined()).isLessThan(percent == 80 ? 1 : 4);
  }

  @Test
  void aLoneLongFailureRunsOnce() {
    fleet.fails = _ -> true;
    fleet.failMs = 61_000;
    IntStream.range(0, 3).forEach(_ -> fleet.sound(1));
    fleet.submit(1);

    awaitRightVerdicts(63_000);
    assertThat(fleet.runs).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "9, false", "1, true", "9, true"})
  void aLoneQuickFailureHasItsVerdictWithinSeconds(int machines, boolean busy) {
    var _ = busy && machines > 1 ? lab.busyWorkers(machines - 1, 1) : lab.workers(machines - 1, 1);
    var _ = fleet.sound(1);
    long fromMs = lab.stage.nowMs();
    String id = submitFalse();
    if (busy) {
      var _ = lab.submit(5, Lab.ENDLESS);
    }

    awaitPromptFailure(id, fromMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void secondRunsAddNoRetries(int retries) {
    fleet.fails = lease -> lease.getAttempt() <= 2;
    IntStream.range(0, 3).forEach(_ -> fleet.sound(4));
    fleet.submit(40, sweep -> sweep.getJobBuilder().setRetries(retries));
    var _ = fleet.awaitVerdicts(200_000);

    assertThat(fleet.jobs())
        .extracting(Job::getState)
        .containsOnly(retries == 1 ? JobState.JOB_STATE_FAILED : JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aLongFlakyJobWithARetryEndsAfterOnePass() {
    fleet.passMs = 200_000;
    fleet.fails = lease -> lease.getAttempt() == 1;
    IntStream.range(0, 2).forEach(_ -> fleet.sound(1));
    fleet.submit(1, sweep -> sweep.getJobBuilder().setRetries(1));

    long ms = fleet.awaitVerdicts(900_000);

    assertThat(fleet.jobs().getFirst().getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(ms).isLessThan(fleet.secondRunMs / (fleet.runs - 1) + 20_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 3", "1, 1, 2", "2, 2, 5", "2, 1, 3", "3, 2, 5"})
  void eachRetryHasTheSaveOfTheFailureBeforeIt(int savesNeeded, int retries, int machines) {
    fleet.savesAsItFails = true;
    fleet.fails = lease -> lease.getCheckpoint().getSequence() < savesNeeded;
    IntStream.range(0, machines).forEach(_ -> fleet.sound(8));
    fleet.submit(60, sweep -> sweep.getJobBuilder().setRetries(retries));
    var _ = fleet.awaitVerdicts(200_000);

    assertThat(fleet.jobs())
        .extracting(Job::getState)
        .containsOnly(
            retries < savesNeeded ? JobState.JOB_STATE_FAILED : JobState.JOB_STATE_SUCCEEDED);
  }

  /** Their machines pass like work meanwhile, or there is no other, so nothing is repeated. */
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 10"})
  void aFlakyFailureThatWasSavedFailsTheRetryToo(int machines, int oneIn) {
    fleet.savesAsItFails = true;
    fleet.fails =
        lease ->
            lease.getIndex() % oneIn == 0 && (lease.getAttempt() == 1 || lease.hasCheckpoint());
    IntStream.range(0, machines).forEach(_ -> fleet.sound(8));
    fleet.submit(40, sweep -> sweep.getJobBuilder().setRetries(1));

    awaitRightVerdicts(200_000);
    assertThat(fleet.quarantined()).isZero();
  }

  @Test
  void aRepeatThatPassesWithoutSuchASaveServesAsTheRetry() {
    fleet.savesAsItFails = true;
    fleet.fails = lease -> lease.getAttempt() == 1 || lease.hasCheckpoint();
    IntStream.range(0, 3).forEach(_ -> fleet.sound(8));
    fleet.submit(40, sweep -> sweep.getJobBuilder().setRetries(1));

    var _ = fleet.awaitVerdicts(200_000);
    assertThat(fleet.jobs())
        .allMatch(job -> job.getState() == JobState.JOB_STATE_SUCCEEDED && job.getFlaky())
        .allMatch(job -> job.getAttempts(0).getFailedInDoubt());
    assertThat(fleet.runs).as("a failure and one repeat each").isEqualTo(80);
    assertThat(fleet.quarantined()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void loneFailuresInARowAreAsPromptAsTheFirst(int free) {
    fleet.full(Integer.MAX_VALUE);
    IntStream.range(0, free).forEach(_ -> fleet.sound(1));
    for (int i = 0; i < 12; i++) {
      long fromMs = lab.stage.nowMs();
      awaitPromptFailure(submitFalse(), fromMs);
    }
  }

  @Test
  void aFailingSweepThatIsHeldKeepsNoMachineFromOtherWork() {
    fleet.fails = _ -> true;
    IntStream.range(0, 3).forEach(_ -> fleet.sound(4));
    fleet.submit(200);
    lab.sim.await("failures everywhere", () -> fleet.runs >= 24);
    fleet.act(Verb.VERB_HOLD);
    lab.sim.runFor(20_000);

    long fromMs = lab.stage.nowMs();
    awaitPromptFailure(submitFalse(), fromMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12, 100})
  void passesElsewhereDoNotEraseFlakyFailures(int tests) {
    fleet.fails = lease -> lease.getAttempt() == 1;
    IntStream.range(0, 3).forEach(_ -> fleet.sound(16));
    fleet.submit(tests);

    awaitRightVerdicts(120_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void fifteenUnluckyRelapsesConvictNoMachine(int secondsOfOtherWork) {
    fleet.passMs = 500;
    fleet.fails = _ -> fleet.runs < 32 && fleet.runs % 2 == 0;
    IntStream.range(0, 2).forEach(_ -> fleet.sound(4));
    fleet.submit(1);
    fleet.runOtherWork(secondsOfOtherWork);

    awaitRightVerdicts(120_000);
    assertThat(fleet.runs).isEqualTo(33);
  }

  /** Of many sweeps on a wide machine, some relapse by chance. The rest speak for the machine. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void relapsesOfUnlikeWorkDoNotAddUpOnAMachineThatPassesSome(long seed) {
    fleet = new JudgedFleet(seed);
    SplittableRandom coin = new SplittableRandom(1);
    fleet.fails =
        lease -> lease.getAttempt() == 1 || (lease.getAttempt() > 2 && coin.nextBoolean());
    IntStream.range(0, 2).forEach(_ -> fleet.sound(64));
    IntStream.range(0, 120).forEach(_ -> fleet.submit(1));
    fleet.runOtherWork(20);

    awaitRightVerdicts(300_000);
  }

  @Test
  void aFailureOutlivesItsMachine() {
    fleet.fails = lease -> lease.getAttempt() == 1;
    List<SimWorker> machines = List.of(fleet.sound(1), fleet.sound(1));
    fleet.submit(1);
    lab.sim.await("a second run", () -> fleet.runs == 2);
    machines.stream()
        .filter(it -> it.started().getFirst().getAttempt() == 1)
        .forEach(SimWorker::vanish);

    awaitRightVerdicts(70_000);
  }

  @Test
  void aFailureThatOutlivesItsMachineIsPassedByNoSingleCall() {
    fleet.fails = _ -> true;
    fleet.full(100_000);
    SimWorker machine = fleet.sound(1);
    fleet.submit(1);
    lab.sim.await("a failure", () -> fleet.jobs().getFirst().getProvisionalFailure());
    machine.vanish();
    lab.sim.runFor(70_000);

    assertThat(lab.sim.ask(Lab.complete(lab.lease(1).getFirst(), 0)).isOk()).isTrue();

    awaitRightVerdicts(60_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10})
  void aSweepThatFailsEverywhereBansNoMachine(int machines) {
    fleet.fails = _ -> true;
    IntStream.range(0, machines).forEach(_ -> fleet.sound(4));
    fleet.submit(300);

    awaitRightVerdicts(40_000);
    assertThat(fleet.quarantined()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFailingSweepEndsThoughAnotherMachineStaysFull(int free) {
    failASweepBesideAFullMachine(free);

    awaitRightVerdicts(free < 3 ? 3_720_000 : 60_000);
  }

  /** A known issue: journal/bugs/broken-machine-drains-a-sweep.md. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @Tag("known-issue")
  void aFailingSweepEndsWithinAMinuteOnMachinesThatHavePassedOtherWork(int free) {
    failASweepBesideAFullMachine(free);

    assertThatThrownBy(() -> awaitRightVerdicts(60_000)).hasMessageContaining("JOB_STATE_QUEUED");
  }

  private void failASweepBesideAFullMachine(int free) {
    fleet.full(Integer.MAX_VALUE);
    IntStream.range(0, free).forEach(_ -> fleet.sound(4));
    fleet.submit(1);
    awaitRightVerdicts(10_000);
    String passed = fleet.jobs().getFirst().getId();
    fleet.fails = lease -> !lease.getJobId().equals(passed);
    fleet.submit(200);
  }

  /** A known issue: journal/bugs/failing-sweep-idles-a-new-machine.md. */
  @Test
  @Tag("known-issue")
  void aFailingSweepOnANewMachineStillWaitsForAFullOne() {
    fleet.full(Integer.MAX_VALUE);
    fleet.sound(4);
    fleet.fails = _ -> true;
    fleet.submit(40);

    assertThatThrownBy(() -> awaitRightVerdicts(60_000)).hasMessageContaining("JOB_STATE_QUEUED");
  }

  @Test
  void aFailingSweepThatMayRunOnlyOnceQuarantinesNoSoundMachine() {
    fleet.full(Integer.MAX_VALUE);
    fleet.sound(4);
    fleet.fails = _ -> true;
    fleet.submit(60, sweep -> sweep.getJobBuilder().setAtMostOnce(true));
    var _ = fleet.awaitVerdicts(120_000);

    assertThat(fleet.quarantined()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 200, false", "1, 200, true", "1, 1100, false", "3, 80, false", "3, 80, true"})
  void otherWorkRunsWhileFailingSweepsWaitForAFullMachine(int sweeps, int jobs, boolean once) {
    fleet.full(100_000);
    fleet.sound(4);
    fleet.fails = _ -> true;
    for (int i = 0; i < sweeps; i++) {
      fleet.submit(jobs, sweep -> sweep.getJobBuilder().setAtMostOnce(once));
    }
    List<String> failing = fleet.jobs().stream().map(Job::getId).toList();
    fleet.fails = lease -> failing.contains(lease.getJobId());
    lab.sim.runFor(5_000);
    fleet.submit(4);

    lab.sim.runFor(85_000);
    assertThat(fleet.jobs())
        .filteredOn(job -> job.getState() == JobState.JOB_STATE_SUCCEEDED)
        .hasSize(4);
    assertThat(fleet.runs).isLessThan(40 + 30 * sweeps);
    awaitRightVerdicts(200_000);
  }

  /** Those beyond the fourth hold up only their own queue. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherWorkRunsBehindManyFailingSweepsToo(boolean once) {
    fleet.full(Integer.MAX_VALUE);
    fleet.sound(4);
    fleet.fails = _ -> true;
    for (int i = 0; i < 6; i++) {
      fleet.submit(40, sweep -> sweep.getJobBuilder().setAtMostOnce(once));
    }
    lab.sim.runFor(100_000);
    String other = lab.submit(Script.lasting(100));
    lab.sim.runFor(10_000);

    assertThat(lab.job(other).hasResult()).isTrue();
  }

  @Test
  @Tag("known-issue")
  void soDoesOtherWorkOfTheirOwnQueue() {
    fleet.full(Integer.MAX_VALUE);
    fleet.sound(4);
    fleet.fails = _ -> true;
    IntStream.range(0, 6).forEach(_ -> fleet.submit(40));
    List<String> failing = fleet.jobs().stream().map(Job::getId).toList();
    fleet.fails = lease -> failing.contains(lease.getJobId());
    lab.sim.runFor(100_000);
    fleet.submit(1);
    lab.sim.runFor(20_000);

    assertThatThrownBy(
            () -> assertThat(fleet.jobs().getLast().hasResult()).as("other work").isTrue())
        .hasMessageContaining("other work");
  }

  @Test
  void aFailingSweepThatMayRunOnlyOnceEndsOnMachinesThatPassOtherWork() {
    fleet.fails = _ -> true;
    IntStream.range(0, 3).forEach(_ -> fleet.sound(2));
    fleet.submit(600, sweep -> sweep.getJobBuilder().setAtMostOnce(true));
    fleet.runOtherWork(60);

    awaitRightVerdicts(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSweepThatStopsFailingGoesOnBesideAFullMachine(boolean once) {
    fleet.full(Integer.MAX_VALUE);
    fleet.sound(4);
    fleet.passMs = 500;
    fleet.fails = _ -> true;
    fleet.submit(100, sweep -> sweep.getJobBuilder().setAtMostOnce(once));
    lab.sim.runFor(25_000);
    fleet.fails = _ -> false;

    awaitRightVerdicts(40_000);
  }

  @Test
  void aDeadServersMachinesAreAwaitedOnlyOnce() {
    fleet.fails = _ -> true;
    lab.sim.servers().all().getLast().crash(Crash.KILL, 3_600_000);
    lab.sim.runFor(10_000);
    fleet.sound(1);
    fleet.submit(10, sweep -> sweep.getOptionsBuilder().setMaxRunning(1));

    awaitRightVerdicts(120_000);
  }

  @Test
  void provisionalFailuresStopNewStartsAtTheFailureLimit() {
    fleet.fails = _ -> true;
    fleet.failMs = 3_000;
    IntStream.range(0, 3).forEach(_ -> fleet.sound(1));
    fleet.submit(100, sweep -> sweep.getOptionsBuilder().setMaxFailures(3));
    var _ = fleet.awaitVerdicts(60_000);

    assertThat(fleet.jobs()).filteredOn(job -> job.getEpoch() > 0).hasSizeLessThanOrEqualTo(6);
    assertThat(fleet.jobs())
        .filteredOn(job -> job.getState() == JobState.JOB_STATE_CANCELLED)
        .hasSize(97);
  }

  @Test
  void aBrokenMachineDoesNotTripTheFailureLimit() {
    fleet.broken(4);
    fleet.sound(4);
    fleet.submit(30, sweep -> sweep.getOptionsBuilder().setMaxFailures(1));

    awaitRightVerdicts(120_000);
  }

  @Test
  void aSecondRunThatSkipsItselfIsNotSaidToHavePassed() {
    Function<Lease, @Nullable Fate> fates = lease -> new Fate(10, lease.getAttempt() == 1 ? 1 : 77);
    IntStream.range(0, 2).forEach(_ -> fleet.sound(1).decideFates(fates));
    fleet.submit(1, sweep -> sweep.getJobBuilder().addSkipOn(77));

    var _ = fleet.awaitVerdicts(120_000);

    assertThat(fleet.jobs().getFirst().getAttempts(1).getDetail()).startsWith("it skipped itself");
  }

  private String submitFalse() {
    int number = lab.sim.submitter().nextNumber();
    var job = new Script(10, 0, 100).job(number, "0").setCommand(0, "false").setPriority(1);
    Submission<SubmitReply> submission = Submission.plain(number, List.of(job.build()));
    return lab.sim.awaitAnswer(
        done -> lab.sim.submitter().submit(submission, it -> done.accept(it.ids().getFirst())));
  }

  private void awaitPromptFailure(String id, long fromMs) {
    lab.sim.await("a verdict", () -> lab.truth.job(id).getState() == JobState.JOB_STATE_FAILED);
    assertThat(lab.stage.nowMs() - fromMs).isLessThan(4_000);
  }

  private void awaitRightVerdicts(long limitMs) {
    var _ = fleet.awaitVerdicts(limitMs);
    assertThat(fleet.misjudged()).isEmpty();
  }
}
