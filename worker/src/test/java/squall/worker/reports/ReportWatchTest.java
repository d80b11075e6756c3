package squall.worker.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Case;
import squall.api.CaseState;
import squall.api.Crashes;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCase.Standing;
import squall.api.SavedFailures;

class ReportWatchTest {
  private final Lease.Builder lease = Lease.newBuilder().setJobId("s1:1");
  private final OwedSoFar list = new OwedSoFar();
  private Path root;
  private Path dir;
  private Debts debts;
  private ReportWatch watch;
  private boolean failed;
  private boolean wordMayCome;
  private int writes;

  @BeforeEach
  void open(@TempDir Path temporary) throws IOException {
    root = temporary.toRealPath();
    lease.getSpecBuilder().addReports("tap:*.tap").addReports("junit:*.xml");
    resume();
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
  void aReportThatIsSlowToReadRestsAndHoldsUpNoOther() throws IOException {
    AtomicLong nowNs = new AtomicLong();
    Ticker clock =
        new Ticker() {
          @Override
          public long read() {
            return nowNs.get();
          }
        };
    UnaryOperator<String> slowly =
        text -> {
          nowNs.addAndGet(text.equals("vectors") ? 10 : 0);
          return text;
        };
    watch = new ReportWatch(lease.build(), debts, slowly, clock);
    write("large.tap", "not ok - vectors\n");
    list.add(watch.glance(files(), dir, dir, 0), Standing.STANDING_SHOWN);

    write("large.tap", "not ok - vectors\nnot ok - soak\n");
    write("small.tap", "not ok - crc\n");
    list.add(watch.glance(files(), dir, dir, 0), Standing.STANDING_SHOWN);
    assertThat(list.names()).containsExactly("vectors", "crc");

    nowNs.addAndGet(1_000);
    list.add(watch.glance(files(), dir, dir, 0), Standing.STANDING_SHOWN);
    assertThat(list.names()).containsExactly("vectors", "crc", "soak");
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

    assertThat(end("a.tap", "ok - can\n")).containsExactly("bus");
  }

  @Test
  void aNamesakeInAnotherReportDecidesNothingEvenForARetry() throws IOException {
    save("a.tap", "not ok\n");
    resume();
    assertThat(end("b.tap", "ok\n")).isNotEmpty();

    failed = true;
    resume();
    assertThat(end("b.tap", "ok\n")).isNotEmpty();
  }

  @Test
  void aBailOutStandsUntilItsReportHasACaseAgain() throws IOException {
    save("a.tap", "1..2\nok - adc\nBail out! No board\n");
    resume();

    assertThat(save("b.tap", "1..1\nok - adc\n")).containsExactly("(report a.tap)");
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
  void aRenamedReportTakesItsFailuresAlong() throws IOException {
    save("new.tap", "not ok - crc\n");
    Files.delete(dir.resolve("new.tap"));
    save("a.tap", "not ok - crc\n");
    resume();

    assertThat(end("a.tap", "ok - crc\n")).isEmpty();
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

    assertThat(end("a.tap", "t/a.t .. " + passed + "\nFiles=1, Tests=1, 0 secs\n")).isEmpty();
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

  /** Earlier releases stored "sn-#.tap", which a report that is named by the time still gives. */
  @ParameterizedTest
  @CsvSource({"1700000000, true", "48151623, true", "48151642, false"})
  void aSubtestIsClearedUnderItsReportsOldNameButNotByAnotherBoard(String first, boolean clears)
      throws IOException {
    save("sn-" + first + ".tap", "# Subtest: disk\n    not ok 1 - crc\n");
    resume();
    String whole = "1..1\n# Subtest: disk\n    ok 1 - crc\n    1..1\nok 1 - disk\n";

    assertThat(end("sn-48151623.tap", whole).isEmpty()).isEqualTo(clears);
  }

  @Test
  void aSubtestThatItsParentExcusesIsCarriedNoFurther() throws IOException {
    assertThat(save("a.tap", "    not ok 1 - crc\n")).containsExactly("* > crc");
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

    assertThat(end("a.tap", after.replace(';', '\n')).isEmpty()).isEqualTo(standing == 0);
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
    "a-48151623.tap, 1..2;ok 1;, a-48151642.tap, 1",
    "a-1700000000.tap, 1..2;ok 1;, a-1700000090.tap, 0"
  })
  void aReportThatWasCutShortMustBeWrittenAgain(String name, String text, String next, int standing)
      throws IOException {
    save(name, text.replace(';', '\n'));
    resume();

    assertThat(end(next, "1..1\nok 1\n").isEmpty()).isEqualTo(standing == 0);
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

    assertThat(end("a.tap", "ok - bus\n")).isEmpty();
  }

  @Test
  void aJobThatBeginsAnewAfterAHandBackClearsNamelessCasesToo() throws IOException {
    handBack("not ok 1\n");

    assertThat(end("a.tap", "ok 1\n1..1\n")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "not ok r;ok r;, ok r;, 1",
    "not ok r;ok r;, ok r # SKIP;ok r;, 1",
    "not ok r;ok r;, ok r;ok r;, 0",
    "ok /w/a.js;not ok /w/b.js;, ok /w/b.js # SKIP;ok /w/a.js;, 1",
    "ok a;not ok setup_file failed;, ok a;ok b # skip;ok c;, 1",
    "ok a;not ok setup_file failed;, ok a;ok b;ok c;, 0",
    "ok a;not ok teardown_file failed;, ok a;, 0"
  })
  void afterAHandBackNoOtherCaseAnswersForTheFailedOne(String before, String after, int standing)
      throws IOException {
    handBack(before.replace(';', '\n'));
    assertThat(end("a.tap", after.replace(';', '\n')).isEmpty()).isEqualTo(standing == 0);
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
    assertThat(end("a.xml", report.replace("<error", "<skipped"))).isNotEmpty();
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
    assertThat(end(path, report).isEmpty()).isEqualTo(standing == 0);
  }

  @Test
  void aFailedSetUpOfUnknownCasesIsClearedByNoOtherCase() throws IOException {
    save("a.tap", "1..1\nnot ok 1 setup_file failed\n");
    resume();

    assertThat(end("a.tap", "1..1\nok 1 other\n")).isNotEmpty();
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
  @CsvSource({
    "'    not ok 1 - crc;', '    not ok 1 - crc;not ok 1 - disk # TODO;ok 2;', true",
    "'# Subtest: disk;    not ok 1 - crc;', '    not ok 1 - crc;not ok 1 - disk # TODO;ok 2;',"
        + " true",
    "'ok 1 - disk { # TODO;    not ok 1 - crc;', 'ok 1 - disk { # TODO;    not ok 1 - crc;};',"
        + " true",
    "'    not ok 1 - crc;', '    ok 1 - crc;ok 1 - disk;', true",
    "'    not ok 1 - crc;', '    ok 1 - crc # SKIP;    ok 2 - adc;ok 1 - disk;', false",
    "'    not ok 1 - crc;', '    ok 1 - adc;ok 1 - disk;', false"
  })
  void aHandBackInASubtestIsAnsweredByItsPassOrItsExcuse(
      String before, String after, boolean passes) throws IOException {
    handBack(before.replace(';', '\n'));

    assertThat(end("a.tap", after.replace(';', '\n')).isEmpty()).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({"false, false, true", "true, false, true", "true, true, false"})
  void aPlaceholderThatItsToolReplacesIsTakenBack(boolean again, boolean wasResult, boolean passes)
      throws IOException {
    String placeholder =
        "<testsuite><testcase name='a.missing_result'><error/></testcase></testsuite>";
    if (again) {
      failed = wasResult;
      handBack("a.xml", placeholder);
    }
    read("a.xml", placeholder);

    String real = "<testcase name='a'/><testcase name='b'><skipped/></testcase>";
    assertThat(end("a.xml", "<testsuite>" + real + "</testsuite>").isEmpty()).isEqualTo(passes);
    assertThat(list.names()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "1..1;not ok crc;, 1..2;ok crc # SKIP;ok adc;, false",
    "1..1;not ok crc;, 1..0 # SKIP;, false",
    "1..2;not ok crc;ok bus;, 1..1;ok adc;, false",
    "1..2;not ok crc;ok bus;, 1..1;ok crc;, true"
  })
  void anAttemptIsHeldToWhatItsOwnReportHasShown(String before, String after, boolean passes)
      throws IOException {
    read("a.tap", before.replace(';', '\n'));

    assertThat(end("a.tap", after.replace(';', '\n')).isEmpty()).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({
    "not ok killed;, ok adc;, true",
    "not ok crc;, ok crc;, true",
    "not ok crc;, ok crc # SKIP;ok adc;, false",
    "not ok crc;, 1..0 # SKIP;, false",
    "Bail out! Killed;, ok crc # SKIP;ok adc;, true"
  })
  void aFailureAfterASignalForbidsASkip(String before, String after, boolean passes)
      throws IOException {
    write("a.tap", before.replace(';', '\n'));
    list.add(watch.read(files(), dir, dir, 0));
    resume();

    assertThat(end("a.tap", after.replace(';', '\n')).isEmpty()).isEqualTo(passes);
  }

  /**
   * An earlier attempt shows that it is a real case. See journal/bugs/failure-after-a-signal.md.
   */
  @Test
  @Tag("known-issue")
  void aRealCaseThatFailsAfterASignalMayNotBeLeftOut() throws IOException {
    handBack("ok - crc\n");
    write("a.tap", "not ok - crc\n");
    list.add(watch.read(files(), dir, dir, 0));
    resume();

    List<String> failures = end("a.tap", "ok - adc\n");

    assertThatThrownBy(() -> assertThat(failures).as("its failures").containsExactly("crc"))
        .hasMessageContaining("its failures");
  }

  @ParameterizedTest
  @CsvSource({
    "ok crc;, ok adc;, true",
    "ok bus;ok crc # SKIP;, ok adc;, false",
    "ok bus;ok crc # SKIP;, ok crc;, true"
  })
  void aSkipAfterACrashIsRememberedPastASave(String before, String after, boolean passes)
      throws IOException {
    OwedCase crash = Crashes.owed(Outcome.OUTCOME_FAILED).setKey(1).addIds(1).build();
    list.add(List.of(crash), Standing.STANDING_RECORDED);
    resume();
    save("a.tap", before.replace(';', '\n') + "1..2\n");
    resume();

    assertThat(end("a.tap", after.replace(';', '\n')).isEmpty()).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({"ok a;ok b;, true", "ok c;, false"})
  void aJobThatSavedPastAnUnnamedSetUpMustBeginAnew(String after, boolean passes)
      throws IOException {
    save("a.tap", "ok a\nnot ok setup_file failed\n");
    resume();

    assertThat(end("a.tap", after.replace(';', '\n')).isEmpty()).isEqualTo(passes);
  }

  /** See journal/bugs/report-named-by-its-attempt.md. */
  @Test
  @Tag("known-issue")
  void aSoundSuiteThatResumesMayNameItsReportByItsAttempt() throws IOException {
    save("report-1.tap", "1..2\nok - crc\n");
    lease.setAttempt(2);
    resume();

    List<String> failures = end("report-2.tap", "1..2\nok - crc\nok - soak\n");

    assertThatThrownBy(() -> assertThat(failures).as("its failures").isEmpty())
        .hasMessageContaining("its failures");
  }

  @Test
  void aFailureInAReportThatTheJobRemovesIsClearedByNoOtherReport() throws IOException {
    read("a.tap", "1..1\nnot ok - crc\n");
    Files.delete(dir.resolve("a.tap"));

    assertThat(end("b.tap", "1..1\nok - crc\n")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneFailureThatIsOverwrittenStandsUnlessTheJobDeclaresIt(boolean isDeclared)
      throws IOException {
    lease.getSpecBuilder().addMaySkip(isDeclared ? "crc" : "radio");
    resume();
    read("a.tap", "1..1\nnot ok - crc\n");

    assertThat(end("a.tap", "1..1\nok - adc\n").isEmpty()).isEqualTo(isDeclared);
  }

  @ParameterizedTest
  @CsvSource({
    "STANDING_SHOWN, ok - crc, true",
    "STANDING_SHOWN, ok - crc # SKIP, false",
    "STANDING_SHOWN, ok - bus, false",
    "STANDING_UNSPECIFIED, ok - crc # SKIP, false",
    "STANDING_UNSPECIFIED, ok - bus # SKIP, true"
  })
  void savedWorkIsHeldToAFailureThatWasHeardOfOnlyLater(
      Standing standing, String saved, boolean passes) throws IOException {
    write("a.tap", "not ok - crc\n");
    OwedCase.Builder late = watch.read(files(), dir, dir, 0).getFirst().toBuilder();
    late.setStanding(standing).setEpoch(lease.getEpoch());
    wordMayCome = true;
    resume();
    save("a.tap", saved + "\n");
    resume();
    save("a.tap", "ok - adc\n");
    list.add(List.of(late.setHeardInEpoch(lease.getEpoch()).build()));
    resume();

    assertThat(end("a.tap", "ok - soak\n")).isEqualTo(passes ? List.of() : List.of("crc"));
  }

  @Test
  void aPassThatNoSaveCarriesClearsNothing() throws IOException {
    save("a.tap", "not ok - crc\n");
    resume();
    handBack("ok - crc\n");

    assertThat(end("a.tap", "ok - adc\n")).containsExactly("crc");
  }

  @Test
  void aSavedPassDoesNotClearALaterFailure() throws IOException {
    handBack("not ok - crc\n");
    save("a.tap", "ok - crc\n");
    handBack("not ok - crc\n");

    assertThat(end("a.tap", "ok - adc\n")).containsExactly("crc");
  }

  private void read(String name, String text) throws IOException {
    write(name, text);
    list.add(watch.read(files(), dir, dir, 0), Standing.STANDING_SHOWN);
  }

  private void handBack(String text) throws IOException {
    handBack("a.tap", text);
  }

  private void handBack(String name, String text) throws IOException {
    read(name, text);
    resume();
  }

  /** Returns what an attempt that resumed would owe. */
  private List<String> save(String name, String text) throws IOException {
    read(name, text);
    SavedFailures saved = watch.forSave().orElseThrow();
    lease.getCheckpointBuilder().setFailures(saved).setSequence(writes);
    return list.asSent().getCasesList().stream()
        .filter(it -> !saved.getClearedList().containsAll(it.getIdsList()))
        .map(it -> it.getFailed().getName())
        .toList();
  }

  /** Returns its failed cases. A fault of the report itself does not count here. */
  private List<String> end(String name, String text) throws IOException {
    write(name, text);
    CaseList cases = new CaseList(UnaryOperator.identity());
    Reading reading = files().readInto(cases, dir, dir);
    CaseList whole = new CaseList(UnaryOperator.identity());
    reading.cases.forEach(it -> whole.add(it.one().toBuilder(), it.origin()));
    list.add(debts.judge(whole, reading, Outcome.OUTCOME_UNSPECIFIED, 0));
    return whole.report().getCasesList().stream()
        .filter(it -> it.getState() == CaseState.CASE_STATE_FAILED)
        .map(Case::getName)
        .toList();
  }

  private void resume() throws IOException {
    dir = Files.createTempDirectory(root, "attempt");
    lease.setEpoch(lease.getEpoch() + 1).setOwed(failed ? list.recorded() : list.asSent());
    lease.getOwedBuilder().setWordMayCome(wordMayCome);
    debts = new Debts(lease.build());
    watch = new ReportWatch(lease.build(), debts, UnaryOperator.identity());
  }

  private ReportFiles files() {
    return new ReportFiles(lease.build(), dir, _ -> false, 0, true);
  }

  private void write(String name, String text) throws IOException {
    Files.setLastModifiedTime(
        Files.writeString(dir.resolve(name), text), FileTime.fromMillis(++writes));
  }
}
