package squall.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import squall.api.Axis;
import squall.core.proto.SweepDefinition;

/** The values of a sweep's columns for one job. */
final class Parameters {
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

  /** About the most that a job's values weigh, of those that are in the definition itself. */
  static long largestInline(SweepDefinition sweep) {
    long axes =
        sweep.getProductList().stream()
            .mapToLong(
                axis -> axis.getValuesList().stream().mapToInt(String::length).max().orElse(0))
            .sum();
    return axes + sweep.getOverridesMap().values().stream().mapToLong(String::length).sum();
  }

  /** No fewer than the placeholders in a command. */
  static long countBraces(List<String> command) {
    return command.stream().flatMapToInt(String::chars).filter(c -> c == '}').count();
  }
}
