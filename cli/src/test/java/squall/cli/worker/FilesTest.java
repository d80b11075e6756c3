package squall.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_LOST;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;
import static squall.cli.testing.TestCluster.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.FileSetIdentity;
import squall.api.Input;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.cli.testing.Launcher;
import squall.client.SquallClient;
import squall.client.files.FileSets;
import squall.client.files.InputUpload;

/** Files between users, real workers and the store of `squall up`. */
class FilesTest extends OnACluster {
  private static final String AWAIT = "until [ -e $DIR/go ]; do sleep 0.05; done; ";

  @Test
  void aSourceThatKeepsOnlyDumpsMayHaveNoneButNoOtherMay() throws Exception {
    yard.worker("w", "--slots", "1");
    for (String keeps : List.of("--output-on-failure=dump", "--output=coverage")) {
      String tests = yard.submit("exit 77", "--array=1-1", "--skip-on=77", keeps);
      String report = yard.submit("[ -d runs ]", "--array=1-2", "--input=runs=job:" + tests);

      assertThat(yard.endedSweep(report))
          .map(job -> job.getState() == JobState.JOB_STATE_SUCCEEDED)
          .containsOnly(keeps.contains("dump"));
    }
  }

  @Test
  void aRerunIsTheSameTestIfItsJobGetsTheSameFilesAndModes() throws Exception {
    yard.worker("w", "--slots", "2");
    write("v/a/data", "a");
    write("v/b/data", "b");
    String input = "--input=v=" + yard.dir + "/v/{test}";
    String sweep =
        yard.submit("grep a v/data || ls " + yard.dir + "/later", "--product=test=a,b", input);
    yard.endedSweep(sweep);
    write("later", "");

    for (boolean differs : List.of(true, false)) {
      assertThat(yard.dir.resolve("v/b/data").toFile().setExecutable(differs, false)).isTrue();
      cluster.squall("rerun", sweep, input, "--wait").ok();
      assertThat(cluster.squall("wait", sweep, "--with-reruns").exitCode())
          .isEqualTo(differs ? 1 : 0);
    }
  }

  @Test
  void anOlderClientsUploadIsTheSameTestUnlessItsModesAreSeenToDiffer() throws Exception {
    write("src/test", "true");
    try (SquallClient client = cluster.connect();
        InputUpload upload = client.files().upload()) {
      Input plain = upload.add("src", yard.dir.resolve("src"));
      assertThat(yard.dir.resolve("src/test").toFile().setExecutable(true)).isTrue();
      Input.Builder older = upload.add("src", yard.dir.resolve("src")).toBuilder();
      String olderIdentity =
          FileSetIdentity.of(older.getFilesBuilder().clearSha256WithModes().build());

      assertThat(FileSetIdentity.of(plain.getFiles())).isEqualTo(olderIdentity);
      Input rerun = client.files().asBefore(plain, List.of(older.build()), _ -> true);
      assertThat(FileSetIdentity.of(rerun.getFiles())).isNotEqualTo(olderIdentity);
    }
  }

  @Test
  void theJavaClientRefusesAFaultyScriptUnlessItRepeatsAnOlderSubmission() throws Exception {
    write("src/test.sh", "set -e\r\n");
    assertThat(yard.dir.resolve("src/test.sh").toFile().setExecutable(true)).isTrue();
    try (SquallClient client = cluster.connect();
        InputUpload upload = client.files().upload()) {
      Input input = upload.add("src", yard.dir.resolve("src"));
      var job =
          JobSpec.newBuilder()
              .addCommand("src/test.sh")
              .putRequire("never", "run")
              .addInputs(input);
      List<JobSpec> now = List.of(job.build());
      job.getInputsBuilder(0)
          .getFilesBuilder()
          .setSha256(FileSets.digest(input.getFiles().getFilesList()))
          .clearSha256WithModes();
      List<String> first = client.submit("older", List.of(job.build()));

      assertThatThrownBy(() -> client.submit("new", now)).hasMessageContaining("carriage returns");
      assertThat(client.submit("older", now)).isEqualTo(first);
      job.setInputs(0, upload.add("lib", yard.dir.resolve("src"), "lib/*.csv"));
      assertThatThrownBy(() -> client.submit(job.build())).hasMessageContaining("lib/test.sh has");
      job.setInputs(0, upload.add("bin", yard.dir.resolve("src"), "**.sh"));
      assertThat(client.submit(job.build())).isNotEmpty();
    }
  }

  @Test
  void jobsWithDifferingInputsGetTheirFirstIdsAfterAnUpgrade() throws Exception {
    List<JobSpec> before = new ArrayList<>();
    List<JobSpec> now = new ArrayList<>();
    try (SquallClient client = cluster.connect();
        InputUpload upload = client.files().upload()) {
      for (String name : List.of("a", "b")) {
        write(name, name);
        assertThat(yard.dir.resolve(name).toFile().setExecutable(true)).isTrue();
        Input input = upload.add("fw", yard.dir.resolve(name));
        var job =
            JobSpec.newBuilder().addCommand("true").putRequire("never", "run").addInputs(input);
        now.add(job.build());
        job.getInputsBuilder(0)
            .getFilesBuilder()
            .setSha256(FileSets.digest(input.getFiles().getFilesList()))
            .clearSha256WithModes();
        before.add(job.build());
      }
      List<String> first = client.submit("differing", before);

      assertThat(client.submitAsync("differing", now).join()).isEqualTo(first);
      assertThat(client.submit("newer first", now)).isEqualTo(client.submit("newer first", before));
      assertThatThrownBy(() -> client.submit("differing", now.reversed()))
          .hasMessageContaining("used before");
    }
  }

  @Test
  void aBuildReachesItsTestsAndTheirFilesComeBack() throws Exception {
    yard.worker("w", "--slots", "4");
    write("vectors/good.txt", "pass");
    write("vectors/bad.txt", "fail");
    String build =
        yard.submit(
            "mkdir bin; echo 'seq 30000; cp v cov; touch wave; grep -q pass v' > bin/sim;"
                + " chmod +x bin/sim; for i in $(seq 99); do echo $i > bin/lib$i; done",
            "--output=bin");
    String[] options = {
      "--product=test=good,bad",
      "--key=tests",
      "--input=sim=job:" + build + "/bin/sim",
      "--input=v=" + yard.dir + "/vectors/{test}.txt",
      "--output=cov",
      "--output-on-failure=wave",
      "--keep-log=failed"
    };
    String tests = yard.submit("./sim", options);
    assertThat(yard.submit("./sim", options)).isEqualTo(tests);
    Job bad = yard.endedSweep(tests).getLast();

    cluster.squall("fetch", tests, "--out", yard.dir + "/all").ok();
    assertThat(yard.dir.resolve("all/1").toFile().list()).containsExactly("cov");
    assertThat(yard.dir.resolve("all/2").toFile().list()).containsOnly("cov", "wave");
    assertThat(cluster.squall("logs", bad.getId(), "--full").ok()).hasLineCount(30_000);
    assertThat(cluster.squall("logs", tests + ":1", "--full").err()).contains("as it passed");
    assertThat(cluster.squall("results", build).ok()).contains("\"path\":\"bin/lib99\"");
    assertThat(cluster.squall("export", tests).ok())
        .contains("\"v\":\"" + bad.getResult().getInputDigestsOrThrow("v"));
    Launcher.Result here =
        cluster.squall("reproduce", bad.getId(), "--prepare", "--dir", yard.dir + "/desk");
    assertThat(Path.of(here.ok()).resolveSibling("files/v")).hasContent("fail");
    assertThat(Path.of(here.ok()).resolveSibling("files/sim")).isExecutable();

    String each =
        yard.submit(
            "cat c",
            "--array=1-2",
            "--after-any=" + tests,
            "--input=c=job:" + tests + "/{index}/cov");
    assertThat(yard.endedSweep(each))
        .map(it -> it.getResult().getOutput())
        .containsExactly("pass", "fail");

    Path mended = write("mended.txt", "pass at last");
    String rerun = cluster.squall("rerun", tests, "--input", "v=" + mended, "--wait").ok();
    String merge = yard.submit("find all -type f; cat all/*/cov", "--input=all=job:" + rerun);
    assertThat(yard.ended(merge).getResult().getOutput()).isEqualTo("all/2/cov\npass at last");
  }

  @Test
  void aJobThatTakesOnlyItsPartnersOutputsWaitsForNoOtherJob() throws Exception {
    yard.worker("w", "--slots", "2");
    String tests =
        yard.submit(
            "echo {index} > cov; [ {index} = 1 ] && exit; " + AWAIT + "exit 1",
            "--array=1-2",
            "--output=cov");
    String each = "--after-each=" + tests;
    String own =
        yard.submit("cat c", "--array=1-2", each, "--input=c=job:" + tests + "/{index}/cov");
    String all = yard.submit("ls c", "--array=1-2", each, "--input=c=job:" + tests);

    assertThat(yard.ended(own + ":1").getResult().getOutput()).isEqualTo("1\n");
    write("go", "");
    assertThat(yard.endedSweep(own))
        .map(Job::getState)
        .containsExactly(JobState.JOB_STATE_SUCCEEDED, JobState.JOB_STATE_CANCELLED);
    assertThat(yard.endedSweep(all)).map(Job::getState).containsOnly(JobState.JOB_STATE_CANCELLED);
  }

  @Test
  void ifTheMachineGoesDuringAnOutageAPassRunsAgainAndAFailureStands() throws Exception {
    Process first = yard.worker("first", "--slots", "2");
    String script = "echo $SQUALL_EPOCH | tee out >> $DIR/runs; " + AWAIT;
    String pass = yard.submit(script, "--output=out");
    String failure = yard.submit(script + "exit 3", "--output=out");
    eventually(() -> yard.lines("runs").size() == 2);

    Path store = cluster.dir().resolve("objects");
    Path away = Files.move(store, store.resolveSibling("away"));
    try {
      write("go", "");
      eventually(() -> cluster.squall("logs", pass).out().contains("waiting for the store"));
      eventually(() -> yard.client.job(failure).getProvisionalFailure());
      first.destroyForcibly().waitFor();
    } finally {
      Files.move(away, store);
    }
    yard.worker("second", "--slots", "2");

    assertThat(Yard.outcomes(yard.ended(pass))).containsExactly(OUTCOME_LOST, OUTCOME_SUCCEEDED);
    assertThat(fetched(pass, "out")).hasContent("" + yard.ended(pass).getEpoch());
    assertThat(yard.ended(failure).getResult().getExitCode()).isEqualTo(3);
    assertThat(cluster.squall("status", failure).out()).contains("lacks files");
    assertThat(yard.lines("runs")).hasSize(3);
  }

  @Test
  void afterSecondRunsAResultHasTheFilesOfItsOwnAttempt() throws Exception {
    yard.worker("a", "--slots", "1");
    yard.worker("b", "--slots", "1");
    yard.awaitMachines(2);
    Job job =
        yard.ended(
            yard.submit(
                "echo $SQUALL_EPOCH | tee out; echo >> $DIR/runs; exit 1",
                "--output-on-failure=out"));

    assertThat(job.getState()).isEqualTo(JOB_STATE_FAILED);
    assertThat(yard.lines("runs")).hasSizeGreaterThan(1);
    assertThat(fetched(job.getId(), "out")).hasContent(job.getResult().getOutput());
  }

  @Test
  void aLargeCheckpointOutlastsAReclaim() throws Exception {
    Process first = yard.worker("first");
    String id =
        yard.submit(
            """
            [ -e $SQUALL_CHECKPOINT ] && exec cmp $SQUALL_CHECKPOINT $DIR/state
            trap 'cp $DIR/state new; mv new $SQUALL_CHECKPOINT; exit' USR1
            head -c 20000000 /dev/urandom > $DIR/state; echo >> $DIR/runs; sleep 600 & wait
            """,
            "--checkpoint-signal=USR1");
    eventually(() -> !yard.lines("runs").isEmpty());
    first.destroy();
    first.waitFor();
    assertThat(yard.client.job(id).getCheckpoint().getObject().getBytes()).isEqualTo(20_000_000);

    yard.worker("second");
    assertThat(yard.ended(id).getState()).isEqualTo(JOB_STATE_SUCCEEDED);
  }

  @Test
  void badInputsAndGlobsAreRefusedWithoutACluster() {
    assertThat(dryRun("--input=v=" + yard.dir + "/{index}", "--array=4").err())
        .contains("/4 does not exist");
    assertThat(dryRun("--input=../v=pom.xml").err()).contains("must be a plain path");
    assertThat(dryRun("--input=v=job:").err()).contains("names no job");
    assertThat(dryRun("--output=../x").err()).contains("must lie in the job's folder");
    assertThat(dryRun("--output=[x").err()).contains("is no glob");
    assertThat(dryRun("--input=pom.xml=pom.xml").err()).isEmpty();
  }

  private static Launcher.Result dryRun(String... options) {
    List<String> command = new ArrayList<>(List.of("submit", "--dry-run"));
    command.addAll(List.of(options));
    command.addAll(List.of("--", "cat", "pom.xml"));
    return Launcher.run(command.toArray(String[]::new));
  }

  private Path fetched(String id, String path) {
    cluster.squall("fetch", id, "--out", yard.dir.resolve(id).toString()).ok();
    return yard.dir.resolve(id).resolve(path);
  }

  private Path write(String path, String text) throws IOException {
    Files.createDirectories(yard.dir.resolve(path).resolveSibling(""));
    return Files.writeString(yard.dir.resolve(path), text);
  }
}
