package squall.rig.check;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_RUNNING;
import static squall.rig.check.Story.job;
import static squall.rig.check.Story.succeeded;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Job;
import squall.rig.check.Story.Holder;
import squall.rig.history.Batch;
import squall.rig.history.Event;
import squall.rig.history.Mark;
import squall.rig.history.Read;
import squall.rig.history.ServerChange;
import squall.rig.scenario.Seeds;

/** Plants a breach of each promise, and tells histories that only look like one. */
class CheckerTest {
  private static final long SKEW_MS = 100;

  private final Story story = new Story();
  private final List<String> troubles = new ArrayList<>();
  private final List<Long> requeuesMs = new ArrayList<>();
  private final Checker checker =
      new Checker(
          SKEW_MS,
          1,
          new Zones(Map.of("a", "east", "a2", "east", "b", "west")),
          new Findings() {
            @Override
            public void trouble(String what) {
              troubles.add(what);
            }

            @Override
            public void requeued(long vanishedMs, long tookMs, int weight) {
              requeuesMs.add(tookMs);
            }
          });

  @BeforeEach
  void submitOneJob() {
    story.submit("j");
    story.after(1);
  }

  private void catchUp() {
    story.events().forEach(checker::accept);
    story.events().clear();
  }

  private void breaks(int promise, String detail) {
    catchUp();
    assertThat(checker.finish())
        .anyMatch(it -> it.promise() == promise && it.detail().contains(detail));
  }

  private void breaksNothing() {
    catchUp();
    assertThat(checker.finish()).isEmpty();
  }

  @Nested
  class SavedJobsRunToAnEnd {
    @Test
    void aJobThatIsMissingAtTheEnd() {
      catchUp();
      checker.readBack(Job.newBuilder().setId("j").build(), 2000, 2000, false);
      breaks(1, "did not find it");
    }

    @Test
    void aJobThatOutlastsTheDrain() {
      catchUp();
      checker.readBack(job("j", JOB_STATE_QUEUED, 0), 2000, 2000, true);
      breaks(1, "had not ended");
    }

    @Test
    void aCancelThatNobodyAskedFor() {
      story.read(job("j", JOB_STATE_CANCELLED, 0));
      breaks(1, "nobody asked");
    }

    @Test
    void oneIdForTwoJobs() {
      story.submit("j");
      breaks(1, "Two different jobs");
    }

    @Test
    void aJobThatRunsAnothersCommand() {
      story.batch(Batch.Step.STEP_ACCEPTED, Batch.newBuilder().addJobs("k").addTokens(1));
      story.grant("k", 1, 0);
      breaks(1, "another command");
    }
  }

  @Nested
  class OneResultFromTheHolder {
    @Test
    void aStaleResultIsAccepted() {
      Holder zombie = story.grant("j", 1, 0);
      story.after(40).grant("j", 2, 1);
      zombie.complete().accepted();
      breaks(2, "but epoch 2 was granted");
    }

    @Test
    void twoResultsAreAccepted() {
      story.grant("j", 1, 0).complete().accepted();
      story.grant("j", 2, 1).complete().accepted();
      breaks(2, "epoch 2 was granted");
    }

    @Test
    void aCheckpointIsAcceptedAfterItsLeaseWasSeenToExpire() {
      Holder zombie = story.grant("j", 1, 0);
      story.after(40).read(job("j", JOB_STATE_QUEUED, 1));
      story.after(1);
      zombie.save(1).accepted();
      breaks(2, "A checkpoint of epoch 1 was accepted");
    }

    @Test
    void aStaleCheckpointIsRefusedButKept() {
      Holder zombie = story.grant("j", 1, 0);
      story.after(40).grant("j", 2, 1);
      zombie.save(1).stale();
      story.after(40).grant("j", 3, 2, zombie.checkpoint(1));
      breaks(2, "saved after epoch 2 was granted");
    }

    @Test
    void onlyTheSaveThatAFailureWithheldMayTakeEffectLate() {
      Holder failed = story.grant("j", 1, 0);
      failed.failWithholding(1).accepted();
      story.after(40).grantToRecord("j", 2, 1);
      story.after(40).grant("j", 3, 2, failed.checkpoint(1));
      catchUp();
      assertThat(checker.violations()).isEmpty();
      story.after(40).grant("j", 4, 1, failed.checkpoint(2));
      breaks(2, "Checkpoint 2 of epoch 1 was saved after");
    }

    @Test
    void aWithheldSaveTakesEffectAfterALaterRunBegan() {
      Holder failed = story.grant("j", 1, 0);
      failed.failWithholding(1).accepted();
      story.after(40).grant("j", 2, 1);
      story.after(40).grant("j", 3, 2, failed.checkpoint(1));
      breaks(2, "Checkpoint 1 of epoch 1 was saved after");
    }

    @Test
    void aWithheldSaveOvertakesALaterEpochsCheckpoint() {
      Holder failed = story.grant("j", 1, 0);
      failed.failWithholding(5).accepted();
      story.after(40).grant("j", 2, 1).save(1).accepted();
      story.after(40).grant("j", 3, 2, failed.checkpoint(5));
      breaks(2, "Checkpoint 5 of epoch 1 was saved after");
    }

    @Test
    void anEpochIsGrantedTwiceEvenLongAfterTheEnd() {
      story.grant("j", 1, 0).complete().accepted();
      story.after(500).grant("j", 1, 1);
      breaks(2, "granted twice");
    }

    @Test
    void aResultThatNoHolderSent() {
      story.grant("j", 1, 0);
      story.read(succeeded("j", 1, "made up"));
      breaks(2, "not what the holder");
    }

    @Test
    void butAnyOutputThatTheHolderDidSendIsGood() {
      story.grant("j", 1, 0).complete("Killed").accepted();
      story.read(succeeded("j", 1, "Killed"));
      breaksNothing();
    }

    @Test
    void andTheWinnerMayHearLateOrRepeatItself() {
      Holder winner = story.grant("j", 1, 0);
      var _ = winner.complete();
      story.after(1).read(succeeded("j", 1));
      story.after(5);
      winner.toldLost();
      winner.complete().accepted();
      breaksNothing();
    }
  }

  @Nested
  class ResumeFromTheLatestCheckpoint {
    @Test
    void anOlderCheckpoint() {
      Holder first = story.grant("j", 1, 0);
      first.save(1).accepted();
      first.save(2).accepted();
      story.after(40).grant("j", 2, 1, first.checkpoint(1));
      breaks(3, "resumed from checkpoint 1, but epoch 1 saved checkpoint 2");
    }

    @Test
    void noCheckpointThoughItsAnswerCameOnlyLater() {
      Story.Sent save = story.grant("j", 1, 0).save(1);
      story.after(40).grant("j", 2, 1);
      save.accepted();
      breaks(3, "resumed from nothing");
    }

    @Test
    void anotherJobsCheckpoint() {
      story.submit("k");
      story.grant("j", 2, 1, story.grant("k", 1, 0).checkpoint(1));
      breaks(3, "no earlier holder");
    }

    @Test
    void theRightSequenceWithOtherBytes() {
      Holder first = story.grant("j", 1, 0);
      first.save(2).accepted();
      story.grant("j", 2, 1, first.checkpoint(1).toBuilder().setSequence(2).build());
      breaks(3, "its bytes are not those");
    }

    @Test
    void butOneWhoseAnswerWasLostIsGood() {
      Holder first = story.grant("j", 1, 0);
      first.save(1).accepted();
      var _ = first.save(2);
      story.after(40).grant("j", 2, 1, first.checkpoint(2));
      breaksNothing();
    }
  }

  @Nested
  class StatusMovesForward {
    @Test
    void aRunningJobIsReadAsNeverStarted() {
      story.grant("j", 1, 0);
      story.after(1).read(job("j", JOB_STATE_QUEUED, 0));
      breaks(4, "already known to be running at epoch 1");
    }

    @Test
    void anEndedJobRunsAgain() {
      story.grant("j", 1, 0).complete().accepted();
      story.after(1).read(job("j", JOB_STATE_RUNNING, 1));
      breaks(4, "already known to be ended");
    }

    @Test
    void aResultTurnsIntoACancel() {
      story.askToCancel("j");
      story.grant("j", 1, 0).complete().accepted();
      story.read(job("j", JOB_STATE_CANCELLED, 1));
      breaks(4, "ended twice");
    }

    @Test
    void aClientDoesNotSeeItsOwnCancelEvenWithinTheSkew() {
      Event.Builder read = Evidence.read(job("j", JOB_STATE_QUEUED, 0), 1000, 1000);
      read.getReadBuilder().setOwn(Read.Own.OWN_CANCEL);
      story.events().add(read.build());
      breaks(4, "already known to be ended");
    }

    @Test
    void butAnotherHostsClockMayBeAhead() {
      story.grant("j", 1, 0);
      story.after(0.09).read(job("j", JOB_STATE_QUEUED, 0));
      breaksNothing();
    }
  }

  @Nested
  class RequeueAndRefuse {
    private void orphanStillRunsAfter(double seconds) {
      story.grant("j", 1, 0);
      story.mark(0, Mark.MARK_VANISHED);
      story.after(seconds).read(job("j", JOB_STATE_RUNNING, 1));
    }

    @Test
    void anOrphanStillRunsAfterAMinuteThoughOnlyOneServerIsDown() {
      story.server("a", ServerChange.Kind.KIND_DOWN);
      orphanStillRunsAfter(61);
      breaks(5, "61.0 s after its machine vanished");
    }

    @Test
    void orOnlyOneZone() {
      story.server("a", ServerChange.Kind.KIND_DOWN);
      story.server("a2", ServerChange.Kind.KIND_DOWN);
      orphanStillRunsAfter(61);
      breaks(5, "61.0 s after its machine vanished");
    }

    @Test
    void butTimeWithoutAMajorityDoesNotCount() {
      story.server("a", ServerChange.Kind.KIND_DOWN);
      story.server("b", ServerChange.Kind.KIND_DOWN);
      orphanStillRunsAfter(61);
      breaksNothing();
    }

    private void orphanIsPolledUntil(double seconds) {
      orphanStillRunsAfter(20);
      story.after(seconds - 20);
      catchUp();
      assertThat(checker.orphansToRead(story.nowMs())).containsExactly("j");
    }

    @Test
    void anOrphanIsSeenQueuedOnlyAfterAMinute() {
      orphanIsPolledUntil(61);
      story.read(job("j", JOB_STATE_QUEUED, 1));
      breaks(5, "not been seen to leave epoch 1, 61.0 s after");
    }

    @Test
    void orNever() {
      orphanIsPolledUntil(63);
      assertThat(checker.awaitsOrphans()).isFalse();
      breaks(5, "not been seen to leave epoch 1, 63.0 s after");
    }

    @Test
    void butIfThePollsFailedThereIsNoVerdict() {
      orphanIsPolledUntil(63);
      checker.pollFailed(story.nowMs() - 5_000);
      breaksNothing();
      assertThat(troubles).singleElement().asString().contains("reads failed");
    }

    @Test
    void aPollThatFailedBeforeTheOrphanWasLastSeenExcusesNothing() {
      checker.pollFailed(story.nowMs() + 10_000);
      orphanIsPolledUntil(63);
      breaks(5, "not been seen to leave epoch 1");
    }

    /** It vanished at 1 s, was seen running at 21 s, and is next seen at 76 s. */
    private void orphanIsSeenLateAndRecordedAt(long endedMs, long committedMs) {
      orphanIsPolledUntil(75);
      story.read(job("j", JOB_STATE_QUEUED, 1));
      catchUp();
      assertThat(checker.orphansUnseen()).containsExactly("j");
      checker.attemptRecorded("j", 1, endedMs, committedMs);
    }

    @Test
    void theRecordClearsAnOrphanWhosePageWaitedItsTurn() {
      orphanIsSeenLateAndRecordedAt(32_000, 45_000);
      breaksNothing();
      assertThat(troubles).isEmpty();
    }

    /** Or polls that are behind would make the longest requeue just under a minute, every time. */
    @ParameterizedTest
    @CsvSource({"35000, 34000", "60500, 58000", "9223372036854775807, 58000"})
    void aSightThatMissesTheGateCountsOnlyIfTheRecordIsNoSooner(long committedMs, long tookMs) {
      orphanIsPolledUntil(58);
      story.read(job("j", JOB_STATE_QUEUED, 1));
      catchUp();
      assertThat(checker.orphansUnseen()).containsExactly("j");
      checker.attemptRecorded("j", 1, 32_000, committedMs);

      breaksNothing();
      assertThat(requeuesMs).singleElement().matches(ms -> Math.abs(ms - tookMs) < 100);
    }

    @ParameterizedTest
    @ValueSource(longs = {62_000, Long.MAX_VALUE})
    void butNotIfItsPartitionCommittedNothingInTime(long committedMs) {
      orphanIsSeenLateAndRecordedAt(32_000, committedMs);
      breaks(5, "not been seen to leave epoch 1, 75.0 s after");
    }

    @Test
    void norIfTheJobWasSeenRunningLater() {
      orphanIsSeenLateAndRecordedAt(10_000, 12_000);
      breaks(5, "not been seen to leave epoch 1, 75.0 s after");
    }

    @Test
    void aLateRecordConvictsThoughThePollsFailed() {
      orphanIsSeenLateAndRecordedAt(63_000, 64_000);
      checker.pollFailed(50_000);
      breaks(5, "recorded as having left epoch 1, 62.0 s after");
    }

    @Test
    void anOrphanIsAwaitedUntilItIsSeenQueued() {
      orphanIsPolledUntil(59);
      assertThat(checker.awaitsOrphans()).isTrue();
      story.read(job("j", JOB_STATE_QUEUED, 1));
      catchUp();
      assertThat(checker.awaitsOrphans()).isFalse();
      breaksNothing();
    }

    @Test
    void aJobThatIsGrantedToAVanishedMachineIsAnOrphan() {
      story.mark(0, Mark.MARK_VANISHED);
      story.after(5).grant("j", 1, 0);
      story.after(61).read(job("j", JOB_STATE_RUNNING, 1));
      breaks(5, "still running");
    }

    @Test
    void aRefusedJobRuns() {
      story.batch(Batch.Step.STEP_GIVEN_UP, Batch.newBuilder());
      story.grant("k", 1, 0);
      breaks(5, "it was refused, or it is a second copy");
    }

    @Test
    void butOneWhoseSubmissionWentUnansweredMay() {
      story.batch(Batch.Step.STEP_IN_DOUBT, Batch.newBuilder().addTokens(Seeds.of("k")));
      story.grant("k", 1, 0);
      breaksNothing();
    }

    @Test
    void aRefusalHasNoHint() {
      story.batch(Batch.Step.STEP_REFUSED_WITHOUT_HINT, Batch.newBuilder());
      breaks(5, "no retry hint");
    }

    @Test
    void aSampleOfOrphansIsPolledAndAllAreReadInTime() {
      for (int i = 0; i < 10_000; i++) {
        story.grant("orphan" + i, 1, 0);
      }
      story.mark(0, Mark.MARK_VANISHED);
      catchUp();
      assertThat(checker.orphansToRead(2_000)).hasSizeBetween(100, 1000);
      assertThat(checker.orphansToRead(40_000)).hasSize(10_000);
    }
  }

  @Nested
  class WhenRecordsAreLost {
    @Test
    void whatTheLostMachinesDidUnrecordedIsNoViolation() {
      catchUp();
      checker.machinesLost(_ -> true, 1000, 1000);
      Holder unrecorded = new Story().grant("j", 1, 0);
      story.after(40).grant("j", 2, 1, unrecorded.checkpoint(3));
      story.after(40).read(succeeded("j", 3));
      breaksNothing();
    }

    @Test
    void theirOrphansMustStillBeRequeued() {
      story.grant("j", 1, 0);
      catchUp();
      checker.machinesLost(_ -> true, 1000, 30_000);
      story.after(90).read(job("j", JOB_STATE_RUNNING, 1));
      breaks(5, "still running");
    }

    @Test
    void aChangedResultStillShows() {
      checker.machinesLost(_ -> true, 0, 0);
      story.grant("j", 1, 0).complete().accepted();
      story.read(succeeded("j", 1, "garbled"));
      breaks(2, "not what the holder");
    }

    @Test
    void noPartOfARightHistoryInAnyOrderIsAViolation() {
      Holder first = story.grant("j", 1, 0);
      first.save(1).accepted();
      story.after(1).read(job("j", JOB_STATE_RUNNING, 1));
      story.after(40).read(job("j", JOB_STATE_QUEUED, 1));
      Holder second = story.after(1).grant("j", 2, 1, first.checkpoint(1));
      first.save(2).stale();
      second.save(2).accepted();
      second.release().accepted();
      story.after(1).grant("j", 3, 2, second.checkpoint(2)).complete().accepted();
      story.after(1).read(succeeded("j", 3));
      story.submit("k");
      story.after(1).grant("k", 1, 0).complete().accepted();
      story.after(1).read(succeeded("k", 1));
      for (int seed = 0; seed < 2000; seed++) {
        Random random = new Random(seed);
        List<Event> events = new ArrayList<>(story.events());
        Collections.shuffle(events, random);
        events.removeIf(event -> !event.hasBatch() && random.nextInt(4) == 0);
        Checker fresh = new Checker(SKEW_MS, 1, Zones.NONE, Findings.NONE);
        events.forEach(fresh::accept);
        assertThat(fresh.finish()).as("seed %d", seed).isEmpty();
      }
    }
  }
}
