package squall.worker;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What this machine has failed of each sweep since it last passed a job of it. One that lacks a
 * sweep's library or device passes other work, so those passes end no such row.
 */
final class FailingSweeps {
  private static final int MOST = 256;

  private final SequencedMap<WorkKind, FailureRow> rows = new LinkedHashMap<>();

  /** Outside sweeps it is empty, and is not kept. */
  FailureRow of(WorkKind kind) {
    return rows.getOrDefault(kind, new FailureRow());
  }

  void add(ProvisionalFailure failure) {
    WorkKind kind = failure.lease.kind;
    if (kind.isSweep()) {
      FailureRow row = of(kind);
      row.add(failure);
      rows.putLast(kind, row);
      if (rows.size() > MOST) {
        rows.pollFirstEntry();
      }
    }
  }

  void forget(WorkKind kind) {
    rows.remove(kind);
  }
}
