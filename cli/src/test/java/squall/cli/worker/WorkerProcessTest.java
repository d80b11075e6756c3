package squall.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_MACHINE_IN_DOUBT;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.cli.testing.TestCluster.eventually;
import static squall.cli.worker.Yard.outcomes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Job;
import squall.cli.testing.Launcher;

class WorkerProcessTest extends OnACluster {
  /** Notes three processes: itself, one that ignores TERM, and one with no parent or session. */
  private static final String FAMILY =
      """
      [ $SQUALL_EPOCH = 1 ] || exit 0
      note='echo $$ >> '$DIR'/pids; exec sleep 600'
      sh -c "trap '' TERM; $note" &
      (env -i setsid /bin/sh -c "$note" &)
      eval "$note"
      """;

  /** Fails if one of those still runs. A zombie has no command line. */
  private static final String ALONE =
      "for pid in $(cat $DIR/pids); do ! grep -qs sleep /proc/$pid/cmdline || exit 1; done";

  @Test
  void aCancelledJobsSlotIsFreedOnlyWhenAllItsDescendantsAreGone() throws Exception {
    yard.worker("w", "--slots", "1", "--grace", "1s");
    String id = startFamily();
    String next = yard.submit(ALONE);
    cluster.squall("cancel", id).ok();
    assertThat(yard.ended(next).getState()).isEqualTo(JOB_STATE_SUCCEEDED);
  }

  @Test
  void aKilledWorkerThatNeverComesBackLeavesNoProcessAndNoFolder() throws Exception {
    Process worker = yard.worker("w");
    startFamily();
    worker.destroyForcibly();

    eventually(() -> yard.lines("pids").stream().noneMatch(WorkerProcessTest::runs));
    eventually(() -> List.of(yard.dir.resolve("work").toFile().list()).isEmpty());
  }

  @Test
  void ifItsWatchdogWasKilledTooTheNextWorkerClearsUpBeforeItsFirstJob() throws Exception {
    Process worker = yard.worker("w");
    yard.awaitMachines(1);
    ProcessHandle watchdog = worker.children().findAny().orElseThrow();
    startFamily();
    watchdog.destroyForcibly();
    worker.destroyForcibly().waitFor();
    assertThat(yard.lines("pids")).allMatch(WorkerProcessTest::runs);

    String next = yard.submit(ALONE);
    yard.worker("w");
    assertThat(yard.ended(next).getState()).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(yard.dir.resolve("work").toFile().list()).hasSize(1);
  }

  @Test
  void aJobKilledMidWriteResumesFromItsLastWholeCheckpoint() throws Exception {
    yard.worker("w");
    String script =
        SAVE
            + "cat $SQUALL_CHECKPOINT 2>&- && exit; save 1; save 2; exec 3>"
            + " $SQUALL_CHECKPOINT.new; echo half >&3; kill -9 $$";
    Job job = yard.ended(yard.submit(script, "--retries", "1"));
    assertThat(job.getResult().getOutput()).isEqualTo("2\n");
  }

  @Test
  void aCheckpointThatTheJobCannotReadEndsInAVisibleFailure() throws Exception {
    yard.worker("w");
    String script =
        SAVE
            + "[ -e $SQUALL_CHECKPOINT ] && { echo cannot parse $(cat $SQUALL_CHECKPOINT); exit 2;"
            + " }; save good; sleep 0.3; save junk; exit 1";
    Job job = yard.ended(yard.submit(script, "--retries", "1"));
    assertThat(job.getState()).isEqualTo(JOB_STATE_FAILED);
    assertThat(job.getResult().getOutput()).isEqualTo("cannot parse junk\n");
  }

  @Test
  void aJobGetsItsFilesSetupAndFinallyButNeverTheToken() throws Exception {
    Path input = Files.writeString(yard.dir.resolve("input.txt"), "shipped\n");
    Process worker = yard.worker("w", "--slots", "2");
    String sweep =
        yard.submit(
            "cat input.txt $SQUALL_SETUP_DIR/image; env",
            "--array",
            "1-4",
            "--file",
            input.toString(),
            "--setup",
            "echo ran >> $DIR/setups; echo fetched > image",
            "--finally",
            "echo \"{\\\"was\\\": \\\"$SQUALL_OUTCOME\\\"}\" > $SQUALL_RESULT");

    for (Job job : yard.endedSweep(sweep)) {
      assertThat(job.getResult().getOutput())
          .startsWith("shipped\nfetched\n")
          .doesNotContain(cluster.file().workerToken());
      assertThat(job.getResult().getData().getFieldsOrThrow("was").getStringValue())
          .isEqualTo("succeeded");
    }
    assertThat(yard.lines("setups")).hasSize(1);
    // A job that is not confined could read this.
    assertThat(Path.of("/proc/" + worker.pid(), "environ"))
        .content()
        .contains("SQUALL_TOKEN=")
        .doesNotContain(cluster.file().workerToken());
  }

  @Test
  void anExpiredTokenNeverDrainsAndTheNoticeAfterItSavesAndHandsBack() throws Exception {
    try (AwsMock aws = new AwsMock()) {
      Process worker = yard.worker("w", "--notice", "aws", "--notice-url", aws.url());
      String script =
          SAVE
              + "cat $SQUALL_CHECKPOINT 2>&- && exit; trap 'save asked' USR1; echo ready; sleep 600"
              + " & wait; wait";
      String id = yard.submit(script, "--checkpoint-signal", "USR1");
      eventually(
          () -> cluster.squall("logs", id).out().contains("ready") && aws.allClears.get() > 0);

      aws.token.incrementAndGet();
      int before = aws.allClears.get();
      eventually(() -> aws.allClears.get() > before + 1);
      assertThat(yard.machines()).singleElement().matches(it -> !it.getStatus().getLeaving());

      aws.reclaiming = true;
      eventually(() -> !worker.isAlive());
      assertThat(worker.exitValue()).isZero();
      assertThat(outcomes(yard.client.job(id))).containsExactly(OUTCOME_RELEASED);
      yard.worker("next");
      assertThat(yard.ended(id).getResult().getOutput()).isEqualTo("asked\n");
    }
  }

  @Test
  void aMachineDrainedAmidGrantsIsSafeToStopOnlyWhenItHoldsNothingAndGetsNothing()
      throws Exception {
    Process drained = yard.worker("drained", "--slots", "8");
    String sweep = yard.submit("sleep 0.0$((SQUALL_INDEX % 10))", "--array", "1-100000");
    eventually(() -> yard.client.sweep(sweep).getSucceeded() > 20);

    cluster.squall("fleet", "drain", "drained").ok();
    eventually(() -> yard.machines().getFirst().getSafeToStop());
    drained.destroyForcibly().waitFor();

    assertThat(yard.client.sweep(sweep).getRunning()).isZero();
    cluster.squall("cancel", sweep).ok();
  }

  @Test
  void aWorkerThatFailsEverythingIsQuarantinedAndItsVictimsPassElsewhere() throws Exception {
    startWorkers("good", "bad");
    String sweep =
        yard.submit(
            "[ $SQUALL_WORKER = bad ] && { echo no libsim; exit 1; }; sleep 0.1",
            "--array",
            "1-100");

    assertThat(yard.endedSweep(sweep))
        .allMatch(job -> job.getState() == JOB_STATE_SUCCEEDED)
        .noneMatch(Job::getFlaky);
    eventually(() -> !quarantined().isEmpty());
    assertThat(quarantined()).containsExactly("bad");
    assertThat(cluster.squall("fleet").ok()).contains("no libsim");
  }

  @Test
  void aSweepThatFailsEverywhereBansNoMachineAndTripsItsLimit() throws Exception {
    startWorkers("one", "two");
    String sweep = yard.submit("exit 1", "--array", "1-5000", "--max-failures", "50");
    eventually(() -> yard.client.sweep(sweep).getCancelled() > 0);

    String good = yard.submit("sleep 0.2; echo $SQUALL_WORKER", "--array", "1-60");
    assertThat(yard.endedSweep(good))
        .map(job -> job.getResult().getOutput())
        .containsOnly("one\n", "two\n");
    assertThat(quarantined()).isEmpty();
  }

  @Test
  void onOneMachineAFailingSweepRunsEachJobAsOftenAsItsRetriesSay() throws Exception {
    startWorkers("one");
    yard.endedSweep(
        yard.submit("echo $SQUALL_INDEX >> $DIR/runs; exit 1", "--array", "1-3", "--retries", "6"));
    assertThat(yard.lines("runs")).hasSize(21);
  }

  @Test
  void aFailingSweepRunsAJobBeyondItsRetriesOnlyForADoubtOnRecord() throws Exception {
    startWorkers("one", "two");
    List<Job> jobs =
        yard.endedSweep(
            yard.submit(
                "echo $SQUALL_INDEX >> $DIR/runs; exit 1", "--array", "1-10", "--retries", "1"));

    assertThat(jobs).hasSize(10);
    for (Job job : jobs) {
      assertThat(outcomes(job))
          .filteredOn(it -> it != OUTCOME_MACHINE_IN_DOUBT)
          .containsExactly(OUTCOME_FAILED, OUTCOME_FAILED);
    }
    assertThat(yard.lines("runs")).hasSize(jobs.stream().mapToInt(Job::getAttemptsCount).sum());
  }

  @Test
  void anIdleWorkerExitsAndOneWithAWrongTokenSaysSo() throws Exception {
    Process idle = yard.worker("idle", "--idle-exit", "1s");
    Process stranger = yard.worker("stranger", "--token", "wrong");
    eventually(() -> !idle.isAlive() && !stranger.isAlive());

    assertThat(idle.exitValue()).isZero();
    assertThat(stranger.exitValue()).isEqualTo(3);
    assertThat(yard.lines("stranger.log").getLast()).contains("refuse", "token");
  }

  @ParameterizedTest
  @CsvSource({
    "--slots 0, from 1 to",
    "--secret ABSENT, no such variable",
    "--secret A=b, only a name",
    "--pass-env SQUALL_TOKEN, never get",
    "--label zone, KEY=VALUE",
    "--memory 5, not a size",
    "--notice-url http://127.0.0.1:1, needs --notice"
  })
  void badOptionsAreRefusedWithTheCause(String options, String cause) {
    Launcher.Result result = Launcher.run(("worker " + options).split(" "));
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.err()).contains(cause);
  }

  private String startFamily() {
    String id = yard.submit(FAMILY);
    eventually(() -> yard.lines("pids").size() == 3);
    return id;
  }

  private void startWorkers(String... names) throws IOException {
    for (String name : names) {
      yard.worker(name, "--slots", "4");
    }
    yard.awaitMachines(names.length);
  }

  private List<String> quarantined() {
    return yard.machines().stream()
        .filter(it -> !it.getStatus().getQuarantine().isEmpty())
        .map(it -> it.getHello().getWorker())
        .toList();
  }

  private static boolean runs(String pid) {
    return Files.exists(Path.of("/proc", pid, "exe"));
  }
}
