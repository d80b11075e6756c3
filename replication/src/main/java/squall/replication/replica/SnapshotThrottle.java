package squall.replication.replica;

import squall.replication.wire.Chunk;

/** Spreads a server's snapshot traffic over time. Any loop may use it. */
final class SnapshotThrottle {
  private final double bytesPerMs;
  private double freeAtMs;
  private volatile boolean urgent;

  SnapshotThrottle(long bytesPerSecond) {
    bytesPerMs = bytesPerSecond / 1000.0;
  }

  /** Whether the log that is kept for snapshots may be cut before they arrive at this rate. */
  boolean urgent() {
    return urgent;
  }

  void setUrgent(boolean urgent) {
    this.urgent = urgent;
  }

  long pauseMs(Chunk chunk, long nowMs) {
    return chunk.getUrgent() ? 0 : pauseMs(chunk.getSerializedSize(), nowMs);
  }

  /** Counts bytes that have passed, and says how long their stream must now pause. */
  synchronized long pauseMs(int bytes, long nowMs) {
    freeAtMs = Math.max(freeAtMs, (double) nowMs) + bytes / bytesPerMs;
    return (long) freeAtMs - nowMs;
  }
}
