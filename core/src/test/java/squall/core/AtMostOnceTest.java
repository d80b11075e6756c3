package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_INTERRUPTED;
import static squall.api.Outcome.OUTCOME_MACHINE_IN_DOUBT;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_SETUP_FAILED;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Job;
import squall.api.JobRecords;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Grant;
import squall.core.proto.Order;
import squall.core.proto.RollCall;
import squall.core.proto.Verdict;

class AtMostOnceTest {
  private final TestPartition shard = new TestPartition();
  private final JobSpec.Builder once = TestPartition.spec().setAtMostOnce(true);

  @Test
  void howeverAnAttemptIsCutShortTheNextLeaseOnlyFailsTheJob() {
    List<Consumer<Lease>> ways =
        List.of(
            _ -> shard.letLeasesLapse(),
            shard::release,
            shard::endSlice,
            lease -> send(shard.report(lease).setShutDown(verdict(OUTCOME_RELEASED))),
            lease -> send(ending(lease, OUTCOME_MACHINE_IN_DOUBT)),
            lease -> send(shard.report(lease).setErased(verdict(OUTCOME_MACHINE_IN_DOUBT))));
    for (Consumer<Lease> cutShort : ways) {
      shard.submitSingle(once);
      cutShort.accept(shard.lease());
      cutShort.accept(shard.lease());
      assertInterrupted(shard.lease());
    }
  }

  @Test
  void itsResultNamesTheMachineThatWasLostAndNotTheOneThatRecordedIt() {
    JobId id = shard.submitOne(once);
    for (String machine : List.of("doomed", "recorder that was lost too")) {
      shard.worker = machine;
      shard.lease();
      shard.letLeasesLapse();
    }
    shard.worker = "healthy";
    assertInterrupted(shard.lease());

    assertThat(JobRecords.machine(shard.job(id))).isEqualTo("doomed");
  }

  @Test
  void aRecalledGrantMayHaveStarted() {
    shard.submitOne(once);
    var grant = Grant.newBuilder().setLane(shard.hints().getLanes(0).getId()).setCount(1);
    shard.apply(Commands.newBuilder().setShipment(7).addGrants(grant));
    shard.order(Order.newBuilder().setRecall(7));

    assertInterrupted(shard.lease());
  }

  @Test
  void afterALossEvenAQueuedJobMayHaveStartedButANewOneRuns() {
    RollCall.Builder call = RollCall.newBuilder().putVoters("a", 1).setSeed(1).setTerm(1);
    shard.apply(Commands.newBuilder().setRollCall(call));
    shard.submitSingle(once);
    shard.apply(Commands.newBuilder().setRollCall(call.setSeed(2).setTerm(2).setLossTerm(2)));
    assertInterrupted(shard.lease());

    shard.submitSingle(once);
    assertThat(shard.lease().getCommandList()).containsExactly("run");
  }

  @Test
  void aJobThatCannotHaveStartedRunsElsewhere() {
    shard.submitOne(once);
    send(ending(shard.lease(), OUTCOME_SETUP_FAILED));
    send(shard.finish(shard.lease(), verdict(OUTCOME_RELEASED).setUnstarted(true)));

    assertThat(shard.lease().getCommandList()).containsExactly("run", "0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWithASetupDoesOnlyIfNoRunnerHasIt(boolean neverRun) {
    shard.submitOne(once.setSetupScript("fetch"));
    send(
        shard.finish(
            shard.lease(), verdict(OUTCOME_RELEASED).setUnstarted(true).setNeverRun(neverRun)));

    assertThat(shard.lease().getCommandList().contains("run")).isEqualTo(neverRun);
  }

  @Test
  void aPassOutlivesAMachineThatIsLostInItsFinallyScript() {
    shard.submitOne(once);
    send(shard.report(shard.lease()).setProvisional(verdict(OUTCOME_SUCCEEDED)));
    shard.letLeasesLapse();

    Lease next = shard.lease();
    assertThat(next.getCommandList()).doesNotContain("run");
    shard.complete(next, next.getProvisional().getExitCode(), "");
    assertThat(shard.job(shard.id(next)).getResult().getOutcome()).isEqualTo(OUTCOME_SUCCEEDED);
  }

  @Test
  void anOlderWorkerThatAsksForASecondRunHasItsFailureRecorded() {
    shard.submitOne(once);
    Verdict.Builder failure = verdict(OUTCOME_FAILED).setExitCode(3);
    send(shard.forReview(shard.lease(), failure));

    Lease next = shard.lease();
    assertThat(next.getSecondRun()).isFalse();
    assertThat(next.getProvisional().getExitCode()).isEqualTo(3);
  }

  /** Even if its holder claims a pass. */
  private void assertInterrupted(Lease lease) {
    assertThat(lease.getCommandList()).doesNotContain("run");
    assertThat(lease.getProvisional().getOutcome()).isEqualTo(OUTCOME_INTERRUPTED);
    assertThat(lease.getProvisional().getOutput()).contains("--at-most-once");
    shard.complete(lease, 0, "");
    Job job = shard.job(shard.id(lease));
    assertThat(job.getState()).isEqualTo(JOB_STATE_FAILED);
    assertThat(job.getResult().getEpoch()).isEqualTo(lease.getEpoch());
  }

  private Finish.Builder ending(Lease lease, Outcome outcome) {
    return shard.finish(lease, verdict(outcome));
  }

  private static Verdict.Builder verdict(Outcome outcome) {
    return Verdict.newBuilder().setOutcome(outcome);
  }

  private void send(Finish.Builder finish) {
    shard.apply(Commands.newBuilder().addFinishes(finish));
  }
}
