package squall.cli.submit;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import squall.api.Durations;
import squall.api.JobSpec;
import squall.cli.output.Text;

/** Counts the rows that are expected to take longer than their timeouts allow. */
final class LateEstimates {
  private final long timeoutMs;
  private final int timeoutPlace;
  private int rows;
  private int late;
  private String first = "";

  LateEstimates(JobSpec job, List<String> columns) {
    timeoutMs = job.getTimeoutMs();
    timeoutPlace = place(job.getTimeoutColumn(), columns);
  }

  /** The warning for a table whose estimates are in a column. */
  static Optional<String> inColumn(Plan.Table table) {
    LateEstimates found = new LateEstimates(table.job(), table.columns());
    int place = place(table.estimates().column(), table.columns());
    if (place >= 0 && (found.timeoutMs > 0 || found.timeoutPlace >= 0)) {
      table.all().forEach(row -> found.add(row.values(), cellMs(row.values(), place, 0)));
    }
    return found.warning();
  }

  /** Takes the next row, and returns its estimate. */
  long add(List<String> row, long estimateMs) {
    long limitMs = cellMs(row, timeoutPlace, timeoutMs);
    rows++;
    if (limitMs > 0 && estimateMs > limitMs && late++ == 0) {
      first =
          "Row %d is estimated at %s, and has %s."
              .formatted(rows, Text.duration(estimateMs), Text.duration(limitMs));
    }
    return estimateMs;
  }

  Optional<String> warning() {
    return late == 0
        ? Optional.empty()
        : Optional.of(
            "%s of %s will probably time out, as the estimate is over the timeout. %s Raise --timeout."
                .formatted(Text.count(late), Text.count(rows, "row"), first));
  }

  static int place(String column, List<String> columns) {
    return IntStream.range(0, columns.size())
        .filter(at -> columns.get(at).equalsIgnoreCase(column))
        .findFirst()
        .orElse(-1);
  }

  static long cellMs(List<String> row, int place, long otherwise) {
    return place < 0 || row.get(place).isBlank()
        ? otherwise
        : Durations.parse(row.get(place)).toMillis();
  }
}
