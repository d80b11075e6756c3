package squall.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.Axis;
import squall.core.proto.SweepDefinition;

/** The values of a sweep's columns for one job, and its command with them filled in. */
final class Parameters {
  private static final Pattern PLACEHOLDER = Pattern.compile("(\\$?)\\{([^{}]+)}");

  private Parameters() {}

  static Map<String, String> of(SweepDefinition sweep, int index, List<String> row) {
    Map<String, String> values = new LinkedHashMap<>();
    for (int i = 0; i < Math.min(row.size(), sweep.getColumnsCount()); i++) {
      values.put(sweep.getColumns(i), row.get(i));
    }
    long combinations = 1;
    for (Axis axis : sweep.getProductList()) {
      combinations *= axis.getValuesCount();
    }
    for (Axis axis : sweep.getProductList()) {
      combinations /= axis.getValuesCount();
      int place = (int) ((index - 1) / combinations % axis.getValuesCount());
      values.put(axis.getName(), axis.getValues(place));
    }
    values.putAll(sweep.getOverridesMap());
    return values;
  }

  /** The value under a name, in any letter case. */
  static @Nullable String lookUp(Map<String, String> values, String name) {
    String exact = values.get(name);
    if (exact != null) {
      return exact;
    }
    return values.entrySet().stream()
        .filter(value -> value.getKey().equalsIgnoreCase(name))
        .min(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .orElse(null);
  }

  /** A value is never looked at again, so braces in it stay as they are. */
  static String fillIn(String argument, int index, Map<String, String> values) {
    if (argument.indexOf('{') < 0) {
      return argument;
    }
    return PLACEHOLDER
        .matcher(argument)
        .replaceAll(match -> Matcher.quoteReplacement(replacement(match, index, values)));
  }

  /** About the most that a job's values weigh, of those that are in the definition itself. */
  static long largestInline(SweepDefinition sweep) {
    long axes =
        sweep.getProductList().stream()
            .mapToLong(
                axis -> axis.getValuesList().stream().mapToInt(String::length).max().orElse(0))
            .sum();
    return axes + sweep.getOverridesMap().values().stream().mapToLong(String::length).sum();
  }

  static long countPlaceholders(List<String> command) {
    return command.stream().mapToLong(part -> PLACEHOLDER.matcher(part).results().count()).sum();
  }

  /** After a dollar sign only the exact name counts, which leaves a shell's ${HOME} alone. */
  private static String replacement(MatchResult match, int index, Map<String, String> values) {
    String name = match.group(2);
    boolean exact = !match.group(1).isEmpty();
    if (exact ? name.equals("index") : name.equalsIgnoreCase("index")) {
      return match.group(1) + index;
    }
    String value = exact ? values.get(name) : lookUp(values, name);
    return value == null ? match.group() : match.group(1) + value;
  }
}
