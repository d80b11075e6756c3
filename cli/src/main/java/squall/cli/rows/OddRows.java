package squall.cli.rows;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Notices rows and values of a spreadsheet that are probably not meant. A test may really be called
 * "total", so they earn a warning and no refusal.
 */
final class OddRows {
  private static final int ROWS_SAMPLED = 20;
  private static final Pattern NUMBER = Pattern.compile("\\s*[-+]?[0-9][-+0-9.,eE]*\\s*");
  private static final Pattern TOTALS = Pattern.compile("(?i)\\s*(grand )?(totals?|sum):?\\s*");

  private static final Set<String> ERRORS =
      Set.of("#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!");

  /** Where each kind of odd value was first seen. */
  private final Map<String, Long> oddValues = new LinkedHashMap<>();

  private final List<List<String>> sample = new ArrayList<>();
  private List<String> last = List.of();
  private long firstLine;
  private long lastLine;

  void see(List<String> row, long line) {
    if (sample.isEmpty()) {
      firstLine = line;
    }
    if (sample.size() < ROWS_SAMPLED) {
      sample.add(row);
    }
    last = row;
    lastLine = line;
    for (String value : row) {
      if (value.startsWith(" ") || value.endsWith(" ")) {
        oddValues.putIfAbsent("a space before or after a value", line);
      } else if (value.startsWith("#") && ERRORS.contains(value)) {
        oddValues.putIfAbsent("a spreadsheet's error, " + value, line);
      }
    }
  }

  /** Call it after at least one row. */
  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (startsWithWordsAboveNumbers()) {
      warnings.add(
          "line " + firstLine + " looks like units or a second header, and becomes a job too.");
    }
    if (TOTALS.matcher(last.getFirst()).matches()) {
      warnings.add(
          "line " + lastLine + " looks like a spreadsheet's totals, and becomes a job too.");
    }
    oddValues.forEach(
        (what, line) ->
            warnings.add("line " + line + " has " + what + ", and the job gets it too."));
    return warnings;
  }

  private boolean startsWithWordsAboveNumbers() {
    List<String> first = sample.getFirst();
    List<List<String>> below = sample.subList(1, sample.size());
    return below.size() > 1
        && first.stream().noneMatch(OddRows::isNumber)
        && IntStream.range(0, first.size())
            .filter(column -> !first.get(column).isBlank())
            .anyMatch(column -> below.stream().allMatch(row -> isNumber(row.get(column))));
  }

  private static boolean isNumber(String value) {
    return NUMBER.matcher(value).matches();
  }
}
