package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Job;
import squall.api.JobChanges;
import squall.api.JobState;
import squall.api.Selector;
import squall.api.Verb;
import squall.platform.sim.Host;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission.Receipt;

/** Updates on real workers, and through the death of a server. */
final class UpdatesTest {
  private final Lab lab = new Lab(3);

  private static ActRequest update(Receipt sweep, JobChanges.Builder changes) {
    return ActRequest.newBuilder()
        .setVerb(Verb.VERB_UPDATE)
        .setSelector(Selector.newBuilder().setId(sweep.sweep()))
        .setChanges(changes)
        .build();
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, 0})
  void aLongerTimeoutReachesRunningJobsThoughALeaderDies(long timeoutMs) {
    lab.workers(2, 4);
    Receipt sweep =
        lab.submitSweep(12, Script.lasting(40_000), it -> it.getJobBuilder().setTimeoutMs(20_000));
    lab.sim.runFor(3_000);

    ActRequest request = update(sweep, JobChanges.newBuilder().setTimeoutMs(timeoutMs));
    var _ = lab.sim.<ActReply>ask((front, caller) -> front.jobs().act(request, caller)).value();
    lab.leaderOf(0).crash(Host.Crash.SILENT, 30_000);
    lab.finish();

    assertThat(sweep.ids())
        .map(lab.truth::job)
        .allMatch(job -> job.getState() == JobState.JOB_STATE_SUCCEEDED && job.getEpoch() == 1);
  }

  @Test
  void aRetryThatARunningJobIsGivenResumesFromItsLastSave() {
    lab.worker(1);
    lab.submit(Script.lasting(600_000));
    lab.sim.runFor(2_000);
    lab.worker(1).breakFor(_ -> true, 25_000);
    String id = lab.submit(new Script(60_000, 5_000, 0));
    lab.sim.runFor(2_000);

    ActRequest.Builder request = ActRequest.newBuilder().setVerb(Verb.VERB_UPDATE);
    request.setSelector(Selector.newBuilder().setId(id)).getChangesBuilder().setRetries(1);
    var _ =
        lab.sim.<ActReply>ask((front, caller) -> front.jobs().act(request.build(), caller)).value();
    lab.sim.await("its next attempt", () -> lab.truth.job(id).getEpoch() == 2);

    assertThat(lab.job(id).getAttempts(0).getFailedInDoubt()).isFalse();
  }

  @Test
  void aShorterOneDoesNot() {
    lab.worker(1);
    Receipt sweep =
        lab.submitSweep(1, Script.lasting(20_000), it -> it.getJobBuilder().setTimeoutMs(30_000));
    lab.sim.runFor(3_000);

    ActRequest request = update(sweep, JobChanges.newBuilder().setTimeoutMs(5_000));
    var _ = lab.sim.<ActReply>ask((front, caller) -> front.jobs().act(request, caller)).value();
    lab.finish();

    assertThat(lab.truth.job(sweep.ids().getFirst()).getState())
        .isEqualTo(JobState.JOB_STATE_SUCCEEDED);
  }

  /** Each passes its second run, and would then go back to the machine that failed it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aFailureStandsOnAMachineThatTheJobNoLongerFits(int retries) {
    SimWorker small = lab.worker(2);
    small.breakFor(_ -> true, 12_000);
    Receipt sweep =
        lab.submitSweep(2, Script.lasting(12_000), it -> it.getJobBuilder().setRetries(retries));
    lab.sim.runFor(3_000);
    lab.worker(8);

    ActRequest request = update(sweep, JobChanges.newBuilder().setSlots(4));
    var _ = lab.sim.<ActReply>ask((front, caller) -> front.jobs().act(request, caller)).value();
    lab.sim.runFor(120_000);

    assertThat(sweep.ids()).map(lab.truth::job).allMatch(Job::hasResult);
  }
}
