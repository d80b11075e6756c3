package squall.rig.fill;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One stretch of work, which ends at a number of jobs or at a time, whichever comes first. Whatever
 * was taken from it is seen through, so that the totals are exact. Thread-safe.
 */
final class Quota {
  private static final long STUCK_NANOS = Duration.ofMinutes(2).toNanos();
  private static final long POLL_MS = 1;

  private final long jobs;
  private final long lengthNanos;
  private final long startNanos = System.nanoTime();
  private long movedNanos = startNanos;
  private long taken;
  private long done;
  private @Nullable String failure;

  Quota(long jobs, Duration length) {
    this.jobs = jobs;
    lengthNanos = length.toNanos();
  }

  /** Returns how many of them may begin: fewer, or none, near the end. */
  synchronized int take(int wanted) {
    int granted = isSpent() ? 0 : (int) Math.min(wanted, jobs - taken);
    taken += granted;
    return granted;
  }

  synchronized void done(int count) {
    done += count;
    movedNanos = System.nanoTime();
  }

  synchronized void fail(String why) {
    failure = failure == null ? why : failure;
  }

  /** Waits for the end, and returns the jobs done a second. */
  double await() throws InterruptedException {
    while (!isOver()) {
      MILLISECONDS.sleep(POLL_MS);
    }
    return rate();
  }

  private synchronized double rate() {
    return done * 1e9 / Math.max(1, movedNanos - startNanos);
  }

  private synchronized boolean isOver() {
    if (failure != null) {
      throw new WrongAnswer(failure);
    }
    if (System.nanoTime() - movedNanos > STUCK_NANOS) {
      throw new WrongAnswer("%d jobs got no answer in two minutes.".formatted(taken - done));
    }
    return done == taken && isSpent();
  }

  private boolean isSpent() {
    return taken == jobs || failure != null || System.nanoTime() - startNanos > lengthNanos;
  }
}
