package squall.api;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds a sweep's {@linkplain RowSetting settings by row} in its rows. What it refuses, it refuses
 * with an IllegalArgumentException that has a message for the user.
 */
public final class SettingColumns {
  private final List<String> columns;

  /** For each setting, its place among the columns, or -1. */
  private final Map<RowSetting, Integer> places;

  private final int maxCombinations;

  public SettingColumns(SweepOptionsOrBuilder options, List<String> columns) {
    this.columns = columns;
    places = Maps.toMap(RowSetting.ALL, setting -> place(setting, setting.column(options)));
    boolean ordered = options.getRowEstimates() || !options.getEstimateColumn().isEmpty();
    maxCombinations =
        ordered || options.getMaxRunning() > 0
            ? Limits.ROW_COMBINATIONS_WITH_ORDER_OR_CAP
            : Limits.ROW_COMBINATIONS;
  }

  /** The row's {@link RowSetting#combination}. */
  public String combination(List<String> row) {
    return RowSetting.combination(setting -> standard(setting, row));
  }

  /** Refuses too many different ones. */
  public void checkCount(Collection<String> combinations) {
    if (combinations.size() > maxCombinations) {
      throw new IllegalArgumentException(
          ("The rows have more than %,d combinations of slots, memory and priority, the limit%s."
                  + " Round the values, such as memory to whole gigabytes, or split the sweep.")
              .formatted(
                  maxCombinations,
                  maxCombinations < Limits.ROW_COMBINATIONS ? " with estimates or a cap" : ""));
    }
  }

  private String standard(RowSetting setting, List<String> row) {
    int place = places.getOrDefault(setting, -1);
    try {
      return place < 0 ? "" : setting.standard(row.get(place));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "The column '%s' sets the %s, and %s"
              .formatted(columns.get(place), setting.word(), e.getMessage()),
          e);
    }
  }

  private int place(RowSetting setting, String column) {
    if (column.isEmpty()) {
      return -1;
    }
    return IntStream.range(0, columns.size())
        .filter(place -> columns.get(place).equalsIgnoreCase(column))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "The %s should come from the column '%s', but the columns are %s."
                        .formatted(setting.word(), column, String.join(", ", columns))));
  }
}
