package squall.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.Struct;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import squall.api.CompleteRequest;
import squall.api.Lease;
import squall.api.LeaseRequest;
import squall.api.LeasesGrpc;
import squall.cli.exports.ExportedJobs;
import squall.cli.select.Selectors;
import squall.cli.testing.Launcher;
import squall.cli.testing.TestCluster;
import squall.client.SquallClient;

/** Asks a real cluster and its exports the same questions. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class FromExportTest {
  private static final List<String> COMMANDS =
      List.of(
          "status",
          "status --json",
          "results",
          "results --format csv",
          "results --format junit",
          "failures",
          "failures --json --field cause.name");

  private static final List<String> FILTERS =
      List.of(
          "",
          "--state failed",
          "--state flaky,skipped",
          "--where state!=waived --where Board=b",
          "--where board!=a --indexes 1-900:7",
          "--where team=red --where name=suite",
          "--where param.state=cold",
          "--where board=z",
          "--where bord=a",
          "--state broken");

  private Path dir;
  private TestCluster cluster;
  private String sweep;
  private String single;
  private Path export;

  @BeforeAll
  void runASweepWithRerunsSkipsAndWaivers(@TempDir Path folder) throws IOException {
    dir = folder;
    cluster = TestCluster.start(dir.resolve("cluster"), "--workers=0", "--server-count=1");
    sweep =
        ok(
            "submit --queue q --name suite --tag team=red --skip-on 77 --product board=a,b,c"
                + " --product state=cold,warm --product seed=1..180 -- run {board}");
    ok("cancel " + sweep + " --indexes 1000-1010");
    run(1_069, i -> i > 720 && i % 9 == 0 ? 1 : i % 50 == 0 ? 2 : i % 31 == 0 ? 77 : 0);
    String rerun = ok("rerun " + sweep + " --indexes 1-900");
    run(count(rerun), i -> i % 4 == 0 ? 3 : i % 5 == 0 ? 77 : 0);
    String changed = ok("rerun " + rerun + " --set board=z");
    run(count(changed), i -> i % 3);
    ok("waive " + sweep + " --indexes 1040-1080 --reason known");
    single = ok("submit --queue q -- alone");
    run(1, _ -> 5);
    export = export(sweep, "sweep.jsonl.gz");
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aSweepsExportAnswersAsTheClusterDoes() {
    assertThat(ok("status " + sweep + " --with-reruns")).contains("flaky", "skipped", "waived");
    assertThat(ok("failures " + sweep)).contains("stands out  board=c");
    for (String filter : FILTERS) {
      assertSame(export, sweep + " " + filter);
      assertSame(export, sweep + " --with-reruns " + filter);
    }
    assertSame(export, sweep + ":729");
    assertSame(export, sweep + ":729 --state succeeded");
    assertThat(from(export, "status").ok()).isEqualTo(ok("status " + sweep));
  }

  @Test
  void soDoTheExportsOfAClusterAQueueAndAJob() {
    for (Path wide : List.of(export("", "all.jsonl"), export("--queue q", "queue.jsonl"))) {
      assertSame(wide, sweep + " --with-reruns");
      assertSame(wide, single);
      assertThat(from(wide, "status --queue q --state failed --json").ok())
          .isEqualTo(ok("status --queue q --state failed --json"));
      assertThat(from(wide, "results --queue q --where board=b").ok().lines())
          .hasSameElementsAs(ok("results --queue q --where board=b").lines().toList());
    }
    assertSame(export(sweep + ":729", "job.jsonl"), sweep + ":729");
  }

  @Test
  void jobsThatHadNotEndedAreCountedAndPointedOut() {
    String held = ok("submit --queue waits --array 1-5 -- true");
    ok("hold " + held + " --indexes 1-2");

    Launcher.Result answer =
        from(export(held + " --allow-unfinished", "held.jsonl"), "status --state held");

    assertThat(answer.ok()).isEqualTo(ok("status " + held + " --state held"));
    assertThat(answer.err()).contains("5 jobs had not ended");
    ok("cancel " + held);
  }

  @Test
  void aQuestionThatTheExportCannotAnswerIsRefused() {
    Path passed = export(sweep + " --state succeeded", "passed.jsonl");
    assertRefused(passed, "results --format junit", "holds only the jobs of");
    assertRefused(passed, "status " + sweep, "holds only the jobs of");
    assertRefused(passed, "status --with-reruns", "holds only the jobs of");
    assertRefused(export, "status --queue q", "holds only the jobs of");
    assertRefused(export, "status " + single, "holds no job or sweep");
    assertRefused(export, "results --follow", "does not change");
    assertSame(export(sweep + " --where board=c", "c.jsonl"), sweep + " --where board=c");
  }

  @Test
  void anIncompleteFileGivesNoAnswerAtAll() throws IOException {
    byte[] packed = Files.readAllBytes(export);
    String text = Files.readString(export(sweep, "plain.jsonl"));
    List<byte[]> files = new ArrayList<>();
    for (int length : List.of(0, 1, packed.length / 2, packed.length - 1)) {
      files.add(Arrays.copyOf(packed, length));
    }
    for (String bad :
        List.of(
            text.substring(0, text.length() / 2),
            text.substring(0, text.length() - 2),
            text.substring(0, text.lastIndexOf("{\"end\"")),
            text.replaceFirst("\\{\"job\".*\n", ""),
            text.replaceFirst("\"exitCode\":0", "\"exitCode\":[]"),
            text + text)) {
      files.add(bad.getBytes(UTF_8));
    }
    for (byte[] bytes : files) {
      Path file = Files.write(dir.resolve("bad.jsonl"), bytes);
      COMMANDS.forEach(command -> assertRefused(file, command, "bad.jsonl is not a whole export"));
    }
    Path later = Files.writeString(dir.resolve("later"), text.replaceFirst(":4,", ":5,"));
    assertRefused(later, "status", "is an export of format 5");
  }

  @Test
  void aSummaryStandsInOnlyForTheJobsThatWereWrittenWithIt() throws IOException {
    for (Path file : List.of(export, export(sweep, "plain.jsonl"), export("", "all.jsonl"))) {
      String id = file.equals(export) ? "" : sweep;
      try (ExportedJobs jobs = ExportedJobs.readForStatus(file, Selectors.of(id))) {
        assertThat(jobs.count(Selectors.of(sweep)).getTotal()).as("jobs that it read").isZero();
      }
      assertThat(from(file, "status --json " + sweep).ok()).isEqualTo(ok("status --json " + sweep));
    }
    String text = Files.readString(export(sweep, "plain.jsonl"));
    Path edited =
        Files.writeString(dir.resolve("edited"), text.replaceFirst("STATE_FAILED", "STATE_QUEUED"));
    assertThat(from(edited, "status").err()).contains("1 job had not ended");

    String held = ok("submit --queue waits --array 1-5 -- true");
    Path early = export(held + " --allow-unfinished", "early.jsonl.gz");
    ok("cancel " + held);
    assertThat(from(early, "status").err()).contains("5 jobs had not ended");
  }

  @Test
  void anExportThatWindowsSavedAgainReadsTheSame() throws IOException {
    String text = Files.readString(export(sweep, "plain.jsonl")).replace("\n", "\r\n");
    for (byte[] bytes : List.of(("\ufeff" + text).getBytes(UTF_8), text.getBytes(UTF_16))) {
      assertThat(from(Files.write(dir.resolve("saved.jsonl"), bytes), "results").ok())
          .isEqualTo(ok("results " + sweep));
    }
  }

  @Test
  void anOlderExportWithNoOutlookStillShowsAMissedDeadline() throws IOException {
    String text =
        Files.readString(export(sweep, "plain.jsonl"))
            .replaceAll(",\"outlook\":\\{[^}]*}", "")
            .replaceAll("\"options\":\\{[^}]*}", "\"options\":{\"deadlineMs\":1000}")
            .replaceAll("\"lastResultMs\":[\"\\d]+", "\"lastResultMs\":43000");

    assertThat(from(Files.writeString(dir.resolve("older.jsonl"), text), "status").ok())
        .contains("missed by 42");
  }

  private void assertSame(Path file, String selection) {
    for (String command : COMMANDS) {
      String line = command + " " + selection;
      Launcher.Result live = cluster.squall(words(line));
      // A cluster's refusal comes after the CSV's header.
      String out = live.exitCode() == ExitCode.OK ? live.out() : "";
      assertThat(from(file, line))
          .as(line)
          .isEqualTo(new Launcher.Result(live.exitCode(), out, live.err()));
    }
  }

  private static void assertRefused(Path file, String command, String message) {
    Launcher.Result result = from(file, command);
    assertThat(result.err()).contains(message);
    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(result.out()).isEmpty();
  }

  private static Launcher.Result from(Path file, String command) {
    return Launcher.run(words(command + " --from " + file));
  }

  private Path export(String selection, String name) {
    ok("export " + selection + " --out " + dir.resolve(name));
    return dir.resolve(name);
  }

  private String ok(String command) {
    return cluster.squall(words(command)).ok();
  }

  private int count(String id) {
    try (SquallClient client = cluster.connect()) {
      return client.sweep(id).getTotal();
    }
  }

  private static String[] words(String command) {
    return Splitter.on(' ').omitEmptyStrings().splitToList(command).toArray(String[]::new);
  }

  /** Ends this many jobs, each with the exit code for its index. */
  private void run(int jobs, ToIntFunction<Integer> exitCode) throws IOException {
    Struct.Builder data = Struct.newBuilder();
    JsonFormat.parser().merge("{\"cause\":{\"name\":\"é\"},\"all\":[1.5,null,true,{}]}", data);
    var ask = LeaseRequest.newBuilder().setWorker("by-hand").setSlots(100).setWaitMs(30_000);
    try (SquallClient client = cluster.connect()) {
      for (int left = jobs; left > 0; ) {
        List<Lease> leases =
            client.call(LeasesGrpc.getAcquireMethod(), ask.build()).getLeasesList();
        assertThat(leases).isNotEmpty();
        left -= leases.size();
        leases.stream()
            .map(
                lease ->
                    CompleteRequest.newBuilder()
                        .setId(lease.getJobId())
                        .setEpoch(lease.getEpoch())
                        .setExitCode(exitCode.applyAsInt(lease.getIndex()))
                        .setOutput("error in \"step\" " + lease.getIndex() + " ✗\n")
                        .setData(data))
            .map(report -> client.callAsync(LeasesGrpc.getCompleteMethod(), report.build()))
            .toList()
            .forEach(SquallClient::await);
      }
    }
  }
}
