package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_RUNNING;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.core.TestPartition.spec;
import static squall.core.proto.Ruling.RULING_ACCEPTED;
import static squall.core.proto.Ruling.RULING_CANCELLED;
import static squall.core.proto.Ruling.RULING_NO_SUCH_JOB;
import static squall.core.proto.Ruling.RULING_OLD_SEQUENCE;
import static squall.core.proto.Ruling.RULING_STALE;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Attempt;
import squall.api.CompleteRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCases;
import squall.api.Strikes;
import squall.api.Verb;
import squall.core.model.EntryLayout;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Query;
import squall.core.proto.Ruling;
import squall.core.proto.Troubled;
import squall.core.proto.Verdict;

class LeasesTest {
  private final TestPartition testPartition = new TestPartition();

  @Test
  void everyReportOfAReplacedHolderIsRefusedAndChangesNothing() {
    JobId job = testPartition.submitOne(spec());
    Lease paused = testPartition.lease();
    testPartition.letLeasesLapse();
    testPartition.complete(testPartition.lease(), 0, "from the second");
    Job recorded = testPartition.job(job);

    assertThat(testPartition.complete(paused, 0, "from the first")).isEqualTo(RULING_STALE);
    assertThat(testPartition.complete(paused, 1, "from the first")).isEqualTo(RULING_STALE);
    assertThat(testPartition.release(paused)).isEqualTo(RULING_STALE);
    assertThat(testPartition.checkpoint(paused, 1, "late")).isEqualTo(RULING_STALE);
    assertThat(testPartition.renew(paused)).isFalse();
    assertThat(testPartition.job(job)).isEqualTo(recorded);
    assertThat(recorded.getResult().getOutput()).isEqualTo("from the second");
    assertThat(recorded.getResult().getEpoch()).isEqualTo(2);
  }

  @Test
  void aProvisionalResultGoesToEachLaterHolderUntilOneRecordsIt() {
    JobId job = testPartition.submitOne(spec().setRetries(1));
    Lease lost = testPartition.lease();
    assertThat(failProvisionally(lost)).isEqualTo(RULING_ACCEPTED);
    assertThat(testPartition.job(job).getState()).isEqualTo(JOB_STATE_RUNNING);
    testPartition.letLeasesLapse();
    assertThat(testPartition.job(job).hasResult()).isFalse();
    assertThat(failProvisionally(lost)).isEqualTo(RULING_STALE);

    testPartition.release(testPartition.lease());
    Lease recorder = testPartition.lease();
    assertThat(recorder.getProvisional())
        .isEqualTo(CompleteRequest.newBuilder().setExitCode(3).setOutput("broken").build());
    testPartition.complete(recorder, 3, "broken");
    testPartition.advance(2_000);
    Lease retry = testPartition.lease();
    assertThat(retry.hasProvisional()).isFalse();
    testPartition.complete(retry, 0, "");
    assertThat(testPartition.job(job).getFlaky()).isTrue();
  }

  @Test
  void aWorkerThatIgnoresAProvisionalFailureLeavesItInTheAttempts() {
    JobId job = testPartition.submitOne(spec());
    failProvisionally(testPartition.lease());
    testPartition.letLeasesLapse();
    testPartition.complete(testPartition.lease(), 0, "");

    assertThat(testPartition.job(job).getAttempts(0).getDetail())
        .contains("failed with exit code 3");
  }

  @Test
  void aMachineThatDoubtsItselfTakesBackItsProvisionalResult() {
    testPartition.submitOne(spec());
    Lease lease = testPartition.lease();
    failProvisionally(lease);
    Verdict.Builder doubt = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT);
    testPartition.apply(Commands.newBuilder().addFinishes(testPartition.finish(lease, doubt)));
    assertThat(testPartition.lease().hasProvisional()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aProvisionalPassThatAnotherHolderRecordsIsFlakyOnlyAfterAFailureInDoubt(boolean doubted) {
    JobId job = testPartition.submitOne(spec());
    Outcome first = doubted ? Outcome.OUTCOME_MACHINE_IN_DOUBT : Outcome.OUTCOME_RELEASED;
    Verdict.Builder handBack = Verdict.newBuilder().setOutcome(first).setExitCode(doubted ? 1 : 0);
    testPartition.apply(
        Commands.newBuilder()
            .addFinishes(
                doubted
                    ? troubled(handBack, true)
                    : testPartition.finish(testPartition.lease(), handBack)));
    Verdict.Builder pass = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED);
    testPartition.apply(
        Commands.newBuilder()
            .addFinishes(testPartition.report(testPartition.lease()).setProvisional(pass)));
    testPartition.letLeasesLapse();
    Lease next = testPartition.lease();
    assertThat(next.hasProvisional()).isTrue();
    testPartition.complete(next, next.getProvisional().getExitCode(), "");

    assertThat(testPartition.job(job).getResult().getOutcome())
        .isEqualTo(Outcome.OUTCOME_SUCCEEDED);
    assertThat(testPartition.job(job).getFlaky()).isEqualTo(doubted);
  }

  @ParameterizedTest
  @CsvSource({
    "5, OUTCOME_MACHINE_IN_DOUBT, 1, 0, true",
    "5, OUTCOME_MACHINE_IN_DOUBT, 1, 2, true",
    "5, OUTCOME_FAILED, 1, 1, true",
    "5, OUTCOME_FAILED, 75, 0, false",
    "5, OUTCOME_MACHINE_IN_DOUBT, 77, 0, false",
    "4, OUTCOME_MACHINE_IN_DOUBT, 1, 0, false",
    "4, OUTCOME_FAILED, 1, 1, false"
  })
  void aSkipDoesNotEraseAFailure(byte format, Outcome first, int code, int retries, boolean fails) {
    testPartition.format = format;
    JobId job = testPartition.submitOne(spec().addSkipOn(77).addRetryOn(75).setRetries(retries));
    Verdict.Builder failure =
        Verdict.newBuilder()
            .setOutcome(first)
            .setExitCode(code)
            .setOutput(ByteString.copyFromUtf8("bad CRC"));
    testPartition.apply(Commands.newBuilder().addFinishes(troubled(failure, true)));
    while (!testPartition.job(job).hasResult()) {
      testPartition.advance(5_000);
      testPartition.complete(testPartition.lease(), 77, "no board");
    }

    var result = testPartition.job(job).getResult();
    assertThat(result.getOutcome() == Outcome.OUTCOME_FAILED).isEqualTo(fails);
    assertThat(result.getSkipped()).isEqualTo(!fails);
    assertThat(result.getOutput()).startsWith("no board").endsWith(fails ? "bad CRC" : "no board");
  }

  private Ruling failProvisionally(Lease lease) {
    Verdict.Builder failure =
        Verdict.newBuilder()
            .setOutcome(Outcome.OUTCOME_FAILED)
            .setExitCode(3)
            .setOutput(ByteString.copyFromUtf8("broken"));
    var finish = testPartition.report(lease).setProvisional(failure);
    return testPartition.apply(Commands.newBuilder().addFinishes(finish)).getFinishes(0);
  }

  @Test
  void aReplacedHolderIsRefusedWhileTheNextOneRuns() {
    JobId job = testPartition.submitOne(spec());
    Lease paused = testPartition.lease();
    testPartition.letLeasesLapse();
    testPartition.lease();

    assertThat(testPartition.complete(paused, 0, "")).isEqualTo(RULING_STALE);
    assertThat(testPartition.job(job).getState()).isEqualTo(JOB_STATE_RUNNING);
  }

  @Test
  void anExpiredLeaseIsStaleBeforeAnyNewGrant() {
    JobId job = testPartition.submitOne(spec());
    Lease lease = testPartition.lease();
    testPartition.advance(TestPartition.LEASE_MS);
    assertThat(testPartition.job(job).getState()).isEqualTo(JOB_STATE_RUNNING);
    testPartition.advance(Partition.TICK_MS);

    assertThat(testPartition.job(job).getState()).isEqualTo(JOB_STATE_QUEUED);
    assertThat(testPartition.job(job).getEpoch()).isEqualTo(1);
    assertThat(testPartition.complete(lease, 0, "")).isEqualTo(RULING_STALE);
  }

  @Test
  void aRenewedLeaseOutlastsManyLeaseLengths() {
    testPartition.submitOne(spec());
    Lease lease = testPartition.lease();
    for (int i = 0; i < 40; i++) {
      testPartition.advance(TestPartition.LEASE_MS - 1_000);
      assertThat(testPartition.renew(lease)).isTrue();
    }
    assertThat(testPartition.complete(lease, 0, "")).isEqualTo(RULING_ACCEPTED);
  }

  @Test
  void theWinnerMayRepeatItsResultAndTheFirstStands() {
    JobId job = testPartition.submitOne(spec());
    Lease lease = testPartition.lease();
    testPartition.complete(lease, 0, "first");

    assertThat(testPartition.complete(lease, 7, "second")).isEqualTo(RULING_ACCEPTED);
    assertThat(testPartition.release(lease)).isEqualTo(RULING_STALE);
    assertThat(testPartition.job(job).getResult().getOutput()).isEqualTo("first");
  }

  @Test
  void aRestartedJobResumesFromItsLatestAcceptedCheckpoint() {
    testPartition.submitOne(spec());
    Lease lease = testPartition.lease();
    testPartition.checkpoint(lease, 1, "one");
    testPartition.checkpoint(lease, 2, "two");

    assertThat(testPartition.checkpoint(lease, 1, "one")).isEqualTo(RULING_OLD_SEQUENCE);
    assertThat(testPartition.checkpoint(lease, 2, "another two")).isEqualTo(RULING_OLD_SEQUENCE);
    assertThat(testPartition.checkpoint(lease, 2, "two")).isEqualTo(RULING_ACCEPTED);
    testPartition.letLeasesLapse();
    Lease next = testPartition.lease();
    assertThat(next.getCheckpoint().getSequence()).isEqualTo(2);
    assertThat(next.getCheckpoint().getData().toStringUtf8()).isEqualTo("two");
  }

  @Test
  void aNewHolderIsToldIfItSavesOtherBytesUnderTheStoredSequence() {
    testPartition.submitOne(spec());
    testPartition.checkpoint(testPartition.lease(), 1, "step 7");
    testPartition.letLeasesLapse();
    Lease next = testPartition.lease();

    assertThat(testPartition.checkpoint(next, 1, "step 8")).isEqualTo(RULING_OLD_SEQUENCE);
    assertThat(testPartition.checkpoint(next, 1, "step 7")).isEqualTo(RULING_ACCEPTED);
    assertThat(testPartition.checkpoint(next, 2, "step 8")).isEqualTo(RULING_ACCEPTED);
  }

  @Test
  void aDamagedCheckpointIsNeverServed() {
    MemoryStore store = new MemoryStore();
    Partition partition = Partition.open(0, 1, store);
    Lease lease =
        Lease.newBuilder().setJobId(testPartition.submitOne(spec()).toString()).setEpoch(1).build();
    ByteString data = ByteString.copyFromUtf8("good");
    Commands.Builder start = Commands.newBuilder().addOrders(TestPartition.jobs(spec(), 1));
    start.addGrantsBuilder().setLane(1).setCount(1);
    partition.apply(1, EntryLayout.encode(start.build(), List.of()), false);
    Commands save = Commands.newBuilder().addSaves(testPartition.save(lease, 1, data)).build();
    partition.apply(2, EntryLayout.encode(save, List.of(data)), false);
    store.log.put(2L, EntryLayout.encode(save, List.of(ByteString.copyFromUtf8("gxod"))));

    Query read = Query.newBuilder().setCheckpoint(testPartition.id(lease).toRef()).build();
    assertThatThrownBy(() -> partition.query(read)).hasMessage("Entry 2 is damaged");
  }

  @Test
  void orphansGoAheadOfJobsThatNeverRan() {
    testPartition.submit(TestPartition.jobs(spec(), 1));
    Lease orphan = testPartition.lease();
    testPartition.submit(TestPartition.jobs(spec(), 5));
    testPartition.letLeasesLapse();

    assertThat(testPartition.lease().getJobId()).isEqualTo(orphan.getJobId());
  }

  @Test
  void aGentleTickExpiresAQuarterAsMany() {
    long batch = testPartition.submit(TestPartition.jobs(spec(), 600));
    assertThat(testPartition.lease(600)).hasSize(600);
    testPartition.advance(TestPartition.LEASE_MS);
    testPartition.apply(Commands.newBuilder().setTickMs(1_000).setGentleTick(true));

    assertThat(testPartition.counts(batch).getQueued()).isEqualTo(250);
  }

  @Test
  void aMassExpiryComesInSlices() {
    long batch = testPartition.submit(TestPartition.jobs(spec(), 2_500));
    assertThat(testPartition.lease(2_500)).hasSize(2_500);
    testPartition.advance(TestPartition.LEASE_MS + 1_000);
    assertThat(testPartition.counts(batch).getQueued()).isEqualTo(1_000);

    testPartition.advance(2_000);
    assertThat(testPartition.counts(batch).getQueued()).isEqualTo(2_500);
    assertThat(testPartition.hints().getTotals().getRequeued()).isEqualTo(2_500);
  }

  @Test
  void lostAndReleasedLeasesUseNoRetriesWhileTheJobMakesProgress() {
    JobId job = testPartition.submitOne(spec());
    for (int step = 1; step <= 10; step++) {
      Lease lease = testPartition.lease();
      assertThat(lease.getLosses()).isZero();
      testPartition.checkpoint(lease, step, "step " + step);
      if (step % 2 == 0) {
        testPartition.release(lease);
      } else {
        testPartition.letLeasesLapse();
      }
    }
    testPartition.complete(testPartition.lease(), 0, "");

    assertThat(testPartition.job(job).getState()).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(testPartition.job(job).getFlaky()).isFalse();
    assertThat(testPartition.job(job).getAttemptsList())
        .extracting(Attempt::getOutcome)
        .hasSize(11)
        .containsOnly(Outcome.OUTCOME_LOST, Outcome.OUTCOME_RELEASED, Outcome.OUTCOME_SUCCEEDED);
  }

  @Test
  void aSuspectIsChargedOnlyForLeasesThatReachedItsWorker() {
    testPartition.submitOne(spec());
    for (int i = 0; i < 5; i++) {
      testPartition.worker = "w" + i;
      testPartition.lease();
      testPartition.letLeasesLapse();
    }
    assertThat(testPartition.hints().getLanes(0).getKey().getShape().getSuspect()).isTrue();
    testPartition.worker = "another";
    Lease confirmed = testPartition.lease();
    assertThat(confirmed.getLosses()).isEqualTo(Strikes.TO_SUSPECT);

    testPartition.renew(confirmed);
    testPartition.letLeasesLapse();
    assertThat(testPartition.lease().getLosses()).isEqualTo(Strikes.TO_SUSPECT + 1);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "4, 1"})
  void grantsThatNeverReachOneWorkerMakeNoSuspect(byte format, int losses) {
    testPartition.format = format;
    testPartition.submitOne(spec());
    for (int i = 0; i < 5; i++) {
      testPartition.lease();
      testPartition.letLeasesLapse();
    }
    Lease confirmed = testPartition.lease();
    assertThat(confirmed.getLosses()).isEqualTo(losses);

    testPartition.renew(confirmed);
    testPartition.letLeasesLapse();
    assertThat(testPartition.lease().getLosses()).isEqualTo(losses + 1);
  }

  @ParameterizedTest
  @CsvSource({"4, true, false, 0", "4, true, true, 1", "4, false, false, 1", "3, true, false, 1"})
  void onlyAMachineThatRanAJobEndsARowOfLossesByHandingItBack(
      byte format, boolean renewed, boolean unstarted, int losses) {
    testPartition.format = format;
    testPartition.submitOne(spec());
    testPartition.lease();
    testPartition.letLeasesLapse();
    Lease lease = testPartition.lease();
    if (renewed) {
      testPartition.renew(lease);
    }
    Verdict.Builder release =
        Verdict.newBuilder().setOutcome(Outcome.OUTCOME_RELEASED).setUnstarted(unstarted);
    testPartition.apply(Commands.newBuilder().addFinishes(testPartition.finish(lease, release)));

    assertThat(testPartition.lease().getLosses()).isEqualTo(losses);
  }

  @ParameterizedTest
  @CsvSource({
    "4, true, 1, true",
    "4, false, 0, true",
    "4, true, 0, false",
    "4, true, 75, false",
    "4, true, 77, false",
    "3, false, 0, false"
  })
  void aFailureInDoubtMakesAPassFlakyHoweverLongAgoItWas(
      byte format, boolean exited, int exitCode, boolean flaky) {
    testPartition.format = format;
    JobId job = testPartition.submitOne(spec().addRetryOn(75).addSkipOn(77));
    Verdict.Builder doubt =
        Verdict.newBuilder().setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT).setExitCode(exitCode);
    testPartition.apply(Commands.newBuilder().addFinishes(troubled(doubt, exited)));
    for (int i = 0; i < 25; i++) {
      testPartition.release(testPartition.lease());
    }
    testPartition.complete(testPartition.lease(), 0, "");

    assertThat(testPartition.job(job).getFlaky()).isEqualTo(flaky);
    assertThat(testPartition.job(job).getAttemptsList()).hasSize(20);
    assertThat(testPartition.job(job).getAttempts(0).getFailedInDoubt()).isEqualTo(flaky);
  }

  @ParameterizedTest
  @CsvSource({
    "4, false, 1 1 1 1 1 1, 6",
    "4, false, 20 22 19 20 23 21, 6",
    "4, false, 1 9 25 3 15 1 22 8 28 2, 0",
    "4, false, 1 9 25 3 15 1 22 8 28 2 12 25 1 9 25 3, 6",
    "4, true, 1 1 1 1 1 1, 0",
    "3, false, 1 1 1 1 1 1, 0"
  })
  void shutdownsCountAsLossesIfTheyComeAtOnePointOrWithoutEnd(
      byte format, boolean saves, String afterSeconds, int losses) {
    testPartition.format = format;
    testPartition.submitOne(spec());
    for (String seconds : Splitter.on(' ').split(afterSeconds)) {
      Lease lease = testPartition.lease();
      testPartition.advance(1_000 * Integer.parseInt(seconds));
      if (saves) {
        testPartition.checkpoint(lease, lease.getEpoch(), "step");
      }
      shutDown(lease);
      testPartition.advance(10_000);
    }

    assertThat(testPartition.lease().getLosses()).isEqualTo(losses);
  }

  @Test
  void aJobThatFleesFromShutdownToShutdownWaitsForTheWaveToPass() {
    testPartition.submitOne(spec());
    for (int i = 0; i < 3; i++) {
      shutDown(testPartition.lease());
    }
    testPartition.advance(9_000);
    assertThat(testPartition.lease(1)).isEmpty();
    testPartition.advance(1_000);
    assertThat(testPartition.lease(1)).hasSize(1);
  }

  @Test
  void aCancelledAttemptKeepsTheFirstOutputThatItsHolderSendsUntilItIsDeleted() {
    JobId job = testPartition.submitOne(spec());
    Lease lost = testPartition.lease();
    testPartition.letLeasesLapse();
    Lease lease = testPartition.lease();
    testPartition.act(job.batch(), Act.newBuilder().setVerb(Verb.VERB_CANCEL));

    sendLastWords(lost, "of another attempt");
    assertThat(sendLastWords(lease, "no board")).isEqualTo(Ruling.RULING_CANCELLED);
    sendLastWords(lease, "changed");
    assertThat(testPartition.job(job).getAttemptsList())
        .map(Attempt::getDetail)
        .containsExactly("", "no board");
    assertThat(testPartition.job(job).hasResult()).isFalse();

    testPartition.act(job.batch(), Act.newBuilder().setVerb(Verb.VERB_DELETE));
    assertThat(sendLastWords(lease, "late")).isEqualTo(Ruling.RULING_NO_SUCH_JOB);
  }

  @Test
  void owedCasesAreTakenFromTheHolderEvenAfterACancelAndEndNothing() {
    JobId job = testPartition.submitOne(spec());
    Lease lost = testPartition.lease();
    testPartition.letLeasesLapse();
    Lease lease = testPartition.lease();

    assertThat(owe(lost)).isEqualTo(Ruling.RULING_STALE);
    assertThat(owe(lease)).isEqualTo(Ruling.RULING_ACCEPTED);
    assertThat(testPartition.job(job).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);

    testPartition.act(job.batch(), Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    assertThat(owe(lost)).isEqualTo(Ruling.RULING_CANCELLED);
    assertThat(owe(lease)).isEqualTo(Ruling.RULING_ACCEPTED);
  }

  private Ruling owe(Lease lease) {
    Finish.Builder report = testPartition.report(lease).setOwed(OwedCases.getDefaultInstance());
    return testPartition.apply(Commands.newBuilder().addFinishes(report)).getFinishes(0);
  }

  private Ruling sendLastWords(Lease lease, String output) {
    Verdict.Builder release =
        Verdict.newBuilder()
            .setOutcome(Outcome.OUTCOME_RELEASED)
            .setOutput(ByteString.copyFromUtf8(output));
    return testPartition
        .apply(Commands.newBuilder().addFinishes(testPartition.report(lease).setLastWords(release)))
        .getFinishes(0);
  }

  private Finish.Builder troubled(Verdict.Builder report, boolean exited) {
    return testPartition
        .report(testPartition.lease())
        .setTroubled(Troubled.newBuilder().setReport(report).setExited(exited));
  }

  private void shutDown(Lease lease) {
    Verdict.Builder release = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_RELEASED);
    testPartition.apply(
        Commands.newBuilder().addFinishes(testPartition.report(lease).setShutDown(release)));
  }

  @Test
  void aFailureIsRetriedAfterAPauseAndALaterPassIsFlaky() {
    JobId job = testPartition.submitOne(spec().setRetries(1));
    Lease first = testPartition.lease();
    testPartition.complete(first, 3, "boom");

    assertThat(testPartition.complete(first, 3, "boom")).isEqualTo(RULING_STALE);
    assertThat(testPartition.job(job).getState()).isEqualTo(JOB_STATE_QUEUED);
    assertThat(testPartition.lease(1)).isEmpty();
    testPartition.advance(1_000);
    testPartition.complete(testPartition.lease(), 0, "");
    assertThat(testPartition.job(job).getFlaky()).isTrue();
    assertThat(testPartition.job(job).getAttempts(0).getDetail()).isEqualTo("boom");
  }

  @Test
  void excusedExitCodesHaveTheirOwnBoundAndMakeNoJobFlaky() {
    JobId passes = testPartition.submitOne(spec().addRetryOn(75).setRetryOnLimit(2));
    testPartition.complete(testPartition.lease(), 75, "");
    testPartition.advance(1_000);
    testPartition.complete(testPartition.lease(), 0, "");
    assertThat(testPartition.job(passes).getFlaky()).isFalse();

    JobId fails = testPartition.submitOne(spec().addRetryOn(75).setRetryOnLimit(2));
    for (int attempt = 0; attempt < 3; attempt++) {
      testPartition.complete(testPartition.lease(), 75, "");
      testPartition.advance(2_000);
    }
    assertThat(testPartition.job(fails).getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aCancelledJobsHolderIsToldSo() {
    JobId job = testPartition.submitOne(spec());
    Lease lease = testPartition.lease();
    testPartition.act(job.batch(), Act.newBuilder().setVerb(Verb.VERB_CANCEL).setReason("by hand"));

    assertThat(testPartition.complete(lease, 0, "")).isEqualTo(RULING_CANCELLED);
    assertThat(testPartition.job(job).hasResult()).isFalse();
    assertThat(testPartition.job(job).getCancelReason()).isEqualTo("by hand");
  }

  @Test
  void aReportOnAJobThatNeverWasSaysSo() {
    JobId job = testPartition.submitOne(spec());
    String beyond = new JobId(job.batch(), 1).toString();

    assertThat(
            testPartition.complete(Lease.newBuilder().setJobId(beyond).setEpoch(1).build(), 0, ""))
        .isEqualTo(RULING_NO_SUCH_JOB);
  }

  @Test
  void aFailedJobKeepsItsCheckpointOnlyOnRequest() {
    for (boolean keep : new boolean[] {true, false}) {
      JobId job = testPartition.submitOne(spec().setKeepCheckpoint(keep));
      Lease lease = testPartition.lease();
      testPartition.checkpoint(lease, 1, "state");
      testPartition.complete(lease, 1, "");

      var kept = testPartition.query(Query.newBuilder().setCheckpoint(job.toRef())).getCheckpoint();
      assertThat(kept.getData().toStringUtf8()).isEqualTo(keep ? "state" : "");
    }
  }
}
