package squall.worker.reports;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.CaseState;

/** One program's TAP, up to version 14, line by line. What is no TAP is passed over. */
final class TapStream {
  private static final Pattern PLAN = Pattern.compile("(?s)1\\.\\.(\\d{1,9})\\s*+(?:#\\s*+(.*))?");
  private static final Pattern POINT =
      Pattern.compile(
          "(?s)(?:(not)"
              + " ok\\b|ok(?=\\s|$))\\s*+(?:(\\d{1,9})(?=\\s|#|$))?\\s*+(?:-(?:\\s++|$))?(.*)");
  private static final Pattern DIRECTIVE =
      Pattern.compile("(?is)(?<!\\\\)#\\s*+(skip\\S*+|todo\\b):?\\s*+(.*)");
  private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\#])");

  /** No list holds more, and it bounds {@link #numbers}. */
  private static final int MOST_POINTS = 1 << 22;

  private final String prefix;
  private final CaseSink cases;
  private final BitSet numbers = new BitSet();
  private final StringBuilder comments = new StringBuilder();

  /** The last point, which later lines may describe. */
  private Case.@Nullable Builder open;

  private int planned = -1;
  private int points;
  private boolean anyFailed;
  private boolean subtestFailed;
  private String fault = "";

  /** Of the YAML block that it is in, or 0. */
  private int yamlIndent;

  /** Of the line before if that was a point, or -1. */
  private int pointIndent = -1;

  /** Each case's name begins with the prefix. */
  TapStream(String prefix, CaseSink cases) {
    this.prefix = prefix;
    this.cases = cases;
  }

  void take(String line) {
    String text = line.strip();
    int indent = line.length() - line.stripLeading().length();
    int indentOfPoint = pointIndent;
    pointIndent = -1;
    if (text.isEmpty()) {
      return;
    }
    if (yamlIndent > 0 && indent >= yamlIndent && !text.equals("...")) {
      describe(text);
      return;
    }
    yamlIndent = indentOfPoint >= 0 && indent > indentOfPoint && text.equals("---") ? indent : 0;
    Matcher point = POINT.matcher(text);
    Matcher plan = PLAN.matcher(text);
    if (point.matches()) {
      pointIndent = indent;
      onPoint(point, indent > 0);
    } else if (indent == 0 && plan.matches()) {
      onPlan(Integer.parseInt(plan.group(1)), Strings.nullToEmpty(plan.group(2)));
    } else if (text.regionMatches(true, 0, "Bail out!", 0, "Bail out!".length())) {
      fault = "says '" + text + "'";
      cases.onBrokenOff("", text);
    } else if (text.startsWith("#")) {
      describe(text.substring(1).strip());
    }
  }

  boolean isEmpty() {
    return planned < 0 && points == 0 && fault.isEmpty() && !subtestFailed;
  }

  boolean hasMetPlan() {
    return points == planned;
  }

  boolean anyFailed() {
    return anyFailed;
  }

  /** Ends it, and notes any fault of it under the name {@code source}. */
  void finish(String source) {
    flush();
    if (!fault.isEmpty()) {
      cases.fail(source + " " + fault);
    } else if (planned < 0) {
      cases.fail(source + " has no TAP plan, such as 1..5, so it may be cut short");
    } else if (!hasMetPlan()) {
      cases.fail("%s plans %d cases, and has %d".formatted(source, planned, points));
    } else if (numbers.nextClearBit(1) <= planned) {
      cases.fail("%s lacks case %d of its plan".formatted(source, numbers.nextClearBit(1)));
    } else if (subtestFailed) {
      cases.fail(source + " ends with a failed subtest");
    }
  }

  private void onPlan(int count, String comment) {
    fault = planned < 0 ? fault : "has a second TAP plan";
    planned = count;
    if (count == 0) {
      cases.add(
          Case.newBuilder()
              .setName(prefix + "all")
              .setState(CaseState.CASE_STATE_SKIPPED)
              .setMessage(comment));
    }
  }

  /** As for prove, only TODO excuses a "not ok". A subtest counts as part of the next point. */
  private void onPoint(Matcher point, boolean inSubtest) {
    String rest = point.group(3);
    Matcher directive = DIRECTIVE.matcher(rest);
    boolean directed = directive.find();
    boolean toDo = directed && Ascii.equalsIgnoreCase(directive.group(1), "todo");
    boolean ok = point.group(1) == null;
    boolean failed = subtestFailed || (!ok && !toDo);
    subtestFailed = inSubtest && failed;
    flush();
    if (inSubtest) {
      return;
    }
    points++;
    int number = point.group(2) == null ? points : Integer.parseInt(point.group(2));
    numbers.set(Math.min(number, MOST_POINTS));
    String name =
        ESCAPE.matcher(directed ? rest.substring(0, directive.start()) : rest).replaceAll("$1");
    Case.Builder found = Case.newBuilder().setName(prefix + (name.isBlank() ? number : name));
    if (failed && !toDo) {
      anyFailed = true;
      open = found.setState(CaseState.CASE_STATE_FAILED);
    } else if (directed && !(ok && toDo)) {
      open = found.setState(CaseState.CASE_STATE_SKIPPED).setMessage(directive.group(2));
    } else {
      open = found.setState(CaseState.CASE_STATE_PASSED);
    }
  }

  private void describe(String text) {
    if (open != null
        && open.getState() == CaseState.CASE_STATE_FAILED
        && comments.length() < CaseList.TEXT_CHARS) {
      comments.append(text).append('\n');
    }
  }

  /** Adds the last point now, with what has been said of it so far. */
  void flush() {
    if (open != null) {
      String said = comments.toString();
      cases.add(said.isEmpty() ? open : open.setMessage(said).setDetail(said));
    }
    open = null;
    comments.setLength(0);
  }
}
