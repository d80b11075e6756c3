package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import squall.api.Finding.Stage;
import squall.api.Inquiry.Step;
import squall.api.Job;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Inquire;
import squall.core.proto.Order;
import squall.core.proto.Ruling;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Verdict;

class ReviewsTest {
  private final TestPartition shard = new TestPartition();

  @Test
  void aPassCountsOnlyOnceEveryFailureIsErased() {
    JobId job = shard.submitOne(spec());
    Lease first = run("a", 1);
    Lease second = run("b", 2);
    run("c", 0);
    assertThat(inquire(first, Step.STEP_ERASE)).isEqualTo(Stage.STAGE_CLOSED);
    assertThat(inquire(second, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_PASSED);
    assertThat(shard.lease(1)).isEmpty();
    assertThat(shard.job(job).getProvisionalFailure()).isTrue();

    inquire(second, Step.STEP_ERASE);
    assertThat(shard.job(job).getState()).isEqualTo(JOB_STATE_QUEUED);
    Job ended = record();
    assertThat(ended.getState()).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(ended.getResult().getOutput()).isEqualTo("on c");
    assertThat(ended.getFlaky()).isFalse();
  }

  @Test
  void aSecondRunsFailureStandsThoughTheFirstIsErased() {
    shard.submitOne(spec());
    Lease first = run("a", 1);
    Lease second = run("b", 2);
    run("c", 0);
    inquire(first, Step.STEP_ERASE);
    inquire(second, Step.STEP_STAND);

    assertThat(record().getResult().getOutput()).isEqualTo("on b");
  }

  @Test
  void aPassOnTheMachineThatFailedAJobMakesTheFailureStand() {
    shard.submitOne(spec());
    Lease first = run("a", 1);
    run("b", 0);
    assertThat(inquire(first, Step.STEP_RETURN)).isEqualTo(Stage.STAGE_RETURNING);
    run("a", 0);

    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aFailureStandsAMinuteAfterItsMachineLastAsked() {
    shard.submitOne(spec());
    Lease first = run("a", 1);
    for (int i = 0; i < 3; i++) {
      shard.advance(50_000);
      assertThat(inquire(first, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_WAITING);
    }
    shard.advance(61_000);

    assertThat(inquire(first, Step.STEP_ERASE)).isEqualTo(Stage.STAGE_CLOSED);
    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aSecondRunThatPassesAndIsLostInItsFinallyScriptDecidesNothing() {
    shard.submitOne(spec());
    run("a", 1);
    shard.worker = "b";
    send(shard.finish(shard.lease(), verdict(0)).setProvisional(true));
    shard.letLeasesLapse();

    assertThat(shard.lease().getSecondRun()).isTrue();
  }

  @Test
  void aSecondRunThatRetryOnExcusesDoesNotEraseTheFailure() {
    shard.submitOne(spec().addRetryOn(75));
    run("a", 1);
    shard.worker = "b";
    shard.complete(shard.lease(), 75, "no licence");
    shard.advance(2_000);

    assertThat(shard.lease().getSecondRun()).isTrue();
  }

  @Test
  void aFailureThatStandsDuringASecondRunOutweighsItsPass() {
    shard.submitOne(spec());
    Lease first = run("a", 1);
    shard.worker = "b";
    Lease second = shard.lease();
    inquire(first, Step.STEP_STAND);
    assertThat(shard.renew(second)).isTrue();
    end(second, 0);

    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void eachFailureThatStandsUsesARetry() {
    shard.submitOne(spec().setRetries(1));
    Lease first = run("a", 1);
    shard.worker = "b";
    shard.complete(shard.lease(), 2, "on b");
    shard.advance(2_000);
    run("b", 0);
    inquire(first, Step.STEP_STAND);

    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aRetryCoversAFailureThatStandsBesideOneThatIsErased() {
    shard.submitOne(spec().setRetries(1));
    Lease first = run("a", 1);
    Lease second = run("b", 2);
    run("c", 0);
    inquire(second, Step.STEP_STAND);
    inquire(first, Step.STEP_ERASE);

    Job ended = record();
    assertThat(ended.getState()).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(ended.getFlaky()).isTrue();
  }

  @Test
  void aSecondRunsFailureOutlivesItsLeaseThoughARetryWasLeft() {
    shard.submitOne(spec().setRetries(1));
    Lease first = run("a", 1);
    postFailure("b");
    inquire(first, Step.STEP_STAND);
    shard.letLeasesLapse();

    Job ended = record();
    assertThat(ended.getState()).isEqualTo(JOB_STATE_FAILED);
    assertThat(ended.getResult().getOutput()).isEqualTo("on b");
  }

  @Test
  void aLostSecondRunsFailureUsesARetryAndLeavesTheFirstToBeJudged() {
    JobId job = shard.submitOne(spec().setRetries(1));
    Lease first = run("a", 1);
    postFailure("b");
    shard.letLeasesLapse();
    assertThat(inquire(first, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_WAITING);
    assertThat(record().getState()).isEqualTo(JOB_STATE_QUEUED);

    inquire(first, Step.STEP_ERASE);
    shard.advance(2_000);
    shard.complete(shard.lease(), 3, "the retry");
    assertThat(shard.job(job).getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void anEarlierPassDoesNotOutweighAFailureThatWaitsToBeRecorded() {
    shard.submitOne(spec().setRetries(1));
    Lease first = run("a", 1);
    run("b", 0);
    inquire(first, Step.STEP_RETURN);
    postFailure("a");
    shard.letLeasesLapse();
    inquire(first, Step.STEP_STAND);

    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aSkipStandsAfterAnErasedFailure() {
    shard.submitOne(spec().addSkipOn(77));
    Lease first = run("a", 1);
    run("b", 77);
    inquire(first, Step.STEP_ERASE);

    assertThat(record().getResult().getSkipped()).isTrue();
  }

  @Test
  void aSweepThatMayHaveReachedItsFailureLimitStartsOnlySecondRuns() {
    var limited = SweepDefinition.newBuilder().setIndexes("1-10");
    limited.setOptions(SweepOptions.newBuilder().setMaxFailures(1));
    long sweep = shard.submit(TestPartition.sweep(spec().addCommand("test"), limited));
    run("a", 1);
    assertThat(shard.counts(sweep).getProvisional()).isOne();

    shard.worker = "b";
    var started = shard.lease(10);
    assertThat(started).singleElement().matches(Lease::getSecondRun);
    end(started.getFirst(), 0);
    assertThat(shard.lease(10)).hasSize(9);

    shard.act(sweep, Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    assertThat(shard.counts(sweep).getProvisional()).isZero();
  }

  private Lease run(String worker, int exitCode) {
    shard.worker = worker;
    Lease lease = shard.lease();
    assertThat(lease.hasProvisional()).isFalse();
    end(lease, exitCode);
    return lease;
  }

  private void postFailure(String worker) {
    shard.worker = worker;
    send(shard.finish(shard.lease(), verdict(2)).setProvisional(true));
  }

  private void end(Lease lease, int exitCode) {
    boolean passed = exitCode == 0 || lease.getSpec().getSkipOnList().contains(exitCode);
    Outcome outcome = passed ? Outcome.OUTCOME_RELEASED : Outcome.OUTCOME_MACHINE_IN_DOUBT;
    send(
        shard
            .finish(lease, Verdict.newBuilder().setOutcome(outcome))
            .setForReview(verdict(exitCode)));
  }

  private Verdict.Builder verdict(int exitCode) {
    return Verdict.newBuilder()
        .setOutcome(exitCode == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED)
        .setExitCode(exitCode)
        .setOutput(ByteString.copyFromUtf8("on " + shard.worker));
  }

  private void send(Finish.Builder finish) {
    assertThat(shard.apply(Commands.newBuilder().addFinishes(finish)).getFinishes(0))
        .isEqualTo(Ruling.RULING_ACCEPTED);
  }

  private Stage inquire(Lease lease, Step step) {
    JobId id = shard.id(lease);
    Inquire.Builder inquire = Inquire.newBuilder().setBatch(id.batch()).setIndex(id.index());
    inquire.setEpoch(lease.getEpoch()).setStep(step);
    return shard.order(Order.newBuilder().setInquire(inquire)).getReview().getStage();
  }

  private Job record() {
    Lease lease = shard.lease();
    assertThat(lease.hasProvisional()).isTrue();
    shard.complete(lease, lease.getProvisional().getExitCode(), lease.getProvisional().getOutput());
    return shard.job(shard.id(lease));
  }
}
