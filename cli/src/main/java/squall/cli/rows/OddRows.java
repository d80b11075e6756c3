package squall.cli.rows;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.cli.output.Text;

/**
 * Notices rows and values that are probably not meant. A row that looks like no job is refused
 * rather than passed over, since a test that is left out cannot fail. An odd value earns a warning.
 */
final class OddRows {
  private static final int ROWS_SAMPLED = 20;
  private static final Pattern NUMBER = Pattern.compile("\\s*[-+]?[0-9][-+0-9.,eE]*\\s*");
  private static final Pattern TOTALS = Pattern.compile("(?i)\\s*(grand |sub-?)?totals?:?\\s*");
  private static final Pattern SUM = Pattern.compile("(?i)\\s*sum:?\\s*");
  private static final Pattern COMMENT = Pattern.compile("(?s)\\s*(#+|//)(\\s.*)?");

  /** Such as "[Upload]", "Upload:" or "-----". A list of numbers or strings is a value. */
  private static final Pattern HEADING =
      Pattern.compile("\\s*(\\[\\p{L}[^\\[\\],]*]|\\p{L}[^:]+:|([-=*_`~])\\2\\2.*)\\s*");

  /** A cell of the line under a table's header, as Markdown and databases print it. */
  private static final Pattern RULE = Pattern.compile("\\s*(:?-{3,}:?|={3,})?\\s*");

  private static final Set<String> ERRORS =
      Set.of("#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!");

  /** Where each kind of odd value was first seen. */
  private final Map<String, Long> oddValues = new LinkedHashMap<>();

  private final List<Line> sample = new ArrayList<>();
  private @Nullable Line last;

  /** The first row that starts with "#", which is a value only if all do. */
  private @Nullable Line marked;

  private boolean anyUnmarked;

  /** Whether a row so far had a value in its first column alone, so that more are no surprise. */
  private boolean anyLone;

  static boolean isComment(String line) {
    return COMMENT.matcher(line).matches();
  }

  static boolean isNumber(String value) {
    return NUMBER.matcher(value).matches();
  }

  /** Takes each row in turn, and whether an empty one came just before it. */
  void see(Line row, boolean afterGap) {
    checkMark(row);
    checkHeading(row, afterGap);
    if (sample.size() < ROWS_SAMPLED) {
      sample.add(row);
    }
    last = row;
    for (String value : row.cells()) {
      if (value.startsWith(" ") || value.endsWith(" ")) {
        oddValues.putIfAbsent("a space before or after a value", row.number());
      } else if (value.startsWith("#") && ERRORS.contains(value)) {
        oddValues.putIfAbsent("a spreadsheet's error, " + value, row.number());
      }
    }
  }

  /** The first rows. */
  List<Line> sample() {
    return sample;
  }

  /** Checks what only the whole file shows, and gives the warnings. It must have had a row. */
  List<String> finish() {
    List<String> warnings = new ArrayList<>();
    Line first = sample.getFirst();
    if (startsWithWordsAboveNumbers()) {
      if (first.cells().getFirst().isBlank()) {
        throw refusal(first, "a row of units");
      }
      warnings.add(
          "line "
              + first.number()
              + " looks like units or a second header, and becomes a job too.");
    }
    if (last != null && TOTALS.matcher(last.cells().getFirst()).matches()) {
      throw refusal(last, "a spreadsheet's totals");
    }
    if (last != null && SUM.matcher(last.cells().getFirst()).matches()) {
      warnings.add(
          "line " + last.number() + " looks like a spreadsheet's totals, and becomes a job too.");
    }
    oddValues.forEach(
        (what, line) ->
            warnings.add("line " + line + " has " + what + ", and the job gets it too."));
    return warnings;
  }

  static BadRow refusal(Line row, String what) {
    return new BadRow(
        row.number(),
        "'%s' looks like %s. Change or remove the line, or add --as-is to take it as it is.",
        Text.clip(String.join(",", row.cells()), 60),
        what);
  }

  private void checkMark(Line row) {
    String first = row.cells().getFirst();
    if (!first.isEmpty() && !Character.isLetterOrDigit(first.charAt(0)) && isComment(first)) {
      throw refusal(row, "a comment");
    }
    if (!first.startsWith("#") || ERRORS.contains(first)) {
      anyUnmarked = true;
    } else if (marked == null) {
      marked = row;
    }
    if (marked != null && anyUnmarked) {
      throw refusal(marked, "a comment");
    }
  }

  private void checkHeading(Line row, boolean afterGap) {
    List<String> cells = row.cells();
    for (int column = 1; column < cells.size(); column++) {
      if (!cells.get(column).isBlank()) {
        if (isRule(cells)) {
          throw refusal(row, "a dividing line");
        }
        return;
      }
    }
    boolean setApart = afterGap && cells.size() > 1 && !anyLone;
    if (setApart || HEADING.matcher(cells.getFirst()).matches()) {
      throw refusal(row, "a heading or a note");
    }
    boolean isProse = cells.getFirst().strip().contains(" ");
    if (!anyLone && cells.size() > (isProse ? 1 : 2)) {
      oddValues.put("only its first value, as a heading would", row.number());
    }
    anyLone = true;
  }

  private static boolean isRule(List<String> cells) {
    // It is asked of every row, and nearly all begin with a word.
    String first = cells.getFirst();
    return (first.isEmpty() || !Character.isLetterOrDigit(first.charAt(0)))
        && cells.stream().allMatch(cell -> RULE.matcher(cell).matches());
  }

  private boolean startsWithWordsAboveNumbers() {
    List<String> first = sample.getFirst().cells();
    List<Line> below = sample.subList(1, sample.size());
    return below.size() > 1
        && first.stream().noneMatch(OddRows::isNumber)
        && IntStream.range(0, first.size())
            .filter(column -> !first.get(column).isBlank())
            .anyMatch(column -> below.stream().allMatch(row -> isNumber(row.cells().get(column))));
  }
}
