package squall.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.Outcome.OUTCOME_KILLS_MACHINES;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Attempt;
import squall.worker.AttemptResult;
import squall.worker.FakeJob;
import squall.worker.FakeMachine;
import squall.worker.FakeServers;
import squall.worker.FakeTime;

/** A TERM that was not meant for one job gives it no verdict, and keeps none from it for ever. */
class SignalsTest {
  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;

  @Test
  void aJobThatStopsSixWorkersFailsAndItsNeighbourDoesNot() {
    FakeJob culprit = cluster.submit(60_000);
    FakeJob neighbour = cluster.submit(60_000);
    for (int i = 0; i < 10; i++) {
      FakeMachine machine = machine();
      machine.copies.forEach(it -> it.toldWorkerToStop = it.lease.getJobId().equals(culprit.id));
      machine.worker.shutDown();
      time.advance(1_000);
    }

    assertThat(culprit.executions).isEqualTo(6);
    assertThat(culprit.outcomes()).last().isEqualTo(OUTCOME_KILLS_MACHINES);
    assertThat(neighbour.executions).isEqualTo(10);
    assertThat(neighbour.state).isEqualTo(JOB_STATE_QUEUED);
  }

  @ParameterizedTest
  @CsvSource({"init, true", "job, false", "keyboard, false", "cloud, false"})
  void onlyAShutdownThatNothingExplainsIsHeldAgainstTheJobs(String cause, boolean held) {
    cluster.sweep(2, 600_000);
    FakeMachine machine = machine();
    machine.copies.getFirst().toldWorkerToStop = cause.equals("job");
    if (cause.equals("cloud")) {
      machine.worker.leave(Duration.ofMinutes(2));
    }
    if (cause.equals("keyboard")) {
      machine.worker.interrupt();
    } else {
      machine.worker.shutDown();
    }
    time.advance(1_000);

    assertThat(machine.reports())
        .map(report -> report.getRelease().getShutDown())
        .containsExactly(held, held);
  }

  @Test
  void aSuspectStartsOnlyWhenNoShutdownCanVoidTheExitOfTheLast() {
    List<FakeJob> suspects = cluster.sweep(2, 1_500);
    suspects.forEach(job -> job.losses = 3);
    machine();
    time.advance(1_400);
    assertThat(suspects).map(job -> job.executions).containsExactly(1, 0);
    time.advance(500);
    assertThat(suspects).map(job -> job.executions).containsExactly(1, 1);
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 5", "4, 4, 2", "3, 2, 1"})
  void aSuspectThatRunsPastItsStrikesLetsOthersStart(int strikes, int listed, int running) {
    Attempt gone = Attempt.newBuilder().setShutDown(true).setStrike(true).setEndedMs(4_000).build();
    for (FakeJob job : cluster.sweep(8, 3_600_000)) {
      job.losses = strikes;
      job.attempts.addAll(Collections.nCopies(listed, gone));
    }
    FakeMachine machine = new FakeMachine(cluster, 8);
    time.advance(14_000);
    assertThat(machine.running()).isEqualTo(1);
    time.advance(2_000);
    assertThat(machine.running()).isEqualTo(running);
  }

  @Test
  void aSuspectWithAFourthStrikeIsNotStartedBesideOthers() {
    List<FakeJob> suspects = cluster.sweep(4, 60_000);
    suspects.forEach(job -> job.losses = 3);
    suspects.getFirst().runMs = 100;
    suspects.getLast().losses = 4;
    FakeMachine machine = new FakeMachine(cluster, 8);
    time.advance(30_000);
    assertThat(suspects).map(job -> job.executions).containsExactly(1, 1, 1, 0);
    assertThat(suspects.getLast().outcomes()).containsExactly(OUTCOME_RELEASED);

    time.advance(40_000);
    assertThat(machine.running()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "30000, 0", "0, 900"})
  void anExitAfterTermWentToAllJobsIsNoVerdict(long exitInMs, long heardInMs) {
    FakeMachine machine = machine();
    FakeJob job = cluster.submit(60_000);
    time.advance(1_000);
    machine.copies.getFirst().endIn(exitInMs, AttemptResult.exited(0, ""));
    time.advance(heardInMs);
    machine.worker.onJobsSignalled();
    time.advance(100_000);

    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED, OUTCOME_SUCCEEDED);
    assertThat(job.attempts.getFirst().getDetail()).contains("TERM went to all");
    assertThat(machine.exit).isNull();
  }

  @Test
  void aJobThatSendsThatTermEachTimeStillEnds() {
    FakeMachine machine = machine();
    FakeJob job = cluster.submit(10_000);
    for (int i = 0; i < 100; i++) {
      time.advance(1_000);
      machine.worker.onJobsSignalled();
    }

    assertThat(job.outcomes()).hasSize(5).last().isEqualTo(OUTCOME_SUCCEEDED);
  }

  @Test
  void tenSuchShutdownsOfDifferentMachinesPassNothing() {
    FakeJob job = cluster.submit(60_000);
    for (int i = 0; i < 10; i++) {
      FakeMachine machine = machine();
      machine.worker.onJobsSignalled();
      machine.copies.getFirst().endIn(0, AttemptResult.exited(0, ""));
      machine.worker.leave(Duration.ofMinutes(2));
      time.advance(5_000);
    }

    assertThat(job.outcomes()).hasSize(10).containsOnly(OUTCOME_RELEASED);
  }

  private FakeMachine machine() {
    FakeMachine machine = new FakeMachine(cluster, 2);
    machine.realProcesses = true;
    time.advance(1_000);
    return machine;
  }
}
