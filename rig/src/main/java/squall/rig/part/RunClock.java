package squall.rig.part;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Time since a run's start. It is set by the wall clock once, and never jumps after that. */
public final class RunClock {
  private final long startUnixMs;
  private final long startNanos;

  public RunClock(long startUnixMs) {
    this.startUnixMs = startUnixMs;
    Instant start = Instant.ofEpochMilli(startUnixMs);
    // The smallest of several readings is the one that no pause came between.
    long earliest = Long.MAX_VALUE;
    for (int reading = 0; reading < 5; reading++) {
      long aheadNanos = Duration.between(Instant.now(), start).toNanos();
      earliest = Math.min(earliest, System.nanoTime() + aheadNanos);
    }
    startNanos = earliest;
  }

  public long startUnixMs() {
    return startUnixMs;
  }

  /** Negative before the start. */
  public long nowMs() {
    return Math.floorDiv(System.nanoTime() - startNanos, 1_000_000);
  }

  /** Runs a task at a time of the run, or at once if that has passed. */
  public void at(long atMs, ScheduledExecutorService thread, Runnable task) {
    var _ = thread.schedule(task, nanosUntil(atMs), TimeUnit.NANOSECONDS);
  }

  public void sleepUntil(long atMs) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(nanosUntil(atMs)));
  }

  private long nanosUntil(long atMs) {
    return startNanos + atMs * 1_000_000 - System.nanoTime();
  }
}
