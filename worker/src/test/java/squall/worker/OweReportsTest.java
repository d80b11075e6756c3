package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import squall.api.Case;
import squall.api.JobState;
import squall.api.Outcome;

class OweReportsTest {
  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;

  @Test
  void noSaveOrResultOvertakesAnAdditionThatMustBeSentAgain() {
    FakeJob job = cluster.submit(1_100);
    FakeMachine machine = new FakeMachine(cluster, 1);
    time.advance(1_000);
    cluster.reportsToBounce = 2;

    machine.copies.getFirst().owe("a");
    machine.copies.getFirst().save("after a");
    time.advance(1_500);
    assertThat(machine.reports()).hasSize(2).allMatch(it -> it.hasOwe());
    time.advance(2_000);

    assertThat(job.owed).map(Case::getName).containsExactly("a");
    assertThat(job.outcomes()).containsExactly(Outcome.OUTCOME_SUCCEEDED);
  }

  @Test
  void anAdditionOutlastsItsStreamAndGoesBeforeTheRelease() {
    FakeJob job = cluster.submit(60_000);
    FakeMachine machine = new FakeMachine(cluster, 1);
    time.advance(1_000);
    cluster.kill(machine.session().server);

    machine.copies.getFirst().owe("a");
    machine.worker.leave(Duration.ZERO);
    time.advance(10_000);

    assertThat(job.owed).map(Case::getName).containsExactly("a");
    assertThat(job.outcomes()).containsExactly(Outcome.OUTCOME_RELEASED);
  }

  @Test
  void anAdditionDoesNotWaitBehindASaveThatWaitsForTheStore() {
    cluster.storeHangs = true;
    FakeJob job = cluster.submit(60_000);
    FakeMachine machine = new FakeMachine(cluster, 1);
    time.advance(1_000);
    machine.copies.getFirst().saveInStore();
    time.advance(1_000);

    machine.copies.getFirst().owe("a");
    time.advance(100);

    assertThat(job.owed).hasSize(1);
  }

  @Test
  void aLeavingWorkerStaysForTheLastAdditionOfACancelledJob() {
    FakeJob job = cluster.submit(60_000);
    FakeMachine machine = new FakeMachine(cluster, 1);
    machine.stopMs = 8_000;
    time.advance(1_000);
    job.state = JobState.JOB_STATE_CANCELLED;
    while (machine.copies.getFirst().stoppedFor != Outcome.OUTCOME_CANCELLED) {
      time.advance(100);
    }
    time.advance(7_500);
    cluster.reportsToBounce = 2;

    machine.copies.getFirst().owe("a");
    machine.worker.leave(Duration.ZERO);
    time.advance(5_000);

    assertThat(job.owed).hasSize(1);
    assertThat(machine.exit).isNotNull();
  }
}
