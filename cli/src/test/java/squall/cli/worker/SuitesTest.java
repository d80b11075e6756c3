package squall.cli.worker;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.cli.testing.TestCluster.eventually;

import com.google.common.collect.ObjectArrays;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Case;
import squall.api.CaseState;
import squall.api.Change;
import squall.api.CompareReply;
import squall.api.CompareRequest;
import squall.api.DownloadRequest;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.ObjectsGrpc;

/** Test cases and comparisons, from real workers to the command and the Java client. */
class SuitesTest extends OnACluster {
  /** The case crc fails in the tests that $BROKEN names, unless their file in $DIR exists. */
  private static final String SUITE =
      "echo 1..$((CASES + 1)); seq -f 'ok %g' $CASES; case $BROKEN in *{test}*) [ -e $DIR/{test} ]"
          + " || printf 'not ';; esac; echo ok - crc";

  @ParameterizedTest
  @ValueSource(ints = {2, 2_000})
  void casesAreCountedListedAndComparedAlikeFromTheClusterAndFromExports(int cases)
      throws Exception {
    yard.worker("w", "--slots", "8");
    String old = night(cases, "adc,bus,can,dma,gone", "adc bus");
    String now = night(cases, "new,dma,can,bus,adc", "bus can dma");
    yard.endedSweep(old);
    yard.endedSweep(now);
    Files.createFile(yard.dir.resolve("dma"));
    cluster.squall("rerun", now, "--where=test=dma", "--wait").ok();
    String export = yard.dir + "/now.jsonl.gz";
    cluster.squall("export", now, "--out", export).ok();

    int total = 5 * (cases + 1);
    assertThat(cluster.squall("status", now, "--json").ok())
        .contains(
            "\"cases\":{\"total\":%d,\"passed\":%d,\"failed\":3,\"skipped\":0}"
                .formatted(total, total - 3));
    assertThat(cluster.squall("results", now, "--cases").ok())
        .hasLineCount(total)
        .contains(
            "{\"job\":\"%s:3\",\"index\":3,\"name\":\"crc\",\"state\":\"failed\"".formatted(now))
        .isEqualTo(cluster.squall("results", "--cases", "--from", export).ok());
    String junit = cluster.squall("results", now, "--format=junit").ok();
    assertThat(junit.lines().filter(it -> it.startsWith("<testcase")))
        .hasSize(total)
        .filteredOn(it -> it.contains("<failure"))
        .hasSize(3);
    assertThat(cluster.squall("failures", now).ok()).containsPattern("3 jobs, .*: crc");

    var request = CompareRequest.newBuilder().setOld(old).setNew(now);
    CompareReply byCase = yard.client.compare(request.build());
    assertThat(testOfEachList(byCase)).containsExactly("can", "adc", "bus", "dma", "gone", "new");
    assertThat(byCase).isEqualTo(yard.client.compare(request.setCases(true).build()));
    assertThat(cluster.squall("results", now, "--cases", "--with-reruns").ok().lines())
        .filteredOn(it -> it.contains("\"flaky\":true"))
        .singleElement()
        .asString()
        .contains("\"name\":\"crc\"", "dma");
    assertThat(byCase.getFlakyList()).map(Change::getName).containsExactly("crc");
    assertThat(byCase.getMissingList()).hasSize(cases + 1).doesNotHaveDuplicates();
    for (String how : List.of("--match=test", "--cases", "--by-name")) {
      assertThat(cluster.squall("compare", old, export, how, "--json"))
          .isEqualTo(cluster.squall("compare", old, now, how, "--json"))
          .matches(it -> it.out().contains("\"stillFailing\":[{"));
    }
  }

  @Test
  void sweepsWithoutReportsAreComparedByJob() throws Exception {
    yard.worker("w", "--slots", "8");
    String script = "case $BROKEN in *{test}*) [ -e $DIR/{test} ];; esac";
    String old = yard.submit(script, "--product=test=adc,bus,can,dma,gone", "--env=BROKEN=adc bus");
    String now =
        yard.submit(script, "--product=test=new,dma,can,bus,adc", "--env=BROKEN=bus can dma");
    yard.endedSweep(old);
    yard.endedSweep(now);
    Files.createFile(yard.dir.resolve("dma"));
    cluster.squall("rerun", now, "--where=test=dma", "--wait").ok();
    String export = yard.dir + "/now.jsonl.gz";
    cluster.squall("export", now, "--out", export).ok();

    var request = CompareRequest.newBuilder().setOld(old).setNew(now).build();
    assertThat(testOfEachList(yard.client.compare(request)))
        .containsExactly("can", "adc", "bus", "dma", "gone", "new");
    assertThat(cluster.squall("compare", old, export))
        .isEqualTo(cluster.squall("compare", old, now));
  }

  private static List<String> testOfEachList(CompareReply reply) {
    return Stream.of(
            reply.getNewFailuresList(),
            reply.getFixedList(),
            reply.getStillFailingList(),
            reply.getFlakyList(),
            reply.getMissingList(),
            reply.getAddedList())
        .map(
            list ->
                list.stream()
                    .map(it -> it.getParamsOrThrow("test"))
                    .distinct()
                    .collect(onlyElement()))
        .toList();
  }

  @Test
  void theGateWaitsForBothSweepsAndHeedsWaivers() throws Exception {
    String old = night(1, "adc", "none");
    String now = night(1, "adc", "adc");
    assertThat(cluster.squall("compare", old, now).exitCode()).isEqualTo(2);

    yard.worker("w", "--slots", "2");
    yard.endedSweep(old);
    yard.endedSweep(now);
    assertThat(cluster.squall("compare", old, now, "--match=tset").err())
        .contains("no column 'tset'");
    assertThat(cluster.squall("compare", old, now).exitCode()).isEqualTo(1);

    cluster.squall("waive", now, "--reason=known").ok();
    assertThat(cluster.squall("compare", old, now, "--cases").ok())
        .contains("test=adc crc  (passed -> waived");

    cluster.squall("rerun", now, "--set=test=bus", "--wait").ok();
    assertThat(cluster.squall("compare", old, now).ok())
        .contains("test=adc crc  (passed -> waived", "test=bus crc  (absent -> passed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2_000})
  void aRerunClearsAFailureOnlyByPassingItsCase(int others) throws Exception {
    yard.worker("w", "--slots", "4");
    String sweep = failsOnce(others, "--product=then=skip,omit,pass");
    yard.endedSweep(sweep);

    assertThat(cluster.squall("rerun", sweep, "--wait").exitCode()).isEqualTo(1);

    assertThat(List.of("skip", "omit", "pass"))
        .map(it -> cluster.squall("wait", sweep, "--with-reruns", "--where=then=" + it).exitCode())
        .containsExactly(1, 1, 0);
    assertThat(cluster.squall("failures", sweep, "--with-reruns").ok())
        .containsPattern("2 jobs, .*: crc");
    assertThat(cluster.squall("wait", yard.submit("true", "--after=" + sweep)).exitCode())
        .isEqualTo(1);

    cluster.squall("rerun", sweep, "--where=then=skip", "--set=then=omit", "--wait").ok();
    cluster.squall("waive", sweep, "--reason=known").ok();
    cluster.squall("rerun", sweep, "--where=then=skip", "--wait").ok();
  }

  @Test
  void aRetryClearsAFailureOnlyByPassingItsCase() throws Exception {
    yard.worker("w", "--slots", "4");

    assertThat(yard.endedSweep(failsOnce(1, "--product=then=skip,omit,pass", "--retries=1")))
        .map(Job::getState)
        .containsExactly(
            JobState.JOB_STATE_FAILED, JobState.JOB_STATE_FAILED, JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aJobThatSkipsAllItsCasesHasFixedNothing() throws Exception {
    yard.worker("w");
    String old = night(1, "adc", "adc");
    String now = yard.submit("echo '1..0 # SKIP no board'", "--report=tap:-", "--product=test=adc");
    yard.endedSweep(old);
    yard.endedSweep(now);

    assertThat(cluster.squall("compare", old, now))
        .matches(
            it ->
                it.exitCode() == 1
                    && it.out().contains("crc  (failed -> absent")
                    && !it.out().contains("Fixed"));
  }

  @Test
  void aJobThatFailsOutsideItsCasesIsShownBesideThem() throws Exception {
    yard.worker("w");
    String job = yard.submit("echo 1..2; echo ok", "--report=tap:-");
    yard.ended(job);

    assertThat(cluster.squall("results", job, "--cases", "--format=csv").ok())
        .hasLineCount(3)
        .contains("(job),failed");
    assertThat(cluster.squall("results", job, "--format=junit").ok())
        .contains("tests=\"2\" failures=\"1\"", "plans 2");
    assertThat(cluster.squall("reproduce", job, "--dir", yard.dir + "/desk").exitCode())
        .isEqualTo(1);
  }

  @Test
  void aDamagedListPassesNoComparisonExportOrDelete() throws Exception {
    yard.worker("w");
    String sweep = night(2_000, "adc", "none");
    String list = yard.endedSweep(sweep).getFirst().getResult().getReport().getList().getName();
    cluster.squall("reproduce", sweep + ":1", "--dir", yard.dir + "/desk").ok();
    var request = DownloadRequest.newBuilder().addNames(list).build();
    Path stored =
        Path.of(URI.create(yard.client.call(ObjectsGrpc.getDownloadMethod(), request).getUrls(0)));
    Path record = yard.dir.resolve("record.jsonl");
    cluster.squall("export", sweep, "--out=" + record).ok();
    byte[] whole = Files.readAllBytes(record);
    Files.write(stored, new byte[(int) Files.size(stored)]);

    assertThat(cluster.squall("compare", sweep, sweep, "--cases").exitCode()).isEqualTo(2);
    Files.delete(stored);
    assertThat(cluster.squall("results", sweep, "--cases").exitCode()).isEqualTo(2);
    assertThat(cluster.squall("export", sweep).exitCode()).isEqualTo(1);
    assertThat(cluster.squall("export", sweep, "--out=" + record).exitCode()).isEqualTo(1);
    assertThat(record).hasBinaryContent(whole);

    Path part = yard.dir.resolve("part.jsonl");
    cluster.squall("export", sweep, "--out=" + part, "--allow-missing-lists").ok();
    assertThat(part).content().contains("\"total\":2001");
    assertThat(cluster.squall("delete", "--from=" + part).err()).contains("lacks the list");
    assertThat(cluster.squall("delete", "--from=" + record).ok()).endsWith("deleted 1 job");
  }

  @Test
  void aFailedCaseOutlivesAMachineThatGoesDuringTheFinallyScript() throws Exception {
    Process first = yard.worker("first");
    String job =
        yard.submit(
            "echo 1..1; [ $SQUALL_ATTEMPT = 1 ] && printf 'not '; echo ok - crc",
            "--report=tap:-",
            "--finally=echo >> $DIR/began; sleep 60");
    eventually(() -> !yard.lines("began").isEmpty());
    first.destroyForcibly().waitFor();
    yard.worker("second");

    Job ended = yard.ended(job);

    assertThat(ended.getState()).isEqualTo(JobState.JOB_STATE_FAILED);
    assertThat(yard.client.cases(ended))
        .map(Case::getState)
        .containsExactly(CaseState.CASE_STATE_FAILED);
  }

  /** See journal/bugs/case-failed-before-a-resume.md. */
  @Test
  void aCaseThatFailedBeforeASaveOutlivesItsMachine() throws Exception {
    Process first = yard.worker("first");
    String script =
        """
        [ -e $SQUALL_CHECKPOINT ] && echo ok - adc && echo 1..1 && exit
        echo not ok - crc; echo 1 > new; mv new $SQUALL_CHECKPOINT; sleep 600
        """;
    String job = yard.submit(script, "--report=tap:-", "--keep-checkpoint");
    eventually(() -> yard.client.job(job).hasCheckpoint());
    assertThat(yard.client.job(job).getCheckpoint().getSize()).isEqualTo(2);
    first.destroyForcibly().waitFor();
    yard.worker("second");

    JobState state = yard.ended(job).getState();

    assertThat(state).as("the verdict").isEqualTo(JobState.JOB_STATE_FAILED);
    assertThat(cluster.squall("logs", job).ok())
        .contains("failed: crc. It was skipped or left out, so its earlier failure stands");
    assertThat(
            yard.client
                .call(JobsGrpc.getGetCheckpointMethod(), JobRequest.newBuilder().setId(job).build())
                .getData()
                .toStringUtf8())
        .isEqualTo("1\n");
  }

  @Test
  void aCaseThatFailedBeforeAReclaimIsNotClearedByASkip() throws Exception {
    Process first = yard.worker("first");
    String script =
        """
        [ -e $DIR/failed ] && printf '1..2\\nok - crc # SKIP\\nok - adc\\n' && exit
        echo not ok - crc; echo >> $DIR/failed; sleep 600
        """;
    String job = yard.submit(script, "--report=tap:-");
    eventually(() -> !yard.lines("failed").isEmpty());
    first.destroy();
    first.waitFor();
    yard.worker("second");

    assertThat(yard.ended(job).getState()).isEqualTo(JobState.JOB_STATE_FAILED);
  }

  @Test
  void namesakesInTwoReportsAreToldApartFromTheClusterAndFromExports() throws Exception {
    yard.worker("w", "--slots", "2");
    String script =
        "for b in $BOARDS; do { echo 1..1; [ $b = good ] || printf 'not '; echo ok - r; } > $b.tap;"
            + " done";
    String old = yard.submit(script, "--array=1", "--report=tap:*.tap", "--env=BOARDS=a good");
    String now = yard.submit(script, "--array=1", "--report=tap:*.tap", "--env=BOARDS=b good");
    yard.endedSweep(old);
    yard.endedSweep(now);
    String export = yard.dir + "/old.jsonl";
    cluster.squall("export", old, "--out", export).ok();

    assertThat(cluster.squall("compare", export, now))
        .isEqualTo(cluster.squall("compare", old, now))
        .matches(it -> it.out().contains("1 new failure, 0 waived, 1 missing, 1 unchanged"));
  }

  private String failsOnce(int others, String... options) {
    String script =
        """
        echo 1..%d; seq -f 'ok %%g' %d
        mkdir $DIR/{then} && echo not ok - crc && exit
        case {then} in skip) echo 'ok - crc # SKIP';; omit) echo ok - adc;; *) echo ok - crc;; esac
        """
            .formatted(others + 1, others);
    return yard.submit(script, ObjectArrays.concat("--report=tap:-", options));
  }

  private String night(int cases, String tests, String broken) {
    return yard.submit(
        SUITE,
        "--report=tap:-",
        "--product=test=" + tests,
        "--env=CASES=" + cases,
        "--env=BROKEN=" + broken);
  }
}
