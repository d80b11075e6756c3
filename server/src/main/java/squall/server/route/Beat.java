package squall.server.route;

/**
 * When a crowded server sends. All its links keep one beat, so that what they send, and what
 * follows from it, shares packets, wake-ups and syncs.
 */
final class Beat {
  private static final int QUICK_MS = 10;
  private static final int GRANTS_MS = 50;

  /** Reports wait longer where there are more links, so a server's entries a second stay level. */
  private static final int PARTITIONS_FOR_A_GRANTS_BEAT = 10;

  private Beat() {}

  /** The first beat from a time on. */
  static long next(long ms) {
    return roundUp(ms, QUICK_MS);
  }

  /** The first on which commands of a kind leave, unless an earlier entry takes them along. */
  static long nextFor(Traffic traffic, int partitions, long ms) {
    return switch (traffic) {
      case SUBMISSIONS, ACTIONS -> next(ms);
      case GRANTS -> roundUp(ms, GRANTS_MS);
      case RENEWALS, RESULTS, CHECKPOINTS, LARGE_CHECKPOINTS ->
          roundUp(
              ms,
              GRANTS_MS * Math.clamp(Math.ceilDiv(partitions, PARTITIONS_FOR_A_GRANTS_BEAT), 2, 5));
    };
  }

  private static long roundUp(long ms, int periodMs) {
    return Math.ceilDiv(ms, periodMs) * periodMs;
  }
}
