package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_TIMEOUT;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Cause;
import squall.api.Outcome;

/** An end counts or is void once, and the servers and the finally script are told the same. */
class EndingsTest {
  private static final AttemptResult PASS = AttemptResult.exited(0, "");
  private static final AttemptResult INCOMPLETE = AttemptResult.of(OUTCOME_FAILED, -1, "");
  private static final AttemptResult FAILURE = AttemptResult.exited(1, "");
  private static final AttemptResult TIMEOUT = AttemptResult.of(OUTCOME_TIMEOUT, 143, "");

  /** What is known when the command ends, and what once its files are checked. */
  private record Story(AttemptResult first, AttemptResult checked, Outcome verdict) {}

  private static final List<Story> STORIES =
      List.of(
          new Story(PASS, PASS, OUTCOME_SUCCEEDED),
          new Story(PASS, INCOMPLETE, OUTCOME_FAILED),
          new Story(INCOMPLETE, PASS, OUTCOME_SUCCEEDED),
          new Story(INCOMPLETE, INCOMPLETE, OUTCOME_FAILED),
          new Story(FAILURE, FAILURE, OUTCOME_FAILED),
          new Story(TIMEOUT, TIMEOUT, OUTCOME_TIMEOUT));

  @Test
  void onlyTheTimeFromTheCommandsEndToAShutdownSaysWhetherItCounts() {
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      Story story = STORIES.get(random.nextInt(STORIES.size()));
      long checkedMs = 100L * random.nextInt(20);
      long shutdownMs = 50 + 100L * random.nextInt(25);
      boolean hasFinally = random.nextBoolean();

      FakeServers cluster = new FakeServers(1);
      FakeMachine machine = machine(cluster);
      FakeJob job = cluster.submit(600_000);
      job.spec.setFinallyScript(hasFinally ? "publish" : "");
      machine.tidyMs = hasFinally ? 3_000 : 0;
      machine.stopMs = 5_000;
      cluster.time.advance(100_000);
      FakeMachine.Copy copy = machine.copies.getFirst();
      copy.decide(story.first());
      copy.endIn(checkedMs, story.checked());
      cluster.time.advance(shutdownMs);
      machine.worker.shutDown();
      cluster.time.advance(20_000);

      boolean counts = shutdownMs > Runner.SHUTDOWN_RACE_MS || story.verdict() == OUTCOME_TIMEOUT;
      assertThat(job.outcomes())
          .as("seed " + seed)
          .containsExactly(counts ? story.verdict() : OUTCOME_RELEASED);
      if (hasFinally) {
        assertThat(copy.stoppedBeforeTidying).as("seed " + seed).isEqualTo(!counts);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFinallyScriptThatTakesItsMachineDownAtOnceChangesNoPass(boolean vanishes) {
    FakeServers cluster = new FakeServers(1);
    FakeMachine machine = machine(cluster);
    machine.tidyMs = 300_000;
    FakeJob job = cluster.submit(1_000);
    job.spec.setFinallyScript("reboot");
    while (machine.copies.isEmpty() || !machine.copies.getFirst().tidying) {
      cluster.time.advance(10);
    }

    if (vanishes) {
      machine.worker.vanish();
    } else {
      machine.worker.shutDown();
    }
    machine(cluster);
    cluster.time.advance(60_000);

    assertThat(job.outcomes()).last().isEqualTo(OUTCOME_SUCCEEDED);
    assertThat(job.executions).isOne();
  }

  @Test
  void aFinallyScriptHearsOfAnEndInTroubleOnlyWhenThatCounts() {
    FakeServers cluster = new FakeServers(1);
    FakeMachine machine = machine(cluster);
    machine.tidyMs = 100;
    FakeJob job = cluster.submit(600_000);
    job.spec.setFinallyScript("publish");

    for (int attempt = 0; attempt < 5; attempt++) {
      cluster.time.advance(30_000);
      machine
          .copies
          .getLast()
          .endIn(0, PASS.with(new Trouble(Cause.CAUSE_FILES_LOST, "gone", true, false)));
    }
    cluster.time.advance(5_000);

    assertThat(job.outcomes()).hasSize(5).last().isEqualTo(OUTCOME_SUCCEEDED);
    assertThat(machine.copies)
        .map(it -> it.stoppedBeforeTidying)
        .containsExactly(true, true, true, true, false);
  }

  private static FakeMachine machine(FakeServers cluster) {
    FakeMachine machine = new FakeMachine(cluster, 1);
    machine.realProcesses = true;
    cluster.time.advance(100);
    return machine;
  }
}
