package squall.server.route;

/**
 * When a server sends. A message or an entry costs about the same whatever it holds, and each of
 * many workers gains little from a quicker answer, so the beat slows as workers join. All links
 * keep the same one, so that what they send, and what follows from it, shares packets, wake-ups and
 * syncs. The front's loop owns it.
 */
public final class Linger {
  private static final int SLOWEST_MS = 10;
  private static final int BEATS_FOR_GRANTS = 5;

  /** Reports wait longer where there are more links, so a server's entries a second stay level. */
  private static final int PARTITIONS_FOR_A_GRANTS_WAIT = 20;

  private final int beatsForReports;
  private final int manyWorkers;
  private int periodMs = 1;

  Linger(int partitions, int manyWorkers) {
    this.manyWorkers = Math.max(1, manyWorkers);
    beatsForReports =
        BEATS_FOR_GRANTS * Math.clamp(Math.ceilDiv(partitions, PARTITIONS_FOR_A_GRANTS_WAIT), 1, 5);
  }

  public void setWorkers(int workers) {
    periodMs = Math.clamp(Math.ceilDiv((long) SLOWEST_MS * workers, manyWorkers), 1, SLOWEST_MS);
  }

  /** The longest that a report waits for an entry on a busy link. */
  public int reportsMs() {
    return periodMs * beatsForReports;
  }

  /** The first beat from a time on. */
  long next(long ms) {
    return roundUp(ms, periodMs);
  }

  /**
   * When a command leaves, unless an earlier entry takes it along. Each kind has every so many
   * beats, and one that finds its link quiet since the last of those takes the very next.
   */
  long nextFor(Traffic traffic, long lastSentMs, long nowMs) {
    int everyMs =
        switch (traffic) {
          case SUBMISSIONS, ACTIONS -> periodMs;
          case GRANTS -> periodMs * BEATS_FOR_GRANTS;
          case RENEWALS, RESULTS, CHECKPOINTS, LARGE_CHECKPOINTS -> reportsMs();
        };
    return Math.max(next(nowMs), roundUp(lastSentMs + 1, everyMs));
  }

  /** With a quick beat it is the wait for earlier answers that gathers commands. */
  int entriesInFlight() {
    return 2 + periodMs * 2 / 5;
  }

  private static long roundUp(long ms, int periodMs) {
    return Math.ceilDiv(ms, periodMs) * periodMs;
  }
}
