package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Finding.Stage;
import squall.api.Inquiry.Step;
import squall.api.Job;
import squall.api.Lease;
import squall.api.ObjectRef;
import squall.api.Outcome;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.proto.Act;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Inquire;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.ReviewStatus;
import squall.core.proto.Ruling;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Verdict;
import squall.core.proto.WithheldSave;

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
    send(shard.report(shard.lease()).setProvisional(verdict(0)));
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
  void aSkipElsewhereRefutesNothingAndHoldsTheFailureForAtMostAnHour() {
    var two = SweepDefinition.newBuilder().setIndexes("1-2");
    shard.submit(TestPartition.sweep(spec().addCommand("test").addSkipOn(77), two));
    shard.complete(shard.lease(), 77, "no device");
    Lease first = run("a", 1);
    run("b", 77);

    assertThat(status(first, Step.STEP_RETURN))
        .returns(Stage.STAGE_WAITING, ReviewStatus::getStage)
        .returns(false, ReviewStatus::getRefuted)
        .returns(false, ReviewStatus::getLikeWorkPassed);
    assertThat(shard.lease(1)).isEmpty();
    for (int ms = 0; ms <= 3_600_000; ms += 50_000) {
      inquire(first, Step.STEP_UNSPECIFIED);
      shard.advance(50_000);
    }
    assertThat(record().getResult().getOutput()).isEqualTo("on a");
  }

  @ParameterizedTest
  @CsvSource({"139, 0, 1, false", "139, 1, 1, false", "139, 0, 0, true", "1, 1, 1, true"})
  void aRunThatSkipsACaseRefutesOnlyAFailureThatNamesItsCases(
      int exitCode, int failed, int skipped, boolean refutes) {
    shard.submitOne(spec().addReports("tap:-"));
    shard.worker = "rig";
    Lease first = shard.lease();
    Verdict.Builder failure = verdict(exitCode);
    failure
        .getStoredBuilder()
        .getReportBuilder()
        .getCountsBuilder()
        .setTotal(failed)
        .setFailed(failed);
    end(first, failure);

    shard.worker = "plain";
    Verdict.Builder pass = verdict(0);
    pass.getStoredBuilder()
        .getReportBuilder()
        .getCountsBuilder()
        .setTotal(1L + skipped)
        .setPassed(1)
        .setSkipped(skipped);
    end(shard.lease(), pass);

    assertThat(status(first, Step.STEP_UNSPECIFIED).getRefuted()).isEqualTo(refutes);
  }

  @Test
  void itsMachineIsFreeToTryTheRestOfTheSweepFirst() {
    var two = SweepDefinition.newBuilder().setIndexes("1-2");
    shard.submit(TestPartition.sweep(spec().addCommand("test").addSkipOn(77), two));
    Lease first = run("a", 1);
    shard.worker = "b";
    var both = shard.lease(2);
    both.stream().filter(Lease::getSecondRun).forEach(second -> end(second, 77));
    assertThat(inquire(first, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_WAITING);

    long sweep = shard.submit(TestPartition.sweep(spec().addCommand("test").addSkipOn(77), two));
    shard.act(new JobId(sweep, 2), Verb.VERB_HOLD);
    Lease early = run("a", 1);
    run("b", 77);

    assertThat(inquire(early, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_PAUSED);
  }

  @Test
  void aSkipStandsAfterAnErasedFailure() {
    JobId job = shard.submitOne(spec().addSkipOn(77));
    Lease first = run("a", 1);
    run("b", 77);
    inquire(first, Step.STEP_ERASE);

    shard.complete(shard.lease(), 77, "no device");

    assertThat(shard.job(job).getResult().getSkipped()).isTrue();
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

  @Test
  void aSweepThatIsKeptApartLeavesItsLaneToTheWorkBehindIt() {
    var ten = SweepDefinition.newBuilder().setIndexes("1-10");
    long barred = shard.submit(TestPartition.sweep(spec().addCommand("test"), ten));
    long behind = shard.submit(TestPartition.sweep(spec().addCommand("test"), ten));
    Inquire.Builder apart = Inquire.newBuilder().setBatch(barred).setKeepApart(true);
    for (int i = 0; i < 20; i++) {
      var _ = shard.order(Order.newBuilder().setInquire(apart));
    }

    assertThat(shard.lease(10)).hasSize(10).allMatch(it -> shard.id(it).batch() == behind);
    assertThat(shard.lease(20)).hasSize(10).allMatch(it -> shard.id(it).batch() == barred);
  }

  @Test
  void inFormat9RepeatsOfATryUseOneRetryWhichHasTheSaveOfTheFailureThatStood() {
    shard.format = 9;
    shard.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    Lease second = saveAndFail("b");
    assertThat(second.hasCheckpoint()).isFalse();
    inquire(second, Step.STEP_STAND);
    assertThat(inquire(first, Step.STEP_STAND)).isEqualTo(Stage.STAGE_CLOSED);

    assertLastRetryResumes("b");
  }

  @Test
  void inFormat9ARepeatThatStandsWithNoSaveTakesNoneFromAnUnjudgedMachine() {
    shard.format = 9;
    shard.submitOne(spec().setRetries(1));
    saveAndFail("a");
    inquire(run("b", 2), Step.STEP_STAND);

    assertLastRetryResumes("");
  }

  @Test
  void norDoesOneThatIsCompletedAtOnce() {
    shard.submitOne(spec().setRetries(1));
    saveAndFail("a");
    shard.worker = "b";
    shard.complete(shard.lease(), 2, "on b");

    assertLastRetryResumes("");
  }

  @Test
  void inFormat9ARepeatsPassIsNoRetry() {
    shard.format = 9;
    shard.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    run("b", 0);
    inquire(first, Step.STEP_RETURN);
    run("a", 0);

    assertLastRetryResumes("a");
  }

  @Test
  void inFormat9ARelapseWithNoSaveKeepsTheFirst() {
    shard.format = 9;
    shard.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    run("b", 0);
    inquire(first, Step.STEP_RETURN);
    run("a", 1);
    shard.advance(61_000);

    assertLastRetryResumes("a");
  }

  @Test
  void aSaveIsErasedWithItsFailure() {
    shard.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    Lease second = run("b", 2);
    inquire(first, Step.STEP_ERASE);
    inquire(second, Step.STEP_STAND);

    assertLastRetryResumes("");
  }

  @Test
  void inFormat9ARepeatThatFailsAfterTheFirstFailureStoodUsesNoSecondRetry() {
    shard.format = 9;
    shard.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    shard.worker = "b";
    Lease repeat = shard.lease();
    assertThat(inquire(first, Step.STEP_STAND)).isEqualTo(Stage.STAGE_CLOSED);
    inquire(first, Step.STEP_ERASE);
    shard.complete(repeat, 2, "on b");

    assertLastRetryResumes("a");
  }

  @Test
  void inFormat9ARepeatWhoseCheckpointWasAcceptedRunsToItsEndBeforeTheRetry() {
    shard.format = 9;
    shard.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    shard.worker = "b";
    Lease repeat = shard.lease();
    shard.checkpoint(repeat, 1, "half");
    shard.release(repeat);
    inquire(first, Step.STEP_STAND);
    shard.advance(61_000);
    assertThat(saveAndFail("c").getCheckpoint().getData().toStringUtf8()).isEqualTo("half");

    assertLastRetryResumes("c");
  }

  @Test
  void inFormat9AWithheldSaveNeverReplacesALaterCheckpoint() {
    shard.format = 9;
    shard.submitOne(spec().setRetries(1));
    Lease first = shard.lease();
    end(first, verdict(1).setWithheldSave(save(first).setSequence(5)));
    shard.worker = "b";
    Lease repeat = shard.lease();
    inquire(first, Step.STEP_STAND);
    shard.checkpoint(repeat, 1, "later");
    end(repeat, 0);

    assertLastRetryResumes("later");
  }

  @Test
  void inFormat9AFailureFromBeforeARepeatedTryCanStillBeErased() {
    shard.format = 9;
    shard.submitOne(spec().setRetries(1));
    Lease broken = run("a", 127);
    Lease second = saveAndFail("b");
    run("c", 0);
    inquire(second, Step.STEP_STAND);
    assertThat(inquire(broken, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_WAITING);
    inquire(broken, Step.STEP_ERASE);

    assertLastRetryResumes("b");
  }

  @Test
  void aWithheldSaveOutlivesItsMachine() {
    shard.submitOne(spec().setRetries(1));
    shard.worker = "a";
    Lease lost = shard.lease();
    send(shard.report(lost).setProvisional(verdict(1).setWithheldSave(save(lost))));
    shard.letLeasesLapse();
    assertThat(record().getState()).isEqualTo(JOB_STATE_QUEUED);

    assertLastRetryResumes("a");
  }

  @ParameterizedTest
  @EnumSource(names = {"STEP_STAND", "STEP_ERASE"})
  void inFormat9AWithheldSaveStaysInTheStoreUnlessItIsErased(Step step) {
    shard.format = 9;
    JobId job = shard.submitOne(spec().setRetries(1));
    Lease first = shard.lease();
    String name = new ObjectName.Saved("0123456789ab", job, first.getEpoch(), 1).toString();
    ByteString object = ObjectRef.newBuilder().setName(name).build().toByteString();
    end(first, verdict(1).setWithheldSave(save(first).setData(object).setByReference(true)));
    Query.Builder needed = Query.newBuilder();
    needed.getObjectsBuilder().getNeededBuilder().addNames(name);
    assertThat(shard.query(needed).getObjects().getYes(0)).isTrue();

    inquire(first, step);
    boolean stands = step == Step.STEP_STAND;
    assertThat(shard.query(needed).getObjects().getYes(0)).isEqualTo(stands);
    assertThat(shard.lease().getCheckpoint().getObject().getName()).isEqualTo(stands ? name : "");
  }

  @Test
  void aTryWhoseFailureStandsIsRepeatedUntilItsHolderSavesAndCompletes() {
    JobId job = shard.submitOne(spec().setRetries(1));
    saveAndFail("a");
    inquire(saveAndFail("b"), Step.STEP_STAND);
    shard.advance(130_000);
    assertThat(shard.job(job).hasCheckpoint()).isFalse();

    shard.worker = "c";
    Lease last = shard.lease();
    assertThat(inquire(last, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_CLOSED);
    shard.checkpoint(last, 1, "c");
    shard.complete(last, 1, "on c");

    assertLastRetryResumes("c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatThatPassesIsTheRetry(boolean stoodBefore) {
    shard.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    inquire(first, stoodBefore ? Step.STEP_STAND : Step.STEP_UNSPECIFIED);
    run("b", 0);
    inquire(first, Step.STEP_STAND);

    assertThat(record()).returns(JOB_STATE_SUCCEEDED, Job::getState).returns(true, Job::getFlaky);
  }

  /** Machines fail, pass, vanish and judge in any order, and always withhold their last saves. */
  @Test
  void noSaveTakesEffectOnceALaterRunHasBegunAndEveryJobEnds() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int retries = random.nextInt(3);
      JobId job = shard.submitOne(spec().setRetries(retries));
      List<Lease> referred = new ArrayList<>();
      String resumable = "";
      String ofLastRun = "";
      boolean failed = false;
      for (int step = 0; !shard.job(job).hasResult(); step++) {
        assertThat(step).as("seed " + seed).isLessThan(200);
        shard.worker = seed + "-" + step;
        if (!referred.isEmpty() && random.nextBoolean()) {
          inquire(referred.remove(random.nextInt(referred.size())), Step.STEP_STAND);
        }
        for (Lease lease : shard.lease(1)) {
          if (lease.hasProvisional()) {
            shard.complete(lease, lease.getProvisional().getExitCode(), "");
            continue;
          }
          String given = lease.getCheckpoint().getData().toStringUtf8();
          assertThat(given).as("seed " + seed).isIn(resumable, ofLastRun);
          resumable = given;
          ofLastRun = shard.worker;
          int fate = random.nextInt(6);
          failed |= fate != 0;
          if (fate == 0 && lease.getSecondRun()) {
            end(lease, 0);
          } else if (fate == 0) {
            shard.complete(lease, 0, "");
          } else if (fate == 1) {
            send(shard.report(lease).setProvisional(verdict(1).setWithheldSave(save(lease))));
            shard.letLeasesLapse();
          } else if (fate == 2 || inquire(lease, Step.STEP_UNSPECIFIED) == Stage.STAGE_CLOSED) {
            shard.checkpoint(lease, lease.getCheckpoint().getSequence() + 1, shard.worker);
            shard.complete(lease, 1, "");
            resumable = shard.worker;
          } else {
            end(lease, verdict(1).setWithheldSave(save(lease)));
            referred.add(lease);
            ofLastRun = resumable;
          }
        }
        shard.advance(5_000);
      }
      if (shard.job(job).getState() == JOB_STATE_SUCCEEDED && failed) {
        assertThat(retries > 0 && shard.job(job).getFlaky()).as("seed " + seed).isTrue();
      }
    }
  }

  private void assertLastRetryResumes(String save) {
    shard.advance(2_000);
    Lease retry = shard.lease();
    assertThat(retry.getSecondRun() || retry.hasProvisional()).isFalse();
    assertThat(retry.getCheckpoint().getData().toStringUtf8()).isEqualTo(save);
    shard.complete(retry, 3, "the retry");
    assertThat(shard.job(shard.id(retry)).getState()).isEqualTo(JOB_STATE_FAILED);
  }

  private Lease saveAndFail(String worker) {
    shard.worker = worker;
    Lease lease = shard.lease();
    end(lease, verdict(1).setWithheldSave(save(lease)));
    return lease;
  }

  private WithheldSave.Builder save(Lease lease) {
    return WithheldSave.newBuilder()
        .setSequence(lease.getCheckpoint().getSequence() + 1)
        .setData(ByteString.copyFromUtf8(shard.worker));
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
    send(shard.report(shard.lease()).setProvisional(verdict(2)));
  }

  private void end(Lease lease, int exitCode) {
    end(lease, verdict(exitCode));
  }

  private void end(Lease lease, Verdict.Builder verdict) {
    send(shard.forReview(lease, verdict));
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
    return status(lease, step).getStage();
  }

  private ReviewStatus status(Lease lease, Step step) {
    JobId id = shard.id(lease);
    Inquire.Builder inquire = Inquire.newBuilder().setBatch(id.batch()).setIndex(id.index());
    inquire.setEpoch(lease.getEpoch()).setStep(step);
    return shard.order(Order.newBuilder().setInquire(inquire)).getReview();
  }

  private Job record() {
    Lease lease = shard.lease();
    assertThat(lease.hasProvisional()).isTrue();
    shard.complete(lease, lease.getProvisional().getExitCode(), lease.getProvisional().getOutput());
    return shard.job(shard.id(lease));
  }
}
