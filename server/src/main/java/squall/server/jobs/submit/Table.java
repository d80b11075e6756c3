package squall.server.jobs.submit;

import static squall.server.call.Refusal.Kind.INVALID;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Columns;
import squall.api.Durations;
import squall.api.Limits;
import squall.api.RowSet;
import squall.api.RowSetting;
import squall.api.SettingColumns;
import squall.api.SweepOptions;
import squall.api.Token;
import squall.core.model.JobId;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Digest;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.jobs.input.Rights;

/**
 * Where the rows of a sweep are kept. Staging and submitting each work that out from the same three
 * things, so rows that were staged for anything else are simply not found.
 *
 * @param id names the rows in every partition
 * @param settings null unless the rows give slots, memory or priority
 */
record Table(
    ByteString id,
    int home,
    boolean spread,
    RowSet rows,
    Estimates estimates,
    @Nullable SettingColumns settings) {
  /** A sweep up to this size stays in one partition, where it costs one entry and one read. */
  private static final int SPREAD_ABOVE = 1_024;

  private static final int MAX_COLUMNS = 1_000;

  static Table of(String key, Token token, RowSet rows, SweepOptions options, int partitions) {
    if (key.isEmpty()) {
      throw INVALID.because(
          "A sweep of rows needs a `key`, the same in StageRows and SubmitSweep.");
    }
    if (rows.getDigest().isEmpty()) {
      throw INVALID.because("The row set needs a `digest`, such as the SHA-256 of its rows.");
    }
    checkColumns(rows, options);
    checkTotal(Integer.toUnsignedLong(rows.getCount()));
    boolean spread = isSpread(rows.getCount(), options);
    Estimates estimates = Estimates.of(options, rows.getColumnsList());
    Digest id = new Digest().add(key).add(rows).add(spread ? 1 : 0);
    if (!Rights.ownerOfKeys(token).isEmpty()) {
      id.add(Rights.ownerOfKeys(token));
    }
    if (estimates.areGiven()) {
      id.add(estimates.column() + 1);
    }
    SettingColumns settings = null;
    if (RowSetting.anyIn(options)) {
      settings = Checks.parsed(() -> new SettingColumns(options, rows.getColumnsList()));
      RowSetting.ALL.forEach(setting -> id.add(setting.column(options)));
    }
    return new Table(
        id.finish(),
        IdempotencyKeys.home(SubmitCalls.hashKey(key, token), partitions),
        spread,
        rows,
        estimates,
        settings);
  }

  /** A cap is exact only within one partition, so a capped sweep is never spread. */
  static boolean isSpread(long total, SweepOptions options) {
    return total > SPREAD_ABOVE && options.getMaxRunning() == 0;
  }

  static void checkTotal(long jobs) {
    if (jobs == 0) {
      throw INVALID.because("The sweep has no jobs.");
    }
    Checks.atMost("Jobs in one sweep", jobs, Limits.JOBS_IN_SWEEP);
  }

  /** Rows that are there only to carry estimates need no columns. */
  static void checkColumns(RowSet rows, SweepOptions options) {
    if (rows.getColumnsCount() > 0 || !options.getRowEstimates()) {
      checkColumns(rows.getColumnsList());
    }
  }

  static void checkColumns(List<String> columns) {
    if (columns.isEmpty()) {
      throw INVALID.because("The rows have no `columns`.");
    }
    Checks.atMost("Columns", columns.size(), MAX_COLUMNS);
    columns.forEach(column -> Checks.name("a column's name", column));
    var _ =
        Checks.parsed(
            () -> {
              Columns.check(columns);
              return true;
            });
  }

  /** Throws IllegalArgumentException unless a value is a duration, or blank for the default. */
  static String checkTimeout(String value) {
    if (!value.isBlank()) {
      var _ = Durations.parse(value);
    }
    return value;
  }

  int pages() {
    return Math.ceilDiv(rows.getCount(), Limits.ROWS_IN_PAGE);
  }

  int partitionOf(int page, int partitions) {
    return spread ? JobId.partitionOfPage(home, page, partitions) : home;
  }
}
