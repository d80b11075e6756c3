package squall.simulation;

import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.OK;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_LOST;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;
import static squall.simulation.Lab.ENDLESS;
import static squall.simulation.Lab.LEASE_MS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Attempt;
import squall.api.Checkpoint;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.Lease;
import squall.api.Outcome;
import squall.rig.check.Evidence;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.Wire;

/** Only a job's current holder counts, and a holder that renews stays that. */
final class FencingTest {
  @Test
  void aWorkerThatWakesAfterAnotherFinishedIsRefusedEverythingAndKillsItsCopy() {
    Lab lab = new Lab(1);
    SimWorker sleeper = lab.busyWorkers(1, 1).getFirst();
    Lease stale = sleeper.started().getFirst();
    sleeper.pause(2 * LEASE_MS);
    lab.sim.await("a requeue", () -> !lab.isLive(stale));
    assertThat(lab.code(Lab.complete(lab.lease(1).getFirst(), 0))).isEqualTo(OK);
    Job record = lab.job(stale.getJobId());

    assertThat(lab.code(Lab.complete(stale, 0))).isEqualTo(FAILED_PRECONDITION);
    assertThat(lab.code(Lab.complete(stale, 1))).isEqualTo(FAILED_PRECONDITION);
    assertThat(lab.code(Lab.release(stale))).isEqualTo(FAILED_PRECONDITION);
    assertThat(lab.code(Lab.save(stale, 9, "late"))).isEqualTo(FAILED_PRECONDITION);
    assertThat(lab.sim.ask(Lab.renew(stale)).value().getLostList()).hasSize(1);
    assertThat(sleeper.running()).isOne();
    lab.sim.runFor(LEASE_MS + 2_000);

    assertThat(sleeper.running()).isZero();
    assertThat(lab.job(stale.getJobId())).isEqualTo(record);
  }

  @Test
  void aLostLeaseIsSupersededOnlyOnceAnotherWorkerHasItsJob() {
    Lab lab = new Lab(1);
    SimWorker sleeper = lab.busyWorkers(1, 1).getFirst();
    Lease stale = sleeper.started().getFirst();
    sleeper.pause(2 * LEASE_MS);
    lab.sim.await("a requeue", () -> !lab.isLive(stale));
    assertThat(isSuperseded(lab, stale)).isFalse();

    Lease second = lab.lease(1).getFirst();
    assertThat(isSuperseded(lab, stale)).isTrue();
    assertThat(lab.code(Lab.release(second))).isEqualTo(OK);
    assertThat(isSuperseded(lab, stale)).isTrue();

    Lease third = lab.lease(1).getFirst();
    assertThat(isSuperseded(lab, second)).as("the same worker has it").isFalse();
    assertThat(lab.code(Lab.complete(third, 0))).isEqualTo(OK);
    assertThat(isSuperseded(lab, stale)).isTrue();
  }

  private static boolean isSuperseded(Lab lab, Lease lease) {
    return lab.sim.ask(Lab.renew(lease)).value().getLost(0).getSuperseded();
  }

  /** Each millisecond around the expiry gets one job's result, and one request for a new lease. */
  @Test
  void ofAResultAndAnExpiryAtTheSameInstantExactlyOneWins() {
    Lab lab = new Lab(1);
    lab.submit(600, ENDLESS);
    List<Lease> first = lab.lease(600);
    List<String> finished = new ArrayList<>();
    List<String> leasedAgain = new ArrayList<>();
    for (int i = 0; i < first.size(); i++) {
      Lease lease = first.get(i);
      lab.stage.after(LEASE_MS + i, () -> race(lab, lease, finished, leasedAgain));
    }
    lab.sim.runFor(LEASE_MS + 2_000);
    lab.lease(600).forEach(lease -> leasedAgain.add(lease.getJobId()));

    assertThat(finished).isNotEmpty().doesNotContainAnyElementsOf(leasedAgain);
    assertThat(leasedAgain).doesNotHaveDuplicates().hasSize(600 - finished.size());
    assertThat(finished.stream().map(lab.truth::job))
        .allMatch(job -> job.getState() == JOB_STATE_SUCCEEDED && job.getEpoch() == 1);
  }

  @Test
  void aSilentJobThatLastsAHundredLeasesRunsOnce() {
    Lab lab = new Lab(Setup.standard(1).withLeaseMs(5_000));
    List<SimWorker> workers = lab.workers(2, 1);
    String id = lab.submit(Script.lasting(500_000));

    lab.sim.runFor(500_000);
    lab.finish();

    assertThat(outcomes(lab.job(id))).containsExactly(OUTCOME_SUCCEEDED);
    assertThat(workers.stream().flatMap(worker -> worker.started().stream())).hasSize(1);
  }

  @Test
  void aGrantThatArrivesAfterItsLeaseHasRunOutIsNeverStarted() {
    Lab lab = new Lab(1);
    SimWorker worker = lab.worker(1);
    lab.sim.runFor(1_000);
    worker.pause(LEASE_MS + 5_000);
    String id = lab.submit(Script.lasting(1_000));

    lab.finish();

    assertThat(worker.started()).extracting(Lease::getEpoch).containsExactly(2);
    assertThat(outcomes(lab.job(id))).containsExactly(OUTCOME_LOST, OUTCOME_SUCCEEDED);
  }

  @Test
  void aGrantThatNeverArrivesCostsTheJobNoRetry() {
    Lab lab = new Lab(1);
    String id = lab.submit(Script.lasting(1_000));
    Wire deaf = new Wire(lab.stage, lab.sim.servers());
    deaf.back().shut();
    deaf.call(Lab.acquire(1), _ -> {});
    lab.sim.await("the grant", () -> lab.truth.running() == 1);

    lab.worker(1);
    lab.finish();

    assertThat(outcomes(lab.job(id))).containsExactly(OUTCOME_LOST, OUTCOME_SUCCEEDED);
    assertThat(lab.job(id).getFlaky()).isFalse();
  }

  @Test
  void ofTwoAttemptsOnlyTheCurrentOnesCheckpointsAndOutputAreServed() {
    Lab lab = new Lab(1);
    String id = lab.submit(ENDLESS);
    Lease old = lab.lease(1).getFirst();
    assertThat(lab.code(Lab.save(old, 1, "old 1"))).isEqualTo(OK);
    lab.sim.await("a requeue", () -> lab.truth.job(id).getState() == JOB_STATE_QUEUED);
    Lease current = lab.lease(1).getFirst();

    assertThat(current.getEpoch()).isGreaterThan(old.getEpoch());
    assertThat(current.getCheckpoint().getData().toStringUtf8()).isEqualTo("old 1");
    assertThat(lab.code(Lab.save(current, 2, "current 2"))).isEqualTo(OK);
    assertThat(lab.code(Lab.save(old, 3, "old 3"))).isEqualTo(FAILED_PRECONDITION);
    JobRequest job = JobRequest.newBuilder().setId(id).build();
    Checkpoint served =
        lab.sim.<Checkpoint>ask((front, caller) -> front.jobs().getCheckpoint(job, caller)).value();
    assertThat(served.getData().toStringUtf8()).isEqualTo("current 2");

    assertThat(lab.code(Lab.complete(old, 0))).isEqualTo(FAILED_PRECONDITION);
    assertThat(lab.code(Lab.complete(current, 0))).isEqualTo(OK);
    assertThat(lab.job(id).getResult().getOutput()).isEqualTo(Evidence.output(id, 2, 0));
  }

  private static void race(Lab lab, Lease lease, List<String> finished, List<String> leasedAgain) {
    Wire wire = lab.sim.wire();
    wire.insist(
        Lab.complete(lease, 0),
        reply -> {
          if (reply.isOk()) {
            finished.add(lease.getJobId());
          }
        });
    wire.insist(
        Lab.acquire(1),
        reply -> reply.value().getLeasesList().forEach(again -> leasedAgain.add(again.getJobId())));
  }

  private static List<Outcome> outcomes(Job job) {
    return job.getAttemptsList().stream().map(Attempt::getOutcome).toList();
  }
}
