package squall.worker.capacity;

import java.util.Arrays;
import squall.worker.Alarm;
import squall.worker.Scheduler;

/**
 * How many slots a machine offers beyond its own, so that a slot's next job is there when the last
 * ends. It does that only while all its jobs are short. See journal/leasing-ahead.md.
 */
public final class Lookahead {
  private static final long SHORT_JOB_MS = 2_000;
  private static final int SHORT_JOBS_IN_A_ROW = 8;

  /** About the longest that a grant takes, from the offer to the lease. */
  private static final long PERIOD_MS = 100;

  private static final int PERIODS = (int) (SHORT_JOB_MS / PERIOD_MS) + 1;
  private static final int MOST_FOR_A_SLOT = 8;
  private static final long LEAST_PATIENCE_MS = 250;

  /** No lease waits longer for a slot, even in a line that moves. */
  public static final long LONGEST_WAIT_MS = SHORT_JOB_MS + LEAST_PATIENCE_MS;

  private final Scheduler scheduler;
  private final int most;
  private final Alarm lapse;

  /** The slots that were freed in each of the last periods, as a ring. */
  private final int[] freed = new int[PERIODS];

  private long period;
  private int inARow;
  private int peak;
  private long longestMs;

  public Lookahead(int slots, Scheduler scheduler, Runnable onChange) {
    this.scheduler = scheduler;
    most = MOST_FOR_A_SLOT * slots;
    lapse =
        new Alarm(
            scheduler,
            () -> {
              stop();
              onChange.run();
            });
  }

  /** As many as were freed in the busiest of the last periods. */
  public int slots() {
    return inARow < SHORT_JOBS_IN_A_ROW ? 0 : Math.min(peak, most);
  }

  /** A slot that is not free within this time has a longer job than those before. */
  public long patienceMs() {
    return longestMs + LEAST_PATIENCE_MS;
  }

  public void onPass(int slots, long ranMs) {
    if (ranMs > SHORT_JOB_MS) {
      stop();
      return;
    }
    long now = scheduler.nowMs() / PERIOD_MS;
    if (now != period) {
      for (long next = Math.max(period + 1, now - PERIODS); next <= now; next++) {
        freed[Math.floorMod(next, PERIODS)] = 0;
      }
      period = now;
      peak = Arrays.stream(freed).max().orElseThrow();
    }
    int at = Math.floorMod(now, PERIODS);
    freed[at] += slots;
    peak = Math.max(peak, freed[at]);
    longestMs = inARow == 0 ? ranMs : Math.max(longestMs, ranMs);
    inARow = Math.min(inARow + 1, SHORT_JOBS_IN_A_ROW);
    lapse.setIn(patienceMs());
  }

  /** Starts counting anew. */
  public void stop() {
    inARow = 0;
  }
}
