package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.cli.FakeCluster.job;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.File;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Limits;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;

class SubmitTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Desk desk = cluster.desk();

  SubmitTest() throws IOException {}

  private SubmitRequest sent() {
    return cluster.received(SubmitRequest.class).getLast();
  }

  @Test
  void printsOnlyTheIdAndLeavesTheCommandsOwnArgumentsAlone() {
    Desk.Run run =
        desk.run("submit", "--memory", "1.5G", "--env", "A=b=c", "ls", "--wait", "@x", "${HOME}");
    assertThat(run).isEqualTo(new Desk.Run(0, "j1-0\n", ""));
    JobSpec job = sent().getJobs(0);
    assertThat(job.getCommandList()).containsExactly("ls", "--wait", "@x", "${HOME}");
    assertThat(job.getMemoryMib()).isEqualTo(1536);
    assertThat(job.getEnvMap()).isEqualTo(Map.of("A", "b=c"));
    assertThat(sent().getKey()).isNotEmpty();
  }

  @Test
  void jobsWhoseIdCannotBePrintedAreNotCalledBadInput() throws IOException {
    try (var full = new FileOutputStream("/dev/full")) {
      Desk.Run run = desk.runInto(new BufferedOutputStream(full), "submit", "--", "true");

      assertThat(run.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
      assertThat(run.err()).contains("j1-0 was submitted", "--key " + sent().getKey());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --timeout 30 -- true                | is not a duration
          --memory 2 -- true                  | Give a unit
          --retries -1 -- true                | whole number from 0
          --array 5-1 -- true                 | ends before it starts
          --array 1-2 --product a=1 -- true   | only one of
          --max-failures 3 -- true            | need --array
          --env NOT_SET -- true               | KEY=VALUE
          --tag a=1 --tag a=2 -- true         | two values
          --secret KEY=hunter2 -- true        | only a name
          --file no-such-file -- true         | does not exist
          --array 1-2 --deadline 25:00 -- true | not a deadline
          --array 1-3,000,000 -- true         | does not mark thousands
          --array 1-500,250 -- true           | does not mark thousands
          --array 1-1,500 -- true             | does not mark thousands
          --product n=1..2,000 -- true        | does not mark thousands
          --product x=-2..2 -- true           | looks like a range
          --product x=1..10:2 -- true         | looks like a range
          --product x=a,0.1..0.5 -- true      | looks like a range
          --product x={1..9..2} -- true       | looks like a range
          --product x=a..f -- true            | looks like a range
          --product x=1-100 -- true           | looks like a range
          --array 1-2 -- sim {INDEX}          | Write {index}
          --product test=a -- sim ${test}     | SQUALL_PARAM_TEST
          --file= -- true                     | variable unset
          --cwd= -- true                      | variable unset
          --array 1-2                         | No command
          --product fw=1 --tag fw={fw} -- true | not replaced in a tag
          --array 1-2 --name n{index} -- true | not replaced in the job's name
          --product fw=1 --setup get{fw} -- true | SQUALL_PARAM_FW
          """)
  void badInputIsNamedAndSendsNothing(String arguments, String cause) {
    Desk.Run run = desk.run(("submit " + arguments).split(" "));
    assertThat(run.err()).contains(cause);
    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(cluster.received(Object.class)).isEmpty();
  }

  @Test
  void unknownOutcomeNamesTheKeyThatMakesARepeatSafe() {
    cluster.failNextCalls(Integer.MAX_VALUE);
    Desk.Run run = cluster.deskThatRetriesFor("5s").run("submit", "--", "true");
    assertThat(run.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(run.err()).contains("--key " + sent().getKey());
    assertThat(cluster.received(SubmitRequest.class)).hasSizeGreaterThan(1).containsOnly(sent());
  }

  @Test
  void waitingKeepsStdoutForTheIdAndExitsWithTheVerdict() {
    cluster.findNoReruns();
    cluster.addSweep("s1", "", job(1, JobState.JOB_STATE_FAILED));
    Desk.Run run = desk.run("submit", "--array", "1", "--wait", "--", "false");
    assertThat(run.out()).isEqualTo("s1\n");
    assertThat(run.exitCode()).isEqualTo(ExitCode.FAILED);
  }

  @Test
  void withJsonTheIdAndADryRunAreObjects() {
    assertThat(desk.run("submit", "--json", "--", "true").out()).isEqualTo("{\"id\":\"j1-0\"}\n");
    assertThat(desk.run("submit --json --dry-run --product fw=4.10 -- x {FW}".split(" ")).out())
        .isEqualTo(
            """
            {"total":1,"first":[{"index":1,"command":["x","4.10"],"params":{"fw":"4.10"}}]}
            """);
  }

  @Test
  void timeoutColumnIsSentAsTheTableSpellsIt() {
    desk.run("submit --product limit=1s --timeout {Limit} -- true".split(" "));

    assertThat(cluster.received(SubmitSweepRequest.class).getLast().getJob().getTimeoutColumn())
        .isEqualTo("limit");
  }

  @Test
  void dryRunShowsTheFirstJobsOfAProductWithoutACluster() {
    String line =
        "submit --dry-run --product fw=4.1,4.2 --product seed=08..99 -- x {fw}/{seed} {sed}";
    Desk.Run run = new Desk(Map.of("HOME", "/nonexistent")).run(line.split(" "));
    assertThat(run.out()).contains("184 jobs", "x 4.1/08 '{sed}'", "x 4.1/09", "and 174 more");
    assertThat(run.err()).contains("{sed} is left as it is");
  }

  @Test
  void shipsAFolderWithItsModesAndRefusesTooMuch(@TempDir Path dir) throws IOException {
    Path tools = Files.createDirectory(dir.resolve("tools"));
    assertThat(Files.writeString(tools.resolve("run.sh"), "true").toFile().setExecutable(true))
        .isTrue();
    desk.run("submit", "--file", tools.toString(), "--", "tools/run.sh");
    File shipped = sent().getFiles().getFiles(0);
    assertThat(shipped.getPath()).isEqualTo("tools/run.sh");
    assertThat(shipped.getExecutable()).isTrue();

    Files.write(tools.resolve("image"), new byte[Limits.FILES_BYTES]);
    assertThat(desk.run("submit", "--file", tools.toString(), "--", "true").err())
        .contains("limit of 1.0 MiB");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1-3,100,250", "098,099,100,101", "1-500, 250", "1-10,1000"})
  void aListOfIndexesIsNotTakenForThousands(String list) {
    assertThat(desk.run("submit", "--array", list, "--", "true").exitCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10m, 2 of 4 rows", "{limit}, 1 of 4 rows", "40m, ''"})
  void estimatesOverTheTimeoutGetAWarning(String timeout, String rows, @TempDir Path dir)
      throws IOException {
    Path table = dir.resolve("rows.csv");
    Files.writeString(table, "test,took,limit\na,1m,2m\nb,40m,30m\nc,40m,\nd,,1s\n");
    String line =
        "submit --dry-run --each %s --estimate {took} --timeout %s -- run {test}"
            .formatted(table, timeout);

    String said = desk.run(line.split(" ")).err();

    if (rows.isEmpty()) {
      assertThat(said).isEmpty();
    } else {
      assertThat(said).contains(rows + " will probably time out", "Row 2 is estimated at 40m");
    }
  }

  @Test
  void anArrayWarnsOfANameThatItLeaves() {
    assertThat(desk.run("submit --array 1-2 -- sim {seed}".split(" ")).err())
        .contains("{seed} is left as it is");
  }

  @Test
  void aPathThatLeadsOutOfALinkNamesWhatItDoesToTheSystem(@TempDir Path dir) throws IOException {
    Path bin = Files.createDirectories(dir.resolve("build/bin"));
    Files.writeString(bin.resolveSibling("config"), "the build's");
    Files.writeString(dir.resolve("config"), "another");
    Path latest = Files.createSymbolicLink(dir.resolve("latest"), bin);

    desk.run("submit", "--file", latest + "/../config", "--", "true");
    assertThat(sent().getFiles().getFiles(0).getPath()).isEqualTo("config");
    assertThat(sent().getFiles().getFiles(0).getData().toStringUtf8()).isEqualTo("the build's");
    desk.run("submit", "--cwd", latest + "/..", "--", "true");
    assertThat(sent().getJobs(0).getCwd()).endsWith("/build");
  }

  @Test
  void aFolderWithABrokenLinkIsRefused(@TempDir Path dir) throws IOException {
    Files.writeString(dir.resolve("boot.t"), "");
    Files.createSymbolicLink(dir.resolve("usb.t"), Path.of("moved"));

    assertThat(desk.run("submit", "--file", dir.toString(), "--", "true").err())
        .contains("usb.t is a broken link");
    assertThat(cluster.received(Object.class)).isEmpty();
  }

  @Test
  void warnsOfALocalFileThatTheJobWillNotHave() {
    assertThat(desk.run("submit", "--", "sh", "-c", "cat ./pom.xml").err())
        .contains("--file pom.xml");
    assertThat(desk.run("submit", "--file", "pom.xml", "--", "cat", "./pom.xml").err()).isEmpty();
  }

  @Test
  void valuesThatOnlyResembleRangesAreKept() {
    for (String values : List.of("v1.0..v1.1", "../a", "2027-01", "1-2,1-3", "-2,-1")) {
      Desk.Run run = desk.run("submit", "--dry-run", "--product", "x=" + values, "--", "t", "{x}");
      assertThat(run.out()).contains(values.substring(values.indexOf(',') + 1));
    }
  }
}
