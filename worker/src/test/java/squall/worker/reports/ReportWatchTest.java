package squall.worker.reports;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Case;
import squall.api.CaseReports;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.ReportSource;
import squall.api.SavedFailures;
import squall.client.files.LocalFile;
import squall.worker.files.OutputFiles;

class ReportWatchTest {
  private final Lease.Builder lease = Lease.newBuilder();
  private final Map<ReportSource, LocalFile> files = new LinkedHashMap<>();
  private ReportWatch watch = new ReportWatch(lease.build(), UnaryOperator.identity());
  private Path dir;

  @BeforeEach
  void open(@TempDir Path temporary) throws IOException {
    dir = temporary.toRealPath();
  }

  @Test
  void halfALineIsNoCaseYet() throws IOException {
    assertThat(save("a.tap", "not ok - adc\nnot ok - bus")).containsExactly("adc");
    assertThat(save("a.tap", "not ok - adc\nnot ok - bus # TODO\nnot ok - c"))
        .containsExactly("adc");
    assertThat(save("a.tap", "not ok - adc\nnot ok - bus # TODO\nnot ok - crc\n"))
        .containsExactly("adc", "crc");
  }

  @Test
  void halfAJunitReportGivesItsWholeCases() throws IOException {
    String half = "<testsuite><testcase name='crc'><failure/></testcase><testcase na";

    assertThat(save("a.xml", "")).isEmpty();
    assertThat(save("a.xml", half)).containsExactly("crc");
    assertThat(save("a.xml", "<testsui")).containsExactly("crc");
    assertThat(save("a.xml", "<testsuite><testcase name='crc'/>")).isEmpty();
  }

  @Test
  void aReportThatIsWrittenAnewIsReadFromItsStart() throws IOException {
    assertThat(save("a.tap", "not ok - adc\n")).containsExactly("adc");
    assertThat(save("a.tap", "not ok - bus\nok - can\n")).containsExactly("adc", "bus");
  }

  @Test
  void failuresOutliveEveryResumeUntilTheyRunAgain() throws IOException {
    save("a.tap", "not ok - adc\nnot ok - bus\n");
    resume();
    assertThat(save("a.tap", "ok - adc\nnot ok - can\n")).containsExactly("bus", "can");
    resume();

    assertThat(end("a.tap", "ok - can\n").getCasesList()).map(Case::getName).containsExactly("bus");
  }

  @Test
  void aNamesakeInAnotherReportDecidesNothingEvenForARetry() throws IOException {
    save("a.tap", "not ok\n");
    resume();
    assertThat(end("b.tap", "ok\n").getKeysCount()).isOne();

    lease.addAttemptsBuilder().setOutcome(Outcome.OUTCOME_FAILED);
    resume();
    assertThat(end("b.tap", "ok\n").getKeysCount()).isOne();
  }

  @Test
  void aBailOutStandsUntilItsReportHasACaseAgain() throws IOException {
    save("a.tap", "1..2\nok - adc\nBail out! No board\n");
    resume();

    assertThat(save("b.tap", "1..1\nok - adc\n")).containsExactly("(report)");
    assertThat(save("a.tap", "1..2\nok - adc\n")).isEmpty();
  }

  @Test
  void aProgramThatDiedUnderProveStandsUntilItRunsAgain() throws IOException {
    String passed = "t/%s.t .. \n1..1\nok 1 - adc\nok\nFiles=1, Tests=1, 0 secs\n";
    save("all.tap", "t/a.t .. \n1..2\nok 1 - adc\nDubious, test returned 255\n");
    resume();

    assertThat(save("all.tap", passed.formatted("b"))).containsExactly("t/a.t");
    assertThat(save("all.tap", passed.formatted("a"))).isEmpty();
  }

  @Test
  void aRenamedReportKeepsItsFailuresOnce() throws IOException {
    save("new.tap", "not ok - crc\n");
    files.clear();

    assertThat(save("a.tap", "not ok - crc\n")).containsExactly("crc");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t/a.t .. \nFailed 1/1 subtests \nt/b.t .. ",
        "t/a.t .. \nnot ok 1 - crc\n",
        "t/a.t .. \nnot ok 1 - crc\nDubious, test returned 1\nFailed 1/1 subtests \nt/b.t .. \n"
      })
  void proveNeedNotHaveEnded(String soFar) throws IOException {
    String passed = soFar.contains("crc") ? "\nok 1 - crc\n1..1\nok" : "ok";
    assertThat(save("a.tap", soFar)).hasSize(1);
    resume();

    assertThat(end("a.tap", "t/a.t .. " + passed + "\nFiles=1, Tests=1, 0 secs\n").getKeysCount())
        .isZero();
  }

  @Test
  void aFailedSubtestIsCarriedBeforeItsParentEnds() throws IOException {
    String begun = "# Subtest: disk\n    # Subtest: head\n        not ok 1 - crc\n";
    assertThat(save("a.tap", begun)).containsExactly("disk > head > crc");
    resume();
    String rest = "        ok 1 - %s\n    ok 1 - head\nok 1 - disk\n";

    assertThat(save("a.tap", rest.formatted("adc"))).containsExactly("disk > head > crc");
    assertThat(save("a.tap", rest.formatted("crc"))).isEmpty();
  }

  @Test
  void aSubtestThatItsParentExcusesIsCarriedNoFurther() throws IOException {
    assertThat(save("a.tap", "    not ok 1 - crc\n")).hasSize(1);
    assertThat(save("a.tap", "    not ok 1 - crc\nnot ok 1 - disk # TODO\n")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "not ok 1;, ok 1;ok 2;1..2;, 1",
    "1..3;not ok 1;, 1..2;ok 1;ok 2;, 1",
    "1..2;not ok 1;, 1..2;ok 1;ok 2;, 0"
  })
  void aNumberClearsANamelessCaseOnlyUnderTheSamePlan(String before, String after, int standing)
      throws IOException {
    save("a.tap", before.replace(';', '\n'));
    resume();

    assertThat(end("a.tap", after.replace(';', '\n')).getKeysCount()).isEqualTo(standing);
  }

  @ParameterizedTest
  @CsvSource({
    "a.tap, 1..2;ok 1;, b.tap, 1",
    "a.tap, '', b.tap, 1",
    "a.xml, <testsuite>, b.tap, 1",
    "a.tap, 1..1;ok 1;, b.tap, 0",
    "a.xml, <testsuite/>, b.tap, 0",
    "a.tap, 1..2;ok 1;, a.tap, 0",
    "a.part.tap, 1..2;ok 1;, a.tap, 0",
    "a-1700000000.tap, 1..2;ok 1;, a-1700000090.tap, 0"
  })
  void aReportThatWasCutShortMustBeWrittenAgain(String name, String text, String next, int standing)
      throws IOException {
    lease.getSpecBuilder().addReports("tap:*.tap").addReports("junit:*.xml");
    resume();
    save(name, text.replace(';', '\n'));
    resume();

    assertThat(end(next, "1..1\nok 1\n").getKeysCount()).isEqualTo(standing);
  }

  @Test
  void aNamesakeInAnotherSuiteDecidesNothing() throws IOException {
    String one =
        "<testsuite name='%s'><testcase classname='test' name='resets'>%s</testcase></testsuite>";
    save("a.xml", one.formatted("spi", "<failure/>"));
    resume();

    assertThat(save("a.xml", one.formatted("usb", ""))).containsExactly("test.resets");
    assertThat(save("a.xml", one.formatted("spi", " "))).isEmpty();
  }

  @Test
  void aFailureOfAHandBackIsCarriedBySavesUntilItRunsAgain() throws IOException {
    handBack("not ok - adc\nnot ok - bus\n");
    assertThat(save("a.tap", "ok - adc\n")).containsExactly("bus");
    resume();

    assertThat(end("a.tap", "ok - bus\n").getKeysCount()).isZero();
  }

  @Test
  void aJobThatBeginsAnewAfterAHandBackClearsNamelessCasesToo() throws IOException {
    handBack("not ok 1\n");

    assertThat(end("a.tap", "ok 1\n1..1\n").getKeysCount()).isZero();
  }

  @Test
  void aHandBackKeepsToItsLimitAndSaysThatItLacksSome() throws IOException {
    handBack("not ok - crc\n".repeat(1_000));

    assertThat(lease.getAttempts(0).getFailedCases().getSerializedSize())
        .isLessThanOrEqualTo(Limits.FAILED_CASES_BYTES);
    assertThat(end("a.tap", "ok - crc\n".repeat(500)).getTooMany()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "not ok r;ok r;, ok r;, 1",
    "not ok r;ok r;, ok r # SKIP;ok r;, 1",
    "not ok r;ok r;, ok r;ok r;, 0",
    "ok /w/a.js;not ok /w/b.js;, ok /w/b.js # SKIP;ok /w/a.js;, 1",
    "ok a;not ok setup_file failed;, ok a;ok b # skip;ok c;, 1",
    "ok a;not ok setup_file failed;, ok a;ok b;ok c # skip;, 0",
    "ok a;not ok teardown_file failed;, ok a;, 0"
  })
  void afterAHandBackNoOtherCaseAnswersForTheFailedOne(String before, String after, int standing)
      throws IOException {
    handBack(before.replace(';', '\n'));
    assertThat(end("a.tap", after.replace(';', '\n')).getKeysCount()).isEqualTo(standing);
  }

  @Test
  void aCaseThatIsNamedLikeAFileIsClearedByItsOwnPass() throws IOException {
    save("a.tap", "not ok /w/a.js\nnot ok /w/b.js\n");
    resume();
    assertThat(save("a.tap", "ok /w/b.js\n")).containsExactly("/w/a.js");
  }

  @ParameterizedTest
  @CsvSource({"B, executionError", "/w/usb.js, /w/usb.js"})
  void aSkipUnderTheFailedNameOutweighsThePassesAroundIt(String owner, String name)
      throws IOException {
    String report =
        "<testsuite><testcase classname='B' name='a'/><testcase classname='%s' name='%s'><error/></testcase><testcase classname='B' name='c'/></testsuite>"
            .formatted(owner, name);
    handBack("a.xml", report);
    assertThat(end("a.xml", report.replace("<error", "<skipped")).getKeysCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "TEST-S$N.xml, S$N, S$N, 0",
    "TEST-S.xml, S, C$N, 0",
    "TEST-S.xml, T, C$N, 1",
    "other-S$N.xml, S$N, S$N, 1"
  })
  void aNestedClassClearsTheSetUpAroundIt(String path, String suite, String owner, int standing)
      throws IOException {
    save(
        "TEST-S.xml",
        "<testsuite name='S'><testcase classname='S'><error/></testcase></testsuite>");
    resume();
    String report =
        "<testsuite name='%s'><testcase classname='%s' name='b'/></testsuite>"
            .formatted(suite, owner);
    assertThat(end(path, report).getKeysCount()).isEqualTo(standing);
  }

  @Test
  void whatAnOlderReleaseSavedIsClearedByName() throws IOException {
    FailureSet old = new FailureSet();
    for (String name : List.of("1", "2")) {
      old.add(Case.newBuilder().setName(name).build(), name, "a.tap", false);
    }
    lease.getCheckpointBuilder().setFailures(old.encode());
    resume();
    assertThat(save("a.tap", "1..2\nok 1\n")).containsExactly("2");
    resume();
    assertThat(save("a.tap", "1..2\nok 1\nok 2\n")).isEmpty();
  }

  private void handBack(String text) throws IOException {
    handBack("a.tap", text);
  }

  private void handBack(String name, String text) throws IOException {
    var shown = watch.forRelease(watch.atSave(write(name, text))).orElseThrow();
    lease.setEpoch(2).addAttemptsBuilder().setEpoch(1).setFailedCases(shown);
    resume();
  }

  @Test
  void aFailedSetUpOfUnknownCasesIsClearedByNoOtherCase() throws IOException {
    save("a.tap", "1..1\nnot ok 1 setup_file failed\n");
    resume();

    assertThat(end("a.tap", "1..1\nok 1 other\n").getKeysCount()).isOne();
  }

  @Test
  void underProveItStandsUntilItsProgramRunsAgain() throws IOException {
    String passed = "%s.bats .. \n1..1\nok 1 adc\nok\nFiles=1, Tests=1, 0 secs\n";
    save("all.tap", "a.bats .. \n1..1\nnot ok 1 setup_file failed\nFailed 1/1 subtests\n");
    resume();

    assertThat(save("all.tap", passed.formatted("b"))).containsExactly("a.bats: setup_file failed");
    assertThat(save("all.tap", passed.formatted("a"))).isEmpty();
  }

  @Test
  void chatterIsNoProgramOfProves() throws IOException {
    assertThat(save("a.tap", "Compiling ... \nLinking ... \nok - crc\n")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<testcase classname='fw.Bus' name='setUpClass'><error/></testcase>",
        "<testcase classname='fw.Bus'><error/></testcase>",
        "<testcase name='fw.Bus'><error message='collection failure'/></testcase>",
        "<failure/>"
      })
  void aFailedFixtureStandsUntilItsSuiteRunsAgain(String failure) throws IOException {
    String one = "<testsuite><testcase classname='%s' name='crc'/></testsuite>";
    save("a.xml", "<testsuite name='fw.Bus'>" + failure + "</testsuite>");
    resume();

    assertThat(save("a.xml", one.formatted("fw.Busy"))).hasSize(1);
    assertThat(save("a.xml", one.formatted("fw.Bus"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"8192, 8192, false", "8192, 8191, true", "8193, 8193, true"})
  void failuresPastThoseThatCanBeNamedStandToo(int failed, int passed, boolean fails)
      throws IOException {
    save("a.tap", "not ok - crc\n".repeat(failed));
    resume();
    CaseList cases = new CaseList(UnaryOperator.identity());

    cases.addUnrepeated(end("a.tap", "ok - crc\n".repeat(passed)));

    assertThat(CaseReports.fails(cases.report())).isEqualTo(fails);
  }

  @Test
  void aRerunsSavesSayWhetherItHasFailedItself() throws IOException {
    SavedFailures shown = watch.atSave(write("a.tap", "not ok - crc\n"));
    lease.putFailedRuns("s1:1", watch.forRelease(shown).orElseThrow()).setEpoch(1);
    List<Boolean> failed = new ArrayList<>();

    for (String line : List.of("ok - adc", "ok - bus", "not ok - crc", "ok - dma")) {
      resume();
      assertThat(save("a.tap", line + "\n")).containsExactly("crc");
      failed.add(CaseReports.hasOwnFailure(lease.getCheckpoint().getFailures()));
    }

    assertThat(failed).containsExactly(false, false, true, true);
  }

  private List<String> save(String name, String text) throws IOException {
    SavedFailures failures = watch.atSave(write(name, text));
    lease.getCheckpointBuilder().setFailures(failures);
    return failures.getCasesList().stream().map(Case::getName).toList();
  }

  private SavedFailures end(String name, String text) throws IOException {
    return watch.atEnd(write(name, text));
  }

  private void resume() {
    files.clear();
    watch = new ReportWatch(lease.build(), UnaryOperator.identity());
  }

  private Map<ReportSource, LocalFile> write(String name, String text) throws IOException {
    Path file = Files.writeString(dir.resolve(name), text);
    files.put(new ReportSource(name.endsWith(".tap"), name), OutputFiles.inside(dir, file, name));
    return files;
  }
}
