package squall.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_SETUP_FAILED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.JobState;
import squall.worker.FakeJob;
import squall.worker.FakeMachine;
import squall.worker.FakeServers;

class EvictionsTest {
  private final FakeServers cluster = new FakeServers(1);
  private final FakeMachine machine = new FakeMachine(cluster, 1);

  private FakeJob lease(int priority, boolean preempt) {
    return lease(machine, priority, preempt, 0);
  }

  private FakeJob lease(FakeMachine holder, int priority, boolean preempt, int slots) {
    FakeJob job = cluster.submit(60_000);
    job.spec.setPriority(priority).setPreempt(preempt).setSlots(slots).setCheckpointSignal("USR1");
    holder.session().grant(job);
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

  private FakeJob victimOfASlowSetup() {
    machine.setupMs = 3_000;
    cluster.time.advance(1_000);
    FakeJob victim = lease(0, false);
    cluster.time.advance(1_000);
    return victim;
  }

  @Test
  void nobodyMakesWayForAJobWhoseSetupFailsUntilThatIsMended() {
    FakeJob victim = victimOfASlowSetup();
    machine.setupsFail = true;
    FakeJob urgent = lease(5, true);
    cluster.time.advance(10_000);
    assertThat(urgent.outcomes()).containsExactly(OUTCOME_SETUP_FAILED);
    assertThat(victim.outcomes()).isEmpty();

    machine.setupsFail = false;
    machine.session().grant(urgent);
    cluster.time.advance(2_900);
    assertThat(victim.checkpoint.getSequence()).isZero();
    cluster.time.advance(1_500);

    assertThat(victim.outcomes()).containsExactly(OUTCOME_RELEASED);
    assertThat(urgent.executions).isEqualTo(1);
    assertThat(machine.running()).isEqualTo(1);
  }

  @Test
  void norForOneThatIsCancelledDuringItsSetup() {
    FakeJob victim = victimOfASlowSetup();
    FakeJob urgent = lease(5, true);
    cluster.time.advance(1_000);

    urgent.state = JobState.JOB_STATE_CANCELLED;
    cluster.time.advance(10_000);

    assertThat(urgent.executions).isZero();
    assertThat(victim.outcomes()).isEmpty();
  }

  @Test
  void aJobWhoseVictimEndsDuringItsSetupStartsWhenThatIsDone() {
    FakeJob victim = victimOfASlowSetup();
    cluster.time.advance(58_000);
    FakeJob urgent = lease(5, true);

    cluster.time.advance(2_900);
    assertThat(urgent.executions).isZero();
    cluster.time.advance(300);

    assertThat(urgent.executions).isEqualTo(1);
    assertThat(victim.state).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aPreparedJobThatHasNoVictimsIsHandedBack() {
    machine.setupMs = 3_000;
    cluster.time.advance(1_000);
    lease(9, false);
    cluster.time.advance(1_000);
    FakeJob urgent = lease(5, true);

    cluster.time.advance(5_000);

    assertThat(urgent.executions).isZero();
    assertThat(urgent.outcomes()).containsExactly(OUTCOME_RELEASED);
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

  @ParameterizedTest
  @CsvSource({"500, 7000", "7000, 500"})
  void aLaterJobDoesNotTakeTheRoomThatAnotherCountsOnNorWaitForItsVictims(
      long firstSaveMs, long laterSaveMs) {
    machine.worker.vanish();
    FakeMachine wide = new FakeMachine(cluster, 8);
    cluster.time.advance(1_000);
    for (int i = 0; i < 7; i++) {
      lease(wide, 0, false, 1);
    }
    cluster.time.advance(1_000);
    wide.saveMs = firstSaveMs;
    FakeJob first = lease(wide, 5, true, 4);
    cluster.time.advance(100);
    wide.saveMs = laterSaveMs;
    FakeJob later = lease(wide, 5, true, 1);

    cluster.time.advance(1_000);
    assertThat((firstSaveMs < laterSaveMs ? first : later).executions).isOne();
    cluster.time.advance(7_000);
    assertThat(first.executions).isOne();
    assertThat(later.executions).isOne();
  }
}
