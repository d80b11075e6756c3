package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Checkpoint;
import squall.api.Done;
import squall.api.GetSweepRequest;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;
import squall.replication.Counters;
import squall.replication.Tuning;
import squall.simulation.client.Submission;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.Wire;

/** Two jobs that never end must not keep the log from being cut. */
final class LogGrowthTest {
  private static final int JOBS = 1_000_000;
  private static final int JOBS_AT_ONCE = 2_000;
  private static final int ROUND_MS = 200;

  /** The log keeps 4 s, so only their age cuts entries: its cap is never reached. */
  private static final Tuning TUNING =
      new Tuning(90_000, 4_000, 256 << 10, 1L << 30, 4 << 20, 100 << 20);

  private final Lab lab = unwatchedLab();

  @Test
  void theLogLevelsOffWhileAMillionJobsPassOneThatIsHeldAndOneThatKeepsFailing() {
    submit(Lab.ENDLESS.job(1, "0"));
    Lease held = lab.lease(1).getFirst();
    assertThat(lab.code(Lab.save(held, 1, "early"))).isEqualTo(Status.Code.OK);
    String failing = submit(Lab.ENDLESS.job(2, "0").setRetries(1_000).setPriority(1));
    String sweep = submitMillion();

    List<Long> logBytes = new ArrayList<>();
    for (int passed = 0; passed < JOBS; ) {
      List<Lease> leases = lab.lease(JOBS_AT_ONCE);
      assertThat(leases).isNotEmpty();
      passed += (int) leases.stream().filter(lease -> !lease.getJobId().equals(failing)).count();
      lab.sim.wire().call(completeAll(leases, failing), _ -> {});
      assertThat(lab.sim.ask(Lab.renew(held)).value().getLostList()).isEmpty();
      lab.sim.runFor(ROUND_MS);
      logBytes.add(counters().logBytes());
    }

    long early = Collections.max(logBytes.subList(0, logBytes.size() / 5));
    assertThat(Collections.max(logBytes)).isLessThan(early * 6 / 5);
    assertThat(counters().logBytesWritten()).isGreaterThan(15 * early);
    assertThat(succeeded(sweep)).isEqualTo(JOBS);
    assertThat(checkpoint(held).getData().toStringUtf8()).isEqualTo("early");
    assertThat(lab.job(failing).getEpoch()).isGreaterThan(4);
    assertThat(lab.job(failing).getState()).isEqualTo(JobState.JOB_STATE_QUEUED);
  }

  private static Lab unwatchedLab() {
    Simulation sim = new Simulation(1, Setup.standard(1).withTuning(TUNING), null);
    sim.stage().audit().lookAway();
    return new Lab(sim);
  }

  private String submit(JobSpec.Builder job) {
    var submission = Submission.plain(lab.sim.submitter().nextNumber(), List.of(job.build()));
    return lab.sim.ask(submission.call()).value().getIds(0);
  }

  private String submitMillion() {
    var array =
        SubmitSweepRequest.newBuilder()
            .setIndexes("1-" + JOBS)
            .setJob(JobSpec.newBuilder().addCommand("true"));
    return lab.sim
        .<SubmitSweepReply>ask((front, caller) -> front.jobs().submitSweep(array.build(), caller))
        .value()
        .getId();
  }

  /** All in one trip, as each trip costs the simulation more than a job does. */
  private static Wire.Call<Done> completeAll(List<Lease> leases, String failing) {
    return (front, _) ->
        leases.forEach(
            lease ->
                Lab.complete(lease, lease.getJobId().equals(failing) ? 1 : 0)
                    .make(front, new Unheard()));
  }

  private Counters counters() {
    return Lab.node(lab.servers().getFirst()).counters();
  }

  private int succeeded(String sweep) {
    var request = GetSweepRequest.newBuilder().setId(sweep).build();
    return lab.sim
        .<Sweep>ask((front, caller) -> front.jobs().getSweep(request, caller))
        .value()
        .getSucceeded();
  }

  private Checkpoint checkpoint(Lease lease) {
    var job = JobRequest.newBuilder().setId(lease.getJobId()).build();
    return lab.sim
        .<Checkpoint>ask((front, caller) -> front.jobs().getCheckpoint(job, caller))
        .value();
  }

  /** The sweep's counters show at the end whether every result was taken. */
  private static final class Unheard implements StreamObserver<Done> {
    @Override
    public void onNext(Done done) {}

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }
}
