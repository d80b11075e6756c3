package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobState;
import squall.api.Outcome;
import squall.api.WorkerMessage;

/** On a large fleet the servers ask workers to say the same in fewer messages. */
class GatheringTest {
  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;
  private final FakeMachine machine = new FakeMachine(cluster, 25);
  private final List<FakeJob> jobs = cluster.sweep(25, 3_600_000);

  @BeforeEach
  void gather() {
    cluster.gatherMs = 2_000;
    jobs.forEach(job -> job.spec.setCheckpointSignal("USR1"));
    time.advance(10_000);
  }

  @Test
  void checkpointsShareMessagesAndNoneWaitsLongerThanAllowed() {
    int before = machine.messages().size();
    for (int step = 0; step < 600; step++) {
      FakeJob job = jobs.get(step % 25);
      long sequence = step / 25 + 1L;
      machine.copies.get(step % 25).save("step " + step);
      time.after(2_010, () -> assertThat(job.checkpoint.getSequence()).isEqualTo(sequence));
      time.advance(200);
    }
    assertThat(machine.messages().size() - before).isLessThan(75);
    assertThat(jobs).allMatch(job -> job.epoch == 1);
  }

  @Test
  void aResultDoesNotWaitBehindAGatheringCheckpoint() {
    FakeMachine.Copy copy = machine.copies.getFirst();
    copy.save("last");
    copy.endIn(10, AttemptResult.of(Outcome.OUTCOME_FAILED, 1, "failed"));
    time.advance(30);

    assertThat(jobs.getFirst().checkpoint.getSequence()).isOne();
    assertThat(jobs.getFirst().state).isEqualTo(JobState.JOB_STATE_FAILED);
  }

  @Test
  void aQueueThatWaitsForCreditDoesNotHurryOtherSaves() {
    cluster.paced.add("default");
    machine.copies.getFirst().save("x".repeat(100_000));
    time.advance(10_000);
    int before = machine.messages().size();
    for (int copy = 1; copy < 25; copy++) {
      machine.copies.get(copy).save("small");
      time.advance(50);
    }

    assertThat(machine.messages().size() - before).isLessThanOrEqualTo(1);
  }

  @Test
  void savesThatWaitedForCreditLeaveAsSoonAsItComes() {
    cluster.paced.add("");
    machine.copies.get(0).save("uses up the credit");
    time.advance(10_000);
    machine.copies.get(1).save("waits");
    time.advance(10_000);
    assertThat(jobs.get(1).checkpoint.getSequence()).isZero();
    machine.session().credit("", 1 << 20);

    time.advance(30);
    assertThat(jobs.get(1).checkpoint.getSequence()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7_000})
  void theWorkersOfADeadServerReturnNoFasterThanTheyRenew(int renewWithinMs) {
    cluster.gatherMs = 5_000;
    cluster.renewWithinMs = renewWithinMs;
    List<FakeMachine> fleet =
        Stream.generate(() -> new FakeMachine(cluster, 1)).limit(300).toList();
    List<FakeJob> held = cluster.sweep(fleet.size(), 3_600_000);
    time.advance(20_000);
    int before = cluster.sessions.size();
    cluster.kill(0);
    time.advance(1_000);
    int inFirstSecond = cluster.sessions.size() - before;
    time.advance(60_000);

    assertThat(inFirstSecond).isBetween(1, (cluster.sessions.size() - before) / 3);
    assertThat(held).allMatch(job -> job.epoch == 1 && job.state == JobState.JOB_STATE_RUNNING);
  }

  @Test
  void theWorkersOfASilentServerMoveAsSoonAsEachFindsOutAndNoFasterThanTheyRenew() {
    cluster.gatherMs = 5_000;
    List<FakeMachine> fleet =
        Stream.generate(() -> new FakeMachine(cluster, 1)).limit(300).toList();
    var _ = cluster.sweep(fleet.size(), 3_600_000);
    time.advance(20_000);
    int before = cluster.sessions.size();
    cluster.health[0] = FakeServers.Health.FROZEN;
    time.advance(5_000);
    int inFirstSecond = cluster.sessions.size() - before;
    time.advance(4_050);
    int withinPeriodAndPatience = cluster.sessions.size() - before;
    time.advance(60_000);

    assertThat(inFirstSecond).isBetween(1, withinPeriodAndPatience / 3);
    assertThat(cluster.sessions).hasSize(before + withinPeriodAndPatience);
  }

  @Test
  void renewalsRideOnSavesAndResultsWhereTheServerAllowsIt() {
    cluster.gatherMs = 5_000;
    cluster.renewWithinMs = 7_000;
    FakeMachine rider = new FakeMachine(cluster, 25);
    for (int job = 0; job < 25; job++) {
      var _ = cluster.sweep(1, 40_000 + 1_700 * job);
    }
    List<FakeJob> later = cluster.sweep(25, 3_600_000);
    time.advance(10_000);
    int before = rider.messages().size();
    time.advance(80_000);
    assertThat(later).allMatch(job -> job.epoch == 1);
    int whileJobsEnd = rider.messages().size() - before;
    for (int step = 0; step < 500; step++) {
      FakeJob job = later.get(step % 25);
      long sequence = step / 25 + 1L;
      rider.copies.get(25 + step % 25).save("step " + step);
      time.after(4_400, () -> assertThat(job.checkpoint.getSequence()).isEqualTo(sequence));
      time.advance(1_400);
    }

    assertThat(whileJobsEnd).isLessThanOrEqualTo(25 + 7);
    assertThat(rider.messages().size() - before - whileJobsEnd)
        .isBetween(700 / 7, 700 * 10 / 56 + 1);
    assertThat(later).allMatch(job -> job.epoch == 1 && job.state == JobState.JOB_STATE_RUNNING);
  }

  @Test
  void aWaveOfResultsLeavesNoWaveOfRenewalsAndNoGapIsTooLong() {
    cluster.gatherMs = 5_000;
    cluster.renewWithinMs = 7_000;
    List<FakeMachine> fleet =
        Stream.generate(() -> new FakeMachine(cluster, 1)).limit(300).toList();
    time.advance(10_000);
    var _ = cluster.sweep(fleet.size(), 20_000);
    time.advance(21_000);
    long busiest = 0;
    for (int round = 0; round < 10; round++) {
      List<Long> before = fleet.stream().map(GatheringTest::renewals).toList();
      for (int step = 0; step < 28; step++) {
        long sent = fleet.stream().mapToLong(GatheringTest::renewals).sum();
        time.advance(250);
        busiest = Math.max(busiest, fleet.stream().mapToLong(GatheringTest::renewals).sum() - sent);
      }
      for (int i = 0; i < fleet.size(); i++) {
        assertThat(renewals(fleet.get(i))).isGreaterThan(before.get(i));
      }
    }

    assertThat(busiest).isLessThan(fleet.size() / 4);
  }

  private static long renewals(FakeMachine machine) {
    return machine.messages().stream().filter(WorkerMessage::hasRenewal).count();
  }

  @Test
  void aSaveOnRequestGoesAtOnce() {
    machine.stopMs = 5_000;
    machine.worker.leave(Duration.ZERO);
    time.advance(machine.saveMs + 20);
    assertThat(jobs).allMatch(job -> job.checkpoint.getSequence() == 1);
  }
}
