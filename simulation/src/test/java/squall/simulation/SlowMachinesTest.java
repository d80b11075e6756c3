package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import squall.api.Attempt;
import squall.api.ExplainReply;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobState;
import squall.api.Selector;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Fate;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission.Receipt;

/** A slow machine is found by evidence, and keeps no job that would be late there. */
final class SlowMachinesTest {
  private static final Script SAVING = new Script(60_000, 2_000, 0);
  private static final int FACTOR = 8;

  private final Lab lab = new Lab(2);

  @Test
  void aStarvedMachinesJobsMoveAtTheirNextSaveAndLoseNothing() {
    SimWorker starved = lab.worker(4);
    starved.slowDown(3);
    starved.measureStarvation(3);
    Receipt sweep = fill(starved, 4, SAVING, _ -> {});
    SimWorker sound = lab.worker(4);

    assertThat(lab.msUntil(() -> sound.running() == 4)).isLessThan(15_000);
    assertThat(slowMachines()).containsExactly(starved.name());
    // Its first save shows that it can, and it goes at its second.
    assertThat(sound.started()).allMatch(it -> it.getCheckpoint().getSequence() == 2);
    lab.finish();

    assertThat(jobs(sweep)).allSatisfy(SlowMachinesTest::passedAfterOneMove);
  }

  @Test
  void aJobThatCannotSaveStartsAgainIfThatIsSooner() {
    SimWorker starved = starved(1);
    lab.workers(2, 1);
    lab.sim.runFor(2_000);
    Receipt sweep = lab.submitSweep(9, Script.lasting(5_000));

    assertThat(lab.msUntil(() -> lab.truth.unfinished() == 0)).isLessThan(28_000);
    assertThat(starved.started()).hasSize(1);
    assertThat(jobs(sweep)).allMatch(it -> it.getState() == JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aJobThatMayStartOnlyOnceStaysAndItsExplanationNamesTheMachine() {
    SimWorker starved = starved(1);
    Receipt sweep = fill(starved, 1, SAVING, it -> it.getJobBuilder().setAtMostOnce(true));
    lab.worker(1);
    lab.sim.runFor(30_000);

    JobRequest job = JobRequest.newBuilder().setId(sweep.ids().getFirst()).build();
    assertThat(
            lab.sim
                .<ExplainReply>ask((front, caller) -> front.jobs().explain(job, caller))
                .value()
                .getText())
        .contains(starved.name(), "is slow", "wait for CPU", "--at-most-once");
    assertThat(starved.running()).isOne();
  }

  @Test
  void noMachineIsSlowWhereAllAreStarved() {
    List<SimWorker> all = List.of(starved(2), starved(2), starved(2));
    lab.sim.runFor(2_000);
    Receipt sweep = lab.submitSweep(12, new Script(5_000, 1_000, 0));
    lab.sim.runFor(30_000);

    assertThat(slowMachines()).isEmpty();
    assertThat(all).allMatch(it -> it.running() == 2);
    lab.finish();
    assertThat(jobs(sweep)).allMatch(it -> it.getAttemptsCount() == 1);
  }

  @Test
  void aSlowMachineTakesWhatNoOtherCould() {
    SimWorker starved = starved(4);
    fill(starved, 1, SAVING, _ -> {});
    lab.worker(1);
    lab.sim.await("a finding", () -> starved.running() == 0);

    lab.submitSweep(1, SAVING, it -> it.getJobBuilder().setSlots(2));

    assertThat(lab.msUntil(() -> starved.running() == 1)).isLessThan(4_000);
    lab.sim.runFor(60_000);
    assertThat(starved.started()).hasSize(2);
  }

  @Test
  void aMachineWithNoSignButLateJobsHelpsWithALongBacklogAndNotWithItsEnd() {
    SimWorker slow = lab.worker(4);
    slow.slowDown(5);
    lab.workers(5, 4);
    lab.sim.runFor(2_000);
    lab.submitSweep(1_000, new Script(10_000, 1_000, 0));
    long startMs = lab.stage.nowMs();
    lab.sim.runFor(120_000);

    assertThat(slowMachines()).containsExactly(slow.name());
    assertThat(slow.running()).isEqualTo(4);
    lab.sim.runFor(330_000);
    assertThat(slow.running()).isZero();
    lab.sim.await("the end", () -> lab.truth.unfinished() == 0);
    // Without it, 50 waves would take 500 s.
    assertThat(lab.stage.nowMs() - startMs).isLessThan(502_000);
  }

  @Test
  void itsJobsMoveWhileLessUrgentWorkFillsTheFleet() {
    SimWorker slow = lab.worker(8);
    slow.slowDown(FACTOR);
    lab.workers(7, 8);
    lab.sim.runFor(2_000);
    Receipt release =
        lab.submitSweep(64, new Script(30_000, 500, 0), it -> it.getJobBuilder().setPriority(1));
    lab.submitSweep(1_000, Script.lasting(20_000));

    assertThat(lab.msUntil(() -> lab.truth.counts(release.sweep()).getSucceeded() == 64))
        .isLessThan(125_000);
    assertThat(jobs(release)).filteredOn(it -> it.getAttemptsCount() > 1).hasSize(8);
  }

  /** Only it runs the less urgent jobs, so they have no fellows and show nothing. */
  @Test
  void workThatOnlyASlowMachineRunsDoesNotClearIt() {
    SimWorker slow = lab.worker(8);
    slow.slowDown(4);
    lab.workers(7, 8);
    lab.sim.runFor(2_000);
    lab.submitSweep(700, new Script(10_000, 1_000, 0), it -> it.getJobBuilder().setPriority(1));
    lab.submitSweep(900, Script.lasting(100), it -> it.getJobBuilder().setQueue("other"));
    lab.sim.await(
        "the other work",
        () -> slow.started().stream().anyMatch(it -> it.getSpec().getPriority() == 0));
    int before = slow.started().size();

    lab.sim.runFor(25_000);

    assertThat(slow.started().subList(before, slow.started().size()))
        .hasSizeGreaterThan(200)
        .allMatch(it -> it.getSpec().getPriority() == 0);
  }

  @Test
  void jobsThatAreMerelyLongMoveAtMostOnce() {
    List<SimWorker> workers = lab.workers(12, 4);
    lab.sim.runFor(2_000);
    // The first four start on one machine, and take twenty times as long anywhere.
    workers.forEach(
        it -> it.decideFates(lease -> lease.getIndex() > 4 ? new Fate(10_000, 0) : null));
    Receipt sweep = lab.submitSweep(48, new Script(200_000, 2_000, 0));
    lab.sim.await("the end", 400_000, () -> lab.truth.unfinished() == 0);

    assertThat(jobs(sweep).subList(0, 4)).allSatisfy(SlowMachinesTest::passedAfterOneMove);
    assertThat(jobs(sweep).subList(4, 48)).allMatch(it -> it.getAttemptsCount() == 1);
  }

  @Test
  void aFindingOutlastsTheServersAndAMoveMeetsACancelAndAReclaim() {
    SimWorker starved = starved(3);
    Receipt sweep = fill(starved, 3, new Script(60_000, 3_000, 0), _ -> {});
    lab.sim.runFor(8_000);
    lab.worker(1);
    lab.sim.runFor(3_000);
    lab.servers().forEach(it -> it.crash(Crash.KILL, 1_000));
    lab.sim.runFor(8_000);
    assertThat(slowMachines()).containsExactly(starved.name());

    lab.worker(2);
    lab.sim.runFor(3_000);
    lab.stage.history().mayBeCancelled(sweep.ids());
    lab.act(Verb.VERB_CANCEL, Selector.newBuilder().setId(sweep.ids().getLast()), 0);
    starved.warn();
    lab.finish();

    assertThat(jobs(sweep))
        .map(Job::getState)
        .containsExactly(
            JobState.JOB_STATE_SUCCEEDED,
            JobState.JOB_STATE_SUCCEEDED,
            JobState.JOB_STATE_CANCELLED);
  }

  private static void passedAfterOneMove(Job job) {
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(job.getFlaky()).isFalse();
    assertThat(job.getAttemptsList()).map(Attempt::getMoved).containsExactly(true, false);
    assertThat(job.getAttemptsList()).noneMatch(Attempt::getStrike);
  }

  private SimWorker starved(int slots) {
    SimWorker worker = lab.worker(slots);
    worker.slowDown(FACTOR);
    worker.measureStarvation(FACTOR);
    return worker;
  }

  /** Submits a sweep, and waits until it has started there. */
  private Receipt fill(
      SimWorker only, int jobs, Script script, Consumer<SubmitSweepRequest.Builder> settings) {
    Receipt sweep = lab.submitSweep(jobs, script, settings);
    lab.sim.await("a start", () -> only.running() > 0);
    lab.sim.runFor(500);
    return sweep;
  }

  private List<Job> jobs(Receipt sweep) {
    return sweep.ids().stream().map(lab.truth::job).toList();
  }

  private List<String> slowMachines() {
    return lab.sim
        .<Fleet>ask(
            (front, caller) -> front.fleets().getFleet(FleetRequest.getDefaultInstance(), caller))
        .value()
        .getSlowMachinesList();
  }
}
