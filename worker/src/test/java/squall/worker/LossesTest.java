package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_KILLS_MACHINES;
import static squall.api.Outcome.OUTCOME_LOST;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;

/** A job is failed for killing machines only if six of them vanished under it. */
class LossesTest {
  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;
  private final FakeJob job = cluster.submit(3_600_000);

  @BeforeEach
  void countLosses() {
    cluster.countsLosses = true;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerSaysThatItHasOutlivedALeaseUnlessTheJobHadSaved(boolean saved) {
    FakeMachine machine = new FakeMachine(cluster, 1);
    time.advance(1_000);
    if (saved) {
      machine.copies.getFirst().save("step");
    }
    pause(machine, 1);
    time.advance(10_000);

    assertThat(machine.reports())
        .filteredOn(it -> it.getRelease().getOutlived())
        .hasSize(saved ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wordOfAFailureFollowsACrashThatIsReadAfterTheLoss(boolean crashed) {
    FakeMachine machine = new FakeMachine(cluster, 1);
    machine.stopMs = 60_000;
    time.advance(1_000);
    FakeMachine.Copy copy = machine.copies.getFirst();
    copy.decide(AttemptResult.exited(139, ""));
    pause(machine, 1);
    time.advance(10_000);
    assertThat(copy.stoppedFor).isEqualTo(OUTCOME_LOST);
    int before = machine.reports().size();

    if (crashed) {
      copy.oweCrash();
    }
    time.advance(70_000);

    assertThat(machine.reports().stream().skip(before))
        .filteredOn(it -> it.hasOwe() || it.getRelease().getFailedUnheard())
        .map(it -> it.hasOwe() ? "crash" : "failure")
        .isEqualTo(crashed ? List.of("crash", "failure") : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sixMachinesThatVanishFailIt(boolean oneName) {
    for (int i = 0; i < 7; i++) {
      FakeMachine machine =
          new FakeMachine(cluster, WorkerConfig.of(oneName ? "rig" : "rig" + i, 1));
      time.advance(1_000);
      machine.worker.vanish();
      time.advance(40_000);
    }

    assertThat(job.outcomes()).hasSize(7).last().isEqualTo(OUTCOME_KILLS_MACHINES);
  }

  @ParameterizedTest
  @CsvSource({"8, 3, 1", "9, 3, 0", "16, 1000, 0"})
  void eachRetryCoversOneMoreShutdown(int shutdowns, int retries, int executions) {
    job.spec.setRetries(retries);
    leaseAfterShutdowns(shutdowns);

    assertThat(job.executions).isEqualTo(executions);
  }

  /** A job that calls for a reboot leaves the same record, and promise 1 wants it to end. */
  @Test
  void sixShutdownsAtOnePointFailAJobByNameWhoeverCausedThem() {
    leaseAfterShutdowns(6);

    assertThat(job.outcomes()).contains(OUTCOME_KILLS_MACHINES);
  }

  private void leaseAfterShutdowns(int shutdowns) {
    job.losses = shutdowns;
    for (int i = 0; i < shutdowns; i++) {
      job.attempts.add(
          Attempt.newBuilder().setWorker("rig" + i).setShutDown(true).setStrike(true).build());
    }
    new FakeMachine(cluster, 1);
    time.advance(20_000);
  }

  @Test
  void aJobThatThisNameHasLostStartsOnlyAfterARenewalAndSaysIfItNeverDid() {
    job.holder = "rig";
    job.endAttempt(OUTCOME_LOST, job.state);
    FakeMachine machine = new FakeMachine(cluster, WorkerConfig.of("rig", 1));
    while (job.epoch == 0) {
      time.advance(1);
    }
    cluster.health[machine.session().server] = FakeServers.Health.BUSY;
    time.advance(100);
    machine.worker.leave(Duration.ZERO);
    time.advance(100);

    assertThat(job.executions).isZero();
    assertThat(machine.reports().getFirst().getRelease().getUnstarted()).isTrue();
  }

  private void pause(FakeMachine machine, int times) {
    for (int i = 0; i < times; i++) {
      time.advance(10_000);
      machine.process.pauseFor(40_000);
      time.advance(40_000);
    }
  }
}
