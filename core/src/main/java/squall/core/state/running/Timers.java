package squall.core.state.running;

import java.util.Comparator;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.core.state.ApplyContext;

/**
 * Finds the started jobs whose deadline has come, earliest first. A renewal only writes a number.
 * Every few seconds one pass collects the deadlines before the next pass, and a healthy lease is
 * never among them. When that happens differs between replicas; what is found due does not.
 */
public final class Timers {
  private static final int MIN_LOOK_AHEAD_MS = 1_000;
  private static final int SPARED_FOR_EACH_MS = 3;
  private static final int LAST_FORMAT_WITH_GRACE_FOR_ALL = 11;

  private static final Comparator<Started> EARLIEST =
      Comparator.comparingLong(Started::deadlineMs)
          .thenComparingLong(Started::batchId)
          .thenComparingInt(job -> job.index);

  private record Due(long batch, int index) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return batch != other.batch
          ? Long.compare(batch, other.batch)
          : Integer.compare(index, other.index);
    }
  }

  private final StartedJobs started;
  private final ApplyContext now;

  /** By deadline. Those of one tick fit in the processor's cache, where a whole zone's do not. */
  private final NavigableMap<Long, Queue<Due>> soon = new TreeMap<>();

  /** The same for the leases that get no grace. */
  private final NavigableMap<Long, Queue<Due>> soonWithoutGrace = new TreeMap<>();

  /** Every deadline up to here is in one of those, among others that no longer hold. */
  private long horizonMs = -1;

  private int lookAheadMs = MIN_LOOK_AHEAD_MS;

  public Timers(StartedJobs started, ApplyContext now) {
    this.started = started;
    this.now = now;
  }

  public void set(Started job, long deadlineMs) {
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

  /** The job whose deadline passed first, if that is this long ago. The caller must move it on. */
  public @Nullable Started nextDue(int graceMs) {
    if (now.clockMs > horizonMs) {
      // Partitions take turns, or all would hold up their loops at once before a mass expiry.
      long turnMs = (long) lookAheadMs * now.partition / now.partitions;
      horizonMs = now.clockMs + lookAheadMs - Math.floorMod(now.clockMs + turnMs, lookAheadMs);
      soon.clear();
      soonWithoutGrace.clear();
      started.forEachDueBy(horizonMs, this::note);
    }
    boolean allGetGrace = now.format() <= LAST_FORMAT_WITH_GRACE_FOR_ALL;
    Started one = firstOf(false, now.clockMs - graceMs);
    Started other = firstOf(true, now.clockMs - (allGetGrace ? graceMs : 0));
    return one == null || (other != null && EARLIEST.compare(other, one) < 0) ? other : one;
  }

  private @Nullable Started firstOf(boolean withoutGrace, long byMs) {
    NavigableMap<Long, Queue<Due>> line = withoutGrace ? soonWithoutGrace : soon;
    while (!line.isEmpty() && line.firstKey() <= byMs) {
      var earliest = line.firstEntry();
      Due first = earliest.getValue().element();
      Started job = started.find(first.batch, first.index);
      if (job != null
          && job.hasDeadline()
          && job.deadlineMs() == earliest.getKey()
          && getsNoGrace(job) == withoutGrace) {
        return job;
      }
      earliest.getValue().remove();
      if (earliest.getValue().isEmpty()) {
        line.remove(earliest.getKey());
      }
    }
    return null;
  }

  /**
   * A single call for jobs waits for so long that its machine may have vanished well before the
   * grant. That has used up the time for a grace, until its holder is heard from.
   */
  private static boolean getsNoGrace(Started job) {
    return job.isRunning() && job.holder() == 0 && !job.confirmed();
  }

  /** About how many deadlines are no later than so long from now. Replicas may differ on it. */
  public int countDueIn(int ms) {
    return Stream.of(soon, soonWithoutGrace)
        .flatMap(line -> line.headMap(now.clockMs + ms, true).values().stream())
        .mapToInt(Queue::size)
        .sum();
  }

  private void note(Started job) {
    if (job.deadlineMs() <= horizonMs && job.hasDeadline()) {
      (getsNoGrace(job) ? soonWithoutGrace : soon)
          .computeIfAbsent(job.deadlineMs(), _ -> new PriorityQueue<>())
          .add(new Due(job.batchId(), job.index));
    }
  }
}
