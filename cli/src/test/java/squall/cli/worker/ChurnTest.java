package squall.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_LOST;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;
import static squall.cli.testing.TestCluster.eventually;
import static squall.cli.worker.Yard.outcomes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.cli.testing.TestCluster;

class ChurnTest {
  private static final int JOBS = 12;

  /**
   * Counts up to the number in $DIR/limit, saving each step, and ends at 30. It notes where each
   * attempt began.
   */
  private static final String COUNTER =
      OnACluster.SAVE
          + """
          n=$(cat $SQUALL_CHECKPOINT 2>&- || echo 0)
          echo $n >> $DIR/began-$SQUALL_INDEX
          while [ $n -lt 30 ]; do
            [ $n -lt $(cat $DIR/limit) ] && n=$((n+1)) && save $n || sleep 0.2
          done
          echo $SQUALL_INDEX by $SQUALL_EPOCH
          """;

  @Test
  void aSweepSurvivesAKilledWorkerAKilledServerAndARestartOfEverything(
      @TempDir Path clusterDir, @TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(clusterDir, "--workers", "0", "--lease", "5s");
        Yard yard = new Yard(cluster, dir)) {
      allow(yard, 10);
      Process first = yard.worker("first", "--slots", "12");
      String sweep = yard.submit(COUNTER, "--array", "1-" + JOBS);
      awaitSaved(yard, sweep, 10);

      first.destroyForcibly();
      Process second = yard.worker("second", "--slots", "12");
      eventually(() -> yard.jobs(sweep).stream().allMatch(job -> job.getEpoch() == 2));
      cluster.kill(cluster.server(0));
      allow(yard, 20);
      awaitSaved(yard, sweep, 20);

      cluster.down().ok();
      second.destroyForcibly();
      cluster.up().ok();
      allow(yard, 30);
      yard.worker("third", "--slots", "12");

      for (Job job : yard.endedSweep(sweep)) {
        assertThat(outcomes(job)).containsExactly(OUTCOME_LOST, OUTCOME_LOST, OUTCOME_SUCCEEDED);
        assertThat(job.getResult().getOutput()).isEqualTo(job.getIndex() + " by 3\n");
        assertThat(yard.lines("began-" + job.getIndex())).containsExactly("0", "10", "20");
      }
    }
  }

  private static void allow(Yard yard, int steps) throws IOException {
    Path next = Files.writeString(yard.dir.resolve("limit.new"), String.valueOf(steps));
    Files.move(next, yard.dir.resolve("limit"), StandardCopyOption.ATOMIC_MOVE);
  }

  private static void awaitSaved(Yard yard, String sweep, int step) {
    for (Job job : yard.jobs(sweep)) {
      var request = JobRequest.newBuilder().setId(job.getId()).build();
      eventually(
          () ->
              yard.client
                  .call(JobsGrpc.getGetCheckpointMethod(), request)
                  .getData()
                  .toStringUtf8()
                  .equals(step + "\n"));
    }
  }
}
