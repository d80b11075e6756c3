package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Outcome;
import squall.api.Selector;
import squall.api.Verb;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;

/** A job that outgrows its memory gets twice as much, whatever else happens to it. */
final class MemoryGrowthTest {
  private static final Script TEST = Script.lasting(20_000);

  private final Lab lab = new Lab(1);
  private final SimWorker worker = lab.worker(2);

  @Test
  void itDoublesWithNoRetryAndIsNotFlaky() {
    String id = submit(650, _ -> {});
    lab.finish();

    Job job = lab.job(id);
    assertThat(limits(worker)).containsExactly(100, 200, 400, 700);
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(job.getFlaky()).isFalse();
    assertThat(job.getAttemptsList()).noneMatch(Attempt::getStrike);
  }

  @Test
  void aKillAtTheCeilingIsAFailureWhoseRetryStaysThere() {
    String id = submit(701, it -> it.setRetries(1));
    lab.sim.awaitEnd();

    assertThat(limits(worker)).containsExactly(100, 200, 400, 700, 700);
    assertThat(lab.job(id).getResult().getOutcome()).isEqualTo(Outcome.OUTCOME_OUT_OF_MEMORY);
  }

  @Test
  void whatItHasGrownToOutlastsServersAndMachines() {
    String id = submit(200, _ -> {});
    awaitStarts(2);
    lab.servers().forEach(it -> it.crash(Crash.KILL, 1_000));
    worker.vanish();
    SimWorker next = lab.worker(1);
    lab.sim.await("its third start", () -> next.running() == 1);
    assertThat(lab.job(id).getSpec().getMemoryMib()).isEqualTo(200);
    next.warn();
    SimWorker last = lab.worker(1);
    lab.finish();

    assertThat(List.of(limits(next), limits(last))).containsOnly(List.of(200));
  }

  @Test
  void itsNeighboursKeepTheirOwn() {
    lab.submitSweep(3, TEST, it -> growing(it.getJobBuilder(), 200));
    lab.finish();

    assertThat(limits(worker)).containsExactlyInAnyOrder(100, 100, 100, 200, 200, 200);
  }

  @Test
  void anUpdateReplacesItAndGrowthGoesOnFromThere() {
    String id = submit(500, _ -> {});
    awaitStarts(2);
    act(id, Verb.VERB_HOLD, _ -> {});
    lab.sim.await("its hand-back", () -> lab.truth.job(id).getSpec().getMemoryMib() == 400);
    act(id, Verb.VERB_UPDATE, it -> it.getChangesBuilder().setMemoryMib(150));
    act(id, Verb.VERB_RELEASE, _ -> {});
    lab.finish();

    assertThat(limits(worker)).containsExactly(100, 200, 150, 300, 600);
  }

  @Test
  void itGrowsBackFromAnUpdateToTheLeastMemory() {
    String id = submit(500, _ -> {});
    awaitStarts(1);
    act(id, Verb.VERB_HOLD, _ -> {});
    lab.sim.await("its hand-back", () -> lab.truth.job(id).getSpec().getMemoryMib() == 200);
    act(id, Verb.VERB_UPDATE, it -> it.getChangesBuilder().setMemoryMib(1));
    act(id, Verb.VERB_RELEASE, _ -> {});
    lab.finish();

    assertThat(limits(worker)).containsExactly(100, 1, 2, 4, 8, 16, 32, 64, 128, 256, 512);
    assertThat(lab.job(id).getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aJobThatWasFailedOrCancelledDoesNotRunAgain() {
    List<String> ids = List.of(submit(200, _ -> {}), submit(200, _ -> {}));
    awaitStarts(2);
    lab.sim.runFor(TEST.runMs() - 2_000);
    worker.cutOff(5_000);
    lab.stage.audit().aborts().mayBeFailed(ids);
    lab.stage.history().mayBeCancelled(ids);
    act(ids.get(0), Verb.VERB_FAIL, it -> it.setReason("hung"));
    act(ids.get(1), Verb.VERB_CANCEL, _ -> {});
    lab.finish();

    assertThat(limits(worker)).containsExactly(100, 100);
    assertThat(ids)
        .map(id -> lab.job(id).getState())
        .containsExactly(JobState.JOB_STATE_FAILED, JobState.JOB_STATE_CANCELLED);
  }

  @Test
  void aSecondRunThatGrowsDoesNotClearTheFailure() {
    worker.breakFor(_ -> true, 1_000);
    String id = submit(200, _ -> {});
    awaitStarts(1);
    SimWorker sound = lab.worker(1);
    lab.sim.await("two runs elsewhere", () -> sound.started().size() == 2);

    assertThat(limits(sound)).containsExactly(100, 200);
    assertThat(sound.started()).allMatch(it -> it.getSecondRun() && it.getJobId().equals(id));
    lab.finish();
  }

  private static JobSpec.Builder growing(JobSpec.Builder job, int needsMib) {
    return job.setMemoryMib(100).setMemoryUpToMib(700).putEnv(Script.NEEDS, "" + needsMib);
  }

  private String submit(int needsMib, Consumer<JobSpec.Builder> more) {
    return lab.submitSweep(1, TEST, it -> more.accept(growing(it.getJobBuilder(), needsMib)))
        .ids()
        .getFirst();
  }

  private void awaitStarts(int count) {
    lab.sim.await(count + " starts", () -> worker.started().size() == count);
  }

  private void act(String id, Verb verb, Consumer<ActRequest.Builder> more) {
    ActRequest.Builder request =
        ActRequest.newBuilder().setVerb(verb).setSelector(Selector.newBuilder().setId(id));
    more.accept(request);
    var _ = lab.sim.<ActReply>ask((front, to) -> front.jobs().act(request.build(), to)).value();
  }

  private static List<Integer> limits(SimWorker machine) {
    return machine.started().stream().map(it -> it.getSpec().getMemoryMib()).toList();
  }
}
