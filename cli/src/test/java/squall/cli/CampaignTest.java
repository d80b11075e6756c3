package squall.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.Release;
import squall.api.Selector;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.cli.select.Selectors;
import squall.cli.testing.Launcher;
import squall.cli.testing.TestCluster;
import squall.client.SquallClient;

/** The user's commands on a real cluster. */
@Timeout(180)
class CampaignTest {
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");

  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = TestCluster.start(dir, "--workers", "1", "--slots", "4");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void firstCampaignRunsAsItsPageSays(@TempDir Path desk) throws IOException, InterruptedException {
    String script =
        SHELL_BLOCK
            .matcher(Files.readString(Path.of("../docs/first-campaign.md")))
            .results()
            .map(block -> block.group(1).replaceAll("(?m)^squall (up|down)$", ""))
            .collect(joining());
    Map<String, String> variables =
        Map.of(
            "SQUALL_CLUSTER", cluster.dir().toString(),
            "TMPDIR", desk.toString(),
            "PATH", Launcher.script().resolveSibling(".") + ":" + System.getenv("PATH"));
    ProcessBuilder shell = new ProcessBuilder("sh", "-ec", script).directory(desk.toFile());
    shell.environment().clear();
    shell.environment().putAll(Launcher.environment(variables));
    Process run = shell.redirectErrorStream(true).start();
    String output = run.inputReader().readAllAsString();

    assertThat(run.waitFor()).as(output).isZero();
    assertThat(output)
        .contains(
            "some failed", "2 jobs, exit code 1", "it fails here too", "really broken", "ship 4.3");
    assertThat(desk.resolve("report.xml")).content().contains("tests=\"2\" failures=\"0\"");
  }

  @Test
  void theJavaClientWaivesAFailureAndWhatComesAfterItRuns() throws InterruptedException {
    String tests =
        cluster
            .squall("submit", "--array=0-2", "--skip-on=2", "--", "sh", "-c", "exit {index}")
            .ok();
    try (SquallClient client = cluster.connect()) {
      client.awaitSweep(tests);
      assertThat(client.waive(Selector.newBuilder().setId(tests).build(), "known")).isEqualTo(1);
    }

    String post = cluster.squall("submit", "--array=1-2", "--after-each", tests, "--", "true").ok();
    cluster.squall("submit", "--wait", "--after", tests, "--after", post, "--", "true").ok();
    assertThat(cluster.squall("status", tests, "--where=state!=skipped").ok())
        .isEqualTo("2 jobs: 1 succeeded, 1 failed (1 waived)");
  }

  @Test
  void logsFollowAJobThroughItsAttemptsAndShowEach() {
    String script =
        "for i in 1 2; do echo try $SQUALL_ATTEMPT.$i; sleep 1; done; [ $SQUALL_ATTEMPT = 2 ]";
    cluster.squall("hold", "--queue=followed").ok();
    String job =
        cluster.squall("submit", "--queue=followed", "--retries=1", "--", "sh", "-c", script).ok();
    var followed = CompletableFuture.supplyAsync(() -> cluster.squall("logs", "-f", job));
    cluster.squall("release", "--queue=followed").ok();

    assertThat(followed.join().ok().lines())
        .containsExactly("try 1.1", "try 1.2", "try 2.1", "try 2.2");
    assertThat(cluster.squall("logs", job, "--attempt=1").ok()).isEqualTo("try 1.1\ntry 1.2");
    assertThat(cluster.squall("logs", job, "-f").ok()).isEqualTo("try 2.1\ntry 2.2");
    assertThat(cluster.squall("logs", job, "--attempt=3").err()).contains("has 2 attempts");
    assertThat(cluster.squall("failures", job, "--state=flaky", "--pattern=try (.)").ok())
        .contains("1 job failed at least once", "exit code 1: 1");
  }

  @Test
  void anUpdateOfEndedJobsSaysThatItIsForTheirReruns() {
    String sweep = cluster.squall("submit", "--array=1-3", "--", "test", "{index}", "=", "1").ok();
    String single = cluster.squall("submit", "--", "true").ok();
    cluster.squall("wait", sweep);
    cluster.squall("wait", single).ok();

    assertThat(cluster.squall("update", sweep, "--state=failed", "--timeout=7m").ok())
        .endsWith(": updated 2 ended jobs for a later rerun");
    assertThat(cluster.squall("update", sweep + ":3", "--timeout=8m").ok())
        .endsWith(": updated 1 ended job for a later rerun");
    assertThat(cluster.squall("update", sweep, "--deadline=1h").ok())
        .endsWith(": updated its deadline");
    assertThat(cluster.squall("update", sweep, "--state=queued", "--timeout=9m").ok())
        .endsWith(": updated 0 jobs");
    assertThat(cluster.squall("update", single, "--timeout=9m").ok()).endsWith(": updated 0 jobs");

    String rerun = cluster.squall("rerun", sweep).ok();
    try (var client = cluster.connect()) {
      assertThat(client.job(rerun + ":2").getSpec().getTimeoutMs()).isEqualTo(7 * 60_000);
      assertThat(client.job(rerun + ":3").getSpec().getTimeoutMs()).isEqualTo(8 * 60_000);
    }
  }

  @Test
  void statusCountsTheJobsWhoseBackgroundWorkWasKilled() {
    String script = "[ $SQUALL_INDEX = 1 ] && exit; sleep 600 &";
    String sweep = cluster.squall("submit", "--array=1-3", "--", "sh", "-c", script).ok();
    cluster.squall("wait", sweep).ok();

    assertThat(cluster.squall("status", sweep).ok())
        .containsPattern("Work killed +2 jobs .*, such as " + sweep + ":[23]");
    assertThat(cluster.squall("results", sweep).ok().lines())
        .map(job -> job.contains("\"killedProcesses\":[\""))
        .containsExactly(false, true, true);
  }

  @Test
  void statusCountsFailedFinallyScriptsAndListFindsTheSweep() {
    String script = "--finally=[ $SQUALL_INDEX = 1 ]";
    String sweep =
        cluster.squall("submit", "--array=1-3", "--name=Uploads", script, "--", "true").ok();
    cluster.squall("wait", sweep).ok();

    assertThat(cluster.squall("status", sweep).ok())
        .containsPattern("Finally failed +2 jobs, such as " + sweep + ":[23]");
    assertThat(
            cluster
                .squall("results", sweep)
                .ok()
                .lines()
                .map(job -> job.contains("\"finallyFailed\":true")))
        .containsExactly(false, true, true);
    assertThat(cluster.squall("list", "--search=upload").ok().lines()).hasSize(2);
    assertThat(cluster.squall("list", "--late").err()).contains("No sweep matches");
    assertThat(cluster.squall("fleet").ok()).contains("versions: " + Release.VERSION + " on 1");

    String rerun = cluster.squall("rerun", sweep, "--state=finally_failed", "--wait").ok();
    assertThat(cluster.squall("list", rerun).ok())
        .contains(rerun + ":2", rerun + ":3")
        .doesNotContain(rerun + ":1");
  }

  @Test
  void aPassOnOtherFirmwareDoesNotClearAFailure() {
    String first =
        cluster
            .squall("submit --product fw=0 --product need=0..1 -- test {need} -le {fw}".split(" "))
            .ok();
    cluster.squall("wait", first);
    String second = cluster.squall("rerun", first, "--set", "fw=1", "--wait").ok();

    Launcher.Result all = cluster.squall("wait", first, "--with-reruns");
    assertThat(all.out()).isEqualTo(first + ": 3 jobs: 2 succeeded, 1 failed\n");
    assertThat(all.err()).contains("squall failures " + first + " --with-reruns");
    assertThat(all.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(cluster.squall("wait", first, "--with-reruns", "--where=fw=0").exitCode())
        .isEqualTo(ExitCode.FAILED);
    assertThat(cluster.squall("results", first, "--with-reruns", "--format=junit").ok())
        .contains("tests=\"3\" failures=\"1\"");
    assertThat(
            cluster.squall("results", first, "--with-reruns", "--format=csv").ok().lines().skip(1))
        .map(row -> row.substring(0, row.indexOf(',')))
        .containsExactly(first + ":1", first + ":2", second + ":2");
  }

  @Test
  void variablesTakeTheirRowsValues() {
    String sweep =
        cluster
            .squall("submit --product fw=a,b --env FW={fw}{index} --wait -- printenv FW".split(" "))
            .ok();

    assertThat(cluster.squall("logs", sweep + ":2").ok()).isEqualTo("b2");
  }

  @Test
  void aSecondRerunOfTheSameSweepWarnsThatItOverridesTheFirst() {
    String sweep = cluster.squall("submit --array 1-2 -- false".split(" ")).ok();
    cluster.squall("wait", sweep);

    Launcher.Result first = cluster.squall("rerun", sweep);
    Launcher.Result second = cluster.squall("rerun", sweep);

    assertThat(first.err()).doesNotContain("rerun before");
    assertThat(second.err()).contains(sweep + " was rerun before, as " + first.ok());
  }

  @Test
  void jobsThatWereSubmittedTogetherAreDeletedOnlyWhenAllAreNamed() {
    JobSpec job = JobSpec.newBuilder().addCommand("true").build();
    SubmitRequest pair = SubmitRequest.newBuilder().addJobs(job).addJobs(job).build();
    try (SquallClient client = cluster.connect()) {
      List<String> ids = client.call(JobsGrpc.getSubmitMethod(), pair).getIdsList();
      ids.forEach(id -> cluster.squall("wait", id).ok());

      assertThat(cluster.squall("delete", ids.get(0)).err()).contains("Name them all");
      assertThat(cluster.squall("delete", ids.get(1), ids.get(0)).ok()).endsWith("deleted 2 jobs");
    }
  }

  @Test
  void aRerunThatSkipsAFailedTestDoesNotPass(@TempDir Path lab) throws IOException {
    Path code = Files.writeString(lab.resolve("code"), "1");
    String sweep =
        cluster
            .squall(
                "submit",
                "--queue=skips",
                "--product=fw=a",
                "--skip-on=77",
                "--env=FW={fw}",
                "--",
                "sh",
                "-c",
                "exit $(cat " + code + ")")
            .ok();
    assertThat(cluster.squall("wait", sweep).exitCode()).isOne();
    Files.writeString(code, "77");

    var skipped = cluster.squall("rerun", sweep, "--wait");
    assertThat(skipped.exitCode()).isOne();
    assertThat(skipped.err()).contains("It skipped a test that has not passed");
    String rerun = skipped.out().strip();
    assertThat(cluster.squall("wait", rerun).exitCode()).isOne();
    assertThat(cluster.squall("wait", rerun, "--with-reruns").exitCode()).isOne();
    assertThat(cluster.squall("wait", rerun, "--where=fw=a").exitCode()).isOne();
    String other = cluster.squall("rerun", sweep, "--set=fw=b", "--wait").ok();
    cluster.squall("waive", sweep, "--reason=known").ok();
    cluster.squall("rerun", sweep, "--wait").ok();
    cluster.squall("wait", rerun).ok();
    cluster.squall("delete", sweep).ok();
    cluster.squall("rerun", other, "--state=succeeded", "--wait").ok();
  }

  @Test
  void aKeyCoversTheCommandsThatAScriptIgnores(@TempDir Path desk) throws IOException {
    Path script = Files.writeString(desk.resolve("job"), "#!/bin/sh\nmodule load fw\ntrue\n");
    String submit = "submit --key=ignores --export=NONE --sbatch=" + script;
    String first = cluster.squall((submit + " --sbatch-ignore=module,qos").split(" ")).ok();

    assertThat(cluster.squall((submit + " --sbatch-ignore=qos,module").split(" ")).ok())
        .isEqualTo(first);
    assertThat(cluster.squall(submit.split(" ")).err()).contains("used before");
    cluster.squall("wait", first).ok();
  }

  @Test
  void inheritedVariablesAreInNoKeysDigestAndNoExport(@TempDir Path desk) throws IOException {
    Path script = Files.writeString(desk.resolve("job"), "#!/bin/sh\necho $FW\n");
    String[] words = {"submit", "--cluster=" + cluster.dir(), "--key=path", "--sbatch=" + script};
    String first =
        new Desk(Map.of("SBATCH_EXPORT", "ALL", "FW", "new", "KEY", "k3y"))
            .run(words)
            .out()
            .strip();

    assertThat(new Desk(Map.of("SBATCH_EXPORT", "ALL", "PATH", "/a")).run(words).out().strip())
        .isEqualTo(first);
    assertThat(new Desk(Map.of()).run(words).out().strip()).isEqualTo(first);
    assertThat(new Desk(Map.of("SBATCH_EXPORT", "NONE")).run(words).err()).contains("used before");
    assertThat(new Desk(Map.of("SBATCH_EXPORT", "FW=old")).run(words).err())
        .contains("used before");
    cluster.squall("wait", first).ok();
    assertThat(cluster.squall("logs", first).ok()).isEqualTo("new");
    cluster.squall("export", first, "--out=" + desk.resolve("all.jsonl")).ok();
    assertThat(desk.resolve("all.jsonl"))
        .content()
        .containsPattern("\\{\"path\":\".slurm/submitter.sh\"(?![^}]*\"data\":\"\\w)")
        .doesNotContain("k3y");
  }

  @Test
  void aRepeatOfATableOrARerunGetsItsFirstIdThoughItWouldNowBeRefused(@TempDir Path desk)
      throws IOException {
    Path list = Files.writeString(desk.resolve("list"), "test\nboot\n");
    String submit = "submit --queue=repeats --each=" + list;
    String sweep = cluster.squall((submit + " --key=list --header true").split(" ")).ok();

    assertThat(cluster.squall((submit + " --key=list true").split(" ")).ok()).isEqualTo(sweep);
    assertThat(cluster.squall((submit + " --key=other true").split(" ")).err())
        .contains("--header");

    Path text = Files.writeString(desk.resolve("t.sh"), "true\n");
    sweep = cluster.squall("submit", "--array=1", "--input=t=" + text, "--wait", "true").ok();
    Files.writeString(text, "true\r\n");
    String rerun = "rerun %s --state=succeeded --input=t=%s".formatted(sweep, text);
    String first = cluster.squall((rerun + " --key=r --input-as-is=t").split(" ")).ok();

    assertThat(cluster.squall((rerun + " --key=r").split(" ")).ok()).isEqualTo(first);
    assertThat(cluster.squall((rerun + " --key=other").split(" ")).err()).contains("CRLF");
  }

  @Test
  void aRepeatGetsItsFirstIdThoughItWouldNowBeRefused(@TempDir Path desk) throws IOException {
    String input = "--input=t.sh=" + Files.writeString(desk.resolve("t.sh"), "true\r\n");
    String start = "submit --queue=repeats " + input;
    String first =
        cluster.squall((start + " --key=crlf --input-as-is=t.sh sh t.sh").split(" ")).ok();

    assertThat(cluster.squall((start + " --key=crlf sh t.sh").split(" ")).ok()).isEqualTo(first);
    assertThat(cluster.squall((start + " --key=crlf bash t.sh").split(" ")).err()).contains(first);
    assertThat(cluster.squall((start + " --key=new sh t.sh").split(" ")).err()).contains("CRLF");
  }

  @Test
  void deletingByAnExportTakesJustWhatItHolds(@TempDir Path desk) throws IOException {
    String sweep = cluster.squall("submit --queue old --array 1-2 -- true".split(" ")).ok();
    String job = cluster.squall("submit --queue old -- true".split(" ")).ok();
    cluster.squall("wait", "--queue", "old").ok();
    cluster.squall("rerun", sweep, "--state", "succeeded", "--wait").ok();
    Path whole = desk.resolve("whole.jsonl");
    Path part = desk.resolve("part.jsonl");
    cluster.squall("export", "--queue", "old", "--out=" + whole).ok();
    cluster.squall("export", sweep, "--indexes", "1", "--out=" + part).ok();
    String foreign = Files.readString(whole).replace("\"cluster\":\"", "\"cluster\":\"x");
    Path other = Files.writeString(desk.resolve("other.jsonl"), foreign);
    cluster.squall("submit --queue old --array 1-3 --wait -- true".split(" ")).ok();

    assertThat(cluster.squall("delete", "--queue", "old").err()).contains("--from FILE");
    assertThat(cluster.squall("delete", "--from=" + part).err()).contains("lacks results");
    assertThat(cluster.squall("delete", "--from=" + other).err()).contains("another cluster");
    assertThat(cluster.squall("delete", job, "--from=" + whole).err()).contains("takes no ID");
    assertThat(cluster.squall("delete", "--from=" + whole).ok()).endsWith("deleted 5 jobs");
    assertThat(cluster.squall("delete", "--from=" + whole).ok()).endsWith("deleted 0 jobs");
    assertThat(cluster.squall("delete", "--queue=old", "--older-than=1h").ok()).endsWith(" 0 jobs");
    assertThat(cluster.squall("delete", "--queue=old", "--older-than=0s").ok()).endsWith(" 3 jobs");
  }

  @Test
  void anExportFromBeforeAWaiverOrARerunDeletesNothing(@TempDir Path desk) {
    String sweep = cluster.squall("submit --array 1-2 -- false".split(" ")).ok();
    String job = cluster.squall("submit -- false".split(" ")).ok();
    cluster.squall("wait", sweep, job);

    for (String change :
        List.of(
            "rerun --wait " + sweep,
            "waive --reason=known " + sweep,
            "waive --reason=known " + job)) {
      String id = change.substring(change.lastIndexOf(' ') + 1);
      cluster.squall("export", id, "--out=" + desk.resolve(id)).ok();
      cluster.squall(change.split(" "));
      assertThat(cluster.squall("delete", "--from=" + desk.resolve(id)).err()).contains("was kept");
    }
    for (String id : List.of(sweep, job)) {
      cluster.squall("export", id, "--out=" + desk.resolve(id)).ok();
      assertThat(cluster.squall("delete", "--from=" + desk.resolve(id)).ok())
          .endsWith(id.equals(job) ? "deleted 1 job" : "deleted 4 jobs");
    }
  }

  /** Its command knew nothing of aborts, of touched results, or of what a cancel had left. */
  @Test
  void anExportByTheCommandOfTheLastReleaseDeletesNothing(@TempDir Path desk) throws IOException {
    String job = cluster.squall("submit --wait -- true".split(" ")).ok();
    Path file = desk.resolve("record.jsonl");
    cluster.squall("export", job, "--out=" + file).ok();
    Files.writeString(file, Files.readString(file).replaceAll("apiLevel\":\\d+", "apiLevel\":2"));

    assertThat(cluster.squall("delete", "--from=" + file).err()).contains("older command");
    assertThat(cluster.squall("status", job).ok()).contains("succeeded");
  }

  @Test
  void anOlderCommandsExportHidesNoFailureAndDeletesNothing(@TempDir Path desk) throws IOException {
    String script =
        "[ $SQUALL_ATTEMPT = 2 ] && sleep 300; [ ! -e '%s' ]".formatted(desk.resolve("broken"));
    String sweep =
        cluster
            .squall("submit", "--array=1-1", "--retries=1", "--wait", "--", "sh", "-c", script)
            .ok();
    Files.createFile(desk.resolve("broken"));
    String rerun = cluster.squall("rerun", sweep, "--state=succeeded").ok();
    try (SquallClient client = cluster.connect()) {
      TestCluster.eventually(() -> client.job(rerun + ":1").getAttemptsCount() == 2);
    }
    cluster.squall("cancel", rerun).ok();
    String whole = cluster.squall("export", sweep).ok();
    Path file = desk.resolve("record.jsonl");
    String[] gate = {"results", "--with-reruns", "--json", "--from=" + file};

    Files.writeString(
        file, whole.replaceAll(",\"(apiLevel\":\\d+|failureBeforeCancel\":\\{.*?})", ""));
    assertThat(cluster.squall(gate).err()).contains("older command", rerun);
    assertThat(cluster.squall("delete", "--from=" + file).err()).contains("older command");
    cluster.squall("results", rerun, "--from=" + file).ok();

    Files.writeString(file, whole);
    assertThat(cluster.squall(gate).ok()).contains("failureBeforeCancel");
    assertThat(cluster.squall("delete", "--from=" + file).ok()).endsWith("deleted 2 jobs");
  }

  @Test
  void aKeyedSbatchOfAnotherReleaseGetsItsFirstId(@TempDir Path desk) throws IOException {
    Path script =
        Files.writeString(
            desk.resolve("s.sbatch"), "#!/bin/sh\n#SBATCH --array=1-2 --export=NONE\ntrue\n");
    String sbatch = "--sbatch=" + script;
    String model = cluster.squall("submit", sbatch).ok();
    String first;
    try (SquallClient client = cluster.connect()) {
      var older = SubmitSweepRequest.newBuilder().setKey("older").setIndexes("1-2");
      older.setFiles(client.call(JobsGrpc.getGetFilesMethod(), Selectors.job(model + ":1")));
      older.getFilesBuilder().getFilesBuilder(0).clearData();
      JobSpec.Builder job = client.sweep(model).getJob().toBuilder().clearFilesDigest();
      job.removeEnv("SLURM_TASKS_PER_NODE")
          .putEnv("SLURM_SUBMIT_HOST", "another-desk")
          .setCommand(2, job.getCommand(2).replace("run end", "run"));
      first = client.submitSweep(older.setJob(job).build());
    }

    assertThat(cluster.squall("submit", "--key=older", sbatch).ok()).isEqualTo(first);
    for (String other :
        List.of("--retries=1", "--env=SLURM_TASKS_PER_NODE=1", "--env=SLURM_PROCID=7", "word")) {
      assertThat(cluster.squall("submit", "--key=older", sbatch, other).err())
          .contains("used before, for " + first);
    }
    Files.writeString(script, Files.readString(script) + "false\n");
    assertThat(cluster.squall("submit", "--key=older", sbatch).exitCode()).isEqualTo(2);
  }

  @Test
  void anEmptyFolderReachesTheJobAndItsReproduction(@TempDir Path desk) throws IOException {
    Files.createDirectories(desk.resolve("kit/out/logs"));
    String kit = "--file=" + desk.resolve("kit");
    String job = cluster.squall("submit", kit, "--", "touch", "kit/out/logs/a").ok();

    assertThat(cluster.squall("wait", job).exitCode()).isZero();
    assertThat(cluster.squall("reproduce", job, "--dir=" + desk.resolve("r")).exitCode()).isZero();
    try (var client = cluster.connect()) {
      var shipped = client.call(JobsGrpc.getGetFilesMethod(), Selectors.job(job));
      assertThat(shipped.getFilesList()).as("what a worker of 0.3.0 writes as files").isEmpty();
    }
  }

  @Test
  void followingAndWaitingOutliveAServerAndMissNothing() throws Exception {
    String sweep = cluster.squall("submit", "--array", "1-200", "--", "sleep", "0.05").ok();
    cluster.squall("cancel", sweep + ":101-150").ok();
    var following = new FutureTask<>(() -> cluster.squall("results", sweep, "--follow"));
    var waiting = new FutureTask<>(() -> cluster.squall("wait", sweep, "--indexes", "1-100"));
    Thread.ofPlatform().start(following);
    Thread.ofPlatform().start(waiting);
    cluster.kill(cluster.server(0));

    assertThat(waiting.get().ok()).endsWith("100 jobs: 100 succeeded");
    assertThat(following.get().ok().lines())
        .map(job -> job.substring(0, job.indexOf(',')))
        .hasSize(200)
        .doesNotHaveDuplicates();
  }
}
