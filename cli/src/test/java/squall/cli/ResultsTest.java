package squall.cli;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.cli.FakeCluster.job;

import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;
import squall.api.Attempt;
import squall.api.CheckpointInfo;
import squall.api.FollowRequest;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.ListJobsRequest;
import squall.api.Result;
import squall.api.Waiver;
import squall.cli.testing.Launcher;

/** Whatever a job printed stays text, in every format. */
@Timeout(60)
class ResultsTest {
  private static final String NASTY = "=SUM(A1)\033[31m<b>\"]]>\0\033]0;title\007\uffff é\r\n";

  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Desk desk = cluster.desk();

  private final Job.Builder nasty =
      job(1, JOB_STATE_FAILED)
          .putParams("state", "@cmd")
          .putParams("offset", "-5")
          .setSpec(JobSpec.newBuilder().setFilesDigest("d1"))
          .addAttempts(Attempt.newBuilder().setStartedMs(1L << 41).setEndedMs((1L << 41) + 1500))
          .setResult(
              Result.newBuilder()
                  .setExitCode(-1)
                  .setOutput(NASTY)
                  .setData(
                      Struct.newBuilder()
                          .putFields("volts", Value.newBuilder().setNumberValue(3.3).build())));

  ResultsTest() throws IOException {
    cluster.addSweep("s1", "", nasty, job(2, JOB_STATE_SUCCEEDED), job(3, JOB_STATE_CANCELLED));
  }

  @Test
  void jsonLinesAreJobObjectsThatProtobufReadsBack() throws IOException {
    List<String> lines = desk.run("results", "s1", "--format", "jsonl").out().lines().toList();
    assertThat(lines).hasSize(3);
    Job.Builder first = Job.newBuilder();
    JsonFormat.parser().merge(lines.getFirst(), first);
    assertThat(first.build()).isEqualTo(nasty.build());
  }

  @Test
  void csvHoldsNoLiveFormula() throws IOException {
    String csv = desk.run("results", "s1", "--format", "csv").out();
    CSVFormat format = CSVFormat.RFC4180.builder().setHeader().get();
    CSVRecord row = format.parse(new StringReader(csv)).getRecords().getFirst();
    assertThat(row.get("output")).startsWith("'=SUM(A1)<b>\"]]>").doesNotContain("\033", "\0");
    assertThat(row.get("state")).isEqualTo("failed");
    assertThat(row.get("param_state")).isEqualTo("'@cmd");
    assertThat(row.get("offset")).isEqualTo("-5");
    assertThat(row.get("run_ms")).isEqualTo("1500");
  }

  @Test
  void csvCellFitsASpreadsheetAndKeepsItsEnd() throws IOException {
    Result.Builder result =
        Result.newBuilder().setOutput("😀".repeat(20_000) + "\1".repeat(999) + "end");
    cluster.addSweep("s2", "", job(1, JOB_STATE_FAILED).setResult(result));
    String csv = desk.run("results", "s2", "--format", "csv").out();
    CSVFormat format = CSVFormat.RFC4180.builder().setHeader().get();
    assertThat(format.parse(new StringReader(csv)).getRecords().getFirst().get("output"))
        .hasSizeBetween(32_760, 32_767)
        .startsWith("...😀")
        .endsWith("end");
  }

  private Document junit(String selection) throws Exception {
    String xml = desk.run(("results --format junit " + selection).split(" ")).out();
    return DocumentBuilderFactory.newDefaultInstance()
        .newDocumentBuilder()
        .parse(new InputSource(new StringReader(xml)));
  }

  @Test
  void junitIsWellFormedAndItsTotalsMatchItsCases() throws Exception {
    Document report = junit("s1");
    assertThat(report.getDocumentElement().getAttribute("tests")).isEqualTo("3");
    assertThat(report.getDocumentElement().getAttribute("failures")).isEqualTo("1");
    assertThat(report.getElementsByTagName("testcase").getLength()).isEqualTo(3);
    assertThat(report.getElementsByTagName("failure").getLength()).isEqualTo(1);
    assertThat(report.getElementsByTagName("system-out").item(0).getTextContent())
        .contains("<b>\"]]>", "é");
  }

  @Test
  void junitTotalsHavePlainDigitsUnderAnyLocale() throws Exception {
    Map<String, String> variables = new HashMap<>(desk.environment());
    variables.put("SQUALL_JAVA_OPTS", "-Duser.language=fa -Duser.country=IR");

    assertThat(Launcher.inShell(variables, "\"$0\" results s1 --format junit").ok())
        .contains("tests=\"3\" failures=\"1\"");
  }

  @Test
  void junitFailureHoldsTheOutput() throws Exception {
    assertThat(junit("s1").getElementsByTagName("failure").item(0).getTextContent())
        .contains("exit code -1", "<b>\"]]>");
  }

  @Test
  void junitOfJobsThatWereNotRunOrNotShownIsNotGreen() throws Exception {
    for (String selection : List.of("s1 --indexes 2-3", "s1 --state succeeded")) {
      Document report = junit(selection);
      assertThat(report.getElementsByTagName("error").getLength()).isEqualTo(1);
      assertThat(report.getDocumentElement().getAttribute("errors")).isEqualTo("1");
      assertThat(report.getDocumentElement().getAttribute("tests")).isEqualTo("2");
    }
    assertThat(junit("s1 --indexes 1-2 --state failed").getElementsByTagName("error").getLength())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--state succeeded,failed", "--where state!=queued"})
  void junitByStateIsNotGreenIfAFailureIsRerunAsItIsWritten(String filter) throws Exception {
    cluster.addSweep("s2", "", job(1, JOB_STATE_SUCCEEDED), job(2, JOB_STATE_FAILED));
    cluster.before(ListJobsRequest.class, () -> cluster.replace("s2", job(2, JOB_STATE_QUEUED)));

    Document report = junit("s2 " + filter);

    assertThat(report.getElementsByTagName("testcase").getLength()).isEqualTo(2);
    assertThat(report.getElementsByTagName("error").getLength()).isEqualTo(1);
    assertThat(report.getElementsByTagName("error").item(0).getTextContent()).contains("1 job");
  }

  @Test
  void followingEndsThoughAWaiverChangesWhatItSelects() {
    cluster.addSweep("s2", "", job(1, JOB_STATE_FAILED), job(2, JOB_STATE_QUEUED));
    Runnable waiveAndEnd =
        () -> {
          cluster.replace(
              "s2", job(1, JOB_STATE_FAILED).setWaiver(Waiver.newBuilder().setBy("qa")));
          cluster.replace("s2", job(2, JOB_STATE_SUCCEEDED));
        };
    cluster.before(FollowRequest.class, () -> cluster.before(GetSweepRequest.class, waiveAndEnd));

    Desk.Run run = desk.run("results s2 --follow --state failed --where state!=waived".split(" "));

    assertThat(run.exitCode()).isZero();
    assertThat(run.out()).hasLineCount(1);
    assertThat(desk.run("results s2 --follow --state waived".split(" ")).err())
        .contains("Follow --state failed");
  }

  @Test
  void aSkipAndAWaivedFailurePassTheGateAndStayInSight() throws Exception {
    cluster.addSweep(
        "s2",
        "",
        job(1, JOB_STATE_SUCCEEDED).setResult(Result.newBuilder().setExitCode(77).setSkipped(true)),
        nasty.clone().setIndex(2).setWaiver(Waiver.newBuilder().setBy("qa").setReason("=bug <7>")));

    Desk.Run wait = desk.run("wait", "s2");
    assertThat(wait.exitCode()).isEqualTo(ExitCode.OK);
    assertThat(wait.out()).contains("1 succeeded (1 skipped), 1 failed (1 waived)");
    Document report = junit("s2");
    assertThat(all(report.getDocumentElement(), "testsuite").getFirst().getAttribute("skipped"))
        .isEqualTo("2");
    assertThat(report.getDocumentElement().getAttribute("failures")).isEqualTo("0");
    assertThat(report.getElementsByTagName("failure").getLength()).isZero();
    assertThat(report.getElementsByTagName("skipped").item(1).getTextContent())
        .contains("failed (exit code -1), waived by qa: =bug <7>", "<b>\"]]>");
    assertThat(desk.run("results", "s2", "--format", "csv").out())
        .contains(",qa,'=bug <7>,false\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1", "s2", "s2 --state succeeded"})
  void junitHasTheAttributesOfTheXunitSchemaEvenWhileJobsRun(String selection) throws Exception {
    cluster.addSweep(
        "s2",
        "",
        job(1, JOB_STATE_SUCCEEDED).setFlaky(true),
        job(2, JOB_STATE_QUEUED),
        job(3, JOB_STATE_FAILED));

    Element report = junit(selection).getDocumentElement();

    assertThat(report.hasAttribute("skipped")).isFalse();
    assertThat(all(report, "flakyFailure")).allMatch(flaky -> flaky.hasAttribute("type"));
    assertThat(all(report, "testcase"))
        .isNotEmpty()
        .allMatch(it -> it.getParentNode().getNodeName().equals("testsuite"));
    for (Element suite : all(report, "testsuite")) {
      Map.of("tests", "testcase", "failures", "failure", "errors", "error")
          .forEach(
              (total, tag) ->
                  assertThat(suite.getAttribute(total)).isEqualTo("" + all(suite, tag).size()));
    }
  }

  private static List<Element> all(Element within, String tag) {
    NodeList found = within.getElementsByTagName(tag);
    return IntStream.range(0, found.getLength()).mapToObj(i -> (Element) found.item(i)).toList();
  }

  @Test
  void aResumedJobHasTheTimeOfAllItsAttemptsInEveryReport() throws Exception {
    Job.Builder job = job(1, JOB_STATE_SUCCEEDED).clearAttempts();
    job.addAttemptsBuilder().setStartedMs(1_000).setEndedMs(3_600_000).setLeastRunMs(5_000);
    job.addAttemptsBuilder().setStartedMs(4_000_000).setEndedMs(4_008_000);
    job.addAttemptsBuilder().setStartedMs(5_000_000).setEndedMs(5_000_230);
    cluster.addSweep("s2", "", job);

    assertThat(desk.run("results", "s2", "--format=junit").out())
        .contains("time=\"13.230\"", "time_at_least");
    assertThat(desk.run("results", "s2", "--format=csv").out())
        .contains(",13230,")
        .endsWith(",true\n");
    assertThat(desk.run("list", "s2").out()).contains("at least 13");
    assertThat(desk.run("status", "s2:1").out()).contains("at least 13", "at least 5");
  }

  @Test
  void junitTakenTooEarlyIsNotGreen() throws Exception {
    cluster.addSweep("s2", "", job(1, JOB_STATE_QUEUED));
    assertThat(junit("s2").getElementsByTagName("error").getLength()).isEqualTo(1);
  }

  @Test
  void terminalGetsNoControlSequenceUnlessItIsAskedFor() {
    assertThat(desk.run("logs", "s1:1").out()).contains("<b>").doesNotContain("\033", "\007");
    assertThat(desk.run("status", "s1:1").out()).contains("<b>").doesNotContain("\033", "\007");
    assertThat(desk.run("logs", "s1:1", "--raw").out()).isEqualTo(NASTY);
  }

  @Test
  void followingEndsWithTheSweepAndResumesFromItsCursor(@TempDir Path dir) throws IOException {
    cluster.failNextCalls(3);
    Path cursor = dir.resolve("cursor");
    String[] follow = {"results", "s1", "--follow", "--cursor-file", cursor.toString()};
    assertThat(cluster.deskThatRetriesFor("1500ms").run(follow).out()).hasLineCount(3);
    assertThat(desk.run(follow).out()).isEmpty();
    Files.writeString(cursor, "2");
    assertThat(desk.run(follow).out()).hasLineCount(1).contains("s1:3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "junit"})
  void followingThatBeginsInAnOutageWaitsForItsEnd(String format) {
    cluster.failNextCalls(Integer.MAX_VALUE);
    delayedExecutor(4, SECONDS).execute(() -> cluster.failNextCalls(0));

    Desk.Run run =
        cluster.deskThatRetriesFor("1500ms").run("results", "s1", "--follow", "--format", format);

    assertThat(run.exitCode()).as(run.err()).isEqualTo(ExitCode.OK);
    assertThat(run.out()).contains("s1:3");
  }

  @Test
  void exportHoldsRerunsFilesAndActions() {
    cluster.addSweep("s2", "s1", nasty.clone());
    String export = desk.run("export", "s1").out();

    assertThat(export.lines().findFirst().orElseThrow()).contains("\"cluster\":\"c0ffee\"");
    assertThat(export.lines())
        .map(line -> line.substring(2, line.indexOf('"', 2)))
        .containsExactly(
            "export", "sweep", "files", "job", "job", "job", "action", "sweep", "job", "action",
            "end");
  }

  @Test
  void failedExportLeavesNoFile(@TempDir Path dir) {
    assertThat(desk.run("export", "s9", "--out", dir.resolve("x.gz").toString()).exitCode())
        .isEqualTo(ExitCode.USAGE);
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void reproducedJobHasItsParametersSetupFilesAndCheckpoint(@TempDir Path dir) {
    String script =
        "echo $$ > \"$SQUALL_SAVER\" && printf %s \"$SQUALL_PARAM_TEST_NAME$A$1\" | cat - in/data"
            + " \"$SQUALL_SETUP_DIR/s\" \"$SQUALL_CHECKPOINT\" > seen; exit 3";
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .addAllCommand(List.of("sh", "-c", script, "sh", "it's $(id)"))
            .putEnv("A", "`a`")
            .setSetupScript("printf S > s")
            .setFilesDigest("d1");
    Job.Builder job = job(1, JOB_STATE_FAILED).setSpec(spec).putParams("Test name", "'; x");
    cluster.addSweep("s2", "", job.setCheckpoint(CheckpointInfo.newBuilder().setSequence(3)));

    Desk.Run run = desk.run("reproduce", "s2:1", "--dir", dir.toString());
    assertThat(run.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(run.err()).contains("exit code 3");
    assertThat(dir.resolve("work/seen")).hasContent("'; x`a`it's $(id)DSC");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noJobIsReproducedWithHiddenValues(boolean isHidden, @TempDir Path dir) {
    var spec = JobSpec.newBuilder().addCommand("true").putEnv("MODE", "(hidden)");
    cluster.addSweep("s2", "", job(1, JOB_STATE_FAILED).setSpec(spec.setEnvHidden(isHidden)));

    assertThat(desk.run("reproduce", "s2:1", "--dir", dir.toString()).exitCode())
        .isEqualTo(isHidden ? ExitCode.USAGE : ExitCode.OK);
  }

  @Test
  void aRangeWithThousandsSelectsNothing() {
    assertThat(desk.run("results", "s1:1-3,000").err()).contains("does not mark thousands");
  }
}
