package squall.worker;

/**
 * A deadline that can be moved or cleared. Moving it later schedules nothing, so an alarm that is
 * pushed back with every message costs one timer a period rather than one a message.
 */
public final class Alarm {
  private static final long NEVER = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final Runnable action;
  private long dueMs = NEVER;
  private long wakeMs = NEVER;
  private long lateMs;

  public Alarm(Scheduler scheduler, Runnable action) {
    this.scheduler = scheduler;
    this.action = action;
  }

  public void setIn(long delayMs) {
    dueMs = scheduler.nowMs() + delayMs;
    arm();
  }

  public void setUnlessSet(long delayMs) {
    if (dueMs == NEVER) {
      setIn(delayMs);
    }
  }

  /** Sets it, unless it is set to ring sooner. */
  public void setBy(long atMs) {
    dueMs = Math.min(dueMs, atMs);
    arm();
  }

  public void clear() {
    dueMs = NEVER;
  }

  /** Until it rings, or 0 if it is not set. */
  public long leftMs() {
    return dueMs == NEVER ? 0 : dueMs - scheduler.nowMs();
  }

  /** How long after its deadline it last rang. Much more than zero means that we were paused. */
  public long lateMs() {
    return lateMs;
  }

  private void arm() {
    if (dueMs < wakeMs) {
      long atMs = dueMs;
      wakeMs = atMs;
      scheduler.schedule(Math.max(0, atMs - scheduler.nowMs()), () -> wake(atMs));
    }
  }

  private void wake(long atMs) {
    if (atMs != wakeMs) {
      return;
    }
    wakeMs = NEVER;
    if (dueMs > scheduler.nowMs()) {
      arm();
      return;
    }
    lateMs = scheduler.nowMs() - dueMs;
    dueMs = NEVER;
    action.run();
  }
}
