package squall.server.call;

import java.util.concurrent.atomic.AtomicLong;

/** Allows a burst, and after that one in so many milliseconds. Any thread may call. */
public final class Ration {
  private final long gapMs;
  private final long burstMs;
  private final AtomicLong nextMs = new AtomicLong(Long.MIN_VALUE);

  public Ration(int burst, long gapMs) {
    this.gapMs = gapMs;
    burstMs = burst * gapMs;
  }

  /** Takes one, if there is any. */
  public boolean take(long nowMs) {
    long dueMs = nextMs.get();
    return nowMs >= dueMs && nextMs.compareAndSet(dueMs, Math.max(dueMs, nowMs - burstMs) + gapMs);
  }

  /** Counts more beside the one that was just taken. */
  public void takeMore(int count) {
    nextMs.addAndGet(count * gapMs);
  }
}
