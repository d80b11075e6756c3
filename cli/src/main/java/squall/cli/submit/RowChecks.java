package squall.cli.submit;

import com.google.common.collect.Iterables;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import squall.api.Columns;
import squall.api.Durations;
import squall.api.RowSetting;
import squall.api.SettingColumns;
import squall.api.SubmitSweepRequestOrBuilder;
import squall.api.SweepOptions;
import squall.api.scripts.InlineCode;

/** What the servers would refuse in a table, found here while the line is still known. */
final class RowChecks {
  private RowChecks() {}

  /** Checks the columns now, and returns the check of one row. */
  static Consumer<List<String>> of(
      SubmitSweepRequestOrBuilder sweep, List<String> columns, NewSubmissionChecks checks) {
    Columns.check(columns);
    InlineCode code = new InlineCode(sweep.getJob().getCommandList(), columns);
    return durations("--timeout", sweep.getJob().getTimeoutColumn(), columns)
        .andThen(durations("--estimate", sweep.getOptions().getEstimateColumn(), columns))
        .andThen(settings(sweep.getOptions(), columns))
        .andThen(row -> checks.run(() -> code.checkRow(row)));
  }

  private static Consumer<List<String>> settings(SweepOptions options, List<String> columns) {
    if (!RowSetting.anyIn(options)) {
      return _ -> {};
    }
    SettingColumns settings = new SettingColumns(options, columns);
    Set<String> combinations = new HashSet<>();
    return row -> {
      combinations.add(settings.combination(row));
      settings.checkCount(combinations);
    };
  }

  private static Consumer<List<String>> durations(
      String option, String column, List<String> columns) {
    if (column.isEmpty()) {
      return _ -> {};
    }
    int place = Iterables.indexOf(columns, column::equalsIgnoreCase);
    if (place < 0) {
      throw new IllegalArgumentException(
          "%s names the column '%s', but the columns are %s."
              .formatted(option, column, String.join(", ", columns)));
    }
    return row -> {
      if (!row.get(place).isBlank()) {
        Durations.parse(row.get(place));
      }
    };
  }
}
