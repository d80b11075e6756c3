package squall.worker.reports;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseState;
import squall.api.Limits;
import squall.worker.reports.Subtests.Level;
import squall.worker.reports.Subtests.Point;

/** One program's TAP, up to version 14, line by line. What is no TAP is passed over. */
final class TapStream {
  private static final Pattern PLAN = Pattern.compile("(?s)1\\.\\.(\\d{1,9})\\s*+(?:#\\s*+(.*))?");
  private static final Pattern POINT =
      Pattern.compile(
          "(?s)(?:(not)"
              + " ok\\b|ok(?=\\s|$))\\s*+(?:(\\d{1,9})(?=\\s|#|$))?\\s*+(-(?:\\s++|$))?(.*)");
  private static final Pattern DIRECTIVE =
      Pattern.compile("(?is)(?<!\\\\)#\\s*+(skip\\S*+|todo\\b):?\\s*+(.*)");
  private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\#])");
  private static final Pattern BRACE = Pattern.compile("(?:^| )\\{$");
  private static final Pattern TIME =
      Pattern.compile(" # (?:timeout after \\d+s|time=[\\d.]+m?s|in \\d+ m?s)$");
  private static final Pattern TIME_OF_BATS = Pattern.compile(" in \\d+ms$");

  /** Test::More's isa_ok names its check by what it found. */
  private static final Pattern FOUND_BY_ISA =
      Pattern.compile(
          "^(?:undef|(?:An object of class|A reference of type|The class \\(or class-like\\))"
              + " '[^']*') isa ");

  private static final String ANNOUNCEMENT = "# Subtest: ";
  private static final String CANCELLED = "failureType: '" + StandIns.CANCELLED_BY_NODE + "'";

  private record Brace(Point parent, boolean toDo) {}

  /** No list holds more, and it bounds {@link #numbers}. */
  private static final int MOST_POINTS = 1 << 22;

  private final String program;
  private final String prefix;
  private final CaseSink cases;
  private final BitSet numbers = new BitSet();
  private final StringBuilder comments = new StringBuilder();
  private final Subtests subtests = new Subtests();
  private final Level top = subtests.top;
  private final Map<Integer, Brace> braces = new HashMap<>();

  /** The last point, which later lines may describe. */
  private @Nullable Point open;

  private Level openLevel = top;

  /** It is a subtest that says SKIP, whether or not it is "ok". */
  private boolean isOpenSkip;

  private boolean anyFailed;

  /** As for {@link StandIns#inAnyFormat}. */
  private boolean isLate;

  private String fault = "";

  /** Of the YAML block that it is in, or 0. */
  private int yamlIndent;

  /** Of the line before if that was a point, or -1. */
  private int pointIndent = -1;

  /** Each case's name begins with the program's, if it has one. */
  TapStream(String program, CaseSink cases) {
    this.program = program;
    prefix = program.isEmpty() ? "" : program + CaseNames.PROGRAM;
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
      if (open != null && isOpenSkip && text.equals(CANCELLED)) {
        open.found().setState(CaseState.CASE_STATE_SKIPPED);
        comments.setLength(0);
      }
      describe(text);
      return;
    }
    yamlIndent = indentOfPoint >= 0 && indent > indentOfPoint && text.equals("---") ? indent : 0;
    Matcher point = POINT.matcher(text);
    Matcher plan = PLAN.matcher(text);
    // Any program may say "ok", so an indented line needs more to be a pass.
    if (point.matches()
        && (indent == 0
            || point.group(1) != null
            || point.group(2) != null
            || point.group(3) != null
            || point.group(4).isEmpty())) {
      pointIndent = indent;
      onPoint(point, indent);
    } else if (indent == 0 && plan.matches()) {
      onPlan(Integer.parseInt(plan.group(1)), Strings.nullToEmpty(plan.group(2)));
    } else if (plan.matches()) {
      subtests.at(indent).planned = Integer.parseInt(plan.group(1));
    } else if (text.equals("}")) {
      onClosingBrace(indent);
    } else if (text.startsWith(ANNOUNCEMENT)) {
      flush();
      subtests.at(indent).announced = name(text.substring(ANNOUNCEMENT.length()), "-");
    } else if (text.regionMatches(true, 0, "Bail out!", 0, "Bail out!".length())) {
      fault = "says '" + text + "'";
      cases.onBrokenOff(program, text);
    } else if (text.startsWith("#")) {
      if (StandIns.tellsOfLateError(text)) {
        flush();
        isLate = true;
      }
      describe(text.substring(1).strip());
    }
  }

  boolean isEmpty() {
    return top.planned < 0 && top.points == 0 && fault.isEmpty() && !hasFailedSubtest();
  }

  private boolean hasFailedSubtest() {
    return (open != null && openLevel != top && open.is(CaseState.CASE_STATE_FAILED))
        || subtests.anyFailed();
  }

  boolean hasMetPlan() {
    return top.points == top.planned;
  }

  boolean anyFailed() {
    return anyFailed;
  }

  /** Ends it, and notes any fault of it under the name {@code source}. */
  void finish(String source) {
    flush();
    String why = whyNotWhole();
    if (!why.isEmpty()) {
      cases.fail(source + " " + why);
      cases.onCutShort(top.points < top.planned);
      showFailedSubtests(cases);
    }
  }

  /** Or "" if it could end here. */
  String whyNotWhole() {
    if (!fault.isEmpty()) {
      return fault;
    } else if (top.planned < 0) {
      return "has no TAP plan, such as 1..5, so it may be cut short";
    } else if (!hasMetPlan()) {
      return "plans %d cases, and has %d".formatted(top.planned, top.points);
    } else if (numbers.nextClearBit(1) <= top.planned) {
      return "lacks case %d of its plan".formatted(numbers.nextClearBit(1));
    }
    return hasFailedSubtest() ? "ends with a failed subtest" : "";
  }

  private void onPlan(int count, String comment) {
    fault = top.planned < 0 ? fault : "has a second TAP plan";
    top.planned = count;
    if (count == 0) {
      give(
          new Point(
              Case.newBuilder()
                  .setName("all")
                  .setState(CaseState.CASE_STATE_SKIPPED)
                  .setMessage(comment),
              ""));
    }
  }

  /** As for prove, only TODO excuses a "not ok". Subtests come before their parent's point. */
  private void onPoint(Matcher point, int indent) {
    String rest = point.group(4);
    if (rest.endsWith(TapLines.CUT)) {
      // Its end may say that it was skipped.
      fault = "has a case whose line is over %d MiB".formatted(TapLines.LINE_BYTES >> 20);
    }
    Matcher directive = DIRECTIVE.matcher(rest);
    boolean directed = directive.find();
    boolean toDo = directed && Ascii.equalsIgnoreCase(directive.group(1), "todo");
    boolean ok = point.group(1) == null;
    flush();
    List<Point> children = subtests.takeDeeperThan(indent);
    Level level = subtests.at(indent);
    level.points++;
    level.announced = "";
    int number = point.group(2) == null ? level.points : Integer.parseInt(point.group(2));
    if (level == top) {
      numbers.set(Math.min(number, MOST_POINTS));
    }
    String description = directed ? rest.substring(0, directive.start()).strip() : rest;
    boolean opensBrace = rest.endsWith("{") || description.endsWith("{");
    String name = name(BRACE.matcher(description).replaceFirst(""), point.group(3));
    // A case at the top keeps its name, as exports of 0.4.0 have it.
    name = level == top ? name : FOUND_BY_ISA.matcher(name).replaceFirst("isa ");
    Case.Builder found = Case.newBuilder().setName(name.isEmpty() ? "" + number : name);
    Point parent = new Point(found, name.isEmpty() ? level.plan() : "");
    boolean failed = !ok || children.stream().anyMatch(it -> it.is(CaseState.CASE_STATE_FAILED));
    if (failed && !toDo) {
      found.setState(CaseState.CASE_STATE_FAILED);
    } else if (directed && !(ok && toDo)) {
      found.setState(CaseState.CASE_STATE_SKIPPED).setMessage(directive.group(2));
    } else if (!children.isEmpty()
        && children.stream().allMatch(it -> it.is(CaseState.CASE_STATE_SKIPPED))) {
      found.setState(CaseState.CASE_STATE_SKIPPED);
    } else {
      found.setState(CaseState.CASE_STATE_PASSED);
    }
    adopt(level, parent, toDo, children);
    if (opensBrace) {
      level.announced = found.getName();
      braces.put(indent, new Brace(parent, toDo));
    }
    open = parent;
    openLevel = level;
    isOpenSkip = directed && !toDo && level != top && children.isEmpty();
  }

  /** Test2 and node-tap may put subtests after their parent's point, in braces. */
  private void onClosingBrace(int indent) {
    Brace brace = braces.remove(indent);
    if (brace != null) {
      flush();
      List<Point> children = subtests.takeDeeperThan(indent);
      subtests.at(indent).announced = "";
      adopt(subtests.at(indent), brace.parent, brace.toDo, children);
    }
  }

  private void adopt(Level level, Point parent, boolean toDo, List<Point> children) {
    for (Point child : children) {
      Point named = child.below(parent.found().getName(), parent.plans());
      if (toDo && named.is(CaseState.CASE_STATE_FAILED)) {
        named.found().setState(CaseState.CASE_STATE_SKIPPED).setExcused(true).clearDetail();
      }
      pass(level, named);
    }
  }

  /** Bats writes no dash. */
  private static String name(String text, @Nullable String dash) {
    return ESCAPE.matcher(untimed(text.strip(), dash == null)).replaceAll("$1").strip();
  }

  /** A name without how long its case took. Only bats says "in 5ms". */
  private static String untimed(String text, boolean mayBeOfBats) {
    String name = TIME.matcher(text).replaceFirst("");
    return mayBeOfBats ? TIME_OF_BATS.matcher(name).replaceFirst("") : name;
  }

  private void pass(Level level, Point point) {
    if (level == top) {
      give(point);
    } else if (!subtests.hold(level, point)) {
      fault = "has a subtest of over %d MiB".formatted(Limits.STORED_CASES_BYTES >> 20);
    }
  }

  private void give(Point point) {
    anyFailed |= point.is(CaseState.CASE_STATE_FAILED);
    String name = point.found().getName();
    Case.Builder found = point.found().clone().setName(prefix + name);
    Origin origin = new Origin(Origin.Kind.LOCAL, "", point.plans());
    cases.add(found, StandIns.inAnyFormat(found, program, name, isLate, origin));
    isLate = false;
  }

  /** Tells of the failed subtests whose parents have not ended. They stay held. */
  void showFailedSubtests(CaseSink sink) {
    for (Point point : subtests.failed()) {
      sink.onFailedSubtest(point.found().clone().setName(prefix + point.found().getName()));
    }
  }

  private void describe(String text) {
    if (open != null
        && open.is(CaseState.CASE_STATE_FAILED)
        && comments.length() < CaseList.TEXT_CHARS) {
      comments.append(text, 0, Math.min(text.length(), CaseList.TEXT_CHARS)).append('\n');
    }
  }

  /** Passes the last point on now, with what has been said of it so far. */
  void flush() {
    if (open != null) {
      String said = comments.toString();
      if (!said.isEmpty() && (openLevel == top || subtests.hasRoomFor(said))) {
        open.found().setMessage(said).setDetail(said);
      }
      pass(openLevel, open);
    }
    open = null;
    comments.setLength(0);
  }
}
