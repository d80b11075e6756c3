package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.Outcome.OUTCOME_ABORTED;
import static squall.api.Outcome.OUTCOME_LOST;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_TIMEOUT;

import io.grpc.Status;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Ability;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Attempt;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.Outcome;
import squall.api.OweRequest;
import squall.api.OwedCase;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.Verb;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission.Receipt;
import squall.simulation.cluster.Reply;

/** A job that falls silent, or that a user fails, gets one result, whatever else happens to it. */
final class HungJobsTest {
  private static final Script SAVING = new Script(60_000, 5_000, 0);
  private static final int SILENCE_MS = 20_000;

  private final Lab lab = new Lab(1);

  @Test
  void aJobThatSavesIsNeverSilent() {
    lab.worker(1);
    String id = start(SAVING, it -> it.setSilenceMs(SILENCE_MS));
    lab.finish();

    assertThat(outcomes(id)).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void aSilentJobTimesOutOnTimeAndUsesOneRetry() {
    lab.worker(1);
    String id = start(SAVING, it -> hanging(it).setRetries(1));

    // Its last save is at 55 s.
    assertThat(lab.msUntil(() -> lab.truth.job(id).getEpoch() == 2)).isBetween(74_000L, 78_000L);
    lab.finish();
    assertThat(outcomes(id)).containsExactly(OUTCOME_TIMEOUT, OUTCOME_TIMEOUT);
  }

  @Test
  void aReclaimOfASilentJobUsesNoRetryAndItsSilenceBeginsAgain() {
    SimWorker first = lab.worker(1);
    String id = start(Script.lasting(1_000), HungJobsTest::hanging);
    lab.sim.runFor(SILENCE_MS / 2);
    first.warn();
    lab.worker(1);
    awaitAttempt(id, 2);

    assertThat(lab.msUntil(() -> lab.truth.job(id).hasResult())).isGreaterThan(SILENCE_MS - 1_000);
    lab.finish();
    assertThat(outcomes(id)).containsExactly(OUTCOME_RELEASED, OUTCOME_TIMEOUT);
  }

  @Test
  void aSilenceThatEndsWhileTheServersAreDownIsReportedOnce() {
    lab.worker(1);
    String id = start(Script.lasting(1_000), HungJobsTest::hanging);
    lab.sim.runFor(SILENCE_MS - 2_000);
    lab.servers().forEach(it -> it.crash(Crash.KILL, 5_000));
    lab.finish();

    assertThat(outcomes(id)).containsExactly(OUTCOME_TIMEOUT);
  }

  @Test
  void aWorkerThatCannotWatchGetsNoJobThatNeedsIt() {
    lab.submitSweep(1, SAVING, it -> it.getJobBuilder().setSilenceMs(SILENCE_MS));

    assertThat(lab.lease(1)).isEmpty();
  }

  @Test
  void aFailedJobHasNeitherARetryNorASecondRun() {
    lab.workers(3, 1);
    String id = start(SAVING, it -> it.setRetries(3));

    assertThat(fail(id).value().getChanged()).isOne();
    assertThat(lab.msUntil(() -> lab.truth.job(id).hasResult())).isLessThan(Lab.LEASE_MS / 2);
    lab.finish();

    assertThat(outcomes(id)).containsExactly(OUTCOME_ABORTED);
    assertThat(lab.job(id).getResult().getAbort().getReason()).isEqualTo("hung");
    assertThat(fail(id).value().getChanged()).isZero();
  }

  @Test
  void theOrderOutlastsItsServers() {
    SimWorker worker = lab.worker(1);
    String id = start(Lab.ENDLESS, _ -> {});
    worker.cutOff(10_000);
    fail(id);
    lab.servers().forEach(it -> it.crash(Crash.KILL, 1_000));
    lab.finish();

    assertThat(outcomes(id)).containsExactly(OUTCOME_ABORTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextHolderOnlyRecordsItIfTheMachineVanishes(boolean atMostOnce) {
    SimWorker first = lab.worker(1);
    String id = start(SAVING, it -> it.setAtMostOnce(atMostOnce));
    first.vanish();
    fail(id);
    SimWorker next = lab.worker(1);
    lab.finish();

    assertThat(outcomes(id)).containsExactly(OUTCOME_LOST, OUTCOME_ABORTED);
    assertThat(lab.job(id).getResult().getRanOn()).isEqualTo(first.name());
    assertThat(next.started()).isEmpty();
  }

  @Test
  void aReclaimThatHandsItBackDoesNotRunItAgain() {
    SimWorker first = lab.worker(1);
    String id = start(SAVING, _ -> {});
    fail(id);
    first.warn();
    SimWorker next = lab.worker(1);
    lab.finish();

    assertThat(outcomes(id)).endsWith(OUTCOME_ABORTED).hasSizeLessThan(3);
    assertThat(next.started()).isEmpty();
  }

  @Test
  void aPassThatComesAfterTheOrderFailsAndSaysSo() {
    lab.submitSweep(1, SAVING);
    Lease lease = lab.lease(1).getFirst();
    fail(lease.getJobId());

    assertThat(lab.code(Lab.complete(lease, 0))).isEqualTo(Status.Code.OK);
    assertThat(lab.code(Lab.complete(lease, 0))).isEqualTo(Status.Code.OK);

    Job job = lab.job(lease.getJobId());
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_FAILED);
    assertThat(job.getResult().getOutput()).contains("ended with exit code 0 before");
  }

  @Test
  void aMachineThatCouldNotRunItRecordsIt() {
    String id =
        lab.submitSweep(1, SAVING, it -> it.getJobBuilder().putRequire("rig", "7"))
            .ids()
            .getFirst();
    LeaseRequest onRig =
        LeaseRequest.newBuilder()
            .setWorker("rig")
            .setSlots(1)
            .setWaitMs(5_000)
            .putLabels("rig", "7")
            .build();
    var _ = lab.sim.<LeaseReply>ask((front, caller) -> front.leases().acquire(onRig, caller));
    lab.worker(1);
    fail(id);

    lab.sim.runFor(2L * Lab.LEASE_MS);

    assertThat(outcomes(id)).containsExactly(OUTCOME_LOST, OUTCOME_ABORTED);
  }

  /** See journal/bugs/failed-job-waits-for-its-own-machine.md. */
  @Test
  @Tag("known-issue")
  void soDoesOneThatIsTooSmallForIt() {
    SimWorker large = lab.worker(4);
    String id = start(SAVING, it -> it.setSlots(4));
    lab.worker(1);
    large.vanish();
    fail(id);

    lab.sim.runFor(2L * Lab.LEASE_MS);

    assertThatThrownBy(() -> assertThat(outcomes(id)).as("its attempts").endsWith(OUTCOME_ABORTED))
        .hasMessageContaining("its attempts");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 200})
  void itsSweepsFailureLimitCancelsOnlyTheOthers(int jobs) {
    lab.worker(jobs - 1);
    Receipt sweep = lab.submitSweep(jobs, SAVING, it -> it.getOptionsBuilder().setMaxFailures(1));
    lab.sim.runFor(3_000);
    lab.stage.audit().aborts().mayBeFailed(sweep.ids());
    lab.stage.history().mayBeCancelled(sweep.ids());

    long failed = fail(sweep.sweep()).value().getChanged();
    lab.finish();

    assertThat(failed).isGreaterThan(1);
    assertThat(sweep.ids())
        .filteredOn(id -> lab.job(id).getResult().getOutcome() == OUTCOME_ABORTED)
        .hasSize((int) failed);
  }

  @Test
  void aCancelAfterItKeepsTheFailure() {
    SimWorker worker = lab.worker(1);
    String id = start(SAVING, _ -> {});
    worker.cutOff(5_000);
    fail(id);
    lab.stage.history().mayBeCancelled(List.of(id));
    lab.act(Verb.VERB_CANCEL, Selector.newBuilder().setId(id), 0);
    lab.finish();

    assertThat(lab.job(id).getState()).isEqualTo(JobState.JOB_STATE_CANCELLED);
    assertThat(lab.job(id).hasFailureBeforeCancel()).isTrue();
  }

  @Test
  void aSecondRunThatIsFailedDoesNotClearTheFirst() {
    SimWorker broken = lab.worker(1);
    broken.breakFor(_ -> true, 1_000);
    String id = start(Lab.ENDLESS, _ -> {});
    SimWorker sound = lab.worker(1);
    lab.sim.await("a second run", () -> sound.running() == 1);

    fail(id);
    lab.finish();

    assertThat(outcomes(id)).hasSize(2).endsWith(OUTCOME_ABORTED);
    assertThat(lab.job(id).getFlaky()).isFalse();
  }

  @Test
  void aRerunOwesTheCasesThatHadFailed() {
    lab.submitSweep(1, Lab.ENDLESS, it -> it.getJobBuilder().addReports("tap:*.tap"));
    Lease lease = leaseSuite();
    var owe = OweRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    owe.getOwedBuilder()
        .addCasesBuilder()
        .setKey(7)
        .setReading(1)
        .addIds(1)
        .setStanding(OwedCase.Standing.STANDING_SHOWN)
        .getFailedBuilder()
        .setName("adc");
    assertThat(lab.code((front, caller) -> front.leases().owe(owe.build(), caller)))
        .isEqualTo(Status.Code.OK);

    fail(lease.getJobId());
    assertThat(lab.code(Lab.complete(lease, 0))).isEqualTo(Status.Code.OK);
    var rerun = RerunRequest.newBuilder();
    rerun.getSelectorBuilder().setId(Ids.sweepOf(lease.getJobId())).putWhere("state", "failed");
    var _ =
        lab.sim
            .<SubmitSweepReply>ask((front, caller) -> front.jobs().rerun(rerun.build(), caller))
            .value();

    assertThat(leaseSuite().getOwed().getCasesList())
        .map(it -> it.getFailed().getName())
        .contains("adc");
  }

  private static JobSpec.Builder hanging(JobSpec.Builder job) {
    return job.setSilenceMs(SILENCE_MS).putEnv(Script.HANGS, "");
  }

  private Lease leaseSuite() {
    LeaseRequest request =
        LeaseRequest.newBuilder()
            .setWorker("by-hand")
            .setSlots(1)
            .setWaitMs(5_000)
            .addAbilities(Ability.ABILITY_REPORTS)
            .addAbilities(Ability.ABILITY_OWED_CASES)
            .build();
    return lab.sim
        .<LeaseReply>ask((front, caller) -> front.leases().acquire(request, caller))
        .value()
        .getLeases(0);
  }

  /** The only job of a new sweep, once it runs. */
  private String start(Script script, Consumer<JobSpec.Builder> settings) {
    String id =
        lab.submitSweep(1, script, it -> settings.accept(it.getJobBuilder())).ids().getFirst();
    awaitAttempt(id, 1);
    return id;
  }

  private void awaitAttempt(String id, int epoch) {
    lab.sim.await("attempt " + epoch, () -> lab.truth.job(id).getEpoch() == epoch);
    lab.sim.runFor(100);
  }

  private Reply<ActReply> fail(String id) {
    lab.stage.audit().aborts().mayBeFailed(List.of(id));
    ActRequest request =
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_FAIL)
            .setSelector(Selector.newBuilder().setId(id))
            .setReason("hung")
            .build();
    return lab.sim.ask((front, caller) -> front.jobs().act(request, caller));
  }

  private List<Outcome> outcomes(String id) {
    return lab.job(id).getAttemptsList().stream().map(Attempt::getOutcome).toList();
  }
}
