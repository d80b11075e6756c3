package squall.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_KILLS_MACHINES;
import static squall.api.Outcome.OUTCOME_LOST;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.cli.testing.TestCluster.eventually;
import static squall.cli.worker.Yard.outcomes;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import squall.api.Job;

/** These mostly wait for leases to run out, so they wait together. */
class LostMachinesTest extends OnACluster {
  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aJobThatKillsItsWorkerFailsForThatAndItsNeighboursSucceed() throws Exception {
    // The good jobs are still running at each of the first three deaths, so all become suspects.
    String good = yard.submit("[ $SQUALL_EPOCH -gt 3 ] || sleep 10", "--array", "1-24");
    String poison = yard.submit("sleep 1; echo kill >> $DIR/kills; kill -9 $PPID");
    while (!yard.client.job(poison).hasResult()) {
      Process worker = yard.worker("victim", "--slots", "25");
      eventually(() -> !worker.isAlive() || yard.client.job(poison).hasResult());
    }

    Job failed = yard.client.job(poison);
    assertThat(failed.getResult().getOutcome()).isEqualTo(OUTCOME_KILLS_MACHINES);
    assertThat(failed.getResult().getOutput()).contains("machines that ran this job vanished");
    assertThat(yard.lines("kills")).hasSize(6);
    assertThat(yard.endedSweep(good))
        .allMatch(job -> job.getState() == JOB_STATE_SUCCEEDED)
        .allMatch(job -> outcomes(job).contains(OUTCOME_LOST));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aJobWithNoRetriesSurvivesTenReclaimsWithAndWithoutNotice() throws Exception {
    String id =
        yard.submit(
            SAVE
                + "n=$(cat $SQUALL_CHECKPOINT || echo 0); [ $n = 10 ] && exit; save $((n+1)); sleep"
                + " 600");
    for (int reclaim = 1; reclaim <= 10; reclaim++) {
      Process worker = yard.worker("spot");
      int saves = reclaim;
      eventually(() -> yard.client.job(id).getCheckpoint().getSequence() == saves);
      var _ = reclaim % 2 == 0 ? worker.toHandle().destroy() : worker.toHandle().destroyForcibly();
      worker.waitFor();
    }
    yard.worker("spot");

    Job job = yard.ended(id);
    assertThat(job.getState()).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(job.getFlaky()).isFalse();
    assertThat(outcomes(job).subList(0, 10)).containsOnly(OUTCOME_LOST, OUTCOME_RELEASED);
    assertThat(outcomes(job)).hasSize(11);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void aFailureStandsThoughItsWorkerIsKilledDuringTheFinallyScript() throws Exception {
    Process worker = yard.worker("doomed");
    String id =
        yard.submit(
            "[ $SQUALL_ATTEMPT = 1 ] || exit 0; echo broken; echo '{\"n\": 1}' > $SQUALL_RESULT;"
                + " exit 3",
            "--finally",
            "echo $SQUALL_OUTCOME >> $DIR/told; [ $SQUALL_ATTEMPT != 1 ] || sleep 600");
    eventually(() -> yard.lines("told").contains("failed"));
    worker.destroyForcibly().waitFor();
    yard.worker("next");

    Job job = yard.ended(id);
    assertThat(job.getResult().getExitCode()).isEqualTo(3);
    assertThat(job.getResult().getEpoch()).isEqualTo(job.getEpoch());
    assertThat(job.getResult().getOutput())
        .contains("broken", "doomed", "before the finally script");
    assertThat(job.getResult().getData().getFieldsMap()).containsKey("n");
    assertThat(yard.lines("told")).containsExactly("failed");
  }
}
