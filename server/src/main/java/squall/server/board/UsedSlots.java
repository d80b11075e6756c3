package squall.server.board;

/**
 * Estimates how many of a queue's or a team's leased slots its jobs are using. A worker frees a
 * slot a second before it reports the result, and leases short jobs ahead. With long jobs it is
 * just the slots that are leased. See journal/teams.md.
 */
final class UsedSlots {
  /** The window grows from the first to the second while there are jobs. */
  private static final double FIRST_WINDOW_MS = 1_000;

  private static final double LONGEST_WINDOW_MS = 20_000;
  private static final double NEGLIGIBLE = 0.01;

  /** A swing of more than this many times the unused slots is a real change. */
  private static final int LARGEST_SWING = 3;

  /** Long jobs would keep what they gain at each swing in the count of short ones. */
  private static final double DAMPING = 0.9;

  // Means over the window.
  private double leased;
  private double unused;

  private double windowMs = FIRST_WINDOW_MS;
  private long atMs;

  /** So many slots have been leased since the last call. */
  void advance(long nowMs, long slots) {
    long elapsedMs = Math.max(0, nowMs - atMs);
    boolean idle = slots == 0 && leased < NEGLIGIBLE;
    windowMs = idle ? FIRST_WINDOW_MS : Math.min(LONGEST_WINDOW_MS, windowMs + elapsedMs);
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

  boolean isExact() {
    return unused == 0;
  }

  double of(long slots) {
    double swing = Math.clamp(leased - slots, -LARGEST_SWING * unused, LARGEST_SWING * unused);
    return slots - unused + DAMPING * swing;
  }
}
