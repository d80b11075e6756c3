package squall.replication.peers;

/**
 * How far a process is from full speed. The busier its cluster, the longer it takes both to catch
 * up and to compile its code, so the first measures the second. See journal/cold-start.md.
 */
final class WarmUp {
  private static final int TIMES_CATCHING_UP = 2;
  private static final long LONGEST_MS = 40_000;

  private long catchingUpMs;
  private long sinceMs;

  void advance(long ms, boolean starting) {
    if (starting) {
      catchingUpMs += ms;
    } else {
      sinceMs += ms;
    }
  }

  int coldPercent() {
    long lengthMs = Math.clamp(TIMES_CATCHING_UP * catchingUpMs, 1, LONGEST_MS);
    return Math.clamp(100 - 100 * sinceMs / lengthMs, 0, 100);
  }
}
