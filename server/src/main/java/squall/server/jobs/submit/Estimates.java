package squall.server.jobs.submit;

import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.collect.Iterables;
import java.util.List;
import squall.api.Durations;
import squall.api.Row;
import squall.api.SweepOptions;
import squall.core.model.Lengths;
import squall.server.jobs.input.Checks;

/**
 * Reads the expected run times of a sweep's rows.
 *
 * @param column its place among the columns, or -1 if they come from none
 */
record Estimates(SweepOptions options, int column) {
  static Estimates of(SweepOptions options, List<String> columns) {
    String name = options.getEstimateColumn();
    if (name.isEmpty()) {
      return new Estimates(options, -1);
    }
    if (options.getRowEstimates()) {
      throw INVALID.because("Give `estimate_column` or `row_estimates`, not both.");
    }
    int column = Iterables.indexOf(columns, name::equalsIgnoreCase);
    if (column < 0) {
      throw SweepHeaders.noSuchColumn("estimate_column", name, columns);
    }
    return new Estimates(options, column);
  }

  boolean areGiven() {
    return Lengths.areGiven(options);
  }

  /** A row's class of length, or a refusal that names the row. */
  int length(Row row, int index) {
    long ms = row.getEstimateMs();
    if (ms != 0 && !options.getRowEstimates()) {
      throw INVALID.because(
          "Row %d has an `estimate_ms`. Set `row_estimates` in the options.".formatted(index));
    }
    if (ms != 0) {
      Checks.inRange("estimate_ms", ms, Durations.LONGEST.toMillis());
      return Lengths.of(ms);
    }
    if (column < 0 || row.getValues(column).isBlank()) {
      return Lengths.UNKNOWN;
    }
    try {
      return Lengths.of(Durations.parse(row.getValues(column)).toMillis());
    } catch (IllegalArgumentException _) {
      throw INVALID.because(
          ("The estimate of row %d is %s. Give a number and a unit, such as 90s or 10m, of at most"
                  + " %dd, or leave it blank.")
              .formatted(index, quote(row.getValues(column)), Durations.LONGEST.toDays()));
    }
  }
}
