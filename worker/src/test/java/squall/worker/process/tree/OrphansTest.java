package squall.worker.process.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_CANCELLED;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.worker.process.Bench;

class OrphansTest extends Bench {
  /** One ignores TERM, one leaves the group, and one sheds its parent, session and environment. */
  private static final String FAMILY =
      """
      note='echo $$ >> '$DIR'/pids; exec sleep 600'
      sh -c "trap '' TERM; $note" &
      setsid sh -c "$note" &
      (env -i setsid /bin/sh -c "trap '' TERM; $note" </dev/null >/dev/null 2>&1 &)
      until [ "$(cat $DIR/pids | wc -l)" = 3 ]; do sleep 0.02; done
      echo ready
      """;

  @Test
  void nothingOfAStoppedJobIsLeftWhenItsEndIsReported() throws Exception {
    Job job = start(script(FAMILY + "wait")).saying("ready");
    job.run.stop(OUTCOME_CANCELLED);
    job.end();
    assertThat(family()).hasSize(3).noneMatch(Files::exists);
  }

  @Test
  void whatAJobLeavesRunningIsStoppedWithoutChangingItsVerdict() throws Exception {
    assertThat(run(script(FAMILY)).succeeded()).isTrue();
    assertThat(family()).hasSize(3).noneMatch(Files::exists);
  }

  @Test
  void aNeighboursDaemonsAreLeftAlone() throws Exception {
    start(script(FAMILY + "wait")).saying("ready");
    run(script("(setsid sleep 600 &)"));
    assertThat(family()).hasSize(3).allMatch(Files::exists);
  }

  @Test
  void aJobThatKeepsForkingCannotOutrunItsEnd() throws Exception {
    String hop = "trap '' TERM; echo $$ > $DIR/last; sleep 0.01; setsid sh $DIR/hop &";
    Files.writeString(dir.resolve("hop"), hop);
    run(script("sh $DIR/hop"));
    Files.delete(dir.resolve("last"));

    run(script("sleep 0.3"));
    assertThat(dir.resolve("last")).doesNotExist();
  }

  @Test
  void aJobGetsTimeToTidyUpAfterTerm() throws Exception {
    Job job =
        start(script("trap 'sleep 0.1; echo tidy; exit' TERM; sleep 600 & echo ready; wait"))
            .saying("ready");
    job.run.stop(OUTCOME_CANCELLED);
    assertThat(job.end().output()).endsWith("tidy\n");
  }

  @Test
  void withNoGraceOnlyAContainersClientGetsTerm() throws Exception {
    String text =
        """
        cp /bin/sh docker
        trap 'echo tidy' TERM EXIT
        ./docker -c 'trap "echo passed on; exit" TERM; sleep 600 & echo ready; while :; do :; done'
        echo saw its end
        """;
    Job job = start(script(text)).saying("ready");
    job.run.withholdGrace();
    job.run.stop(OUTCOME_CANCELLED);
    assertThat(job.end().output()).isEqualTo("ready\npassed on\n");
  }

  @Test
  void closingTheRunnerLeavesNoProcessAndNoFolder() throws Exception {
    start(script(FAMILY + "wait")).saying("ready");
    close();
    assertThat(dir.resolve("work")).isEmptyDirectory();
    for (Path process : family()) {
      eventually(
          () -> !Files.exists(process.resolve("cwd")) && !Files.exists(process.resolve("exe")));
    }
  }

  private List<Path> family() throws Exception {
    return read("pids").lines().map(pid -> Path.of("/proc", pid)).toList();
  }
}
