package squall.server.board;

/**
 * Estimates how many of a queue's or a team's leased slots its jobs are using. A worker frees a
 * slot a second before it reports the result, and leases short jobs ahead. With long jobs it is
 * just the slots that are leased. With short ones that count swings, and long jobs would keep what
 * they gained at each swing, so the estimate is nearer to a mean. See journal/teams.md.
 */
final class UsedSlots {
  /** The window grows from the first to the second while there are jobs. */
  private static final double FIRST_WINDOW_MS = 1_000;

  private static final double LONGEST_WINDOW_MS = 60_000;

  /** Slower than time, so that a poor start is forgotten and not repaid. */
  private static final double GROWTH = 2.0 / 3;

  /** The mean counts in full once the window has grown by this. */
  private static final double SETTLING_MS = 2_000;

  /** About how long each lease is without a slot. */
  private static final double UNUSED_MS = 1_000;

  private static final int FEW_SHARERS = 4;
  private static final double NEGLIGIBLE = 0.01;

  /** A swing of more than this many times the unused slots is a real change. */
  private static final int LARGEST_SWING = 10;

  // Means over the window.
  private double leased;
  private double unused;

  private double windowMs = FIRST_WINDOW_MS;
  private long atMs;

  /** So many slots have been leased since the last call. */
  void advance(long nowMs, long slots) {
    long elapsedMs = Math.max(0, nowMs - atMs);
    windowMs =
        isIdle(slots)
            ? FIRST_WINDOW_MS
            : Math.min(LONGEST_WINDOW_MS, windowMs + elapsedMs * GROWTH);
    double kept = Math.max(0, 1 - elapsedMs / windowMs);
    leased = slots + (leased - slots) * kept;
    unused = unused < NEGLIGIBLE ? 0 : unused * kept;
    atMs = nowMs;
  }

  void addUnused(long slotMs) {
    unused = Math.max(0, unused + slotMs / windowMs);
    // The total may have grown for long, while this server was cut off.
    unused = Math.min(unused, leased);
  }

  /** It has had no slots for long enough to have no mean. */
  boolean isIdle(long slots) {
    return slots == 0 && leased < NEGLIGIBLE;
  }

  /**
   * One more competes for the slots that so many have had. Its means are from before that, and must
   * not count against it for long. The more they are, the less each has to give up.
   */
  void noteNewRival(int sharers) {
    windowMs = Math.min(windowMs, FIRST_WINDOW_MS * Math.max(1, sharers / FEW_SHARERS));
  }

  boolean isExact() {
    return unused == 0;
  }

  /** A lease counts beyond the mean for the part of the window that it still has to run. */
  double of(long slots) {
    if (isExact()) {
      return slots;
    }
    double leaseMs = UNUSED_MS * leased / unused;
    double damping =
        Math.max(0, 1 - leaseMs / 2 / windowMs)
            * Math.min(1, (windowMs - FIRST_WINDOW_MS) / SETTLING_MS);
    double swing = Math.clamp(leased - slots, -LARGEST_SWING * unused, LARGEST_SWING * unused);
    return slots - unused + damping * swing;
  }
}
