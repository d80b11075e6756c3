package squall.replication.peers;

/**
 * How long a server must be well before it gets its work back. It may be quick enough to follow but
 * not to lead, so each relapse doubles that time.
 */
final class Probation {
  static final long LONGEST_MS = 320_000;

  private static final long FIRST_MS = 10_000;

  private long lengthMs;
  private long untilMs = Long.MIN_VALUE / 2;

  void begin(long nowMs, long mostMs) {
    lengthMs = isForgotten(nowMs) ? FIRST_MS : Math.min(2 * lengthMs, mostMs);
    restart(nowMs);
  }

  /** The server is still unwell. */
  void restart(long nowMs) {
    untilMs = nowMs + lengthMs;
  }

  boolean isOver(long nowMs) {
    return nowMs >= untilMs;
  }

  boolean isForgotten(long nowMs) {
    return nowMs - untilMs > LONGEST_MS;
  }
}
