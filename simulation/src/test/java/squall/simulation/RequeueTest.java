package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Selector;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Fate;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.Reply;

/** A user's requeue costs a job at most its unsaved work, whatever else happens meanwhile. */
final class RequeueTest {
  private static final Script SAVING = new Script(60_000, 5_000, 0);

  private final Lab lab = new Lab(1);

  @Test
  void aJobSavesAndGoesOnWithNoRetryAndNoStrike() {
    lab.worker(1);
    String id = start(SAVING, it -> it.getJobBuilder().setCheckpointSignal("USR1"));

    for (int times = 1; times <= 8; times++) {
      assertThat(requeue(id, false).value().getChanged()).isOne();
      awaitAttempt(id, times + 1);
      assertThat(lab.job(id).getCheckpoint().getSequence()).isGreaterThanOrEqualTo(times);
    }
    lab.finish();

    Job job = lab.job(id);
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(job.getFlaky()).isFalse();
    assertThat(job.getAttemptsList()).hasSize(9).noneMatch(Attempt::getStrike);
    assertThat(job.getAttempts(0).getDetail()).endsWith("requeued it");
  }

  @Test
  void itGoesAheadOfTheJobsThatWait() {
    SimWorker only = lab.worker(1);
    String sweep = lab.submitSweep(5, Script.lasting(20_000)).sweep();
    lab.sim.await("a start", () -> only.running() == 1);

    assertThat(requeue(sweep, false).value().getChanged()).isOne();
    lab.sim.await("another start", () -> only.started().size() == 2);

    assertThat(only.started()).map(Lease::getIndex).containsExactly(1, 1);
  }

  @Test
  void anOrderOutlastsItsServersAndEndsWithItsAttempt() {
    SimWorker worker = lab.worker(1);
    String id = start(Script.lasting(120_000), _ -> {});
    worker.cutOff(10_000);
    requeue(id, false);

    lab.servers().forEach(it -> it.crash(Crash.KILL, 1_000));
    awaitAttempt(id, 2);
    lab.finish();

    assertThat(lab.job(id).getAttemptsList())
        .map(Attempt::getOutcome)
        .containsExactly(Outcome.OUTCOME_RELEASED, Outcome.OUTCOME_SUCCEEDED);
  }

  @Test
  void theNextHolderIsNotToldIfTheMachineVanishes() {
    SimWorker first = lab.worker(1);
    String id = start(SAVING, _ -> {});
    first.vanish();
    requeue(id, true);
    lab.worker(1);
    lab.finish();

    assertThat(lab.job(id).getAttemptsList())
        .map(Attempt::getOutcome)
        .containsExactly(Outcome.OUTCOME_LOST, Outcome.OUTCOME_SUCCEEDED);
  }

  @Test
  void aResultOrACancelThatComesFirstStands() {
    lab.submitSweep(2, SAVING);
    List<Lease> leases = lab.lease(2);
    leases.forEach(it -> requeue(it.getJobId(), true));
    assertThat(lab.sim.ask(Lab.renew(leases.get(0))).value().getOrderedList())
        .singleElement()
        .matches(it -> it.getEndOrder().getRequeue().getElsewhere());

    assertThat(lab.code(Lab.complete(leases.get(0), 1))).isEqualTo(Status.Code.OK);
    lab.act(Verb.VERB_CANCEL, Selector.newBuilder().setId(leases.get(1).getJobId()), 0);

    assertThat(lab.code(Lab.release(leases.get(1)))).isEqualTo(Status.Code.FAILED_PRECONDITION);
    assertThat(leases)
        .map(it -> lab.job(it.getJobId()).getState())
        .containsExactly(JobState.JOB_STATE_FAILED, JobState.JOB_STATE_CANCELLED);
  }

  @Test
  void aJobThatIsSentElsewhereWaitsForAnotherMachineAndThenComesFirst() {
    SimWorker other = lab.worker(1);
    lab.submitSweep(1, Script.lasting(90_000));
    lab.sim.await("a start", () -> other.running() == 1);
    SimWorker first = lab.worker(1);
    String sweep = lab.submitSweep(12, Script.lasting(20_000)).sweep();
    lab.sim.await("a start", () -> first.running() == 1);

    requeue(sweep + ":1", true);
    lab.finish();

    assertThat(first.started()).map(Lease::getIndex).containsOnlyOnce(1);
    assertThat(other.started().get(1).getJobId()).isEqualTo(sweep + ":1");
  }

  @Test
  void aSecondRunThatIsSentElsewhereWaitsForAnotherMachineToo() {
    JudgedFleet fleet = new JudgedFleet(1);
    fleet.fails = lease -> lease.getAttempt() == 1;
    fleet.passMs = 40_000;
    fleet.full(100_000);
    List<SimWorker> free = List.of(fleet.sound(1), fleet.sound(1));
    fleet.submit(1);
    fleet.lab.sim.await("a second run", () -> fleet.runs == 2);
    SimWorker second = free.stream().filter(it -> it.running() == 1).findFirst().orElseThrow();

    var _ = requeue(fleet.lab, fleet.jobs().getFirst().getId(), true).value();
    fleet.lab.sim.runFor(15_000);

    assertThat(second.started()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void soDoesAJobWhoseOtherMachineIsAtAFrozenServer(int seed) {
    Lab lab = new Lab(seed);
    SimWorker other = lab.worker(1);
    lab.submitSweep(1, Script.lasting(50_000));
    lab.sim.await("a start", () -> other.running() == 1);
    SimWorker first = lab.worker(1);
    String id = lab.submitSweep(1, Script.lasting(20_000)).sweep() + ":1";
    lab.sim.await("a start", () -> first.running() == 1);

    var _ = requeue(lab, id, true).value();
    lab.servers().get(seed % 3).host().pause();
    other.cutOff(15_000);
    lab.sim.runFor(60_000);

    assertThat(first.started()).hasSize(1);
    assertThat(other.started()).hasSize(2);
  }

  @Test
  void itReturnsIfNoOtherMachineCouldRunIt() {
    lab.worker(4);
    lab.worker(1);
    String id = start(SAVING, it -> it.getJobBuilder().setSlots(2));

    requeue(id, true);

    assertThat(lab.msUntil(() -> lab.truth.job(id).getEpoch() == 2)).isLessThan(5_000);
  }

  @Test
  void aSecondRunThatIsRequeuedForgetsNoFailure() {
    List<SimWorker> workers = lab.workers(2, 8);
    workers.forEach(
        it ->
            it.decideFates(
                lease ->
                    new Fate(lease.getSecondRun() ? 20_000 : 100, lease.getSecondRun() ? 0 : 1)));
    String sweep = lab.submitSweep(6, Lab.ENDLESS).sweep();
    Supplier<Stream<Lease>> secondRuns =
        () -> workers.stream().flatMap(it -> it.started().stream()).filter(Lease::getSecondRun);
    lab.sim.await("a second run", () -> secondRuns.get().anyMatch(lab::isLive));
    String id = secondRuns.get().filter(lab::isLive).findFirst().orElseThrow().getJobId();

    assertThat(requeue(sweep, true).value().getChanged()).isPositive();
    lab.sim.runFor(300_000);

    Job job = lab.job(id);
    assertThat(job.getAttemptsList()).anyMatch(it -> it.getDetail().endsWith("requeued it"));
    assertThat(
            job.getState() == JobState.JOB_STATE_FAILED
                || job.getFlaky()
                || job.getAttempts(0).getErased())
        .isTrue();
  }

  @Test
  void aJobThatMayStartOnlyOnceStays() {
    lab.worker(1);
    String id = start(SAVING, it -> it.getJobBuilder().setAtMostOnce(true));

    assertThat(requeue(id, false).code()).isEqualTo(Status.Code.FAILED_PRECONDITION);
    lab.act(Verb.VERB_REQUEUE, Selector.newBuilder().setQueue("default"), 0);
    lab.finish();

    assertThat(lab.job(id).getAttemptsList())
        .map(Attempt::getOutcome)
        .containsExactly(Outcome.OUTCOME_SUCCEEDED);
  }

  /** The only job of a new sweep, once it runs. */
  private String start(Script script, Consumer<SubmitSweepRequest.Builder> settings) {
    String id = lab.submitSweep(1, script, settings).ids().getFirst();
    awaitAttempt(id, 1);
    return id;
  }

  private void awaitAttempt(String id, int attempt) {
    lab.sim.await(
        "attempt " + attempt,
        () ->
            lab.truth.job(id).getAttemptsCount() == attempt
                && lab.truth.job(id).getState() == JobState.JOB_STATE_RUNNING);
    lab.sim.runFor(100);
  }

  private Reply<ActReply> requeue(String id, boolean elsewhere) {
    return requeue(lab, id, elsewhere);
  }

  private static Reply<ActReply> requeue(Lab lab, String id, boolean elsewhere) {
    ActRequest request =
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_REQUEUE)
            .setSelector(Selector.newBuilder().setId(id))
            .setElsewhere(elsewhere)
            .build();
    return lab.sim.ask((front, caller) -> front.jobs().act(request, caller));
  }
}
