package squall.cli.submit;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.Consumer;
import squall.api.Columns;
import squall.api.Durations;
import squall.api.JobSpec;

/** What the servers would refuse in a table, found here while the line is still known. */
final class RowChecks {
  private RowChecks() {}

  /** Checks the columns now, and returns the check of one row. */
  static Consumer<List<String>> of(JobSpec job, List<String> columns) {
    Columns.check(columns);
    if (job.getTimeoutColumn().isEmpty()) {
      return _ -> {};
    }
    int timeout = Iterables.indexOf(columns, job.getTimeoutColumn()::equalsIgnoreCase);
    if (timeout < 0) {
      throw new IllegalArgumentException(
          "--timeout names the column '%s', but the columns are %s."
              .formatted(job.getTimeoutColumn(), String.join(", ", columns)));
    }
    return row -> {
      if (!row.get(timeout).isBlank()) {
        Durations.parse(row.get(timeout));
      }
    };
  }
}
