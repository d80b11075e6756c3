package squall.worker.reports;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.CaseReport;
import squall.api.CaseReports;

/** The samples are what the real tools wrote: see record.sh beside them. */
class ReadersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pytest.xml        | +test_board.test_echo[<a&b>], +test_board.test_echo[gr\\xf6\\xdfe], -test_board.test_crc, ~test_board.test_radio, ~test_board.test_known, -test_board.test_twice, -test_board.test_twice (2) |
          surefire.xml      | -BoardTest.crc, +BoardTest.link?, +BoardTest.boots, -BoardTest.flash, ~BoardTest.radio |
          googletest.xml    | +Board.Boots, -Board.Crc, ~Board.Radio, ~Board.DISABLED_Old, +Bench.Powers, -Bench |
          ctest.xml         | +boots, -crc, ~radio, ~old, -unbuilt |
          test-more.tap     | +boots # twice, -crc, ~3, ~sleep, +flash > erase, +flash > write, +flash |
          prove.tap         | -t/board.t, +t/good.t, -t/killed.t, ~t/lab.t |
          prove-passed.tap  | +t/good.t: first, +t/good.t: 2, ~t/lab.t |
          prove-verbose.tap | +t/board.t: boots # twice, -t/board.t: crc, ~t/board.t: 3, ~t/board.t: sleep, +t/board.t: flash > erase, +t/board.t: flash > write, +t/board.t: flash, +t/good.t: first, +t/good.t: 2, +t/killed.t: last, ~t/lab.t | did not pass t/killed.t
          """)
  void eachToolsReportIsReadAsTheToolMeantIt(String sample, String cases, @Nullable String problem)
      throws IOException {
    for (String lineEnd : List.of("\n", "\r\n", "\r", " \n")) {
      assertReport(read(sample, sample(sample).replace("\n", lineEnd)), cases, problem);
    }
    assertReport(read(sample, "\ufeff" + sample(sample)), cases, problem);
  }

  @ParameterizedTest
  @CsvSource({
    "pytest.xml, 195 == 7",
    "surefire.xml, BoardTest.java:7",
    "googletest.xml, Expected equality",
    "googletest.xml, the bench is stuck",
    "ctest.xml, the sum is wrong",
    "test-more.tap, t/board.t line 3"
  })
  void aFailureSaysWhy(String sample, String why) throws IOException {
    assertThat(read(sample, sample(sample)).getCasesList())
        .anyMatch(it -> it.getDetail().contains(why) && !it.getMessage().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pytest.xml",
        "surefire.xml",
        "googletest.xml",
        "ctest.xml",
        "test-more.tap",
        "prove.tap",
        "prove-verbose.tap"
      })
  void noCutTurnsAFailureIntoAPass(String sample) throws IOException {
    String whole = sample(sample);
    for (int length = 0; length < whole.length(); length++) {
      assertThat(read(sample, whole.substring(0, length))).matches(CaseReports::fails);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1..2;Loading .. ok;ok 1 boot;okay then;not ok 2 crc      | +boot, -crc         |
          1..1;\033[31mnot ok\033[0m 1 crc                         | -crc                |
          TAP version 14;1..2;ok 2;ok 1                            | +2, +1              |
          ok - a;ok - a (2);not ok - a;1..3                        | +a, +a (2), -a (2) (2) |
          1..3;not ok # SKIP;ok # TODO;not ok \\# TODO             | -1, +2, -# TODO     |
          1..0 # SKIP no board                                     | ~all                |
          1..1;ok;  ---;  log: >;    not ok 7;  ...                | +1                  |
          1..1;    not ok 1 inner;    1..1;ok 1 outer              | -outer > inner, -outer |
          1..1;    not ok 1 inner # TODO;    1..1;ok 1 outer       | ~outer > inner, ~outer |
          1..1;    not ok 1 inner;    ok 2;not ok 1 outer # TODO   | ~outer > inner, +outer > 2, ~outer |
          1..1;        ok 1 c;    ok 1 b;    ok 2 d;ok 1 a          | +a > b > c, +a > b, +a > d, +a |
          1..2;not ok 1 a {;    not ok 1 b;};ok 2 c                | -a, -a > b, +c  |
          1..1;  ok then;ok 1 a                                    | +a                  |
          1..2;not ok 1 a in 9ms # timeout after 4s;ok 2 - b in 5ms | -a, +b in 5ms      |
          1..1;ok;    not ok 1 inner                               | +1                  | failed subtest
          1..3;ok;ok                                               | +1, +2              | plans 3 cases, and has 2
          1..1;ok;ok                                               | +1, +2              | plans 1 cases, and has 2
          1..2;ok 1 a;ok 1 b                                       | +a, +b              | lacks case 2
          ok                                                       | +1                  | no TAP plan
          1..2;ok;1..1                                             | +1                  | second TAP plan
          1..1;ok;Bail out! no power                               | +1                  | no power
          1..1;ok 1;not ok: crc                                    | +1, -: crc          | has 2
          a.t .. ok;Files=1, Tests=1,  0 wallclock;Result: FAIL    | +a.t                | Result: PASS
          Bailout called.;a.t .. ok;Files=1, Tests=1, 0;Result: PASS | +a.t              | Bailout
          Result: FAIL;a.t .. ok;Files=1, Tests=1, 0;Result: PASS  | +a.t                | Result: PASS
          """)
  void tapPassesOnlyIfItsPlanIsMet(String lines, String cases, @Nullable String problem)
      throws IOException {
    assertReport(read("tap", lines.replace(';', '\n')), cases, problem);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          <testsuite><testcase name='a'><failure/><skipped/></testcase></testsuite>          | -a |
          <testsuite><testcase name='a' time='x' status='FAILED'/></testsuite>               | -a |
          <testsuite><group><testcase name='a'><error/></testcase></group></testsuite>       | -a |
          <testsuite><testcase name='a'/><error message='no board'/></testsuite>             | +a, -(suite) |
          <testsuite><testcase name='a'/><testcase classname='' name=' '/></testsuite>       | +a, +(empty title) |
          <testsuite><testcase name='a'/><testcase time='0.000'/></testsuite>                | +a | cut short
          <testsuite errors='1'><testcase name='a'/></testsuite>                             | +a | counts a failure
          <testsuite><testcase name='a'/></testsuite><testsuite/>                            | +a | no JUnit report
          <html><testcase name='a'/></html>                                                  | `` | no JUnit report
          <!DOCTYPE testsuite SYSTEM 'absent.dtd'><testsuite><testcase name='a'/></testsuite> | +a |
          <!DOCTYPE x [<!ENTITY e 'b'>]><testsuite><testcase name='a&e;'/></testsuite>       | `` | no JUnit report
          """)
  void junitPassesOnlyIfNothingInItHasFailed(String xml, String cases, @Nullable String problem)
      throws IOException {
    assertReport(read("xml", xml), cases, problem);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\033[31m", "&#27;", "&#x1B;", "\0", "\377\200", "&#xdc80;", "&#65535;"})
  void whatXmlForbidsInATestsOutputHidesNoCase(String junk) throws IOException {
    byte[] bytes =
        ("<testsuite><testcase name='a'><system-out>%s</system-out></testcase>"
                + "<testcase name='b'><failure message='%s'/></testcase></testsuite>")
            .formatted((junk + " ").repeat(20_000), junk)
            .getBytes(ISO_8859_1);

    assertReport(read("xml", ByteSource.wrap(bytes)), "+a, -b", null);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UTF-8",
        "ISO-8859-1",
        "UTF-16",
        "UTF-16LE",
        "windows-1252",
        "UTF-32",
        "UTF-32LE",
        "X-UTF-32LE-BOM"
      })
  void aReportIsReadInTheEncodingThatItDeclares(Charset encoding) throws IOException {
    String xml =
        "<?xml version='1.0' encoding='%s'?><testsuite><testcase name='grö&#223;e'/></testsuite>"
            .formatted(encoding);

    assertReport(read("xml", ByteSource.wrap(xml.getBytes(encoding))), "+größe", null);
  }

  @Test
  void aFlakySetUpStandsForItsClass() throws IOException {
    String xml =
        "<testsuite><testcase classname='B'"
            + " name='initializationError'><flakyError/></testcase></testsuite>";

    assertThat(read("xml", xml).getCases(0).getScope()).isEqualTo("B");
  }

  @Test
  void aReportMayHoldAnyAmountOfOutputButNoHugeTag() throws IOException {
    String much = "&lt;".repeat(2_500_000);
    String form =
        "<testsuite><testcase name='a'"
            + " file='%s'><system-out>%s</system-out></testcase></testsuite>";

    assertReport(read("xml", form.formatted("", much + "<![CDATA[" + much + "]]>")), "+a", null);
    assertReport(read("xml", form.formatted(much, "")), "", "over 8 MiB");
  }

  @ParameterizedTest
  @CsvSource({"1970-01-01, true, 1", "1970-01-01, false, 0", "2027-01-01, true, 0"})
  void aSuiteThatNeverBeganIsOwedIfNothingElseFailedTheCommand(String day, boolean failed, int owed)
      throws IOException {
    String xml =
        "<testsuite name='B'><testcase classname='B' name='b' result='skipped'"
            + " timestamp='%sT00:00:00.000'><skipped/></testcase></testsuite>".formatted(day);
    CaseList cases = new CaseList(UnaryOperator.identity());
    JunitReader.read(ByteSource.wrap(xml.getBytes(UTF_8)), "a.xml", cases);

    assertThat(cases.settle(failed).brokenOff)
        .hasSize(owed)
        .allMatch(it -> it.one().getScope().equals("B"));
  }

  @Test
  void casesPastTheLimitFailTheJob() throws IOException {
    CaseReport report = read("tap", "1..40000\n" + ("ok " + "x".repeat(450) + "\n").repeat(40_000));

    assertThat(report.getProblem()).contains("16 MiB");
  }

  private static String sample(String name) throws IOException {
    return Resources.toString(Resources.getResource("reports/" + name), UTF_8);
  }

  private static CaseReport read(String name, String text) throws IOException {
    return read(name, ByteSource.wrap(text.getBytes(UTF_8)));
  }

  private static CaseReport read(String name, ByteSource bytes) throws IOException {
    CaseList cases = new CaseList(UnaryOperator.identity());
    if (name.endsWith("xml")) {
      JunitReader.read(bytes, name, cases);
    } else if (!TapReader.read(bytes, name, cases)) {
      cases.fail("no TAP");
    }
    cases.settle(false);
    return cases.report();
  }

  /** Passed, failed and skipped cases are marked +, - and ~. A flaky one ends in ?. */
  private static void assertReport(CaseReport report, String cases, @Nullable String problem) {
    assertThat(
            report.getCasesList().stream()
                .map(
                    it ->
                        " +-~".charAt(it.getStateValue())
                            + it.getName()
                            + (it.getFlaky() ? "?" : ""))
                .collect(Collectors.joining(", ")))
        .isEqualTo(cases);
    if (problem == null) {
      assertThat(report.getProblem()).isEmpty();
    } else {
      assertThat(report.getProblem()).contains(problem);
    }
  }
}
