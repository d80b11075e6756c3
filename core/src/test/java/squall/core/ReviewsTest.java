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
import squall.api.Attempt;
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
  private final TestPartition partition = new TestPartition();

  @Test
  void aPassCountsOnlyOnceEveryFailureIsErased() {
    JobId job = partition.submitOne(spec());
    Lease first = run("a", 1);
    Lease second = run("b", 2);
    run("c", 0);
    assertThat(inquire(first, Step.STEP_ERASE)).isEqualTo(Stage.STAGE_CLOSED);
    assertThat(inquire(second, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_PASSED);
    assertThat(partition.lease(1)).isEmpty();
    assertThat(partition.job(job).getProvisionalFailure()).isTrue();

    inquire(second, Step.STEP_ERASE);
    assertThat(partition.job(job).getState()).isEqualTo(JOB_STATE_QUEUED);
    Job ended = record();
    assertThat(ended.getState()).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(ended.getResult().getOutput()).isEqualTo("on c");
    assertThat(ended.getFlaky()).isFalse();
  }

  @Test
  void aMachineThatSharesItsNameErasesOnlyItsOwnAttempts() {
    JobId job = partition.submitOne(spec());
    Lease last = Lease.getDefaultInstance();
    for (int instance : List.of(1, 2, 1, 2)) {
      last = partition.lease();
      send(partition.forReview(last, verdict(1)).setInstance(instance));
    }

    inquire(last, Step.STEP_ERASE);

    assertThat(partition.job(job).getAttemptsList())
        .extracting(Attempt::getErased)
        .containsExactly(false, true, false, true);
  }

  @Test
  void aSecondRunsFailureStandsThoughTheFirstIsErased() {
    partition.submitOne(spec());
    Lease first = run("a", 1);
    Lease second = run("b", 2);
    run("c", 0);
    inquire(first, Step.STEP_ERASE);
    inquire(second, Step.STEP_STAND);

    assertThat(record().getResult().getOutput()).isEqualTo("on b");
  }

  @Test
  void aPassOnTheMachineThatFailedAJobMakesTheFailureStand() {
    partition.submitOne(spec());
    Lease first = run("a", 1);
    run("b", 0);
    assertThat(inquire(first, Step.STEP_RETURN)).isEqualTo(Stage.STAGE_RETURNING);
    run("a", 0);

    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aFailureStandsAMinuteAfterItsMachineLastAsked() {
    partition.submitOne(spec());
    Lease first = run("a", 1);
    for (int i = 0; i < 3; i++) {
      partition.advance(50_000);
      assertThat(inquire(first, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_WAITING);
    }
    partition.advance(61_000);

    assertThat(inquire(first, Step.STEP_ERASE)).isEqualTo(Stage.STAGE_CLOSED);
    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aSecondRunThatPassesAndIsLostInItsFinallyScriptDecidesNothing() {
    partition.submitOne(spec());
    run("a", 1);
    partition.worker = "b";
    send(partition.report(partition.lease()).setProvisional(verdict(0)));
    partition.letLeasesLapse();

    assertThat(partition.lease().getSecondRun()).isTrue();
  }

  @Test
  void aSecondRunThatRetryOnExcusesDoesNotEraseTheFailure() {
    partition.submitOne(spec().addRetryOn(75));
    run("a", 1);
    partition.worker = "b";
    partition.complete(partition.lease(), 75, "no licence");
    partition.advance(2_000);

    assertThat(partition.lease().getSecondRun()).isTrue();
  }

  @Test
  void aFailureThatStandsDuringASecondRunOutweighsItsPass() {
    partition.submitOne(spec());
    Lease first = run("a", 1);
    partition.worker = "b";
    Lease second = partition.lease();
    inquire(first, Step.STEP_STAND);
    assertThat(partition.renew(second)).isTrue();
    end(second, 0);

    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void eachFailureThatStandsUsesARetry() {
    partition.submitOne(spec().setRetries(1));
    Lease first = run("a", 1);
    partition.worker = "b";
    partition.complete(partition.lease(), 2, "on b");
    partition.advance(2_000);
    run("b", 0);
    inquire(first, Step.STEP_STAND);

    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aRetryCoversAFailureThatStandsBesideOneThatIsErased() {
    partition.submitOne(spec().setRetries(1));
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
    partition.submitOne(spec().setRetries(1));
    Lease first = run("a", 1);
    postFailure("b");
    inquire(first, Step.STEP_STAND);
    partition.letLeasesLapse();

    Job ended = record();
    assertThat(ended.getState()).isEqualTo(JOB_STATE_FAILED);
    assertThat(ended.getResult().getOutput()).isEqualTo("on b");
  }

  @Test
  void aLostSecondRunsFailureUsesARetryAndLeavesTheFirstToBeJudged() {
    JobId job = partition.submitOne(spec().setRetries(1));
    Lease first = run("a", 1);
    postFailure("b");
    partition.letLeasesLapse();
    assertThat(inquire(first, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_WAITING);
    assertThat(record().getState()).isEqualTo(JOB_STATE_QUEUED);

    inquire(first, Step.STEP_ERASE);
    partition.advance(2_000);
    partition.complete(partition.lease(), 3, "the retry");
    assertThat(partition.job(job).getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void anEarlierPassDoesNotOutweighAFailureThatWaitsToBeRecorded() {
    partition.submitOne(spec().setRetries(1));
    Lease first = run("a", 1);
    run("b", 0);
    inquire(first, Step.STEP_RETURN);
    postFailure("a");
    partition.letLeasesLapse();
    inquire(first, Step.STEP_STAND);

    assertThat(record().getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aSkipElsewhereRefutesNothingAndHoldsTheFailureForAtMostAnHour() {
    var two = SweepDefinition.newBuilder().setIndexes("1-2");
    partition.submit(TestPartition.sweep(spec().addCommand("test").addSkipOn(77), two));
    partition.complete(partition.lease(), 77, "no device");
    Lease first = run("a", 1);
    run("b", 77);

    assertThat(status(first, Step.STEP_RETURN))
        .returns(Stage.STAGE_WAITING, ReviewStatus::getStage)
        .returns(false, ReviewStatus::getRefuted)
        .returns(false, ReviewStatus::getLikeWorkPassed);
    assertThat(partition.lease(1)).isEmpty();
    for (int ms = 0; ms <= 3_600_000; ms += 50_000) {
      inquire(first, Step.STEP_UNSPECIFIED);
      partition.advance(50_000);
    }
    assertThat(record().getResult().getOutput()).isEqualTo("on a");
  }

  @ParameterizedTest
  @CsvSource({"139, 0, 1, false", "139, 1, 1, false", "139, 0, 0, true", "1, 1, 1, true"})
  void aRunThatSkipsACaseRefutesOnlyAFailureThatNamesItsCases(
      int exitCode, int failed, int skipped, boolean refutes) {
    partition.submitOne(spec().addReports("tap:-"));
    partition.worker = "rig";
    Lease first = partition.lease();
    Verdict.Builder failure = verdict(exitCode);
    failure
        .getStoredBuilder()
        .getReportBuilder()
        .getCountsBuilder()
        .setTotal(failed)
        .setFailed(failed);
    end(first, failure);

    partition.worker = "plain";
    Verdict.Builder pass = verdict(0);
    pass.getStoredBuilder()
        .getReportBuilder()
        .getCountsBuilder()
        .setTotal(1L + skipped)
        .setPassed(1)
        .setSkipped(skipped);
    end(partition.lease(), pass);

    assertThat(status(first, Step.STEP_UNSPECIFIED).getRefuted()).isEqualTo(refutes);
  }

  @Test
  void itsMachineIsFreeToTryTheRestOfTheSweepFirst() {
    var two = SweepDefinition.newBuilder().setIndexes("1-2");
    partition.submit(TestPartition.sweep(spec().addCommand("test").addSkipOn(77), two));
    Lease first = run("a", 1);
    partition.worker = "b";
    var both = partition.lease(2);
    both.stream().filter(Lease::getSecondRun).forEach(second -> end(second, 77));
    assertThat(inquire(first, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_WAITING);

    long sweep =
        partition.submit(TestPartition.sweep(spec().addCommand("test").addSkipOn(77), two));
    partition.act(new JobId(sweep, 2), Verb.VERB_HOLD);
    Lease early = run("a", 1);
    run("b", 77);

    assertThat(inquire(early, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_PAUSED);
  }

  @Test
  void aSkipStandsAfterAnErasedFailure() {
    JobId job = partition.submitOne(spec().addSkipOn(77));
    Lease first = run("a", 1);
    run("b", 77);
    inquire(first, Step.STEP_ERASE);

    partition.complete(partition.lease(), 77, "no device");

    assertThat(partition.job(job).getResult().getSkipped()).isTrue();
  }

  @Test
  void aSweepThatMayHaveReachedItsFailureLimitStartsOnlySecondRuns() {
    var limited = SweepDefinition.newBuilder().setIndexes("1-10");
    limited.setOptions(SweepOptions.newBuilder().setMaxFailures(1));
    long sweep = partition.submit(TestPartition.sweep(spec().addCommand("test"), limited));
    run("a", 1);
    assertThat(partition.counts(sweep).getProvisional()).isOne();

    partition.worker = "b";
    var started = partition.lease(10);
    assertThat(started).singleElement().matches(Lease::getSecondRun);
    end(started.getFirst(), 0);
    assertThat(partition.lease(10)).hasSize(9);

    partition.act(sweep, Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    assertThat(partition.counts(sweep).getProvisional()).isZero();
  }

  @Test
  void aSweepThatIsKeptApartLeavesItsLaneToTheWorkBehindIt() {
    var ten = SweepDefinition.newBuilder().setIndexes("1-10");
    long barred = partition.submit(TestPartition.sweep(spec().addCommand("test"), ten));
    long behind = partition.submit(TestPartition.sweep(spec().addCommand("test"), ten));
    Inquire.Builder apart = Inquire.newBuilder().setBatch(barred).setKeepApart(true);
    for (int i = 0; i < 20; i++) {
      var _ = partition.order(Order.newBuilder().setInquire(apart));
    }

    assertThat(partition.lease(10)).hasSize(10).allMatch(it -> partition.id(it).batch() == behind);
    assertThat(partition.lease(20)).hasSize(10).allMatch(it -> partition.id(it).batch() == barred);
  }

  @Test
  void inFormat9RepeatsOfATryUseOneRetryWhichHasTheSaveOfTheFailureThatStood() {
    partition.format = 9;
    partition.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    Lease second = saveAndFail("b");
    assertThat(second.hasCheckpoint()).isFalse();
    inquire(second, Step.STEP_STAND);
    assertThat(inquire(first, Step.STEP_STAND)).isEqualTo(Stage.STAGE_CLOSED);

    assertLastRetryResumes("b");
  }

  @Test
  void inFormat9ARepeatThatStandsWithNoSaveTakesNoneFromAnUnjudgedMachine() {
    partition.format = 9;
    partition.submitOne(spec().setRetries(1));
    saveAndFail("a");
    inquire(run("b", 2), Step.STEP_STAND);

    assertLastRetryResumes("");
  }

  @Test
  void norDoesOneThatIsCompletedAtOnce() {
    partition.submitOne(spec().setRetries(1));
    saveAndFail("a");
    partition.worker = "b";
    partition.complete(partition.lease(), 2, "on b");

    assertLastRetryResumes("");
  }

  @Test
  void inFormat9ARepeatsPassIsNoRetry() {
    partition.format = 9;
    partition.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    run("b", 0);
    inquire(first, Step.STEP_RETURN);
    run("a", 0);

    assertLastRetryResumes("a");
  }

  @Test
  void inFormat9ARelapseWithNoSaveKeepsTheFirst() {
    partition.format = 9;
    partition.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    run("b", 0);
    inquire(first, Step.STEP_RETURN);
    run("a", 1);
    partition.advance(61_000);

    assertLastRetryResumes("a");
  }

  @Test
  void aSaveIsErasedWithItsFailure() {
    partition.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    Lease second = run("b", 2);
    inquire(first, Step.STEP_ERASE);
    inquire(second, Step.STEP_STAND);

    assertLastRetryResumes("");
  }

  @Test
  void inFormat9ARepeatThatFailsAfterTheFirstFailureStoodUsesNoSecondRetry() {
    partition.format = 9;
    partition.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    partition.worker = "b";
    Lease repeat = partition.lease();
    assertThat(inquire(first, Step.STEP_STAND)).isEqualTo(Stage.STAGE_CLOSED);
    inquire(first, Step.STEP_ERASE);
    partition.complete(repeat, 2, "on b");

    assertLastRetryResumes("a");
  }

  @Test
  void inFormat9ARepeatWhoseCheckpointWasAcceptedRunsToItsEndBeforeTheRetry() {
    partition.format = 9;
    partition.submitOne(spec().setRetries(1));
    Lease first = saveAndFail("a");
    partition.worker = "b";
    Lease repeat = partition.lease();
    partition.checkpoint(repeat, 1, "half");
    partition.release(repeat);
    inquire(first, Step.STEP_STAND);
    partition.advance(61_000);
    assertThat(saveAndFail("c").getCheckpoint().getData().toStringUtf8()).isEqualTo("half");

    assertLastRetryResumes("c");
  }

  @Test
  void inFormat9AWithheldSaveNeverReplacesALaterCheckpoint() {
    partition.format = 9;
    partition.submitOne(spec().setRetries(1));
    Lease first = partition.lease();
    end(first, verdict(1).setWithheldSave(save(first).setSequence(5)));
    partition.worker = "b";
    Lease repeat = partition.lease();
    inquire(first, Step.STEP_STAND);
    partition.checkpoint(repeat, 1, "later");
    end(repeat, 0);

    assertLastRetryResumes("later");
  }

  @Test
  void inFormat9AFailureFromBeforeARepeatedTryCanStillBeErased() {
    partition.format = 9;
    partition.submitOne(spec().setRetries(1));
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
    partition.submitOne(spec().setRetries(1));
    partition.worker = "a";
    Lease lost = partition.lease();
    send(partition.report(lost).setProvisional(verdict(1).setWithheldSave(save(lost))));
    partition.letLeasesLapse();
    assertThat(record().getState()).isEqualTo(JOB_STATE_QUEUED);

    assertLastRetryResumes("a");
  }

  @ParameterizedTest
  @EnumSource(names = {"STEP_STAND", "STEP_ERASE"})
  void inFormat9AWithheldSaveStaysInTheStoreUnlessItIsErased(Step step) {
    partition.format = 9;
    JobId job = partition.submitOne(spec().setRetries(1));
    Lease first = partition.lease();
    String name = new ObjectName.Saved("0123456789ab", job, first.getEpoch(), 1).toString();
    ByteString object = ObjectRef.newBuilder().setName(name).build().toByteString();
    end(first, verdict(1).setWithheldSave(save(first).setData(object).setByReference(true)));
    Query.Builder needed = Query.newBuilder();
    needed.getObjectsBuilder().getNeededBuilder().addNames(name);
    assertThat(partition.query(needed).getObjects().getYes(0)).isTrue();

    inquire(first, step);
    boolean stands = step == Step.STEP_STAND;
    assertThat(partition.query(needed).getObjects().getYes(0)).isEqualTo(stands);
    assertThat(partition.lease().getCheckpoint().getObject().getName())
        .isEqualTo(stands ? name : "");
  }

  @Test
  void aTryWhoseFailureStandsIsRepeatedUntilItsHolderSavesAndCompletes() {
    JobId job = partition.submitOne(spec().setRetries(1));
    saveAndFail("a");
    inquire(saveAndFail("b"), Step.STEP_STAND);
    partition.advance(130_000);
    assertThat(partition.job(job).hasCheckpoint()).isFalse();

    partition.worker = "c";
    Lease last = partition.lease();
    assertThat(inquire(last, Step.STEP_UNSPECIFIED)).isEqualTo(Stage.STAGE_CLOSED);
    partition.checkpoint(last, 1, "c");
    partition.complete(last, 1, "on c");

    assertLastRetryResumes("c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatThatPassesIsTheRetry(boolean stoodBefore) {
    partition.submitOne(spec().setRetries(1));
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
      JobId job = partition.submitOne(spec().setRetries(retries));
      List<Lease> referred = new ArrayList<>();
      String resumable = "";
      String ofLastRun = "";
      boolean failed = false;
      for (int step = 0; !partition.job(job).hasResult(); step++) {
        assertThat(step).as("seed " + seed).isLessThan(200);
        partition.worker = seed + "-" + step;
        if (!referred.isEmpty() && random.nextBoolean()) {
          inquire(referred.remove(random.nextInt(referred.size())), Step.STEP_STAND);
        }
        for (Lease lease : partition.lease(1)) {
          if (lease.hasProvisional()) {
            partition.complete(lease, lease.getProvisional().getExitCode(), "");
            continue;
          }
          String given = lease.getCheckpoint().getData().toStringUtf8();
          assertThat(given).as("seed " + seed).isIn(resumable, ofLastRun);
          resumable = given;
          ofLastRun = partition.worker;
          int fate = random.nextInt(6);
          failed |= fate != 0;
          if (fate == 0 && lease.getSecondRun()) {
            end(lease, 0);
          } else if (fate == 0) {
            partition.complete(lease, 0, "");
          } else if (fate == 1) {
            send(partition.report(lease).setProvisional(verdict(1).setWithheldSave(save(lease))));
            partition.letLeasesLapse();
          } else if (fate == 2 || inquire(lease, Step.STEP_UNSPECIFIED) == Stage.STAGE_CLOSED) {
            partition.checkpoint(lease, lease.getCheckpoint().getSequence() + 1, partition.worker);
            partition.complete(lease, 1, "");
            resumable = partition.worker;
          } else {
            end(lease, verdict(1).setWithheldSave(save(lease)));
            referred.add(lease);
            ofLastRun = resumable;
          }
        }
        partition.advance(5_000);
      }
      if (partition.job(job).getState() == JOB_STATE_SUCCEEDED && failed) {
        assertThat(retries > 0 && partition.job(job).getFlaky()).as("seed " + seed).isTrue();
      }
    }
  }

  private void assertLastRetryResumes(String save) {
    partition.advance(2_000);
    Lease retry = partition.lease();
    assertThat(retry.getSecondRun() || retry.hasProvisional()).isFalse();
    assertThat(retry.getCheckpoint().getData().toStringUtf8()).isEqualTo(save);
    partition.complete(retry, 3, "the retry");
    assertThat(partition.job(partition.id(retry)).getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aRetryThatAnUpdateHasLeftOutlastsASecondRun() {
    JobId job = partition.submitOne(spec().setRetries(2));
    partition.worker = "a";
    Lease first = partition.lease();
    Act.Builder update = Act.newBuilder().setVerb(Verb.VERB_UPDATE);
    update.getChangesBuilder().setRetries(0);
    partition.act(job.batch(), update);
    end(first, 1);

    assertThat(run("b", 0).getSpec().getRetries()).isEqualTo(1);
    inquire(first, Step.STEP_STAND);

    assertThat(record().getState()).isEqualTo(JOB_STATE_SUCCEEDED);
  }

  private Lease saveAndFail(String worker) {
    partition.worker = worker;
    Lease lease = partition.lease();
    end(lease, verdict(1).setWithheldSave(save(lease)));
    return lease;
  }

  private WithheldSave.Builder save(Lease lease) {
    return WithheldSave.newBuilder()
        .setSequence(lease.getCheckpoint().getSequence() + 1)
        .setData(ByteString.copyFromUtf8(partition.worker));
  }

  private Lease run(String worker, int exitCode) {
    partition.worker = worker;
    Lease lease = partition.lease();
    assertThat(lease.hasProvisional()).isFalse();
    end(lease, exitCode);
    return lease;
  }

  private void postFailure(String worker) {
    partition.worker = worker;
    send(partition.report(partition.lease()).setProvisional(verdict(2)));
  }

  private void end(Lease lease, int exitCode) {
    end(lease, verdict(exitCode));
  }

  private void end(Lease lease, Verdict.Builder verdict) {
    send(partition.forReview(lease, verdict));
  }

  private Verdict.Builder verdict(int exitCode) {
    return Verdict.newBuilder()
        .setOutcome(exitCode == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED)
        .setExitCode(exitCode)
        .setOutput(ByteString.copyFromUtf8("on " + partition.worker));
  }

  private void send(Finish.Builder finish) {
    assertThat(partition.apply(Commands.newBuilder().addFinishes(finish)).getFinishes(0))
        .isEqualTo(Ruling.RULING_ACCEPTED);
  }

  private Stage inquire(Lease lease, Step step) {
    return status(lease, step).getStage();
  }

  private ReviewStatus status(Lease lease, Step step) {
    JobId id = partition.id(lease);
    Inquire.Builder inquire = Inquire.newBuilder().setBatch(id.batch()).setIndex(id.index());
    inquire.setEpoch(lease.getEpoch()).setStep(step);
    return partition.order(Order.newBuilder().setInquire(inquire)).getReview();
  }

  private Job record() {
    Lease lease = partition.lease();
    assertThat(lease.hasProvisional()).isTrue();
    partition.complete(
        lease, lease.getProvisional().getExitCode(), lease.getProvisional().getOutput());
    return partition.job(partition.id(lease));
  }
}
