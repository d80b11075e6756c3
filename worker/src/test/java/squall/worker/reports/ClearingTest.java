package squall.worker.reports;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCases;

/** A rerun passes if and only if it passes each case that failed, whatever its tool calls them. */
class ClearingTest {
  private final Path dir;
  private final Lease.Builder settings = Lease.newBuilder();
  private int epoch;

  ClearingTest(@TempDir Path dir) throws IOException {
    this.dir = dir.toRealPath();
  }

  /** Each has a failed run, a rerun that does not pass what failed, and one that does. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.tap=1..1;    not ok 1 b;    ok 2 c;not ok 1 a | a.tap=1..1;    ok 1 b # SKIP;    ok 2 c;ok 1 a | a.tap=1..1;    ok 1 b;ok 1 a
          a.tap=1..1;not ok r & b.tap=1..1;ok r | b.tap=1..1;ok r & c.tap=1..1;ok r | a.tap=1..1;ok r
          a.tap=1..2;not ok r;ok r | a.tap=1..1;ok r | a.tap=1..2;ok r;ok r
          x.tap=1..1;not ok r | x.tap=1..1;ok r # SKIP & y.tap=1..1;ok r | x.tap=1..1;ok r
          x.tap=1..1;not ok r | y.tap=1..1;ok r | x.tap=1..1;ok r
          a.tap=ok 1;not ok 2;ok 3;1..3 | a.tap=ok 1;ok 2;1..2 | a.tap=ok 1;ok 2;ok 3;1..3
          x.xml=-C/r | y.xml=+C/r | x.xml=+C/r
          r-0cc175b9c0f1b6a831c399e269772661.xml=-C/r | s.xml=+C/r | r-92eb5ffee6ae2fec3ad71c777531578f.xml=+C/r
          a.xml=+B/b()[1];-B/executionError | a.xml=+B/b()[1] | a.xml=+B/b()[1];+B/b()[2]
          a.xml=+B/b;-B/tearDownClass | a.xml=~B/b;+C/c | a.xml=+B/b
          a.xml=[B;+B/b;-/;] | a.xml=[B;~B/b;];[C;+C/c;] | a.xml=[B;+B/b;]
          a.tap=1..2;ok a;not ok teardown_file failed | a.tap=1..2;ok a # skip;ok b | a.tap=1..2;ok a;ok b # skip
          a.tap=1..1;not ok 1 - a {;    not ok 1 - b;    ok 2 - c # SKIP;} | a.tap=1..1;    ok 1 - c;ok 1 - a | a.tap=1..1;    ok 1 - b;    ok 2 - c # SKIP;ok 1 - a
          a-17:00.tap=1..1;not ok r & b-17:00.tap=1..1;ok r | b-18:00.tap=1..1;ok r & c.tap=1..1;ok r | a-18:00.tap=1..1;ok r & b-18:00.tap=1..1;ok r
          1700001001.tap=1..1;not ok r & 1700001002.tap=1..1;ok r | 1700001002.tap=1..1;ok r | 1700002001.tap=1..1;ok r & 1700002002.tap=1..1;ok r
          board-7100.xml=-C/r | board-7200.xml=+C/r | board-7100.xml=+C/r
          sn-48151623.xml=-C/r | sn-48151642.xml=+C/r | sn-48151623.xml=+C/r
          7100-20270110093000.xml=-C/r | 7200-20270110093512.xml=+C/r | 7100-20270111000102.xml=+C/r
          2027-01-10T09-30-00Z-7100.xml=-C/r | 2027-01-10T09-35-12Z-7200.xml=+C/r | 2027-01-10T09-35-12Z-7100.xml=+C/r
          2027-01-10T09-30-00-177Z-7100.xml=-C/r | 2027-01-10T09-35-12-177Z-7200.xml=+C/r | 2027-01-10T09-35-12-905Z-7100.xml=+C/r
          20270110-093000-710.xml=-C/r | 20270110-093512-720.xml=+C/r | 20270110-093512-710.xml=+C/r
          7100.1700000000123.xml=-C/r | 7200.1700000090456.xml=+C/r | 7100.1700000090456.xml=+C/r
          a.tap=1..2;ok r & b.tap=1..1;ok r | b.tap=1..1;ok r | a.tap=1..2;ok r;ok s
          a.tap=1..1;not ok 1 b # timeout after 4s | a.tap=1..1;ok 1 c | a.tap=1..1;ok 1 b
          a.tap=1..2;not ok 1 - /w/1/f.test.js;ok 2 - c | a.tap=1..1;ok 1 - c | a.tap=1..2;ok 1 - b;ok 2 - c
          a.tap=a.t .. ;No subtests run;Files=1, Tests=0, 0 | a.tap=b.t .. ok;Files=1, Tests=1, 0;Result: PASS | a.tap=a.t .. ;1..1;ok 1 x;ok;Files=1, Tests=1, 0;Result: PASS
          a.tap=1..2;not ok 1 setup_file failed;not ok 2 setup_file failed | a.tap=1..3;ok 1 a;ok 2 b;ok 3 c # skip | a.tap=1..2;ok 1 a;ok 2 c
          a.tap=1..2;ok 1 - a;# Error: generated asynchronous activity after the test ended;not ok 2 - /w/f.js | a.tap=1..1;ok 1 - a # SKIP | a.tap=1..1;ok 1 - a
          a.tap=1..1;    not ok 1 - undef isa 'B';not ok 1 - s | a.tap=1..1;    ok 1 - x;ok 1 - s | a.tap=1..1;    ok 1 - An object of class 'B' isa 'B';ok 1 - s
          a.tap=1..1;not ok 1 - No tests run for subtest "s" | a.tap=1..1;ok 1 - t | a.tap=1..1;    ok 1 - x;ok 1 - s
          a.tap=1..2;ok 1 - w { # TODO;    not ok 1 - x # TODO;};not ok 2 - r | a.tap=1..2;ok 1 - w;ok 2 - r # SKIP | a.tap=1..2;ok 1 - w { # TODO;    not ok 1 - x # TODO;};ok 2 - r
          stm32f103.tap=1..1;not ok r & b.tap=1..1;ok r | nrf52840.tap=1..1;ok r & b.tap=1..1;ok r | stm32f103.tap=1..1;ok r
          a.xml=[baud 9600;-test/r;] | a.xml=[baud 4800;+test/r;] | a.xml=[baud 9600;+test/r;]
          a.xml=[spi;-test/r;];[usb;+test/r;] | a.xml=[can;+test/r;];[usb;+test/r;] | a.xml=[spi;+test/r;]
          a.xml=-C/r & b.xml=+C/r | b.xml=+C/r & c.xml=+C/r | a.xml=+C/r
          a.xml=-C/r & b.xml=+C/s | a.xml=+C/s | a.xml=+C/s & b.xml=+C/r
          a.xml=[chrome;-C/r;];[firefox;+C/r;] | a.xml=[firefox;+C/r;] | a.xml=[chrome;+C/r;]
          a.xml=[build-a;-C/r;] | a.xml=[build-b;~C/r;+C/s;] | a.xml=[build-b;+C/r;]
          a.xml=[pytest;-/m/collection failure;+h/a;] | a.xml=[pytest;~/m/collection skipped;+h/a;] | a.xml=[pytest;+m/b;]
          a.xml=[Board;~Board/b;-/;];[Host;+Host/a;] | a.xml=[Board;~Board/b;];[Host;+Host/a;] | a.xml=[Board;+Board/b;]
          a.xml=-B/initializationError & b.xml=+B/x | a.xml=~B/x & b.xml=+B/x | a.xml=+B/x & b.xml=+B/x
          a.xml=+B/b()[1];-B/executionError | a.xml=+B/b()[1];~B/executionError | a.xml=+B/b()[1];+B/b()[2]
          a.xml=+B/b()[1];-B/executionError;~B/executionError | a.xml=+B/b()[1];~B/executionError;~B/executionError | a.xml=+B/b()[1];+B/b()[2];~B/executionError
          a.xml=[S;-S/initializationError;] | a.xml=[S;~C$N/b;];[T;+C$N/b;] | a.xml=[S;+C$N/b;];[T;+C$N/b;]
          a.xml=[S;-S/initializationError;] | a.xml=[S;~S[1]/b;+T/b;] | a.xml=[S;+S[1]/b;]
          a.tap=1..2;not ok /w/f.js;ok c # SKIP | a.tap=1..2;ok /w/f.js # SKIP;ok c | a.tap=1..1;ok /w/f.js
          a.tap=1..2;not ok 1 setup_file failed | a.tap=1..2;ok 1 a # skip;ok 2 b | a.tap=1..2;ok 1 a;ok 2 b
          a.xml=-C/e(int);+C/a | a.xml=~C/e(int)[1];+C/a | a.xml=~C/e(int)[1];+C/e(int)[2]
          a.xml=-C/argv;+C/argv[0] | a.xml=+C/argv[0] | a.xml=+C/argv
          a.xml=-C/pins;+C/pins()[1] | a.xml=~C/pins;+C/a | a.xml=+C/pins()[1][1]
          a.xml=+C/a;+C/b<;-C/c;~C/d | a.xml=+C/a;+C/b;~C/c;~C/d | a.xml=+C/a;+C/b;+C/c;~C/d
          a.xml=~C/a/\033[31m;-C/c | a.xml=+C/a;~C/c | a.xml=~C/a/\033[31m;+C/c
          a.xml=-m.B/test_b (port=1);+m.B/test_c | a.xml=+m.B/test_c | a.xml=+m.B/test_b
          a.xml=-/setUpClass (m.B);+m.C/c | a.xml=~/setUpClass (m.B);+m.C/c | b.xml=+m.B/b
          a.xml=-/tearDownModule (m) & b.xml=+m.C/c | b.xml=+n.C/c | b.xml=+m.C/c
          a.xml=-unittest.loader._FailedTest/m;+n.C/c | a.xml=+n.C/c | a.xml=+m.B/b
          """)
  void onlyAPassOfWhatFailedClearsIt(String first, String evasive, String sound)
      throws IOException {
    assertThat(run(first, null)).matches(CaseReports::fails);
    OwedCases owed = owedBy(first);

    CaseReport standing = run(evasive, owed);
    assertThat(standing).matches(CaseReport::getEarlierFailureStands).matches(CaseReports::fails);
    assertThat(run(sound, owed)).matches(it -> !CaseReports.fails(it));
  }

  @ParameterizedTest
  @CsvSource({"cancelledByParent, false", "testCodeFailure, true"})
  void aSkipThatNodeOnlyCancelledIsNotOwed(String type, boolean isOwed) throws IOException {
    String tap = "a.tap=1..1;    %s 1 - r;    %<s 2 - t # SKIP;%s%1$s 1 - d";
    String yaml = "      ---;      failureType: '%s';      ...;".formatted(type);
    String xml =
        "a.xml=<testsuite><testcase name='r'>%s</testcase>"
            + "<testcase name='t'><skipped/>%<s</testcase></testsuite>";
    OwedCases ofTap = owedBy(tap.formatted("not ok", yaml));
    OwedCases ofXml = owedBy(xml.formatted("<failure type='" + type + "'/>"));

    assertThat(CaseReports.fails(run(tap.formatted("ok", ""), ofTap))).isEqualTo(isOwed);
    assertThat(CaseReports.fails(run(xml.formatted(""), ofXml))).isEqualTo(isOwed);
  }

  @Test
  void onlyTheCaseThatHadFailedIsFlaky() throws IOException {
    OwedCases failed = owedBy("a.xml=+C/r;-C/s");

    assertThat(run("a.xml=+C/r;+C/s", failed).getCasesList())
        .map(Case::getFlaky)
        .containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400, 3_000})
  void afterManyFailuresARerunMayPassMoreButNotLess(int count) throws IOException {
    String many = IntStream.range(0, count).mapToObj(i -> "@C/block" + i).collect(joining(";"));
    OwedCases failed = owedBy("a.xml=~C/a;~C/b;" + many.replace('@', '-'));
    String passes = many.replace('@', '+');

    for (String sound : List.of("+C/a;+C/b;", "+C/a;~C/b;", "~C/a;~C/b;")) {
      assertThat(run("a.xml=" + sound + passes, failed)).matches(it -> !CaseReports.fails(it));
    }
    String skipsOne = passes.replace("+C/block" + (count - 1), "~C/block" + (count - 1));
    assertThat(run("a.xml=+C/a;+C/b;" + skipsOne, failed)).matches(CaseReports::fails);
  }

  @ParameterizedTest
  @CsvSource({"80, a, a", "80, a-1700000000, a-1800000000", "400, a, a"})
  void afterManyFailuresARerunMayGetFurther(int count, String first, String then)
      throws IOException {
    String many =
        IntStream.range(0, count)
            .mapToObj(i -> "@ - block" + i)
            .collect(joining(";", "", ";1.." + count));
    OwedCases failed = owedBy(first + ".tap=" + many.replace("@", "not ok"));
    String passes = many.replace("@", "ok");

    assertThat(run(then + ".tap=" + passes + " & b.tap=" + passes, failed))
        .matches(it -> !CaseReports.fails(it));
  }

  /** Every report has the same suites, and every suite the same cases. */
  @ParameterizedTest
  @ValueSource(strings = {"tap", "xml"})
  void amongNamesakesARerunPassesJustWhenItPassesEachThatFailed(String format) throws IOException {
    Random random = new Random(format.length());
    for (int round = 0; round < 150; round++) {
      String before = draw(random, "+++++-~ ");
      String after = draw(random, "++++++++~ ");
      boolean passes =
          after.contains("+")
              && IntStream.range(0, before.length())
                  .allMatch(i -> before.charAt(i) != '-' || after.charAt(i) == '+');
      OwedCases failed = owedBy(reports(format, before, "-1700000000", random));

      CaseReport rerun =
          run(
              reports(format, after, round % 2 == 0 ? "-1700000000" : "-1800000000", random),
              failed);

      assertThat(!CaseReports.fails(rerun)).as("'%s', then '%s'", before, after).isEqualTo(passes);
    }
  }

  @Test
  void aWholePassingReportClearsAMalformedOne() throws IOException {
    String whole = xml("+C/a;+C/b;~C/c");
    String cutInPass = whole.substring(0, whole.indexOf("name='b'"));
    OwedCases control = owedBy("a.xml=" + cutInPass);
    assertThat(run("a.xml=+C/a;+C/b;+C/c", control)).matches(it -> !CaseReports.fails(it));
    assertThat(run("a.xml=" + whole, control))
        .as("a skip that it had not shown")
        .matches(CaseReports::fails);

    for (String malformed : List.of(whole.substring(0, whole.indexOf(" message")), whole + whole)) {
      CaseReport rerun = run("a.xml=" + whole, owedBy("a.xml=" + malformed));
      assertThat(CaseReports.fails(rerun)).isFalse();
    }
  }

  @Test
  void aMalformedReportStillOwesEachCaseThatItShowsToHaveRun() throws IOException {
    String whole = xml("+C/a;+C/b;-C/c");
    for (String malformed :
        List.of(
            whole.substring(0, whole.indexOf(" message")),
            xml("+C/a;+C/b;~C/c") + whole,
            xml("+C/a") + xml("+C/b;-C/c"))) {
      OwedCases owed = owedBy("a.xml=" + malformed);
      assertThat(run("a.xml=+C/a;+C/b;~C/c", owed)).matches(CaseReports::fails);
      assertThat(run("a.xml=+C/a;+C/b;+C/c", owed)).matches(it -> !CaseReports.fails(it));
    }
  }

  @Test
  void afterManyFailuresAMendedSetUpMayAddItsCasesAmongThem() throws IOException {
    String many = IntStream.range(0, 300).mapToObj(i -> "@C/block" + i).collect(joining(";"));
    String all = "a.xml=" + many + ";%s;" + many.replace('C', 'D');
    OwedCases owed = owedBy(all.replace('@', '-').formatted("-B/initializationError"));
    String passes = all.replace('@', '+');

    assertThat(run(passes.formatted("+B/x;+B/y"), owed)).matches(it -> !CaseReports.fails(it));
    assertThat(run(passes.formatted("~B/x"), owed)).matches(CaseReports::fails);
    assertThat(run(passes.formatted("+B/x;+B/y").replace("+D/block7;", ""), owed))
        .matches(CaseReports::fails);
  }

  /** Surefire's own rerun of a factory that failed midway lists its first tests again. */
  @ParameterizedTest
  @CsvSource({
    "+C/pins()[1];-C/pins;+C/pins()[1], 2",
    "-C/pins;+C/pins()[1];+C/pins()[1];+C/pins()[1], 2",
    "+C/pins()[1];-C/pins;-C/pins()[1], 3",
    "+C/pins()[1];+C/pins()[1], 2",
    "+C/pins()[1];-C/pins & b.xml=+C/pins()[1], 3"
  })
  void aCaseThatItsToolListedTwiceIsOneCase(String report, int cases) throws IOException {
    assertThat(run("a.xml=" + report, null).getCasesList()).hasSize(cases);
  }

  @Test
  void casesWhoseLongNamesDifferOnlyAtTheEndAreToldApart() throws IOException {
    String name = "C/frame[" + "ab".repeat(300);
    OwedCases owed = owedBy("a.xml=-%1$s-1];+%1$s-2]".formatted(name));

    assertThat(run("a.xml=+%1$s-2];+%1$s-3]".formatted(name), owed)).matches(CaseReports::fails);
    assertThat(run("a.xml=~%1$s-2];+%1$s-1]".formatted(name), owed))
        .matches(it -> !CaseReports.fails(it));
  }

  @Test
  void aLongLineOfTapKeepsItsSkipAndItsName() throws IOException {
    String name = " 2 - " + "ab".repeat(40_000);
    OwedCases owed = owedBy("a.tap=1..2;ok 1;not ok" + name);

    assertThat(run("a.tap=1..2;ok 1;ok" + name + " # SKIP", owed)).matches(CaseReports::fails);
    assertThat(run("a.tap=1..2;ok 1;ok" + name, owed)).matches(it -> !CaseReports.fails(it));
    assertThat(run("a.tap=1..2;ok 1;not ok" + name + " # TODO", null))
        .matches(it -> !CaseReports.fails(it));
  }

  @Test
  void onlyACasesLineMustFitInTheLimit() throws IOException {
    String much = "x".repeat(2 << 20);

    assertThat(run("a.tap=1..1;ok 1 - " + much + " # SKIP", null).getProblem())
        .contains("a case whose line is over 1 MiB");
    assertThat(run("a.tap=1..1;" + much + ";ok 1;# " + much, null))
        .matches(it -> !CaseReports.fails(it));
  }

  @Test
  void aSuitePassesOnceHundredsOfItsSetUpsAreMended() throws IOException {
    String all = IntStream.range(0, 600).mapToObj(i -> "@C" + i + "/%").collect(joining(";"));
    OwedCases owed = owedBy("a.xml=" + all.replace("@", "-").replace("%", "initializationError"));
    String passes = "a.xml=" + all.replace("@", "+").replace("%", "a");

    assertThat(run(passes, owed)).matches(it -> !CaseReports.fails(it));
    assertThat(run(passes.replace("+C599", "~C599"), owed)).matches(CaseReports::fails);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.xml=                       | 134 | a.xml=+C/a;~C/b            |       | false
          a.xml=                       | 1   | a.xml=+C/a;~C/b            |       | false
          a.xml=                       | 134 | a.xml=+C/a;+C/b            |       | true
          a.xml=                       | 134 | a.xml=+C/a;~C/b[1]         | C.b[1] | true
          a.xml=                       | 134 | a.xml=+C/a;~C/b;~D/c       | C.*   | false
          a.xml=                       | 134 | a.xml=+C/a;~C/b;~D/c       | ?.*   | true
          a.xml=                       | 134 | a.xml=~C/a                 | *     | false
          a.xml=                       | 127 | a.xml=+C/a;~C/b            |       | true
          a.xml=+C/a;+C/b;~C/c         | 139 | a.xml=+C/a;+C/b;~C/c       |       | true
          a.xml=+C/a;+C/b;~C/c         | 139 | a.xml=+C/a;~C/b;+C/c       |       | false
          a.xml=-C/a;+C/b              | 1   | a.xml=+C/a;~C/b            |       | true
          a.xml=-C/a;+C/b              | 1   | a.xml=~C/a;+C/b            | C.a   | false
          a.tap=1..3;ok a # SKIP;ok b  | 139 | a.tap=1..3;ok a # SKIP;ok b;ok c |  | true
          a.tap=1..3;ok a # SKIP;ok b  | 139 | a.tap=1..2;ok a # SKIP;ok b |      | false
          a.tap=1..2;ok a              | 139 | a.tap=1..2;ok a;ok b # SKIP | b    | true
          a.tap=1..3;ok x;not ok setup_file failed | 1 | a.tap=1..3;ok x;ok a;ok b # skip |   | false
          a.tap=1..3;ok x;not ok setup_file failed | 1 | a.tap=1..3;ok x;ok a;ok b # skip | b | true
          a.xml=+C/a;+C/b<;-C/c        | 1   | a.xml=+C/a;+C/b;+C/d       |       | false
          """)
  void afterACrashOnlyKnownAndDeclaredSkipsAreAllowed(
      String first, int exitCode, String rerun, @Nullable String maySkip, boolean passes)
      throws IOException {
    OwedCases owed = owedBy(first, exitCode);
    if (maySkip != null) {
      settings.getSpecBuilder().addMaySkip(maySkip);
    }

    assertThat(!CaseReports.fails(run(rerun, owed))).isEqualTo(passes);
  }

  @Test
  void aFailureThatWasStoredWithoutItsReportsNumberCanStillBeCleared() throws IOException {
    OwedCases.Builder owed = owedBy("board-7100.xml=-C/r").toBuilder();
    owed.getCasesBuilder(0).setReports(0, "board-#.xml");

    assertThat(CaseReports.fails(run("board-7100.xml=+C/r", owed.build()))).isFalse();
  }

  /** Stored hashes have "board-#.tap", which a report that is named by the time still gives. */
  @Test
  void andSoDoThePassesAndSkipsOfACrashStayKnown() throws IOException {
    OwedCases cutShort = owedBy("board-1700000000.tap=1..3;ok a", 139);
    OwedCases skipped = owedBy("board-1700000000.tap=1..3;ok a;ok u # skip", 139);

    assertThat(CaseReports.fails(run("board-7100.tap=1..1;ok a", cutShort))).isTrue();
    assertThat(CaseReports.fails(run("board-7100.tap=1..3;ok a;ok u # skip;ok b", skipped)))
        .isFalse();
  }

  /** Such a worker clears a failure only if it has each of these reports, by its own names. */
  @Test
  @Tag("known-issue")
  void anEarlierWorkerKnowsTheNumberedReportOfAFailure() throws IOException {
    List<String> owed = owedBy("board-7100.xml=-C/r").getCases(0).getReportsList();
    String known = CasePlaces.oldNameOfReport("board-7100.xml", "", CasePlaces.DIGITS_THAT_CHANGE);

    assertThatThrownBy(() -> assertThat(owed).as("the owed reports").containsOnly(known))
        .hasMessageContaining("the owed reports");
  }

  /** Its microseconds look like a board's number. */
  @Test
  @Tag("known-issue")
  void aReportMayBeNamedByAnyFormOfTheTime() throws IOException {
    OwedCases owed = owedBy("20270110_185950_123456.xml=-C/r");
    boolean fails = CaseReports.fails(run("20270110_190112_654321.xml=+C/r", owed));

    assertThatThrownBy(() -> assertThat(fails).as("the retry fails").isFalse())
        .hasMessageContaining("the retry fails");
  }

  @Test
  void aFailingTodoOfNodesIsSkipped() throws IOException {
    String todo = "<testcase name='t'><skipped type='todo'/><failure/></testcase>";

    assertThat(
            run("a.xml=<testsuite failures='1'><testcase name='a'/>" + todo + "</testsuite>", null))
        .matches(it -> !CaseReports.fails(it) && it.getCounts().getSkipped() == 1);
  }

  @Test
  void skipsPastThoseThatACrashCanRememberMustBeDeclared() throws IOException {
    String skips = IntStream.range(0, 4_097).mapToObj(i -> "~C/v" + i).collect(joining(";"));
    OwedCases owed = owedBy("a.xml=" + skips, 139);

    assertThat(run("a.xml=+C/a;" + skips, owed).getCounts().getFailed()).isOne();
    settings.getSpecBuilder().addMaySkip("C.v*");
    assertThat(run("a.xml=+C/a;" + skips, owed)).matches(it -> !CaseReports.fails(it));
  }

  @Test
  void aSkipAfterACrashIsNamedWithItsRemedy() throws IOException {
    CaseReport rerun = run("a.xml=+C/a;~C/b", owedBy("a.xml=", 134));

    assertThat(rerun.getCases(1).getMessage()).contains("(crash)", "--may-skip");
  }

  @Test
  void aSecondRunLeavesItsSkipsAfterACrashToTheServers() throws IOException {
    OwedCases crash = owedBy("a.xml=", 134);
    OwedCases failure = owedBy("a.xml=-C/b");
    settings.setSecondRun(true);

    for (String skips : List.of("a.xml=+C/a;~C/b", "a.xml=~C/b")) {
      assertThat(run(skips, crash))
          .matches(CaseReport::getSkippedAfterCrash)
          .matches(it -> !CaseReports.fails(it));
      assertThat(run(skips, failure)).matches(CaseReports::fails);
    }
    assertThat(run("a.xml=+C/a;+C/b", crash).getSkippedAfterCrash()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.xml=[pytest;-/m/collection failure;] | a.xml=[pytest;+h/a;]
          a.tap=1..1;    ok 1 - a;    not ok 2 - died;not ok 1 - s | a.tap=1..1;    ok 1 - a;ok 1 - s
          """)
  void anEntryThatIsListedOnlyWhenItFailsIsClearedByNoRun(String first, String mended)
      throws IOException {
    CaseReport rerun = run(mended, owedBy(first));

    assertThat(CaseReports.fails(rerun)).isTrue();
  }

  /** See journal/bugs/listed-only-on-failure.md. */
  @Test
  @Tag("known-issue")
  void aParentTestOfNodesIsClearedOnceItPassesAsASuite() throws IOException {
    CaseReport rerun = run("a.xml=[drive;+test/reads;]", owedBy("a.xml=-test/drive"));

    assertThatThrownBy(() -> assertThat(CaseReports.fails(rerun)).as("still fails").isFalse())
        .hasMessageContaining("still fails");
  }

  /** See journal/bugs/mended-teardown-still-fails.md. */
  @Test
  @Tag("known-issue")
  void aClassPassesOnceItsTeardownIsMended() throws IOException {
    CaseReport rerun = run("a.xml=+B/a;+B/b", owedBy("a.xml=+B/a;+B/b;-B/executionError"));

    assertThatThrownBy(() -> assertThat(CaseReports.fails(rerun)).as("still fails").isFalse())
        .hasMessageContaining("still fails");
  }

  private static String draw(Random random, String marks) {
    return random
        .ints(12, 0, marks.length())
        .mapToObj(i -> "" + marks.charAt(i))
        .collect(joining());
  }

  /** Three reports of two suites of two cases. A space leaves a case out. */
  private static String reports(String format, String marks, String time, Random random) {
    List<String> files = new ArrayList<>();
    for (int file = 0; file < 3; file++) {
      List<String> suites = new ArrayList<>();
      for (int suite = 0; suite < 2; suite++) {
        int first = 4 * file + 2 * suite;
        IntFunction<String> line =
            i ->
                format.equals("xml")
                    ? marks.charAt(i) + "test/c" + i % 2 + ";"
                    : "    %s - c%d%s;"
                        .formatted(
                            marks.charAt(i) == '-' ? "not ok" : "ok",
                            i % 2,
                            marks.charAt(i) == '~' ? " # SKIP" : "");
        String cases =
            IntStream.of(first, first + 1)
                .filter(i -> marks.charAt(i) != ' ')
                .mapToObj(line)
                .collect(joining());
        suites.add(
            (format.equals("xml") ? "[s%2$d;%1$s];" : "%sok - s%d;").formatted(cases, suite));
      }
      Collections.shuffle(suites, random);
      String plan = format.equals("xml") ? "" : "1..2;";
      files.add((char) ('a' + file) + time + "." + format + "=" + plan + String.join("", suites));
    }
    return String.join(" & ", files);
  }

  /** That release kept its name, and a hash of its suites and its name. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "r.xml=[board;+test/usb;] | usb | true",
        "r.xml=[board;~test/usb;+test/c;] | usb | false",
        "r.xml=[other;+test/usb;] | usb | false",
        "s.xml=[board;+test/usb;] | usb | false",
        "r.xml=[other;+test/usb;];[board;+test/usb;] | usb | true",
        "r.xml=[board;+test/usb;] | usb (2) | false",
        "r.xml=[board;+test/usb;+test/usb;] | usb (2) | true"
      })
  void aFailureThatTheLastReleaseSavedIsClearedOnlyInItsSuite(
      String files, String name, boolean passes) throws IOException {
    OwedCases.Builder owed = OwedCases.newBuilder();
    owed.addCasesBuilder()
        .setKey(1)
        .addIds(1)
        .setKind(OwedCase.Kind.KIND_UNKNOWN)
        .setStanding(OwedCase.Standing.STANDING_SHOWN)
        .setIdHash(CasePlaces.hash("/board\ntest." + name))
        .setPathHash(CasePlaces.hash("r.xml"))
        .getFailedBuilder()
        .setName("test." + name);

    assertThat(run(files, owed.build()).getCounts().getFailed()).isEqualTo(passes ? 0 : 1);
  }

  private CaseReport run(String files, @Nullable OwedCases owed) throws IOException {
    return attempt(files, owed == null ? OwedCases.getDefaultInstance() : owed, 0, new OwedSoFar());
  }

  private OwedCases owedBy(String files) throws IOException {
    return owedBy(files, 0);
  }

  private OwedCases owedBy(String files, int exitCode) throws IOException {
    OwedSoFar list = new OwedSoFar();
    attempt(files, OwedCases.getDefaultInstance(), exitCode, list);
    return list.recorded();
  }

  /** Takes files as PATH=LINES, between ampersands. One with no lines is not written. */
  private CaseReport attempt(String files, OwedCases owed, int exitCode, OwedSoFar list)
      throws IOException {
    Path folder = Files.createTempDirectory(dir, "run");
    Lease.Builder lease = settings.clone().setEpoch(++epoch).setOwed(owed);
    for (String file : Splitter.on(" & ").split(files)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(file);
      boolean isTap = parts.getFirst().endsWith(".tap");
      lease.getSpecBuilder().addReports(isTap ? "tap:*.tap" : "junit:*.xml");
      if (!parts.getLast().isEmpty()) {
        Files.writeString(
            folder.resolve(parts.getFirst()),
            isTap ? parts.getLast().replace(';', '\n') : xml(parts.getLast()));
      }
    }
    CaseList cases = new CaseList(UnaryOperator.identity());
    Reading reading =
        new ReportFiles(lease.build(), folder, _ -> false, 0, exitCode != 0)
            .readInto(cases, folder, folder);
    list.add(new Debts(lease.build()).judge(cases, reading, Outcome.OUTCOME_UNSPECIFIED, exitCode));
    return cases.report();
  }

  /** Brackets hold a suite, and a case is a mark of +, - or ~ and CLASS/NAME/MESSAGE. */
  private static String xml(String lines) {
    if (lines.startsWith("<")) {
      return lines;
    }
    StringBuilder xml = new StringBuilder("<testsuites>");
    for (String line : Splitter.on(';').omitEmptyStrings().split(lines)) {
      List<String> parts = Splitter.on('/').splitToList(line.substring(1) + "//");
      String start =
          "<testcase classname='%s' name='%s' file='m.py'>".formatted(parts.get(0), parts.get(1));
      String end = " message='%s'/></testcase>".formatted(parts.get(2));
      xml.append(
          switch (line.charAt(0)) {
            case '[' -> "<testsuite name='" + parts.getFirst() + "'>";
            case ']' -> "</testsuite>";
            case '-' -> start + "<error" + end;
            case '~' -> start + "<skipped" + end;
            default -> start + "</testcase>";
          });
    }
    return xml + "</testsuites>";
  }
}
