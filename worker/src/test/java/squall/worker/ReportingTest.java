package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_CANCELLED;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_KILLS_MACHINES;
import static squall.api.Outcome.OUTCOME_LOST;
import static squall.api.Outcome.OUTCOME_SETUP_FAILED;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.ServerMessage;
import squall.api.Tail;
import squall.api.WorkerMessage;

class ReportingTest {
  private static final long HOUR = 3_600_000;

  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;
  private final FakeMachine machine = new FakeMachine(cluster, 4);

  @Test
  void resultsOfOneMomentShareAMessageWithTheOfferOfTheirSlots() {
    List<FakeJob> jobs = cluster.sweep(4, 1_000);
    time.advance(2_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED);
    assertThat(machine.messages())
        .filteredOn(message -> message.getReportsCount() > 0)
        .singleElement()
        .matches(message -> message.getReportsCount() == 4 && message.getOffer().getSlots() == 8);
  }

  @Test
  void neverRunsMoreThanItsSlots() {
    List<FakeJob> jobs = cluster.sweep(60, 300);
    jobs.stream().limit(20).forEach(job -> job.spec.setSlots(2));
    for (int step = 0; step < 1_000; step++) {
      time.advance(10);
      int used =
          machine.copies.stream()
              .filter(copy -> !copy.ended)
              .mapToInt(copy -> Math.max(1, copy.lease.getSpec().getSlots()))
              .sum();
      assertThat(used).isLessThanOrEqualTo(4);
    }
    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED && job.executions == 1);
  }

  @Test
  void aSilentJobOfAHundredLeaseLengthsRunsOnce() {
    FakeJob job = cluster.submit(100L * cluster.leaseMs);
    time.advance(HOUR);
    assertThat(job.outcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void aSaveOfTheFirstSecondIsSentThoughNoOtherFollows() {
    FakeJob job = cluster.submit(HOUR);
    time.advance(100);
    machine.copies.getFirst().save("early");
    time.advance(1_300);

    assertThat(job.checkpoint.getData().toStringUtf8()).isEqualTo("early");
  }

  @Test
  void sendsOnlyTheNewestOfTheSavesThatWaited() {
    FakeJob job = cluster.submit(HOUR);
    cluster.reportDelayMs = 1_000;
    time.advance(1_000);
    for (int step = 1; step <= 5; step++) {
      time.advance(100);
      machine.copies.getFirst().save("step " + step);
    }
    time.advance(3_000);

    assertThat(machine.reports())
        .map(it -> it.getCheckpoint().getData().toStringUtf8())
        .containsExactly("step 1", "step 5");
    assertThat(job.checkpoint.getSequence()).isEqualTo(5);
  }

  @Test
  void aRenewalFindsAtMostOneLargeCheckpointAheadOfIt() {
    List<FakeJob> jobs = cluster.sweep(4, HOUR);
    cluster.reportDelayMs = 1_000;
    time.advance(1_100);
    machine.copies.forEach(copy -> copy.save("x".repeat(1 << 20)));

    time.advance(900);
    assertThat(machine.reports()).hasSize(1);
    time.advance(4_000);
    assertThat(jobs).allMatch(job -> job.checkpoint.getSequence() == 1);
  }

  @Test
  void aResultAndASmallSavePassALargeOneThatIsUnanswered() {
    cluster.sweep(3, HOUR);
    cluster.reportDelayMs = 1_000;
    time.advance(1_100);
    machine.copies.get(0).save("x".repeat(1 << 20));
    time.advance(10);
    machine.copies.get(1).save("small");
    machine.copies.get(2).endIn(1, AttemptResult.exited(0, ""));
    time.advance(10);

    assertThat(machine.reports())
        .map(it -> it.getCheckpoint().getData().size())
        .containsExactly(1 << 20, 5, 0);
  }

  @Test
  void aFailureWaitsForItsLastCheckpointEvenIfThatMustBeSentAgain() {
    FakeJob job = cluster.submit(10_000);
    job.exitCode = 1;
    time.advance(9_900);
    cluster.reportsToBounce = 2;
    machine.copies.getFirst().save("last");
    time.advance(5_000);

    assertThat(job.checkpoint.getData().toStringUtf8()).isEqualTo("last");
    assertThat(job.outcomes()).containsExactly(OUTCOME_FAILED);
  }

  @Test
  void stopsPullingWhileItsResultsAreNotTaken() {
    cluster.sweep(1_000, 1);
    cluster.reportsToBounce = Integer.MAX_VALUE;
    time.advance(10_000);
    assertThat(machine.copies.size()).isLessThan(100);
  }

  @Test
  void aCancelledJobIsStoppedAndItsSlotFreedOnlyOnceItIsGone() {
    FakeJob cancelled = cluster.submit(HOUR);
    cancelled.spec.setSlots(4);
    FakeJob next = cluster.submit(1);
    machine.stopMs = 20_000;
    time.advance(100);

    cancelled.state = JOB_STATE_CANCELLED;
    time.advance(15_000);
    assertThat(machine.copies.getFirst().stoppedFor).isEqualTo(OUTCOME_CANCELLED);
    assertThat(next.executions).isZero();
    time.advance(15_000);
    assertThat(next.state).isEqualTo(JOB_STATE_SUCCEEDED);
  }

  @Test
  void aCopyMayCleanUpUnlessAnotherMachineHasTakenItsPlace() {
    List<FakeJob> jobs = cluster.sweep(4, HOUR);
    time.advance(60_000);
    jobs.get(0).state = JOB_STATE_CANCELLED;
    time.advance(15_000);

    machine.process.pauseFor(40_000);
    jobs.get(1).state = JOB_STATE_CANCELLED;
    time.advance(35_000);
    var _ = jobs.get(3).grant("another", cluster.leaseMs);
    time.advance(25_000);

    assertThat(machine.copies.subList(0, 4))
        .map(copy -> copy.stoppedFor + " " + copy.hasGrace)
        .containsExactly(
            "OUTCOME_CANCELLED true",
            "OUTCOME_CANCELLED true",
            "OUTCOME_LOST true",
            "OUTCOME_LOST false");
  }

  /** See journal/bugs/cut-off-copy-deletes-finished-output.md. */
  @Test
  @Tag("known-issue")
  void norMayOneWhoseWorkerIsCutOffAndShutDown() {
    FakeJob job = cluster.submit(HOUR);
    time.advance(1_000);
    Arrays.fill(cluster.health, FakeServers.Health.CUT_FROM_PEERS);
    time.advance(40_000);
    var _ = job.grant("another", cluster.leaseMs);
    machine.worker.shutDown();
    time.advance(20_000);

    var copy = machine.copies.getFirst();
    assertThat(copy.stoppedFor).isNotNull();
    assertThatThrownBy(() -> assertThat(copy.hasGrace).as("its grace").isFalse())
        .hasMessageContaining("its grace");
  }

  @Test
  void aNewEpochStartsOnceTheOldCopyIsGone() {
    FakeJob job = cluster.submit(60_000);
    machine.stopMs = 3_000;
    time.advance(100);

    machine.session().grant(job);
    time.advance(1_000);
    assertThat(machine.copies)
        .singleElement()
        .matches(copy -> copy.stoppedFor == OUTCOME_LOST && copy.hasGrace);
    time.advance(70_000);
    assertThat(machine.copies).map(copy -> copy.lease.getEpoch()).containsExactly(1, 2);
    assertThat(job.outcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void aGrantThatOutlivedItsLeaseInAPauseIsNotStarted() {
    time.advance(1_000);
    machine.process.pauseFor(40_000);
    FakeJob job = cluster.submit(1_000);
    time.advance(50_000);

    assertThat(machine.copies).map(copy -> copy.lease.getEpoch()).containsExactly(2);
    assertThat(job.outcomes()).containsExactly(OUTCOME_LOST, OUTCOME_SUCCEEDED);
  }

  @Test
  void suspectsRunOneAtATimeAndOnlyAfterARenewal() {
    time.advance(100);
    List<FakeJob> suspects = cluster.sweep(2, 10_000);
    suspects.forEach(job -> job.losses = 3);
    time.advance(100);

    assertThat(machine.copies).hasSize(1);
    assertThat(machine.session().renewedAtMs)
        .anyMatch(at -> at > 100 && at < machine.copies.getFirst().startedAtMs);
    time.advance(30_000);
    assertThat(suspects).allMatch(job -> job.state == JOB_STATE_SUCCEEDED);
  }

  @Test
  void aJobThatKillsMachinesIsFailedWithoutBeingRun() {
    FakeJob poison = cluster.submit(1);
    poison.losses = 6;
    time.advance(100);
    assertThat(poison.outcomes()).containsExactly(OUTCOME_KILLS_MACHINES);
    assertThat(poison.executions).isZero();
  }

  @Test
  void aFailedSetupHandsTheJobBackAndIsTriedAgainLater() {
    FakeJob job = cluster.submit(1);
    job.spec.setSetupScript("fetch");
    machine.broken = true;
    time.advance(20_000);
    assertThat(job.outcomes()).containsExactly(OUTCOME_SETUP_FAILED);
    assertThat(machine.session().status.getFailedSetups(0).getOutput()).isEqualTo("no image");

    machine.broken = false;
    time.advance(60_000);
    assertThat(job.state).isEqualTo(JOB_STATE_SUCCEEDED);
  }

  @Test
  void manyFailedSetupsAreEachTriedOnceAndNamedInASmallStatus() {
    machine.broken = true;
    List<FakeJob> jobs = cluster.sweep(1_010, 1);
    jobs.forEach(job -> job.spec.setSetupScript("fetch " + job.id));
    time.advance(25_000);

    assertThat(jobs).allMatch(job -> job.executions <= 1);
    var failures = machine.session().status.getFailedSetupsList();
    assertThat(failures).hasSize(1_001).last().matches(it -> it.getSetupKey().equals("*"));
    assertThat(failures).filteredOn(it -> !it.getOutput().isEmpty()).hasSizeBetween(50, 65);
  }

  @Test
  void answersForTheTailOfARunningJob() {
    FakeJob job = cluster.submit(HOUR);
    time.advance(100);
    Tail.Builder known = Tail.newBuilder().setId(1).setJobId(job.id);
    Tail.Builder unknown = Tail.newBuilder().setId(2).setJobId("other");
    machine.session().reply(ServerMessage.newBuilder().addTails(known).addTails(unknown));
    time.advance(100);

    assertThat(machine.messages())
        .flatMap(WorkerMessage::getTailsList)
        .containsExactly(
            known.setOutput("so far").setOffset(0).build(), unknown.setAbsent(true).build());
  }
}
