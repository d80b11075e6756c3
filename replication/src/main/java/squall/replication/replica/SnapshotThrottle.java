package squall.replication.replica;

/** Spreads a server's snapshot traffic over time. Any loop may use it. */
final class SnapshotThrottle {
  private final double bytesPerMs;
  private double freeAtMs;

  SnapshotThrottle(long bytesPerSecond) {
    bytesPerMs = bytesPerSecond / 1000.0;
  }

  /** Counts bytes that have passed, and says how long their stream must now pause. */
  synchronized long pauseMs(int bytes, long nowMs) {
    freeAtMs = Math.max(freeAtMs, (double) nowMs) + bytes / bytesPerMs;
    return (long) freeAtMs - nowMs;
  }
}
