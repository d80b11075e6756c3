package squall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.RowSet;
import squall.api.StageRowsRequest;
import squall.api.SubmitSweepRequest;

/** A file for --each is read rightly, or refused by line with nothing sent. */
class EachFileTest {
  private static final String PLAIN = "test,seed\nréveil,007\n\"a,b\",1.50\n";
  private static final List<List<String>> ROWS =
      List.of(List.of("réveil", "007"), List.of("a,b", "1.50"));

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  EachFileTest() throws IOException {}

  private static Arguments file(String name, String text, String... options) {
    return encoded(name, text, UTF_8.name(), options);
  }

  private static Arguments encoded(String name, String text, String charset, String... options) {
    return argumentSet(name, text.getBytes(Charset.forName(charset)), List.of(options));
  }

  static Stream<Arguments> sameTable() {
    return Stream.of(
        file("plain", PLAIN),
        file("byte-order mark and CRLF", "\ufeff" + PLAIN.replace("\n", "\r\n")),
        file("old Mac line ends", PLAIN.replace('\n', '\r')),
        file("semicolons", "test;seed\nréveil;007\na,b;1.50"),
        file("Excel's sep line", "sep=;\r\ntest;seed\r\nréveil;007\r\na,b;1.50\r\n"),
        file("empty rows", "\n,\ntest,seed\n\nréveil,007\n , \n\"a,b\",1.50\n,\n\n"),
        file("empty columns", ",test,seed,,\n,réveil,007,,\n,\"a,b\",1.50\n"),
        file("a delimiter after each line", "test,seed,\nréveil,007,\n\"a,b\",1.50,\n"),
        file("one after each row, as it is", "test,seed\nréveil,007,\n\"a,b\",1.50,\n", "--as-is"),
        file("typed with spaces", "test, seed\nréveil , 007\n\"a,b\", 1.50\n"),
        file("a title", "Plan\n" + PLAIN, "--skip-lines", "1"),
        encoded("Excel's Unicode text", "\ufefftest\tseed\nréveil\t007\na,b\t1.50\n", "UTF-16LE"),
        encoded("Windows, named", PLAIN, "windows-1252", "--encoding", "windows-1252"),
        file(
            "JSON Lines",
            """
            {"test": "r\\u00e9veil", "seed": "007"}

            {"seed": 1.50, "test": "a,b"}
            """),
        file(
            "a JSON array",
            "[{\"test\":\"réveil\",\"seed\":\"007\"},\n{\"test\":\"a,b\",\"seed\":1.50}]"));
  }

  @Test
  void aHeaderThatMakesNoSenseIsRefusedWithBothRemedies() {
    byte[] titled = "Plan\ntest,limit\nboot,5s\n".getBytes(UTF_8);
    byte[] commands = "run --seed=1\nrun --seed=2\n".getBytes(UTF_8);

    assertThat(submit(titled, List.of("--timeout", "{limit}")).err()).contains("--skip-lines");
    assertThat(submit(commands, List.of()).err()).contains("--columns");
  }

  private Desk.Run submit(byte[] file, List<String> options) {
    List<String> args = new ArrayList<>(List.of("submit", "--each", "-"));
    args.addAll(options);
    args.addAll(List.of("--", "sim"));
    return cluster.desk().feed(file, args.toArray(String[]::new));
  }

  private List<List<String>> staged() {
    return cluster.received(StageRowsRequest.class).getFirst().getRowsList().stream()
        .map(row -> List.copyOf(row.getValuesList()))
        .toList();
  }

  @ParameterizedTest
  @MethodSource
  void sameTable(byte[] file, List<String> options) {
    assertThat(submit(file, options)).isEqualTo(new Desk.Run(0, "s1\n", ""));
    RowSet rows = cluster.received(SubmitSweepRequest.class).getFirst().getRows();
    assertThat(rows.getColumnsList()).containsExactly("test", "seed");
    assertThat(staged()).isEqualTo(ROWS);
  }

  @Test
  void valuesKeepTheirSpacesQuotesAndLines() {
    submit("a,b\n x ,\"say \"\"hi\"\"\nbye\"\n".getBytes(UTF_8), List.of("--header"));
    assertThat(staged()).containsExactly(List.of(" x ", "say \"hi\"\nbye"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"m4,m7,", "m4,m7,\nm0,m3,", "m4,m7, "})
  void anUnquotedCommaBeforeAnEmptyLastCellShiftsNoRow(String rows) {
    Desk.Run run = submit(("boards,flags\n" + rows).getBytes(UTF_8), List.of());

    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(run.err()).contains("line 2:", "Put quotes around");
    assertThat(cluster.received(StageRowsRequest.class)).isEmpty();
  }

  @Test
  void rowsThatMayBeJobsGetAWarning() {
    String rows = "boot,1.5\nuart,20\n";
    assertThat(submit(("test,t\n" + rows).getBytes(UTF_8), List.of()).err()).isEmpty();
    assertThat(
            submit(("test,t\nname,ms\n" + rows + "sum,21.5").getBytes(UTF_8), List.of("--header"))
                .err())
        .contains("line 2 looks like units", "line 5 looks like a spreadsheet's totals");
  }

  private Desk.Run dryRun(String file, String arguments) {
    return cluster
        .desk()
        .feed(
            file.replace('/', '\n').getBytes(UTF_8),
            ("submit --dry-run --each - " + arguments).split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Release 42 tests/test/boot/usb            | sim {test}             | 1 | --skip-lines 1
          Release 42 tests/test/boot/usb            | sim                    | 1 | a title
          Smoke//test/boot                          | sim $SQUALL_PARAM_TEST | 1 | --skip-lines 2
          Release 42,Corvane/test,firmware/boot,4.1 | sim {Firmware}         | 1 | --skip-lines 1
          Release 42,Corvane/test,firmware/boot,4.1 | sim                    | 1 | a title
          boot/usb/wake                             | sim {test}             | 1 | --columns
          case_01/case_02                           | sim                    | 1 | --columns
          boot.py/usb.py                            | sim                    | 1 | --columns
          boot,fast/usb,fast                        | sim                    | 1 | --columns
          test,a,b/boot,1,2/usb,1,2/,,/[Upload],,   | sim {test}             | 5 | a heading
          test,a/boot,1/,/Slow tests,/usb,2         | sim {test}             | 4 | a heading
          test/boot/[Upload]/usb                    | sim {test}             | 3 | a heading
          test,a/---,:---:/boot,1                   | sim {test}             | 2 | a dividing line
          test/boot/# slow/usb                      | sim {test}             | 3 | a comment
          test,a/#boot,1/usb,2                      | sim {test}             | 2 | a comment
          test/boot/Test/usb                        | sim {test}             | 3 | repeats the header
          test,t/,ms/boot,1/usb,2                   | sim {test}             | 2 | units
          test,n/usb,"/uart,new/wifi,"/can,old      | sim {test}             | 2 | look like rows
          test,a,b/usb,",1/wifi,",2                 | sim {test}             | 2 | look like rows
          test,n/usb,"5/uart,6/wifi,7"              | sim {test}             | 2 | look like rows
          test/boot/"/usb/"                         | sim {test}             | 3 | look like rows
          boot/usb                                  | sh -c {test}>'log'   | 1 | --columns
          test,t/boot,1/Total,1                     | sim {test}             | 3 | totals
          """)
  void lineThatIsProbablyNoJobOrNoHeaderIsNamed(
      String file, String command, int line, String cause) {
    Desk.Run run = dryRun(file, "-- " + command);
    assertThat(run.err()).contains("line " + line + ":", cause);
    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(dryRun(file, "--as-is -- " + command).exitCode()).isEqualTo(ExitCode.OK);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          boot/a,b                       | --columns test
          boot;1/a,b;2                   | --columns test,seed
          Plan 7/boot/a,b                | --columns test --skip-lines 1
          Release 42,test/,boot//,"a,b"  | --env T={test}
          id,test/#1,boot/#2,"a,b"       | --name ids
          """)
  void optionsAndTheCommandSettleWhatTheFileCannot(String file, String options) {
    Desk.Run run = dryRun(file, options + " -- sim {test}");
    assertThat(run.err()).isEmpty();
    assertThat(run.out()).contains("2 jobs", "sim boot", "sim a,b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"open/true/close\"", "\"text\"/text", "{\"a\": 1}/{\"a\": 2}"})
  void withOneColumnEachLineIsOneValue(String lines) {
    submit(lines.replace('/', '\n').getBytes(UTF_8), List.of("--columns", "input", "--as-is"));

    assertThat(staged()).map(List::getFirst).containsExactly(lines.split("/"));
  }

  @Test
  void withColumnsALineThatCanBeReadInTwoWaysIsRefused() {
    assertThat(dryRun("a/\"b,c\"", "--columns x -- sim").err()).contains("line 2:", "in quotes");
    assertThat(dryRun("{\"x\":1}", "--columns x -- sim").err()).contains("looks like JSON");
    assertThat(dryRun("a, b/c,d", "--columns x,y -- sim").err()).contains("line 1:", "a space");
  }

  @Test
  void withColumnsTheFirstRowDecidesNoTrimming() {
    submit("a, x\nb,x \n".getBytes(UTF_8), List.of("--columns", "test,input", "--as-is"));

    assertThat(staged()).containsExactly(List.of("a", " x"), List.of("b", "x "));
  }

  @Test
  void aTitleIsSkippedAboveALargeFileFromWindows() {
    String file = "Plan\r/test,seed\r/" + "boot,1\r/".repeat(40_000);

    assertThat(dryRun(file, "--skip-lines 1 -- sim {test}").out()).contains("40,000 jobs");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-- sh -c run|awk\t'{print}'", "-- awk {print}", "--env K={x} -- sim"})
  void bracesOfAnotherLanguageCastNoDoubtOnAHeader(String job) {
    assertThat(dryRun("test,firmware/boot,4.1/usb,4.2", job).out()).contains("2 jobs");
  }

  @Test
  void footerOfATableOfTwoColumnsIsNamed() {
    assertThat(dryRun("test,fw/boot,4.1/Exported on Monday,", "-- sim {test}").err())
        .contains("line 3 has only its first value");
  }

  @Test
  void aValueThatAShellWouldReadAsSyntaxIsRefusedByItsLine() {
    assertThat(dryRun("test/boot/bug #4711", "-- sh -c run\t{test}").err())
        .contains("line 3:", "$SQUALL_PARAM_TEST");
    assertThat(dryRun("test/boot/bug #4711", "-- sh -c {test}").out()).contains("2 jobs");
  }

  @ParameterizedTest
  @ValueSource(strings = {"crc/boot/usb", "crc,slow/boot,fast/usb,loud", "crc,auto/boot,1/usb,2"})
  void firstLineThatMayBeAJobIsNotDroppedUnlessItIsCalledTheHeader(String file) {
    Desk.Run run = dryRun(file, "-- sim");
    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(run.err()).contains("line 1:", "--header", "--columns");
    assertThat(dryRun(file, "--header -- sim").out()).contains("2 jobs");
  }

  @Test
  void straySpacesAndErrorCellsAreNamedOnce() {
    assertThat(submit("a,b\nx,1\ny ,#N/A\nz ,2\n".getBytes(UTF_8), List.of("--header")).err())
        .containsOnlyOnce("a space before or after")
        .contains("line 3 has a space", "line 3 has a spreadsheet's error, #N/A");
  }

  @Test
  void nestedJsonIsPassedOnAsJson() {
    submit("{\"a\": [1, {\"x\": 2.50}], \"b\": null}".getBytes(UTF_8), List.of());
    assertThat(staged()).containsExactly(List.of("[1,{\"x\":2.50}]", ""));
  }

  private static Arguments bad(String text, int line, String cause) {
    return argumentSet(cause, text.getBytes(Charset.forName("windows-1252")), line, cause);
  }

  static Stream<Arguments> refused() {
    return Stream.of(
        bad("a,t\n\"x\ny\",1s\n\n3\n", 5, "has 1 value, but the header has 2"),
        bad("a,t\n1,1s\n1,1s,3\n", 3, "has 3 values"),
        bad("a,t\n1,1s\n1,2s,\n", 3, "has 3 values, but the header"),
        bad("a,t\n1,2s,\n1,1s\n", 2, "Put quotes around"),
        bad("a,t\n1,1s\n\"open,1s\n3,1s\n", 3, "quote is left open"),
        bad("a,t\n\"open" + ",1s\n".repeat(400_000), 2, "runs on"),
        bad("a,t\n1,1s\nréveil,1s\n", 3, "--encoding"),
        bad("a,t\n1,1s\na,t\n", 3, "repeats the header"),
        bad("a,t\n1,90\n", 2, "not a duration"),
        bad("a,t\n" + "x".repeat(70_000) + ",1s\n", 2, "limit"),
        bad("a,t\n1,1s\n# slow\n", 3, "a comment"),
        bad("a,t\n", 1, "no rows"),
        bad("", 1, "empty"),
        bad("t,T\n1s,2s\n", 1, "Rename one"),
        bad("boot,1\nsleep,2\n", 1, "is a value"),
        bad("Plan\na;t\n1;1s\n", 1, "--skip-lines 1"),
        bad("t,,\na,b,c\n", 2, "has no name"),
        bad("a;b,t\n", 1, "--delimiter"),
        bad("PK\3\4", 1, "workbook"),
        bad("{\"t\":\"1s\"}\n{\"t\":\"1s\"\n{\"t\":\"1s\"}\n", 2, "not valid JSON"),
        bad("{\"t\":\"1s\",\"a\":1}\n\n{\"t\":\"1s\"}\n", 3, "lacks \"a\""),
        bad("{\"t\":\"1s\"}\n{\"t\":\"1s\",\"a\":1}\n", 2, "has no \"a\""),
        bad("{\"t\":\"1s\",\"a\":\"\\udc80\"}\n", 1, "lone surrogate"),
        bad("{\"t\":\"1s\"}\n[1]\n", 2, "must be an object"));
  }

  @ParameterizedTest
  @MethodSource
  void refused(byte[] file, int line, String cause) {
    Desk.Run run = submit(file, List.of("--timeout", "{t}"));
    assertThat(run.err()).contains("line " + line + ":", cause);
    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(run.out()).isEmpty();
    assertThat(cluster.received(Object.class)).isEmpty();
  }
}
