package squall.worker;

import java.util.concurrent.Executor;

/**
 * Notices that the thread which watches the jobs has stopped, as on a disk that does not answer.
 * The worker would otherwise renew their leases for ever. It counts its own beats and not the time,
 * so a freeze of the whole machine is no stall.
 */
public final class StallWatch {
  private static final long BEAT_MS = 5_000;
  private static final int MOST_MISSED = 24;

  private final Scheduler scheduler;
  private final Executor watched;
  private final Runnable onStall;
  private int missed;

  /** {@code onStall} is told once, on the scheduler. */
  public StallWatch(Scheduler scheduler, Executor watched, Runnable onStall) {
    this.scheduler = scheduler;
    this.watched = watched;
    this.onStall = onStall;
  }

  public void start() {
    scheduler.schedule(BEAT_MS, this::beat);
  }

  private void beat() {
    if (++missed > MOST_MISSED) {
      onStall.run();
      return;
    }
    watched.execute(() -> scheduler.execute(() -> missed = 0));
    start();
  }
}
