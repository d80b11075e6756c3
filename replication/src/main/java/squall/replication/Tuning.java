package squall.replication;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Timers and limits. None of them bears on safety.
 *
 * @param replaceMs how long a server may be silent before its replicas are rebuilt on other servers
 * @param logKeepMs how long entries stay in the log for a replica that lacks them; others go sooner
 * @param logFloorBytes the size below which the log is not trimmed
 * @param logCapBytes the size past which it is trimmed whatever its age; two thirds of the room
 *     that it has on the disk take its place if that is less
 * @param saveBytes the least that a keyspace buffers before it is saved
 * @param snapshotBytesPerSecond what one server sends in snapshots, and also what it receives
 */
public record Tuning(
    long replaceMs,
    long logKeepMs,
    long logFloorBytes,
    long logCapBytes,
    int saveBytes,
    long snapshotBytesPerSecond) {
  /** How often servers tell each other how they are. */
  public static final long PULSE_MS = 100;

  /** How long a leader and its followers may go without word of each other as such. */
  public static final long LEADER_TIMEOUT_MS = 1000;

  /** Longer than a restart of a process takes. */
  private static final long VACANT_MS = 15_000;

  public static final Tuning DEFAULT =
      new Tuning(90_000, 90_000, 64L << 20, 16L << 30, 4 << 20, 32L << 20);

  /** So small that a few commands bring on saves, trimming and snapshots. For simulations. */
  public static final Tuning TINY = new Tuning(12_000, 4_000, 8 << 10, 1 << 20, 4 << 10, 1 << 20);

  public Tuning {
    checkArgument(
        replaceMs > LEADER_TIMEOUT_MS,
        "A server must be silent for over %s ms before it is replaced.",
        LEADER_TIMEOUT_MS);
    checkArgument(
        logKeepMs > 0 && logFloorBytes >= 4096 && logCapBytes >= logFloorBytes,
        "The log needs a time to keep, a floor of at least 4096 bytes and a cap no lower.");
    checkArgument(saveBytes >= 1024, "A keyspace must buffer at least 1024 bytes.");
    checkArgument(snapshotBytesPerSecond > 0, "The rate of snapshots must be positive.");
  }

  /** How long a server may be silent before a spare takes its place. */
  public long vacantMs() {
    return Math.min(replaceMs, VACANT_MS);
  }

  /** The same, but for how long and how large the log may be. */
  public Tuning withLog(long keepMs, long capBytes) {
    long floorBytes = Math.min(logFloorBytes, capBytes);
    return new Tuning(replaceMs, keepMs, floorBytes, capBytes, saveBytes, snapshotBytesPerSecond);
  }
}
