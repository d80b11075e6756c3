package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_RELEASED;

import org.junit.jupiter.api.Test;
import squall.api.JobState;

class EvictionsTest {
  private final FakeCluster cluster = new FakeCluster(1);
  private final FakeMachine machine = new FakeMachine(cluster, 1);

  private FakeJob lease(int priority, boolean preempt) {
    FakeJob job = cluster.submit(60_000);
    job.spec.setPriority(priority).setPreempt(preempt).setCheckpointSignal("USR1");
    machine.session().grant(job);
    return job;
  }

  @Test
  void aJobWhoseRoomAnUrgentOneHasTakenOnTheWayIsHandedBackUnstarted() {
    cluster.time.advance(1_000);
    FakeJob urgent = lease(5, true);
    FakeJob overtaken = lease(0, false);

    cluster.time.advance(1_000);

    assertThat(urgent.executions).isEqualTo(1);
    assertThat(overtaken.executions).isZero();
    assertThat(overtaken.outcomes()).containsExactly(OUTCOME_RELEASED);
  }

  @Test
  void anUrgentJobThatIsCancelledWhileItWaitsNeverStarts() {
    cluster.time.advance(1_000);
    machine.saveMs = 7_000;
    FakeJob victim = lease(0, false);
    cluster.time.advance(1_000);
    FakeJob urgent = lease(5, true);
    cluster.time.advance(100);

    urgent.state = JobState.JOB_STATE_CANCELLED;
    cluster.time.advance(10_000);

    assertThat(urgent.executions).isZero();
    assertThat(victim.executions).isEqualTo(2);
    assertThat(victim.checkpoint.getSequence()).isEqualTo(1);
  }
}
