package squall.worker.capacity;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_RUNNING;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.JobState;
import squall.worker.FakeJob;
import squall.worker.FakeMachine;
import squall.worker.FakeServers;

class LookaheadTest {
  private static final int SLOTS = 4;

  private final FakeServers cluster = new FakeServers(1);
  private final FakeMachine machine = new FakeMachine(cluster, SLOTS);

  private static long count(List<FakeJob> jobs, JobState state) {
    return jobs.stream().filter(job -> job.state == state).count();
  }

  @Test
  void noSlotWaitsBetweenShortJobsAndNoneIsSharedByTwo() {
    List<FakeJob> jobs = cluster.sweep(200, 500);
    cluster.time.advance(3_000);

    for (int ms = 0; ms < 5_000; ms++) {
      cluster.time.advance(1);
      assertThat(machine.running()).isEqualTo(SLOTS);
    }

    cluster.time.advance(30_000);
    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED && job.epoch == 1);
  }

  @Test
  void aLineThatSlowsButMovesIsNotHandedBack() {
    List<FakeJob> jobs = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      jobs.addAll(cluster.sweep(200, 10));
      jobs.addAll(cluster.sweep(60, 100));
    }

    cluster.time.advance(60_000);

    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_SUCCEEDED && job.epoch == 1);
  }

  @Test
  void longJobsAreNeverLeasedAhead() {
    List<FakeJob> jobs = cluster.sweep(100, 3_000);

    for (int step = 0; step < 2_000; step++) {
      cluster.time.advance(10);
      long unstarted = jobs.stream().filter(job -> job.epoch > job.executions).count();
      assertThat(machine.running() + unstarted).isLessThanOrEqualTo(SLOTS);
    }
  }

  @Test
  void aJobDoesNotWaitBehindLongOnesWhileAnotherMachineIsFree() {
    cluster.sweep(40, 100);
    List<FakeJob> longJobs = cluster.sweep(2 * SLOTS, 600_000);
    while (count(longJobs, JOB_STATE_RUNNING) <= SLOTS) {
      assertThat(cluster.time.nowMs()).isLessThan(60_000);
      cluster.time.advance(1);
    }
    FakeMachine other = new FakeMachine(cluster, SLOTS);

    cluster.time.advance(1_000);

    assertThat(other.running()).isEqualTo(SLOTS);
    assertThat(longJobs).allMatch(job -> job.executions == 1);
  }

  @Test
  void aMachineThatLeavesHandsBackWhatItHasNotStarted() {
    List<FakeJob> jobs = cluster.sweep(200, 500);
    cluster.time.advance(3_250);
    int started = machine.copies.size();
    assertThat(jobs.stream().filter(job -> job.epoch > 0).count()).isGreaterThan(started);

    machine.worker.leave(Duration.ZERO);
    cluster.time.advance(5_000);

    assertThat(machine.copies).hasSize(started);
    assertThat(count(jobs, JOB_STATE_QUEUED) + count(jobs, JOB_STATE_SUCCEEDED)).isEqualTo(200);
  }
}
