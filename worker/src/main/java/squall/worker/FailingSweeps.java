package squall.worker;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What this machine has failed of each sweep since it last passed a job of it. One that lacks a
 * sweep's library or device passes other work, so those passes end no such row.
 */
final class FailingSweeps {
  private static final int MOST = 256;

  /** Its counts are like those that {@link Blame} keeps of the whole machine. */
  static final class Row {
    int failed;
    int stood;
    long waitedInVainMs;
  }

  private final SequencedMap<WorkKind, Row> rows = new LinkedHashMap<>();

  /** Outside sweeps it is empty, and is not kept. */
  Row of(WorkKind kind) {
    return rows.getOrDefault(kind, new Row());
  }

  void onFailure(HeldLease lease) {
    if (lease.kind.isSweep()) {
      Row row = of(lease.kind);
      row.failed++;
      rows.putLast(lease.kind, row);
      if (rows.size() > MOST) {
        rows.pollFirstEntry();
      }
    }
  }

  void forget(WorkKind kind) {
    rows.remove(kind);
  }
}
