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
  private final TestPartition partition = new TestPartition();
  private final JobSpec.Builder once = TestPartition.spec().setAtMostOnce(true);

  @Test
  void howeverAnAttemptIsCutShortTheNextLeaseOnlyFailsTheJob() {
    List<Consumer<Lease>> ways =
        List.of(
            _ -> partition.letLeasesLapse(),
            partition::release,
            partition::endSlice,
            lease -> send(partition.report(lease).setShutDown(verdict(OUTCOME_RELEASED))),
            lease -> send(ending(lease, OUTCOME_MACHINE_IN_DOUBT)),
            lease -> send(partition.report(lease).setErased(verdict(OUTCOME_MACHINE_IN_DOUBT))));
    for (Consumer<Lease> cutShort : ways) {
      partition.submitSingle(once);
      cutShort.accept(partition.lease());
      cutShort.accept(partition.lease());
      assertInterrupted(partition.lease());
    }
  }

  @Test
  void itsResultNamesTheMachineThatWasLostAndNotTheOneThatRecordedIt() {
    JobId id = partition.submitOne(once);
    for (String machine : List.of("doomed", "recorder that was lost too")) {
      partition.worker = machine;
      partition.lease();
      partition.letLeasesLapse();
    }
    partition.worker = "healthy";
    assertInterrupted(partition.lease());

    assertThat(JobRecords.machine(partition.job(id))).isEqualTo("doomed");
  }

  @Test
  void aRecalledGrantMayHaveStarted() {
    partition.submitOne(once);
    var grant = Grant.newBuilder().setLane(partition.hints().getLanes(0).getId()).setCount(1);
    partition.apply(Commands.newBuilder().setShipment(7).addGrants(grant));
    partition.order(Order.newBuilder().setRecall(7));

    assertInterrupted(partition.lease());
  }

  @Test
  void afterALossEvenAQueuedJobMayHaveStartedButANewOneRuns() {
    RollCall.Builder call = RollCall.newBuilder().putVoters("a", 1).setSeed(1).setTerm(1);
    partition.apply(Commands.newBuilder().setRollCall(call));
    partition.submitSingle(once);
    partition.apply(Commands.newBuilder().setRollCall(call.setSeed(2).setTerm(2).setLossTerm(2)));
    assertInterrupted(partition.lease());

    partition.submitSingle(once);
    assertThat(partition.lease().getCommandList()).containsExactly("run");
  }

  @Test
  void aJobThatCannotHaveStartedRunsElsewhere() {
    partition.submitOne(once);
    send(ending(partition.lease(), OUTCOME_SETUP_FAILED));
    send(partition.finish(partition.lease(), verdict(OUTCOME_RELEASED).setUnstarted(true)));

    assertThat(partition.lease().getCommandList()).containsExactly("run", "0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWithASetupDoesOnlyIfNoRunnerHasIt(boolean neverRun) {
    partition.submitOne(once.setSetupScript("fetch"));
    send(
        partition.finish(
            partition.lease(), verdict(OUTCOME_RELEASED).setUnstarted(true).setNeverRun(neverRun)));

    assertThat(partition.lease().getCommandList().contains("run")).isEqualTo(neverRun);
  }

  @Test
  void aPassOutlivesAMachineThatIsLostInItsFinallyScript() {
    partition.submitOne(once);
    send(partition.report(partition.lease()).setProvisional(verdict(OUTCOME_SUCCEEDED)));
    partition.letLeasesLapse();

    Lease next = partition.lease();
    assertThat(next.getCommandList()).doesNotContain("run");
    partition.complete(next, next.getProvisional().getExitCode(), "");
    assertThat(partition.job(partition.id(next)).getResult().getOutcome())
        .isEqualTo(OUTCOME_SUCCEEDED);
  }

  @Test
  void anOlderWorkerThatAsksForASecondRunHasItsFailureRecorded() {
    partition.submitOne(once);
    Verdict.Builder failure = verdict(OUTCOME_FAILED).setExitCode(3);
    send(partition.forReview(partition.lease(), failure));

    Lease next = partition.lease();
    assertThat(next.getSecondRun()).isFalse();
    assertThat(next.getProvisional().getExitCode()).isEqualTo(3);
  }

  /** Even if its holder claims a pass. */
  private void assertInterrupted(Lease lease) {
    assertThat(lease.getCommandList()).doesNotContain("run");
    assertThat(lease.getProvisional().getOutcome()).isEqualTo(OUTCOME_INTERRUPTED);
    assertThat(lease.getProvisional().getOutput()).contains("--at-most-once");
    partition.complete(lease, 0, "");
    Job job = partition.job(partition.id(lease));
    assertThat(job.getState()).isEqualTo(JOB_STATE_FAILED);
    assertThat(job.getResult().getEpoch()).isEqualTo(lease.getEpoch());
  }

  private Finish.Builder ending(Lease lease, Outcome outcome) {
    return partition.finish(lease, verdict(outcome));
  }

  private static Verdict.Builder verdict(Outcome outcome) {
    return Verdict.newBuilder().setOutcome(outcome);
  }

  private void send(Finish.Builder finish) {
    partition.apply(Commands.newBuilder().addFinishes(finish));
  }
}
