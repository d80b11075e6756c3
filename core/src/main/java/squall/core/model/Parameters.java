package squall.core.model;

import com.google.common.collect.Iterables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Axis;
import squall.api.Columns;
import squall.core.proto.SweepDefinition;

/** The values of a sweep's columns for one job. */
public final class Parameters {
  private Parameters() {}

  public static Map<String, String> of(SweepDefinition sweep, int index, List<String> row) {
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

  /**
   * Those of some jobs that have one of some values in a column. It builds no map of values, and
   * asks {@code rows}, with the column's place, only if the column is staged.
   */
  public static RoaringBitmap having(
      SweepDefinition sweep,
      String column,
      Set<String> values,
      RoaringBitmap among,
      BiFunction<Integer, RoaringBitmap, RoaringBitmap> rows) {
    String override = Columns.lookUp(sweep.getOverridesMap(), column);
    if (override != null) {
      return values.contains(override) ? among : new RoaringBitmap();
    }
    int stride = 1;
    for (Axis axis : sweep.getProductList().reversed()) {
      if (axis.getName().equalsIgnoreCase(column)) {
        return new AxisFilter(axis, stride, values).pick(among);
      }
      stride *= axis.getValuesCount();
    }
    return rows.apply(Iterables.indexOf(sweep.getColumnsList(), column::equalsIgnoreCase), among);
  }

  /** About the most that a job's values weigh, of those that are in the definition itself. */
  public static long largestInline(SweepDefinition sweep) {
    long axes =
        sweep.getProductList().stream()
            .mapToLong(
                axis -> axis.getValuesList().stream().mapToInt(String::length).max().orElse(0))
            .sum();
    return axes + sweep.getOverridesMap().values().stream().mapToLong(String::length).sum();
  }

  /** No fewer than the placeholders in a command. */
  public static long countBraces(List<String> command) {
    return command.stream().flatMapToInt(String::chars).filter(c -> c == '}').count();
  }
}
