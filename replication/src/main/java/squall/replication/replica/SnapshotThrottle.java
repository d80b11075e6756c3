package squall.replication.replica;

import squall.replication.peers.Roster;
import squall.replication.wire.Chunk;
import squall.replication.wire.Pulse;

/**
 * Spreads a server's snapshot traffic over time, in each direction by itself. A rebuild slows down
 * while other work waits at either end of it. Any loop may use it.
 *
 * <p>See journal/paced-rebuilds.md.
 */
final class SnapshotThrottle {
  /** Past this wait, the rate falls in proportion. */
  private static final double HARMLESS_WAIT_MICROS = 5_000;

  /** A partition is a copy short meanwhile, and the wait may have another cause. */
  private static final double MOST_SLOWDOWN = 2;

  /** Time lost to a busy loop counts toward the next pause. After longer, no stream was waiting. */
  private static final long MADE_UP_MS = 250;

  final Direction sending = new Direction();
  final Direction receiving = new Direction();

  private final Roster roster;
  private final double bytesPerMs;
  private volatile boolean urgent;

  SnapshotThrottle(Roster roster, long bytesPerSecond) {
    this.roster = roster;
    bytesPerMs = bytesPerSecond / 1000.0;
  }

  /** Whether the log that is kept for snapshots may be cut before they arrive at this rate. */
  boolean urgent() {
    return urgent;
  }

  void setUrgent(boolean urgent) {
    this.urgent = urgent;
  }

  /** The present rate of a rebuild between this server and another. */
  double bytesPerMs(String peer) {
    return bytesPerMs / slowdown(peer);
  }

  private double slowdown(String peer) {
    long micros = Math.max(waitMicros(roster.pulse(roster.self())), waitMicros(roster.pulse(peer)));
    return Math.clamp(micros / HARMLESS_WAIT_MICROS, 1, MOST_SLOWDOWN);
  }

  private static long waitMicros(Pulse pulse) {
    return (long) pulse.getLateMicros() + pulse.getWriteMicros();
  }

  /** The streams that share one rate. */
  final class Direction {
    private double freeAtMs = Double.NEGATIVE_INFINITY;

    long pauseMs(Chunk chunk, String peer, long nowMs) {
      int weight = (int) (chunk.getSerializedSize() * slowdown(peer));
      return chunk.getUrgent() ? 0 : pauseMs(weight, nowMs);
    }

    /** Counts bytes that have passed, and says how long their stream must now pause. */
    synchronized long pauseMs(int bytes, long nowMs) {
      freeAtMs = (nowMs - freeAtMs > MADE_UP_MS ? (double) nowMs : freeAtMs) + bytes / bytesPerMs;
      return Math.max(0, (long) freeAtMs - nowMs);
    }
  }
}
