package squall.server.lease;

/**
 * Says when entries have been slow for so long that a crowded server's workers are to renew less
 * often. Their checkpoints then wait longer too, so that ends soon after a single spell, such as a
 * cold start. It lasts only if the overload came back when it ended.
 */
final class Overload {
  private static final int SLOW_REVIEWS = 5;
  private static final int SHORT_HOLDS_IN_LEASE = 3;

  private final int leaseMs;
  private int slowReviews;
  private int holdMs;
  private long untilMs = Long.MIN_VALUE / 2;

  Overload(int leaseMs) {
    this.leaseMs = leaseMs;
  }

  /** Called each second, with whether an entry was slow in it. */
  void review(boolean slow, long nowMs) {
    slowReviews = slow ? slowReviews + 1 : 0;
    if (slowReviews >= SLOW_REVIEWS) {
      if (!holdsAt(nowMs)) {
        holdMs = nowMs - untilMs < leaseMs ? leaseMs : leaseMs / SHORT_HOLDS_IN_LEASE;
      }
      untilMs = nowMs + holdMs;
    }
  }

  boolean holdsAt(long nowMs) {
    return nowMs < untilMs;
  }
}
