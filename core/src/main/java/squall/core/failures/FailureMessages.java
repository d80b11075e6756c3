package squall.core.failures;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Finds the line of a job's output that says why it failed, and masks what differs by job. */
final class FailureMessages {
  private static final int LINES_SEARCHED = 80;
  private static final int MAX_CHARS = 200;

  private static final List<String> ALARMS =
      List.of(
          "error",
          "fail",
          "fatal",
          "assert",
          "exception",
          "panic",
          "timeout",
          "timed out",
          "abort",
          "denied",
          "refused",
          "not found",
          "no such",
          "fault",
          "mismatch",
          "killed");

  /** What pytest puts before a cause, and which would make a group of each test. */
  private static final Pattern LEAD_IN = Pattern.compile("^(?:(?:FAILED|ERROR) \\S+ - |E {3,})");

  private static final Pattern COLOURS = Pattern.compile("\u001b\\[[0-9;?]*[A-Za-z]");

  /** From a root, or with two slashes, or ending in an extension; so not "I/O" or "3/4". */
  private static final Pattern PATH =
      Pattern.compile(
          "(?<![\\w.~/-])(?:(?:\\.{0,2}|~)/[\\w.@+~-]|[\\w.-]++/[\\w.-]++/"
              + "|[\\w.-]++/[\\w-]++\\.[A-Za-z])[\\w.@+~/-]*+");

  /** Hexadecimal with its prefix, a hash or UUID, or a decimal. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "\\b0[xX]\\p{XDigit}++|\\b(?=[a-fA-F]*+\\d)\\p{XDigit}{7,}+(?:-\\p{XDigit}{4,}+)*+\\b"
              + "|\\d++(?:[.,]\\d++)*+");

  private FailureMessages() {}

  /**
   * The last line that sounds like a cause. Failing that it is the last that says anything, and
   * only then a runner's summary.
   */
  static String tellingLine(String output) {
    String lastPlain = "";
    String lastOfAll = "";
    int end = output.length();
    for (int lines = 0; lines < LINES_SEARCHED && end > 0; lines++) {
      int start = output.lastIndexOf('\n', end - 1) + 1;
      String line = tidy(output.substring(start, end));
      end = start - 1;
      String lower = line.toLowerCase(Locale.ROOT);
      boolean alarming = soundsAlarming(lower);
      lastOfAll = lastOfAll.isEmpty() ? line : lastOfAll;
      if ((alarming || lastPlain.isEmpty())
          && !Verdicts.isSummary(lower)
          && !Verdicts.isBoilerplate(lower)) {
        if (alarming) {
          return LEAD_IN.matcher(line).replaceFirst("");
        }
        lastPlain = line;
      }
    }
    return lastPlain.isEmpty() ? lastOfAll : lastPlain;
  }

  static String withoutColours(String text) {
    return text.indexOf('\u001b') < 0 ? text : COLOURS.matcher(text).replaceAll("");
  }

  static String mask(String line) {
    String noPaths = line.indexOf('/') < 0 ? line : PATH.matcher(line).replaceAll("<path>");
    return NUMBER.matcher(noPaths).replaceAll("<n>");
  }

  private static boolean soundsAlarming(String lower) {
    String line = lower.replace("default", "");
    return ALARMS.stream().anyMatch(line::contains);
  }

  /** What a terminal would show of a line, cut to a length that suits a table. */
  static String tidy(String raw) {
    String line = withoutColours(raw).strip();
    line = line.substring(line.lastIndexOf('\r') + 1);
    if (line.length() <= MAX_CHARS) {
      return line;
    }
    return line.substring(
        0, MAX_CHARS - (Character.isLowSurrogate(line.charAt(MAX_CHARS)) ? 1 : 0));
  }
}
