package squall.core.state;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the started jobs whose deadline has come, earliest first. A renewal only writes a number.
 * Every few seconds one pass collects the deadlines before the next pass, and a healthy lease is
 * never among them. When that happens differs between replicas; what is found due does not.
 */
public final class Timers {
  private static final int MIN_LOOK_AHEAD_MS = 1_000;
  private static final int SPARED_FOR_EACH_MS = 3;

  private record Due(long atMs, long batch, int index) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      if (atMs != other.atMs) {
        return Long.compare(atMs, other.atMs);
      }
      return batch != other.batch
          ? Long.compare(batch, other.batch)
          : Integer.compare(index, other.index);
    }
  }

  private final StartedJobs started;
  private final ApplyContext now;
  private final PriorityQueue<Due> soon = new PriorityQueue<>();

  /** Every deadline up to here is in {@code soon}, among others that no longer hold. */
  private long horizonMs = -1;

  private int lookAheadMs = MIN_LOOK_AHEAD_MS;

  Timers(StartedJobs started, ApplyContext now) {
    this.started = started;
    this.now = now;
  }

  void set(Started job, long deadlineMs) {
    job.setDeadlineMs(deadlineMs);
    lookAheadMs = Math.max(MIN_LOOK_AHEAD_MS, now.leaseMs == 0 ? lookAheadMs : now.leaseMs / 3);
    note(job);
  }

  /**
   * Takes time that the clock did not count off every lease. None could be renewed meanwhile, so
   * each keeps time for that: the longer the wait, the more, up to half a lease.
   */
  public void chargeLeases(int uncountedMs) {
    long sparedMs = Math.min(now.leaseMs / 2, (long) SPARED_FOR_EACH_MS * uncountedMs);
    long sparedUntilMs = now.clockMs + sparedMs + ApplyContext.TICK_MS;
    started.forEachDueBy(
        Long.MAX_VALUE,
        job -> {
          if (job.isRunning() && job.deadlineMs() > sparedUntilMs) {
            set(job, Math.max(sparedUntilMs, job.deadlineMs() - uncountedMs));
          }
        });
  }

  /** The job whose deadline passed first, if any has. The caller must move it on. */
  public @Nullable Started nextDue() {
    if (now.clockMs > horizonMs) {
      horizonMs = now.clockMs + lookAheadMs;
      soon.clear();
      started.forEachDueBy(horizonMs, this::note);
    }
    while (!soon.isEmpty() && soon.element().atMs <= now.clockMs) {
      Due first = soon.element();
      Started job = started.find(first.batch, first.index);
      if (job != null && job.hasDeadline() && job.deadlineMs() == first.atMs) {
        return job;
      }
      soon.remove();
    }
    return null;
  }

  private void note(Started job) {
    if (job.deadlineMs() <= horizonMs && job.hasDeadline()) {
      soon.add(new Due(job.deadlineMs(), job.batchId(), job.index));
    }
  }
}
