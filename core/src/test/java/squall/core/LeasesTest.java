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
  private final TestPartition shard = new TestPartition();

  @Test
  void everyReportOfAReplacedHolderIsRefusedAndChangesNothing() {
    JobId job = shard.submitOne(spec());
    Lease paused = shard.lease();
    shard.letLeasesLapse();
    shard.complete(shard.lease(), 0, "from the second");
    Job recorded = shard.job(job);

    assertThat(shard.complete(paused, 0, "from the first")).isEqualTo(RULING_STALE);
    assertThat(shard.complete(paused, 1, "from the first")).isEqualTo(RULING_STALE);
    assertThat(shard.release(paused)).isEqualTo(RULING_STALE);
    assertThat(shard.checkpoint(paused, 1, "late")).isEqualTo(RULING_STALE);
    assertThat(shard.renew(paused)).isFalse();
    assertThat(shard.job(job)).isEqualTo(recorded);
    assertThat(recorded.getResult().getOutput()).isEqualTo("from the second");
    assertThat(recorded.getResult().getEpoch()).isEqualTo(2);
  }

  @Test
  void aProvisionalResultGoesToEachLaterHolderUntilOneRecordsIt() {
    JobId job = shard.submitOne(spec().setRetries(1));
    Lease lost = shard.lease();
    assertThat(failProvisionally(lost)).isEqualTo(RULING_ACCEPTED);
    assertThat(shard.job(job).getState()).isEqualTo(JOB_STATE_RUNNING);
    shard.letLeasesLapse();
    assertThat(shard.job(job).hasResult()).isFalse();
    assertThat(failProvisionally(lost)).isEqualTo(RULING_STALE);

    shard.release(shard.lease());
    Lease recorder = shard.lease();
    assertThat(recorder.getProvisional())
        .isEqualTo(CompleteRequest.newBuilder().setExitCode(3).setOutput("broken").build());
    shard.complete(recorder, 3, "broken");
    shard.advance(2_000);
    Lease retry = shard.lease();
    assertThat(retry.hasProvisional()).isFalse();
    shard.complete(retry, 0, "");
    assertThat(shard.job(job).getFlaky()).isTrue();
  }

  @Test
  void aWorkerThatIgnoresAProvisionalFailureLeavesItInTheAttempts() {
    JobId job = shard.submitOne(spec());
    failProvisionally(shard.lease());
    shard.letLeasesLapse();
    shard.complete(shard.lease(), 0, "");

    assertThat(shard.job(job).getAttempts(0).getDetail()).contains("failed with exit code 3");
  }

  @Test
  void aMachineThatDoubtsItselfTakesBackItsProvisionalResult() {
    shard.submitOne(spec());
    Lease lease = shard.lease();
    failProvisionally(lease);
    Verdict.Builder doubt = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT);
    shard.apply(Commands.newBuilder().addFinishes(shard.finish(lease, doubt)));
    assertThat(shard.lease().hasProvisional()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aProvisionalPassThatAnotherHolderRecordsIsFlakyOnlyAfterAFailureInDoubt(boolean doubted) {
    JobId job = shard.submitOne(spec());
    Outcome first = doubted ? Outcome.OUTCOME_MACHINE_IN_DOUBT : Outcome.OUTCOME_RELEASED;
    Verdict.Builder handBack = Verdict.newBuilder().setOutcome(first).setExitCode(doubted ? 1 : 0);
    shard.apply(
        Commands.newBuilder()
            .addFinishes(
                doubted ? troubled(handBack, true) : shard.finish(shard.lease(), handBack)));
    Verdict.Builder pass = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED);
    shard.apply(
        Commands.newBuilder().addFinishes(shard.report(shard.lease()).setProvisional(pass)));
    shard.letLeasesLapse();
    Lease next = shard.lease();
    assertThat(next.hasProvisional()).isTrue();
    shard.complete(next, next.getProvisional().getExitCode(), "");

    assertThat(shard.job(job).getResult().getOutcome()).isEqualTo(Outcome.OUTCOME_SUCCEEDED);
    assertThat(shard.job(job).getFlaky()).isEqualTo(doubted);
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
    shard.format = format;
    JobId job = shard.submitOne(spec().addSkipOn(77).addRetryOn(75).setRetries(retries));
    Verdict.Builder failure =
        Verdict.newBuilder()
            .setOutcome(first)
            .setExitCode(code)
            .setOutput(ByteString.copyFromUtf8("bad CRC"));
    shard.apply(Commands.newBuilder().addFinishes(troubled(failure, true)));
    while (!shard.job(job).hasResult()) {
      shard.advance(5_000);
      shard.complete(shard.lease(), 77, "no board");
    }

    var result = shard.job(job).getResult();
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
    var finish = shard.report(lease).setProvisional(failure);
    return shard.apply(Commands.newBuilder().addFinishes(finish)).getFinishes(0);
  }

  @Test
  void aReplacedHolderIsRefusedWhileTheNextOneRuns() {
    JobId job = shard.submitOne(spec());
    Lease paused = shard.lease();
    shard.letLeasesLapse();
    shard.lease();

    assertThat(shard.complete(paused, 0, "")).isEqualTo(RULING_STALE);
    assertThat(shard.job(job).getState()).isEqualTo(JOB_STATE_RUNNING);
  }

  @Test
  void anExpiredLeaseIsStaleBeforeAnyNewGrant() {
    JobId job = shard.submitOne(spec());
    Lease lease = shard.lease();
    shard.advance(TestPartition.LEASE_MS);
    assertThat(shard.job(job).getState()).isEqualTo(JOB_STATE_RUNNING);
    shard.advance(Partition.TICK_MS);

    assertThat(shard.job(job).getState()).isEqualTo(JOB_STATE_QUEUED);
    assertThat(shard.job(job).getEpoch()).isEqualTo(1);
    assertThat(shard.complete(lease, 0, "")).isEqualTo(RULING_STALE);
  }

  @Test
  void aRenewedLeaseOutlastsManyLeaseLengths() {
    shard.submitOne(spec());
    Lease lease = shard.lease();
    for (int i = 0; i < 40; i++) {
      shard.advance(TestPartition.LEASE_MS - 1_000);
      assertThat(shard.renew(lease)).isTrue();
    }
    assertThat(shard.complete(lease, 0, "")).isEqualTo(RULING_ACCEPTED);
  }

  @Test
  void theWinnerMayRepeatItsResultAndTheFirstStands() {
    JobId job = shard.submitOne(spec());
    Lease lease = shard.lease();
    shard.complete(lease, 0, "first");

    assertThat(shard.complete(lease, 7, "second")).isEqualTo(RULING_ACCEPTED);
    assertThat(shard.release(lease)).isEqualTo(RULING_STALE);
    assertThat(shard.job(job).getResult().getOutput()).isEqualTo("first");
  }

  @Test
  void aRestartedJobResumesFromItsLatestAcceptedCheckpoint() {
    shard.submitOne(spec());
    Lease lease = shard.lease();
    shard.checkpoint(lease, 1, "one");
    shard.checkpoint(lease, 2, "two");

    assertThat(shard.checkpoint(lease, 1, "one")).isEqualTo(RULING_OLD_SEQUENCE);
    assertThat(shard.checkpoint(lease, 2, "another two")).isEqualTo(RULING_OLD_SEQUENCE);
    assertThat(shard.checkpoint(lease, 2, "two")).isEqualTo(RULING_ACCEPTED);
    shard.letLeasesLapse();
    Lease next = shard.lease();
    assertThat(next.getCheckpoint().getSequence()).isEqualTo(2);
    assertThat(next.getCheckpoint().getData().toStringUtf8()).isEqualTo("two");
  }

  @Test
  void aNewHolderIsToldIfItSavesOtherBytesUnderTheStoredSequence() {
    shard.submitOne(spec());
    shard.checkpoint(shard.lease(), 1, "step 7");
    shard.letLeasesLapse();
    Lease next = shard.lease();

    assertThat(shard.checkpoint(next, 1, "step 8")).isEqualTo(RULING_OLD_SEQUENCE);
    assertThat(shard.checkpoint(next, 1, "step 7")).isEqualTo(RULING_ACCEPTED);
    assertThat(shard.checkpoint(next, 2, "step 8")).isEqualTo(RULING_ACCEPTED);
  }

  @Test
  void aDamagedCheckpointIsNeverServed() {
    MemoryStore store = new MemoryStore();
    Partition partition = Partition.open(0, 1, store);
    Lease lease =
        Lease.newBuilder().setJobId(shard.submitOne(spec()).toString()).setEpoch(1).build();
    ByteString data = ByteString.copyFromUtf8("good");
    Commands.Builder start = Commands.newBuilder().addOrders(TestPartition.jobs(spec(), 1));
    start.addGrantsBuilder().setLane(1).setCount(1);
    partition.apply(1, EntryLayout.encode(start.build(), List.of()), false);
    Commands save = Commands.newBuilder().addSaves(shard.save(lease, 1, data)).build();
    partition.apply(2, EntryLayout.encode(save, List.of(data)), false);
    store.log.put(2L, EntryLayout.encode(save, List.of(ByteString.copyFromUtf8("gxod"))));

    Query read = Query.newBuilder().setCheckpoint(shard.id(lease).toRef()).build();
    assertThatThrownBy(() -> partition.query(read)).hasMessage("Entry 2 is damaged");
  }

  @Test
  void orphansGoAheadOfJobsThatNeverRan() {
    shard.submit(TestPartition.jobs(spec(), 1));
    Lease orphan = shard.lease();
    shard.submit(TestPartition.jobs(spec(), 5));
    shard.letLeasesLapse();

    assertThat(shard.lease().getJobId()).isEqualTo(orphan.getJobId());
  }

  @Test
  void aGentleTickExpiresAQuarterAsMany() {
    long batch = shard.submit(TestPartition.jobs(spec(), 600));
    assertThat(shard.lease(600)).hasSize(600);
    shard.advance(TestPartition.LEASE_MS);
    shard.apply(Commands.newBuilder().setTickMs(1_000).setGentleTick(true));

    assertThat(shard.counts(batch).getQueued()).isEqualTo(250);
  }

  @Test
  void aMassExpiryComesInSlices() {
    long batch = shard.submit(TestPartition.jobs(spec(), 2_500));
    assertThat(shard.lease(2_500)).hasSize(2_500);
    shard.advance(TestPartition.LEASE_MS + 1_000);
    assertThat(shard.counts(batch).getQueued()).isEqualTo(1_000);

    shard.advance(2_000);
    assertThat(shard.counts(batch).getQueued()).isEqualTo(2_500);
    assertThat(shard.hints().getTotals().getRequeued()).isEqualTo(2_500);
  }

  @Test
  void lostAndReleasedLeasesUseNoRetriesWhileTheJobMakesProgress() {
    JobId job = shard.submitOne(spec());
    for (int step = 1; step <= 10; step++) {
      Lease lease = shard.lease();
      assertThat(lease.getLosses()).isZero();
      shard.checkpoint(lease, step, "step " + step);
      if (step % 2 == 0) {
        shard.release(lease);
      } else {
        shard.letLeasesLapse();
      }
    }
    shard.complete(shard.lease(), 0, "");

    assertThat(shard.job(job).getState()).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(shard.job(job).getFlaky()).isFalse();
    assertThat(shard.job(job).getAttemptsList())
        .extracting(Attempt::getOutcome)
        .hasSize(11)
        .containsOnly(Outcome.OUTCOME_LOST, Outcome.OUTCOME_RELEASED, Outcome.OUTCOME_SUCCEEDED);
  }

  @Test
  void aSuspectIsChargedOnlyForLeasesThatReachedItsWorker() {
    shard.submitOne(spec());
    for (int i = 0; i < 5; i++) {
      shard.worker = "w" + i;
      shard.lease();
      shard.letLeasesLapse();
    }
    assertThat(shard.hints().getLanes(0).getKey().getShape().getSuspect()).isTrue();
    shard.worker = "another";
    Lease confirmed = shard.lease();
    assertThat(confirmed.getLosses()).isEqualTo(Strikes.TO_SUSPECT);

    shard.renew(confirmed);
    shard.letLeasesLapse();
    assertThat(shard.lease().getLosses()).isEqualTo(Strikes.TO_SUSPECT + 1);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "4, 1"})
  void grantsThatNeverReachOneWorkerMakeNoSuspect(byte format, int losses) {
    shard.format = format;
    shard.submitOne(spec());
    for (int i = 0; i < 5; i++) {
      shard.lease();
      shard.letLeasesLapse();
    }
    Lease confirmed = shard.lease();
    assertThat(confirmed.getLosses()).isEqualTo(losses);

    shard.renew(confirmed);
    shard.letLeasesLapse();
    assertThat(shard.lease().getLosses()).isEqualTo(losses + 1);
  }

  @ParameterizedTest
  @CsvSource({"4, true, false, 0", "4, true, true, 1", "4, false, false, 1", "3, true, false, 1"})
  void onlyAMachineThatRanAJobEndsARowOfLossesByHandingItBack(
      byte format, boolean renewed, boolean unstarted, int losses) {
    shard.format = format;
    shard.submitOne(spec());
    shard.lease();
    shard.letLeasesLapse();
    Lease lease = shard.lease();
    if (renewed) {
      shard.renew(lease);
    }
    Verdict.Builder release =
        Verdict.newBuilder().setOutcome(Outcome.OUTCOME_RELEASED).setUnstarted(unstarted);
    shard.apply(Commands.newBuilder().addFinishes(shard.finish(lease, release)));

    assertThat(shard.lease().getLosses()).isEqualTo(losses);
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
    shard.format = format;
    JobId job = shard.submitOne(spec().addRetryOn(75).addSkipOn(77));
    Verdict.Builder doubt =
        Verdict.newBuilder().setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT).setExitCode(exitCode);
    shard.apply(Commands.newBuilder().addFinishes(troubled(doubt, exited)));
    for (int i = 0; i < 25; i++) {
      shard.release(shard.lease());
    }
    shard.complete(shard.lease(), 0, "");

    assertThat(shard.job(job).getFlaky()).isEqualTo(flaky);
    assertThat(shard.job(job).getAttemptsList()).hasSize(20);
    assertThat(shard.job(job).getAttempts(0).getFailedInDoubt()).isEqualTo(flaky);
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
    shard.format = format;
    shard.submitOne(spec());
    for (String seconds : Splitter.on(' ').split(afterSeconds)) {
      Lease lease = shard.lease();
      shard.advance(1_000 * Integer.parseInt(seconds));
      if (saves) {
        shard.checkpoint(lease, lease.getEpoch(), "step");
      }
      shutDown(lease);
      shard.advance(10_000);
    }

    assertThat(shard.lease().getLosses()).isEqualTo(losses);
  }

  @Test
  void aJobThatFleesFromShutdownToShutdownWaitsForTheWaveToPass() {
    shard.submitOne(spec());
    for (int i = 0; i < 3; i++) {
      shutDown(shard.lease());
    }
    shard.advance(9_000);
    assertThat(shard.lease(1)).isEmpty();
    shard.advance(1_000);
    assertThat(shard.lease(1)).hasSize(1);
  }

  @Test
  void aCancelledAttemptKeepsTheFirstOutputThatItsHolderSendsUntilItIsDeleted() {
    JobId job = shard.submitOne(spec());
    Lease lost = shard.lease();
    shard.letLeasesLapse();
    Lease lease = shard.lease();
    shard.act(job.batch(), Act.newBuilder().setVerb(Verb.VERB_CANCEL));

    sendLastWords(lost, "of another attempt");
    assertThat(sendLastWords(lease, "no board")).isEqualTo(Ruling.RULING_CANCELLED);
    sendLastWords(lease, "changed");
    assertThat(shard.job(job).getAttemptsList())
        .map(Attempt::getDetail)
        .containsExactly("", "no board");
    assertThat(shard.job(job).hasResult()).isFalse();

    shard.act(job.batch(), Act.newBuilder().setVerb(Verb.VERB_DELETE));
    assertThat(sendLastWords(lease, "late")).isEqualTo(Ruling.RULING_NO_SUCH_JOB);
  }

  @Test
  void owedCasesAreTakenFromTheHolderEvenAfterACancelAndEndNothing() {
    JobId job = shard.submitOne(spec());
    Lease lost = shard.lease();
    shard.letLeasesLapse();
    Lease lease = shard.lease();

    assertThat(owe(lost)).isEqualTo(Ruling.RULING_STALE);
    assertThat(owe(lease)).isEqualTo(Ruling.RULING_ACCEPTED);
    assertThat(shard.job(job).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);

    shard.act(job.batch(), Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    assertThat(owe(lost)).isEqualTo(Ruling.RULING_CANCELLED);
    assertThat(owe(lease)).isEqualTo(Ruling.RULING_ACCEPTED);
  }

  private Ruling owe(Lease lease) {
    Finish.Builder report = shard.report(lease).setOwed(OwedCases.getDefaultInstance());
    return shard.apply(Commands.newBuilder().addFinishes(report)).getFinishes(0);
  }

  private Ruling sendLastWords(Lease lease, String output) {
    Verdict.Builder release =
        Verdict.newBuilder()
            .setOutcome(Outcome.OUTCOME_RELEASED)
            .setOutput(ByteString.copyFromUtf8(output));
    return shard
        .apply(Commands.newBuilder().addFinishes(shard.report(lease).setLastWords(release)))
        .getFinishes(0);
  }

  private Finish.Builder troubled(Verdict.Builder report, boolean exited) {
    return shard
        .report(shard.lease())
        .setTroubled(Troubled.newBuilder().setReport(report).setExited(exited));
  }

  private void shutDown(Lease lease) {
    Verdict.Builder release = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_RELEASED);
    shard.apply(Commands.newBuilder().addFinishes(shard.report(lease).setShutDown(release)));
  }

  @Test
  void aFailureIsRetriedAfterAPauseAndALaterPassIsFlaky() {
    JobId job = shard.submitOne(spec().setRetries(1));
    Lease first = shard.lease();
    shard.complete(first, 3, "boom");

    assertThat(shard.complete(first, 3, "boom")).isEqualTo(RULING_STALE);
    assertThat(shard.job(job).getState()).isEqualTo(JOB_STATE_QUEUED);
    assertThat(shard.lease(1)).isEmpty();
    shard.advance(1_000);
    shard.complete(shard.lease(), 0, "");
    assertThat(shard.job(job).getFlaky()).isTrue();
    assertThat(shard.job(job).getAttempts(0).getDetail()).isEqualTo("boom");
  }

  @Test
  void excusedExitCodesHaveTheirOwnBoundAndMakeNoJobFlaky() {
    JobId passes = shard.submitOne(spec().addRetryOn(75).setRetryOnLimit(2));
    shard.complete(shard.lease(), 75, "");
    shard.advance(1_000);
    shard.complete(shard.lease(), 0, "");
    assertThat(shard.job(passes).getFlaky()).isFalse();

    JobId fails = shard.submitOne(spec().addRetryOn(75).setRetryOnLimit(2));
    for (int attempt = 0; attempt < 3; attempt++) {
      shard.complete(shard.lease(), 75, "");
      shard.advance(2_000);
    }
    assertThat(shard.job(fails).getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aCancelledJobsHolderIsToldSo() {
    JobId job = shard.submitOne(spec());
    Lease lease = shard.lease();
    shard.act(job.batch(), Act.newBuilder().setVerb(Verb.VERB_CANCEL).setReason("by hand"));

    assertThat(shard.complete(lease, 0, "")).isEqualTo(RULING_CANCELLED);
    assertThat(shard.job(job).hasResult()).isFalse();
    assertThat(shard.job(job).getCancelReason()).isEqualTo("by hand");
  }

  @Test
  void aReportOnAJobThatNeverWasSaysSo() {
    JobId job = shard.submitOne(spec());
    String beyond = new JobId(job.batch(), 1).toString();

    assertThat(shard.complete(Lease.newBuilder().setJobId(beyond).setEpoch(1).build(), 0, ""))
        .isEqualTo(RULING_NO_SUCH_JOB);
  }

  @Test
  void aFailedJobKeepsItsCheckpointOnlyOnRequest() {
    for (boolean keep : new boolean[] {true, false}) {
      JobId job = shard.submitOne(spec().setKeepCheckpoint(keep));
      Lease lease = shard.lease();
      shard.checkpoint(lease, 1, "state");
      shard.complete(lease, 1, "");

      var kept = shard.query(Query.newBuilder().setCheckpoint(job.toRef())).getCheckpoint();
      assertThat(kept.getData().toStringUtf8()).isEqualTo(keep ? "state" : "");
    }
  }
}
