package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ExplainReply;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Pool;
import squall.api.Selector;
import squall.api.SetPoolRequest;
import squall.api.SetTeamRequest;
import squall.api.Team;
import squall.api.Verb;
import squall.platform.sim.Host;
import squall.simulation.client.Fate;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission;
import squall.simulation.client.Submission.Receipt;

final class PreemptionTest {
  private static final int SAVE_MS = 3_000;
  private static final Script SAVER = new Script(60_000, 1_000, 0);
  private static final Script BRIEF = Script.lasting(10_000);

  private final Lab lab = new Lab(3);
  private final List<SimWorker> workers = new ArrayList<>();
  private final List<String> others = new ArrayList<>();

  private List<String> submit(int count, Script script, UnaryOperator<JobSpec.Builder> settings) {
    int number = lab.sim.submitter().nextNumber();
    List<JobSpec> jobs =
        IntStream.range(0, count)
            .mapToObj(i -> settings.apply(script.job(number, "" + i)).build())
            .toList();
    return lab.sim
        .<Receipt>awaitAnswer(
            done -> lab.sim.submitter().submit(Submission.plain(number, jobs), done))
        .ids();
  }

  private List<String> run(int count, Script script, UnaryOperator<JobSpec.Builder> settings) {
    List<String> ids = submit(count, script, settings);
    lab.sim.await("their start", () -> haveStarted(ids));
    others.addAll(ids);
    lab.sim.runFor(500);
    return ids;
  }

  private List<String> runSavers(int count, int priority, int slots) {
    return run(count, SAVER, job -> signalled(job).setPriority(priority).setSlots(slots));
  }

  private static JobSpec.Builder signalled(JobSpec.Builder job) {
    return job.setQueue("other").setCheckpointSignal("USR1").setSaveTimeMs(SAVE_MS);
  }

  private List<String> urgent(int count, int slots) {
    return submit(count, BRIEF, job -> job.setPriority(5).setSlots(slots).setPreempt(true));
  }

  private boolean haveStarted(List<String> ids) {
    return workers.stream()
        .flatMap(worker -> worker.started().stream())
        .map(lease -> lease.getJobId())
        .toList()
        .containsAll(ids);
  }

  private long msUntilStarted(List<String> ids) {
    return lab.msUntil(() -> haveStarted(ids));
  }

  /** Each job once for every time that it was handed back, a while from now. */
  private List<String> victims() {
    lab.sim.runFor(SAVE_MS + 3_000);
    List<String> victims = new ArrayList<>();
    for (String id : others) {
      var job = lab.truth.job(id);
      boolean queued = job.getState() == JobState.JOB_STATE_QUEUED;
      victims.addAll(Collections.nCopies(job.getAttemptsCount() - (queued ? 0 : 1), id));
    }
    return victims;
  }

  private String explain(String id) {
    JobRequest request = JobRequest.newBuilder().setId(id).build();
    return lab.sim
        .<ExplainReply>ask((front, caller) -> front.jobs().explain(request, caller))
        .value()
        .getText();
  }

  @Test
  void theLeastUrgentJobInTheWholeFleetSavesAndMakesWay() {
    workers.addAll(lab.workers(12, 2));
    runSavers(23, 1, 1);
    String least = runSavers(1, 0, 1).getFirst();
    List<String> urgent = urgent(1, 1);

    assertThat(msUntilStarted(urgent)).isLessThan(2_000);

    assertThat(victims()).containsExactly(least);
    assertThat(lab.truth.job(least).hasCheckpoint()).isTrue();
    assertThat(explain(least)).contains("it made way for " + urgent.getFirst());
    lab.finish();
    assertThat(lab.truth.job(least).getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(lab.truth.job(least).getFlaky()).isFalse();
  }

  @Test
  void aVictimThatDoesNotSaveIsStoppedAfterItsSaveTime() {
    workers.add(lab.worker(1));
    run(1, Script.lasting(60_000), PreemptionTest::signalled);

    assertThat(msUntilStarted(urgent(1, 1))).isBetween((long) SAVE_MS, SAVE_MS + 2_000L);
    lab.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 30})
  void manyUrgentJobsTakeTheFreeSlotsAndOneVictimEachForTheRest(int free) {
    workers.addAll(lab.workers(10, 5));
    runSavers(50 - free, 0, 1);

    assertThat(msUntilStarted(urgent(30, 1))).isLessThan(2_000);

    assertThat(victims()).hasSize(30 - free).doesNotHaveDuplicates();
    lab.finish();
  }

  @Test
  void aWideJobTakesNoMoreVictimsThanItNeeds() {
    workers.add(lab.worker(8));
    runSavers(2, 0, 1);
    List<String> wide = runSavers(1, 1, 4);
    runSavers(1, 2, 1);

    assertThat(msUntilStarted(urgent(1, 5))).isLessThan(2_000);

    assertThat(victims()).isEqualTo(wide);
  }

  @Test
  void narrowJobsShareTheRoomOfOneWideVictim() {
    workers.addAll(lab.workers(1, 8));
    runSavers(2, 0, 4);

    msUntilStarted(urgent(4, 1));

    assertThat(victims()).hasSize(1);
  }

  @Test
  void nobodyMakesWayForAJobThatStillWouldNotFit() {
    workers.add(lab.worker(4));
    runSavers(2, 0, 1);
    runSavers(1, 5, 1);
    run(1, SAVER, job -> job);

    String urgent = urgent(1, 3).getFirst();

    assertThat(victims()).isEmpty();
    assertThat(lab.truth.job(urgent).getEpoch()).isZero();
    assertThat(explain(urgent)).contains("It may preempt, but");
    lab.finish();
  }

  @Test
  void nobodyMakesWayForAJobThatIsHeldOrDoesNotAsk() {
    workers.add(lab.worker(1));
    runSavers(1, 0, 1);
    lab.act(Verb.VERB_HOLD, Selector.newBuilder().setQueue("default"), 0);
    urgent(1, 1);
    submit(1, BRIEF, job -> job.setPriority(9).setQueue("polite"));

    assertThat(victims()).isEmpty();
  }

  @Test
  void forAResourceOnlyItsHolderMakesWayAndNobodyIfThatCannot() {
    workers.add(lab.worker(3));
    runSavers(1, 0, 1);
    run(1, SAVER, job -> job.putUse("board", 1));
    List<String> holder = run(1, SAVER, job -> signalled(job).setPriority(1).putUse("board", 1));

    submit(1, BRIEF, job -> job.setPriority(5).setPreempt(true).putUse("board", 2));
    assertThat(victims()).isEmpty();

    msUntilStarted(submit(1, BRIEF, job -> job.setPriority(5).setPreempt(true).putUse("board", 1)));
    assertThat(victims()).isEqualTo(holder);
  }

  @Test
  void noMoreJobsMakeWayThanAPoolLetsStart() {
    workers.addAll(lab.workers(3, 2));
    runSavers(6, 0, 1);
    SetPoolRequest two = SetPoolRequest.newBuilder().setName("seats").setSize(2).build();
    lab.sim.<Pool>ask((front, caller) -> front.fleets().setPool(two, caller));

    submit(5, BRIEF, job -> job.setPriority(5).setPreempt(true).setPool("seats"));

    assertThat(victims()).hasSize(2);
  }

  private void limitTeam(int slots) {
    SetTeamRequest team =
        SetTeamRequest.newBuilder().setName("o").setQueuePrefix("other").setMaxSlots(slots).build();
    var _ = lab.sim.<Team>ask((front, caller) -> front.fleets().setTeam(team, caller)).value();
  }

  private List<String> urgentInTeam(int count, int slots) {
    return submit(
        count,
        BRIEF,
        job -> job.setQueue("other-urgent").setPriority(5).setSlots(slots).setPreempt(true));
  }

  @Test
  void aJobMakesWayThoughItsTeamIsAtItsLimit() {
    workers.add(lab.worker(4));
    limitTeam(4);
    runSavers(4, 0, 1);

    assertThat(msUntilStarted(urgentInTeam(1, 1))).isLessThan(SAVE_MS + 2_000);

    assertThat(victims()).hasSize(1);
    lab.finish();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, false", "1, 1, true", "7, 1, false", "7, 1, true", "2, 3, false"})
  void justEnoughOfTheTeamsLeastUrgentJobsGo(int count, int slots, boolean fleetIsFull) {
    workers.addAll(lab.workers(6, 4));
    limitTeam(12);
    runSavers(4, 1, 1);
    List<String> least = runSavers(8, 0, 1);
    submit(20, SAVER, PreemptionTest::signalled);
    submit(fleetIsFull ? 40 : 1, SAVER, job -> job.setQueue("rival"));
    lab.sim.runFor(3_000);

    assertThat(msUntilStarted(urgentInTeam(count, slots))).isLessThan(SAVE_MS + 2_000);

    assertThat(victims()).hasSize(count * slots).doesNotHaveDuplicates().isSubsetOf(least);
  }

  @Test
  void aVictimInTheTeamThatDoesNotSaveIsTheOnlyOne() {
    workers.addAll(lab.workers(3, 2));
    limitTeam(4);
    run(4, Script.lasting(60_000), PreemptionTest::signalled);

    assertThat(msUntilStarted(urgentInTeam(1, 1))).isBetween((long) SAVE_MS, SAVE_MS + 2_000L);

    assertThat(victims()).hasSize(1);
  }

  @Test
  void aJobOfTheTeamThatHasJustBeenRaisedStays() {
    workers.add(lab.worker(2));
    limitTeam(2);
    String raised = runSavers(1, 0, 1).getFirst();
    List<String> other = runSavers(1, 0, 1);
    lab.act(Verb.VERB_PRIORITIZE, Selector.newBuilder().setId(raised), 9);

    assertThat(msUntilStarted(urgentInTeam(1, 1))).isLessThan(SAVE_MS + 2_000);

    assertThat(victims()).isEqualTo(other);
  }

  /** See journal/bugs/two-save-times-at-a-teams-limit.md. */
  @Test
  void aJobThatLacksBothPermitsAndAMachineStartsInOneSaveTime() {
    workers.addAll(lab.workers(2, 1));
    limitTeam(2);
    run(2, Script.lasting(60_000), PreemptionTest::signalled);
    workers.add(lab.worker(2));
    run(2, Script.lasting(60_000), job -> signalled(job).setQueue("rival"));

    assertThat(msUntilStarted(urgentInTeam(1, 2))).isLessThan(SAVE_MS + 2_000);

    assertThat(victims()).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void aJobWhoseSetupAlwaysFailsStopsItsTeamsJobsEverMoreRarelyAndStartsOnceItIsMended() {
    workers.addAll(lab.workers(2, 1));
    limitTeam(2);
    run(2, new Script(3_000_000, 20_000, 0), PreemptionTest::signalled);
    workers.forEach(
        worker -> worker.decideFates(it -> it.getSetupKey().isEmpty() ? null : Fate.SETUP_FAILS));
    List<String> urgent =
        submit(
            1,
            BRIEF,
            job -> job.setQueue("other").setPriority(5).setPreempt(true).setSetupScript("make"));
    lab.sim.runFor(10_000);
    int early = victims().size();
    lab.sim.runFor(90_000);
    assertThat(victims()).hasSize(early);

    workers.forEach(worker -> worker.decideFates(_ -> null));
    lab.sim.runFor(60_000);

    assertThat(lab.truth.job(urgent.getFirst()).getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void nobodyInTheTeamMakesWayForAJobThatStillCouldNotStart() {
    workers.add(lab.worker(8));
    limitTeam(4);
    runSavers(2, 0, 1);
    runSavers(2, 5, 1);

    String tooWide = urgentInTeam(1, 3).getFirst();
    submit(
        1,
        BRIEF,
        job -> job.setQueue("other").setPriority(5).setPreempt(true).putRequire("no", "such"));

    assertThat(victims()).isEmpty();
    assertThat(explain(tooWide)).contains("limit of 4 slots", "It may preempt only");
  }

  @Test
  void aRunningJobIsJudgedByItsPriorityOfTheMoment() {
    workers.add(lab.worker(1));
    String job = runSavers(1, 0, 1).getFirst();
    lab.act(Verb.VERB_PRIORITIZE, Selector.newBuilder().setId(job), 9);
    List<String> urgent = urgent(1, 1);
    assertThat(victims()).isEmpty();
    assertThat(lab.truth.job(urgent.getFirst()).getAttemptsCount()).isLessThan(2);

    lab.act(Verb.VERB_PRIORITIZE, Selector.newBuilder().setId(job), 0);

    assertThat(msUntilStarted(urgent)).isLessThan(3_000);
  }

  @Test
  void itWorksWithAServerGone() {
    workers.addAll(lab.workers(6, 1));
    runSavers(6, 0, 1);
    lab.leaderOf(0).crash(Host.Crash.SILENT, 30_000);
    lab.sim.runFor(15_000);

    assertThat(msUntilStarted(urgent(6, 1))).isLessThan(2_000);
    lab.finish();
  }
}
