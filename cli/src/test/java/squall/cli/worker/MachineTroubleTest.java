package squall.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;
import static squall.cli.testing.TestCluster.eventually;
import static squall.cli.worker.Yard.outcomes;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Job;

/** Real workers on machines in trouble. Each shortage is confined to the worker's own namespace. */
class MachineTroubleTest extends OnACluster {
  private static final String TMPFS = "mount -t tmpfs -o %s none work";

  @Test
  void jobsThatAShutdownReachesBeforeTheirWorkerAreQueuedAgain() throws Exception {
    Process worker = yard.worker("w", "--slots", "8");
    String sweep =
        yard.submit(
            "trap 'exit $((SQUALL_INDEX % 2))' TERM; sleep 600 & echo $$ >> $DIR/pids; wait",
            "--array", "1-8");
    eventually(() -> yard.lines("pids").size() == 8);
    shell("kill -TERM $(sed s/^/-/ pids); sleep 0.3; kill " + worker.pid());
    worker.waitFor();

    assertThat(yard.jobs(sweep)).map(Yard::outcomes).containsOnly(List.of(OUTCOME_RELEASED));
  }

  @Test
  void aFailureStandsThoughItsWorkerLeavesDuringTheFinallyScript() throws Exception {
    Process worker = yard.worker("w");
    String id =
        yard.submit(
            "echo broken; echo '{\"n\": 1}' > $SQUALL_RESULT; exit 1",
            "--finally",
            "echo $SQUALL_OUTCOME > $DIR/told; sleep 600");
    eventually(() -> yard.lines("told").contains("failed"));
    worker.destroy();
    worker.waitFor();

    Job job = yard.client.job(id);
    assertThat(outcomes(job)).containsExactly(OUTCOME_FAILED);
    assertThat(job.getResult().getOutput()).contains("broken", "before the finally script");
    assertThat(job.getResult().getData().getFieldsMap()).containsKey("n");
  }

  /** All must save within the usual save time. */
  @Test
  @Tag("alone")
  void aWorkerWithThousandsOfDaemonsSavesEveryJobWhenItLeaves() throws Exception {
    Process worker = yard.worker("w", "--slots", "200", "--memory", "200G");
    String script =
        SAVE
            + "trap 'save asked' USR1; for i in 1 2 3 4 5 6 7 8; do (sleep 600 &); done;"
            + " echo >> $DIR/ready; sleep 600 & wait; wait";
    String sweep =
        yard.submit(script, "--array", "1-200", "--memory", "1G", "--checkpoint-signal", "USR1");
    eventually(() -> yard.lines("ready").size() == 200);
    worker.destroy();
    worker.waitFor();
    assertThat(yard.jobs(sweep)).allMatch(Job::hasCheckpoint);
  }

  @Test
  void aFreezeDoesNotUseUpAJobsTime() throws Exception {
    Process worker = yard.worker("w");
    String id =
        yard.submit(
            "echo $$ > $DIR/pid; until [ -e $DIR/go ]; do sleep 0.05; done", "--timeout", "3s");
    eventually(() -> !yard.lines("pid").isEmpty());
    shell(
        "both=\"%d $(cat pid)\"; kill -STOP $both; sleep 3.1; kill -CONT $both; sleep 0.1; touch go"
            .formatted(worker.pid()));
    assertThat(yard.ended(id).getState()).isEqualTo(JOB_STATE_SUCCEEDED);
  }

  @Test
  void aWorkerWithFewDescriptorsRunsWhatItCanAndFailsNothing() throws Exception {
    Process worker = yard.worker("w", "--slots", "64");
    yard.ended(yard.submit("true"));
    shell(
        "prlimit --pid %1$d --nofile=$(($(ls /proc/%1$d/fd | wc -l) + 60))"
            .formatted(worker.pid()));
    assertThat(yard.endedSweep(yard.submit("sleep 0.2", "--array", "1-100")))
        .allMatch(job -> job.getState() == JOB_STATE_SUCCEEDED);
    assertThat(yard.lines("w.log")).anyMatch(line -> line.contains("ulimit -n"));
  }

  @Test
  void aJobThatMayRunOnlyOnceWaitsForAMachineThatCanStartIt() throws Exception {
    Process worker = startInNamespace(TMPFS.formatted("nr_inodes=64"));
    yard.awaitMachines(1);
    shell("cd /proc/%d/root%s/work && touch $(seq 64)".formatted(worker.pid(), yard.dir));
    String id = yard.submit("echo >> $DIR/runs", "--at-most-once");
    eventually(
        () ->
            outcomes(yard.client.job(id)).contains(OUTCOME_RELEASED)
                || yard.client.job(id).hasResult());
    yard.worker("sound");

    assertThat(yard.ended(id).getState()).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(yard.lines("runs")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          echo 0 > /proc/sys/user/max_inotify_watches | true
          mount -t tmpfs -o nr_inodes=64 none work    | touch $(seq 64)
          mount -t tmpfs -o size=1m none work         | head -c 1040000 /dev/zero > ballast
          """)
  void jobsWaitForASoundMachineWhileOneIsShortOfSomething(String limit, String filling)
      throws Exception {
    Process worker = startInNamespace(limit);
    yard.awaitMachines(1);
    shell("cd /proc/%d/root%s/work && %s".formatted(worker.pid(), yard.dir, filling));
    String sweep = yard.submit("head -c 100000 /dev/zero > data", "--array", "1-12");
    eventually(
        () -> yard.machines().stream().anyMatch(it -> !it.getStatus().getQuarantine().isEmpty()));
    yard.worker("sound");

    assertThat(yard.endedSweep(sweep))
        .flatMap(Yard::outcomes)
        .containsOnly(OUTCOME_RELEASED, OUTCOME_SUCCEEDED);
  }

  @Test
  void aJobThatFillsTheOnlyDiskFailsAndSaysWhy() throws Exception {
    startInNamespace(TMPFS.formatted("size=4m"));
    Job job = yard.ended(yard.submit("cat /dev/zero > data"));
    assertThat(job.getState()).isEqualTo(JOB_STATE_FAILED);
    assertThat(job.getResult().getOutput()).contains("squall: the disk", "is full");
  }

  @Test
  void unusedSetupFoldersMakeWayForANewOne() throws Exception {
    startInNamespace(TMPFS.formatted("size=10m"));
    for (String version : List.of("v1", "v2")) {
      String id = yard.submit("true", "--setup", "head -c 6000000 /dev/zero > " + version);
      assertThat(outcomes(yard.ended(id))).containsExactly(OUTCOME_SUCCEEDED);
    }
  }

  private Process startInNamespace(String change) throws Exception {
    Files.createDirectory(yard.dir.resolve("work"));
    assumeTrue(shell("unshare -Urm sh -c '" + change + "'") == 0, "It needs user namespaces.");
    String script = "(cd \"$0\" && " + change + ") && exec \"$@\"";
    return yard.workerUnder(
        List.of("unshare", "-Urm", "sh", "-c", script, yard.dir.toString()), "w", "--slots", "4");
  }

  private int shell(String script) throws Exception {
    return new ProcessBuilder("sh", "-c", script).directory(yard.dir.toFile()).start().waitFor();
  }
}
