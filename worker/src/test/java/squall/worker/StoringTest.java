package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_RUNNING;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_RELEASED;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Ability;
import squall.api.CompleteRequest;
import squall.api.Report;

/** What becomes of verdicts and saves whose files take long to reach the store. */
class StoringTest {
  private static final long HOUR = 3_600_000;

  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;
  private final FakeMachine machine = new FakeMachine(cluster, 4);

  @BeforeEach
  void useRealProcesses() {
    machine.realProcesses = true;
  }

  @Test
  void aMachineAsksForNoJobsWithFilesWhileItAloneLacksTheStore() {
    for (boolean lacksStore : List.of(true, false)) {
      machine.lacksStore = lacksStore;
      time.advance(30_000);

      assertThat(
              machine
                  .session()
                  .received
                  .getFirst()
                  .getHello()
                  .getAbilitiesList()
                  .contains(Ability.ABILITY_FILES))
          .isEqualTo(!lacksStore);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ifTheMachineGoesAPassRunsAgainAndAFailureStandsWithoutItsFiles(boolean warned) {
    machine.storeMs = HOUR;
    FakeJob pass = withOutputs(0);
    FakeJob failure = withOutputs(3);
    time.advance(100_000);
    assertThat(List.of(pass, failure)).allMatch(job -> job.isHeldWith(1));

    if (warned) {
      machine.worker.leave(Duration.ofSeconds(30));
    } else {
      machine.worker.vanish();
    }
    FakeMachine next = new FakeMachine(cluster, 4);
    time.advance(60_000);

    assertThat(List.of(pass.state, failure.state))
        .containsExactly(JOB_STATE_SUCCEEDED, JOB_STATE_FAILED);
    assertThat(List.of(pass.executions, failure.executions)).containsExactly(2, 1);
    assertThat(results(warned ? machine : next, failure))
        .singleElement()
        .matches(it -> it.getStored().getLacksFiles());
  }

  @Test
  void aFailureIsRecordedWithItsFilesOnceTheyAreStored() {
    machine.storeMs = 5_000;
    FakeJob failure = withOutputs(3);
    time.advance(120_000);

    assertThat(failure.state).isEqualTo(JOB_STATE_FAILED);
    assertThat(results(machine, failure))
        .singleElement()
        .matches(it -> !it.getStored().getLacksFiles());
  }

  @Test
  void jobsThatWaitForTheStoreKeepTheirLeasesButNotTheirSlots() {
    machine.storeMs = 100_000;
    List<FakeJob> waiting = Stream.generate(() -> withOutputs(0)).limit(4).toList();
    time.advance(5_000);
    List<FakeJob> plain = cluster.sweep(5, HOUR);
    machine.copies.forEach(FakeMachine.Copy::stall);
    time.advance(5_000);
    assertThat(plain).filteredOn(job -> job.executions == 1).hasSize(4);

    time.advance(100_000);
    assertThat(waiting).allMatch(job -> job.state == JOB_STATE_SUCCEEDED && job.executions == 1);
    assertThat(plain).filteredOn(job -> job.executions == 1).hasSize(4);
  }

  @Test
  void aNewerProvisionalVerdictIsSentThoughTheLastIsStillUnanswered() {
    cluster.reportDelayMs = 3_000;
    machine.storeMs = 2_000;
    machine.tidyMs = HOUR;
    FakeJob failure = withOutputs(3);
    failure.spec.setFinallyScript("slow");
    time.advance(20_000);

    assertThat(failure.provisional).matches(it -> !it.getStored().getLacksFiles());
  }

  @Test
  void aReclaimsSignalComesEarlyEnoughForAllTheMachinesUploads() {
    machine.uploadMs = 15_000;
    List<FakeJob> jobs = List.of(saver(), saver());
    time.advance(100);
    machine.worker.leave(Duration.ofMinutes(2));

    time.advance(39_000);
    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_RUNNING);
    time.advance(11_000);
    assertThat(jobs).allMatch(job -> job.checkpoint.getSequence() == 1);
  }

  @Test
  void alsoIfTheirTimeIsLearntAfterTheWarning() {
    List<FakeJob> jobs = List.of(saver(), saver());
    time.advance(100);
    machine.worker.leave(Duration.ofMinutes(2));
    time.advance(20_000);
    machine.uploadMs = 15_000;

    time.advance(19_000);
    assertThat(jobs).allMatch(job -> job.state == JOB_STATE_RUNNING);
    time.advance(11_000);
    assertThat(jobs).allMatch(job -> job.checkpoint.getSequence() == 1);
  }

  @Test
  void aWorkerThatWasToldNoTimeStaysWhileItsUploadsMove() {
    machine.storeMs = 60_000;
    machine.uploadsMove = true;
    FakeJob quick = withOutputs(0);
    time.advance(5_000);
    machine.storeMs = HOUR;
    FakeJob stuck = withOutputs(0);
    time.advance(5_000);
    machine.worker.shutDown();

    time.advance(60_000);
    assertThat(quick.state).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(machine.exit).isNull();
    machine.uploadsMove = false;
    time.advance(3_000);
    assertThat(stuck.outcomes()).containsExactly(OUTCOME_RELEASED);
    assertThat(machine.exit).isNotNull();
  }

  private FakeJob withOutputs(int exitCode) {
    FakeJob job = cluster.submit(1_000);
    job.exitCode = exitCode;
    job.spec.addOutputs("out");
    return job;
  }

  private FakeJob saver() {
    FakeJob job = cluster.submit(HOUR);
    job.spec.setCheckpointSignal("USR1");
    return job;
  }

  private static List<CompleteRequest> results(FakeMachine machine, FakeJob job) {
    return machine.reports().stream()
        .map(Report::getComplete)
        .filter(it -> it.getId().equals(job.id))
        .toList();
  }
}
