package squall.worker;

/**
 * The timetable of leaving. Jobs run on for as long as the warning allows. Then come 20 s: they are
 * asked to save, stopped, and handed back, and at the end the worker goes whatever is left undone.
 */
final class Departure {
  private static final long STOP_AT_MS = 8_000;
  private static final long RELEASE_AT_MS = 17_000;
  private static final long GONE_AT_MS = 19_500;

  /** A warning up to this long is acted on at once. */
  private static final long SHORT_WARNING_MS = 30_000;

  /** Spreads the checkpoints of a whole zone that was warned in one instant. */
  private static final long SPREAD_MS = 8_000;

  /** A cloud repeats its notice, and the time left in each is rounded. */
  private static final long SAME_WARNING_MS = 3_000;

  private final Scheduler scheduler;
  private final Claims claims;
  private final Runnable onTimeUp;
  private final Alarm handBack;
  private long deadlineMs = Long.MAX_VALUE;
  private long handBackAtMs = Long.MAX_VALUE;

  Departure(Scheduler scheduler, Claims claims, Runnable onTimeUp) {
    this.scheduler = scheduler;
    this.claims = claims;
    this.onTimeUp = onTimeUp;
    handBack = new Alarm(scheduler, this::handBack);
  }

  boolean isAnnounced() {
    return handBackAtMs != Long.MAX_VALUE;
  }

  /** A later warning counts only if it names an earlier end. */
  void warn(long warningMs) {
    if (scheduler.nowMs() + warningMs > deadlineMs - SAME_WARNING_MS) {
      return;
    }
    deadlineMs = scheduler.nowMs() + warningMs;
    long delayMs =
        warningMs <= SHORT_WARNING_MS
            ? 0
            : warningMs - SHORT_WARNING_MS + scheduler.random().nextLong(SPREAD_MS);
    if (scheduler.nowMs() + delayMs < handBackAtMs) {
      handBackAtMs = scheduler.nowMs() + delayMs;
      handBack.setIn(delayMs);
    }
  }

  private void handBack() {
    claims.handBack();
    scheduler.schedule(STOP_AT_MS, claims::stopAll);
    scheduler.schedule(RELEASE_AT_MS, claims::releaseAll);
    scheduler.schedule(GONE_AT_MS, onTimeUp);
  }
}
