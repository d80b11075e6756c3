package squall.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.cli.testing.Launcher;

/** Settings by row, resources and pools, through the command and a real worker. */
class NeedsTest extends OnACluster {
  @Test
  void jobsTakeTheirRowsSettingsAndARerunRaisesThem() throws IOException {
    yard.worker("w", "--slots", "3", "--memory", "2G");
    String rows = table("cores,mem,rank,limit\n3,512M,1,1m\n,,2,100ms\n");
    String sweep =
        yard.submit(
            "echo $SQUALL_SLOTS; sleep 1",
            "--each",
            rows,
            "--slots={cores}",
            "--memory={mem}",
            "--priority={rank}",
            "--timeout={limit}");

    List<Job> jobs = yard.endedSweep(sweep);
    assertThat(jobs.getFirst().getResult().getOutput()).isEqualTo("3\n");
    assertThat(jobs).map(job -> job.getSpec().getMemoryMib()).containsExactly(512, 0);
    assertThat(jobs)
        .map(job -> job.getResult().getOutcome())
        .containsExactly(OUTCOME_SUCCEEDED, OUTCOME_TIMEOUT);

    String rerun = cluster.squall("rerun", sweep, "--timeout=1m", "--memory=1G", "--wait").ok();
    assertThat(yard.client.job(rerun + ":2").getSpec())
        .matches(spec -> spec.getMemoryMib() == 1_024 && spec.getPriority() == 2);
  }

  @Test
  void aBadCellIsRefusedByItsLineAndColumnAndOtherOptionsRefuseAColumn() throws IOException {
    String rows = table("test,mem\na,1G\nb,2\n");

    assertThat(refusal("--each", rows, "--memory={mem}"))
        .contains("line 3", "'mem'", "'2' is not a size");
    assertThat(refusal("--array=1-3", "--priority={index}")).contains("--each");
    for (String option :
        List.of("--slots=1{mem}", "--retries={mem}", "--pool={test}", "--use=gpu={mem}")) {
      assertThat(refusal("--each", rows, option)).contains("{");
    }
  }

  @Test
  void noTwoJobsHoldOneDeviceOrMoreThanAPoolsSize() throws IOException {
    yard.worker("w", "--slots", "6", "--resource", "gpu=a,b,c");
    String script =
        "mkdir $DIR/$SQUALL_RESOURCE_GPU && set -- $DIR/? && echo $# && sleep 0.3 && rmdir"
            + " $DIR/$SQUALL_RESOURCE_GPU";
    String sweep = yard.submit(script, "--array=1-8", "--use=gpu=1", "--pool=seats");
    yard.awaitMachines(1);
    assertThat(cluster.squall("explain", sweep).ok()).contains("'seats' does not exist");
    assertThat(cluster.squall("fleet").ok()).containsPattern("gpu +3 +0");

    cluster.squall("pool", "seats", "--size=2").ok();

    assertThat(yard.endedSweep(sweep))
        .map(Job::getResult)
        .allMatch(result -> result.getExitCode() == 0 && result.getOutput().matches("[12]\n"));
    assertThat(cluster.squall("pool").ok()).containsPattern("seats +2 +0 +0");
  }

  @Test
  void aTeamsLimitHoldsBackAWiderJobUntilItIsLiftedAndItsUsageStays() throws IOException {
    yard.worker("w", "--slots", "4");
    cluster.squall("team", "fw", "--queue-prefix=fw-", "--weight=3", "--max-slots=1").ok();
    String sweep = yard.submit("true", "--array=1-2", "--queue=fw-main", "--slots=2");
    yard.awaitMachines(1);
    assertThat(cluster.squall("explain", sweep).ok()).contains("team 'fw' has a limit of 1 slot");
    assertThat(cluster.squall("team").ok()).containsPattern("fw +fw- +3 +1 +0 +0 +2");

    cluster.squall("team", "fw", "--max-slots=0").ok();
    assertThat(yard.endedSweep(sweep)).hasSize(2);
    cluster.squall("team", "fw", "--remove").ok();

    assertThat(cluster.squall("team", "fw").exitCode()).isEqualTo(2);
    assertThat(cluster.squall("usage", "--by=team").ok()).containsPattern("fw .*% +2\\b");
  }

  private String table(String text) throws IOException {
    Path file = Files.writeString(yard.dir.resolve("rows.csv"), text);
    return file.toString();
  }

  private static String refusal(String... options) {
    Launcher.Result result =
        cluster.squall(
            Stream.of(List.of("submit"), List.of(options), List.of("--", "echo", "{test}"))
                .flatMap(List::stream)
                .toArray(String[]::new));
    assertThat(result.exitCode()).as(result.err()).isEqualTo(2);
    return result.err();
  }
}
