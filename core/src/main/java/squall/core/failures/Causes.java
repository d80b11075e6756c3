package squall.core.failures;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.protobuf.Value;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.FailuresRequest;
import squall.api.Job;
import squall.api.Result;

/**
 * Says why a job failed: by the user's field, else by the user's pattern in its failed cases'
 * messages or its output, else by those messages, else by a guess.
 */
public final class Causes {

  private static final int MAX_CHARS = 1_000;
  private static final String FURTHER_CASES = "(more failed cases than a result holds)";

  /** Matching costs at most a step for each instruction of the pattern and character of output. */
  private static final int MAX_INSTRUCTIONS = 500;

  /** Compiling takes a few instructions for each of these characters, and so a few megabytes. */
  private static final int MAX_WRITTEN_OUT = 100_000;

  /**
   * All that may come between a group and its count ends in a count or in one of these: the group
   * itself, flags, an empty \Q\E, or another repeat. A count after anything else repeats one
   * character or class.
   */
  private static final String MAY_END_GROUP = ")E*+?";

  private static final int STEPS_FOR_JOB = 4 << 20;
  private static final Pattern REPEAT = Pattern.compile("\\{(?:\\d+,)?(\\d+),?\\}");

  private final List<String> field;
  private final @Nullable Pattern pattern;

  /**
   * Why one job failed.
   *
   * @param message what its group has in common
   * @param line how this job put it
   * @param caseName empty if it is the job's own
   */
  record Found(String message, String line, String caseName) {
    Found(String message, String line) {
      this(message, line, "");
    }
  }

  private Causes(List<String> field, @Nullable Pattern pattern) {
    this.field = field;
    this.pattern = pattern;
  }

  /** Throws an IllegalArgumentException, for the user to read, if the request is bad. */
  public static Causes of(FailuresRequest request) {
    if (request.getField().length() > MAX_CHARS || request.getPattern().length() > MAX_CHARS) {
      throw new IllegalArgumentException(
          "A pattern or a field has at most " + MAX_CHARS + " characters.");
    }
    return new Causes(
        Splitter.on('.').omitEmptyStrings().splitToList(request.getField()),
        request.getPattern().isEmpty() ? null : compile(request.getPattern()));
  }

  /** How much output can be examined in a few tens of milliseconds, at worst. */
  public int bytesAtOnce() {
    return pattern == null ? Integer.MAX_VALUE : STEPS_FOR_JOB / pattern.programSize();
  }

  /** The line that best says why a job failed. */
  public static String guess(Result result) {
    return FailureMessages.tellingLine(result.getOutput());
  }

  /** One, or one for each failed case. */
  List<Found> find(Job job) {
    Result result = job.getResult();
    String given = FailureMessages.tidy(fieldOf(result));
    if (!given.isEmpty()) {
      return List.of(new Found(given, given));
    }
    if (pattern != null && !matchesACase(pattern, result.getReport())) {
      Found matched = match(pattern, result.getOutput());
      if (matched != null) {
        return List.of(matched);
      }
    }
    List<Found> causes = failedCases(result.getReport());
    if (causes.isEmpty() || !CaseReports.explain(job)) {
      String line = guess(result);
      causes.add(new Found(FailureMessages.mask(line), line));
    }
    return causes;
  }

  private boolean matchesACase(Pattern wanted, CaseReport report) {
    return report.getCasesList().stream()
        .filter(one -> one.getState() == CaseState.CASE_STATE_FAILED)
        .anyMatch(one -> match(wanted, one.getMessage()) != null);
  }

  private Found ofCase(Case one) {
    Found matched = pattern == null ? null : match(pattern, one.getMessage());
    if (matched != null) {
      return new Found(matched.message, matched.line, one.getName());
    }
    String said = FailureMessages.tidy(one.getMessage());
    return new Found(FailureMessages.mask(said), said, one.getName());
  }

  private List<Found> failedCases(CaseReport report) {
    List<Found> causes = new ArrayList<>();
    for (Case one : report.getCasesList()) {
      if (one.getState() == CaseState.CASE_STATE_FAILED) {
        causes.add(ofCase(one));
      }
    }
    if (causes.size() < report.getCounts().getFailed()) {
      causes.add(new Found(FURTHER_CASES, FURTHER_CASES));
    }
    return causes;
  }

  private String fieldOf(Result result) {
    Value value = Value.newBuilder().setStructValue(result.getData()).build();
    for (String name : field) {
      value = value.getStructValue().getFieldsOrDefault(name, Value.getDefaultInstance());
    }
    return switch (value.getKindCase()) {
      case STRING_VALUE -> value.getStringValue();
      case BOOL_VALUE -> Boolean.toString(value.getBoolValue());
      case NUMBER_VALUE ->
          BigDecimal.valueOf(value.getNumberValue()).stripTrailingZeros().toPlainString();
      case STRUCT_VALUE, LIST_VALUE, NULL_VALUE, KIND_NOT_SET -> "";
    };
  }

  private @Nullable Found match(Pattern wanted, String output) {
    String end = output.substring(Math.max(0, output.length() - bytesAtOnce()));
    for (String line : FailureMessages.withoutColours(end).lines().toList().reversed()) {
      Matcher match = wanted.matcher(line);
      if (match.find()) {
        String captured =
            IntStream.rangeClosed(Math.min(1, match.groupCount()), match.groupCount())
                .mapToObj(match::group)
                .filter(Objects::nonNull)
                .collect(joining(" "));
        return new Found(FailureMessages.tidy(captured), FailureMessages.tidy(line));
      }
    }
    return null;
  }

  private static Pattern compile(String text) {
    try {
      // The library writes out nested repeats in full, so they are bounded before it sees them.
      Pattern pattern = writtenOut(text) > MAX_WRITTEN_OUT ? null : Pattern.compile(text);
      if (pattern == null || pattern.programSize() > MAX_INSTRUCTIONS) {
        throw new IllegalArgumentException(
            "The pattern is too large. Shorten it, or write + in place of a count such as {100}.");
      }
      return pattern;
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "The pattern is not a regular expression in RE2's syntax: %s at `%s`."
              .formatted(e.getDescription(), e.getPattern()),
          e);
    }
  }

  /** No less than its length with every count written out. A group may be all that precedes it. */
  private static double writtenOut(String pattern) {
    double length = 0;
    int measured = 0;
    for (Matcher repeat = REPEAT.matcher(pattern); repeat.find(); measured = repeat.end()) {
      double count = Math.max(1, Double.parseDouble(repeat.group(1)));
      int start = repeat.start();
      length += start - measured;
      boolean ofGroup = start == measured || MAY_END_GROUP.indexOf(pattern.charAt(start - 1)) >= 0;
      length = ofGroup ? length * count : length + count;
    }
    return length + pattern.length() - measured;
  }
}
