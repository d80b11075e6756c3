package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_LOST;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.Outcome;
import squall.api.Result;
import squall.api.Row;
import squall.api.StageRowsRequest;
import squall.api.SubmitSweepRequest;

class EstimateOptionsTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Desk desk = cluster.desk();
  private final Path folder;

  EstimateOptionsTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    cluster.addSweep(
        "s1",
        "",
        ran(1, "a", "1", attempt(OUTCOME_SUCCEEDED, 64)),
        ran(2, "a", "2", attempt(OUTCOME_SUCCEEDED, 32)),
        ran(3, "b", "1", attempt(OUTCOME_LOST, 100), attempt(OUTCOME_SUCCEEDED, 28)),
        ran(4, "c", "1", attempt(OUTCOME_FAILED, 8), attempt(OUTCOME_SUCCEEDED, 16)),
        ran(5, "d", "1", attempt(Outcome.OUTCOME_CANCELLED, 1))
            .setState(JOB_STATE_CANCELLED)
            .clearResult());
    cluster.addSweep("s2", "s1", ran(4, "c", "1", attempt(OUTCOME_SUCCEEDED, 20)));
  }

  private static Attempt attempt(Outcome outcome, long ms) {
    return Attempt.newBuilder().setOutcome(outcome).setStartedMs(5).setEndedMs(5 + ms).build();
  }

  private static Job.Builder ran(int index, String test, String seed, Attempt... attempts) {
    return FakeCluster.job(index, JOB_STATE_SUCCEEDED)
        .putParams("test", test)
        .putParams("seed", seed)
        .setResult(Result.getDefaultInstance())
        .addAllAttempts(List.of(attempts));
  }

  private Desk.Run submit(String options) {
    return desk.run(("submit " + options + " -- true").split(" +"));
  }

  private StageRowsRequest staged() {
    return cluster.received(StageRowsRequest.class).getLast();
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1", "old.jsonl", "old.jsonl.gz"})
  void likeGivesEachRowTheLongestRunOfThoseThatAgree(String source) {
    String like = source.equals("s1") ? source : folder.resolve(source).toString();
    if (!like.equals(source)) {
      desk.run("export", "s1", "--out", like);
    }

    Desk.Run run = submit("--product Test=a,b,c,d --product seed=2 --match test --like " + like);
    assertThat(staged().getRowsList().stream().map(Row::getEstimateMs))
        .containsExactly(64L, 128L, 20L, 0L);
    assertThat(run.err()).contains("1 of 4 rows");
    assertThat(cluster.received(SubmitSweepRequest.class).getLast().getOptions().getRowEstimates())
        .isTrue();

    submit("--product test=a,b --product seed=2 --product new=1 --like " + like);
    assertThat(staged().getRowsList().stream().map(Row::getEstimateMs)).containsExactly(32L, 0L);

    submit("--array 1-9 --like " + like);
    assertThat(staged().getRowSet().getColumnsList()).isEmpty();
    assertThat(staged().getRowsList().stream().map(Row::getEstimateMs))
        .startsWith(64L)
        .endsWith(0L);
  }

  @Test
  void aRepeatGetsItsFirstIdThoughTheEarlierSweepIsGone() {
    String first = submit("--key k --product test=a --like s1").out();

    assertThat(submit("--key k --product test=a --like s9").out()).isNotBlank().isEqualTo(first);
    assertThat(
            cluster.received(SubmitSweepRequest.class).stream()
                .map(it -> it.toBuilder().clearCallId().build())
                .distinct())
        .hasSize(1);
    assertThat(submit("--key new --product test=a --like s9").err()).contains("no s9");
  }

  @Test
  void anEstimateFromAProductIsSentAsRowsInItsOrder() {
    submit("--product t=1s,2m --product seed=1,2 --estimate {T}");

    assertThat(staged().getOptions().getEstimateColumn()).isEqualTo("T");
    assertThat(staged().getRowsList().stream().map(row -> String.join(" ", row.getValuesList())))
        .containsExactly("1s 1", "1s 2", "2m 1", "2m 2");
  }

  @Test
  void aBadEstimateIsNamedByItsLineAndAnExportMustBeWhole() throws IOException {
    Path rows = Files.writeString(folder.resolve("rows.csv"), "test,took\na,1s\nb,\nc,90\n");
    Path cut = Files.writeString(folder.resolve("cut.jsonl"), "{\"export\":{}}\n");

    assertThat(submit("--estimate {took} --each " + rows).err()).contains("line 4", "'90'");
    assertThat(submit("--product a=1 --like " + cut).err()).contains("not a whole export");
    assertThat(submit("--product a=1 --dry-run --like " + rows).err())
        .contains("not a whole export");
    assertThat(cluster.received(StageRowsRequest.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --estimate {t}                             | needs the columns
          --array 1-5 --estimate {t}                 | needs the columns
          --like s1                                  | needs --array
          --array 0-5 --like s1                      | from 1 with no gaps
          --product t=1s --estimate 90s              | a column in braces
          --product t=1s --estimate {took}           | names the column 'took'
          --product t=soon --estimate {t}            | is not a duration
          --product t=1s --estimate {t} --like s1    | not both
          --product t=1s --match t                   | needs --like
          --product test=a --like s1 --match tset    | no column 'tset'
          --product t=a --like s1                    | do not have any of the columns t
          --product test=a --like s9                 | no s9
          --product test=a --like some.jsonl         | no file 'some.jsonl'
          """)
  void refuses(String options, String message) {
    Desk.Run run = submit(options);

    assertThat(run.err()).contains(message);
    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(cluster.received(StageRowsRequest.class)).isEmpty();
  }
}
