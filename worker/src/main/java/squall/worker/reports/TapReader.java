package squall.worker.reports;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.Case;
import squall.api.CaseState;

/** Reads one program's TAP, or what {@code prove} prints of several. */
public final class TapReader {
  private static final Pattern TOTALS_OF_PROVE = Pattern.compile("Files=\\d+, Tests=\\d+, .*");
  private static final Pattern PROGRAM =
      Pattern.compile(
          "(?:\\[[\\d:]+\\] )?(?!#|ok |not ok )(\\S.{0,500}?) \\.{2,}+ (|ok|ok +\\S+"
              + " m?s\\b.*|skipped: .*)\\s*+");
  private static final Pattern FAILED =
      Pattern.compile(
          "Failed \\d+/\\d+ subtests\\s*|Dubious, test returned .*|No subtests run\\s*");
  private static final Pattern PASSED = Pattern.compile("ok|ok +\\S+ m?s\\b.*");
  private static final String SKIPPED = "skipped: ";

  private final CaseSink cases;

  // The program that prove is telling of. Before the first, it has no name.
  private String program = "";
  private TapStream stream;
  private String verdict = "";

  private boolean anyFailed;
  private boolean anyResult;

  /** A job may run prove more than once. */
  private boolean allPassed;

  TapReader(CaseSink cases) {
    this.cases = cases;
    stream = new TapStream("", cases);
  }

  /**
   * Adds a report's cases to the list, and any fault of it under the name {@code source}. Returns
   * false if it has no TAP at all.
   */
  public static boolean read(ByteSource report, String source, CaseSink cases) throws IOException {
    // Any program may print "Loading .. ok", so only the end tells that this was prove.
    AtomicBoolean byProve = new AtomicBoolean();
    eachLine(report, line -> byProve.compareAndSet(false, TOTALS_OF_PROVE.matcher(line).matches()));
    if (byProve.get()) {
      TapReader reader = new TapReader(cases);
      eachLine(report, reader::take);
      reader.endProgram();
      if (!reader.allPassed && !reader.anyFailed) {
        cases.fail(source + " lacks prove's 'Result: PASS'");
      }
      return true;
    }
    TapStream stream = new TapStream("", cases);
    eachLine(report, stream::take);
    if (!stream.isEmpty()) {
      stream.finish(source);
    }
    return !stream.isEmpty();
  }

  /** Whether only prove says this, and only once a program has ended. */
  static boolean followsAProgram(String line) {
    return FAILED.matcher(line).matches() || TOTALS_OF_PROVE.matcher(line).matches();
  }

  void flush() {
    stream.flush();
  }

  void showFailedSubtests(CaseSink sink) {
    stream.showFailedSubtests(sink);
  }

  /** The one that prove is running, or "". */
  String program() {
    return program;
  }

  /** Whether prove has given its verdict, and begun nothing since. */
  boolean hasEnded() {
    return anyResult && program.isEmpty();
  }

  void take(String printed) {
    Matcher next = PROGRAM.matcher(printed);
    String line = printed.stripTrailing();
    if (next.matches()) {
      endProgram();
      program = next.group(1);
      verdict = next.group(2);
      stream = new TapStream(program, cases);
    } else if (line.startsWith("Bailout called.")) {
      // prove may still say "Result: PASS", of the programs that it has run.
      cases.fail("prove says '" + line + "'");
    } else if (line.startsWith("Result: ")) {
      allPassed =
          (allPassed || !anyResult)
              && (line.equals("Result: PASS") || line.equals("Result: NOTESTS"));
      anyResult = true;
    } else if ((stream.isEmpty() || stream.hasMetPlan())
        && verdict.isEmpty()
        && PASSED.matcher(line).matches()) {
      verdict = line;
    } else {
      stream.take(line);
    }
  }

  /** Without --verbose, prove shows no TAP, and each program is one case. */
  void endProgram() {
    if (!stream.isEmpty()) {
      stream.finish(program);
      if (verdict.isEmpty() && !stream.anyFailed()) {
        cases.fail("prove did not pass " + program);
        cases.onBrokenOff(program, "prove did not pass it");
      }
    } else if (program.isEmpty()) {
      return;
    } else if (verdict.startsWith(SKIPPED)) {
      cases.add(
          Case.newBuilder()
              .setName(program)
              .setScope(program)
              .setState(CaseState.CASE_STATE_SKIPPED)
              .setMessage(verdict.substring(SKIPPED.length())),
          Origin.LOCAL);
    } else if (verdict.isEmpty()) {
      // With --verbose, it will be listed by its cases once it runs.
      cases.add(StandIns.failed(program, program, "").setFixture(false), Origin.LOCAL);
    } else {
      cases.add(
          Case.newBuilder().setName(program).setState(CaseState.CASE_STATE_PASSED), Origin.LOCAL);
    }
    anyFailed |= verdict.isEmpty();
    program = "";
    stream = new TapStream("", cases);
  }

  private static void eachLine(ByteSource report, Consumer<String> visitor) throws IOException {
    TapLines lines = new TapLines(visitor);
    report.copyTo(lines);
    lines.endLine();
  }
}
