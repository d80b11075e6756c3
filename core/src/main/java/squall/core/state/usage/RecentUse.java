package squall.core.state.usage;

import java.util.Arrays;
import squall.core.proto.StoredUse;
import squall.core.state.running.Started;

/**
 * The slot time that a sweep's part used in each of the last seconds of the lease clock, by
 * attempts that have ended. A count of leases cannot tell that: a worker leases short jobs before
 * it has slots for them, and frees a slot a second before it reports the result. See
 * journal/forecast-capacity.md.
 */
public final class RecentUse {
  public static final int SECOND_MS = 1_000;

  /** A lease is without a slot for less than this, unless the servers are down. */
  public static final int MOST_UNUSED_MS = 4_000;

  /** How many seconds a reading has. They end {@link #MOST_UNUSED_MS} ago. */
  public static final int SECONDS = 16;

  private static final int KEPT = SECONDS + MOST_UNUSED_MS / SECOND_MS + 1;

  /** After this time an attempt is in no reading. */
  static final int KEPT_MS = KEPT * SECOND_MS;

  /** The newest second comes first. */
  private final long[] slotMs = new long[KEPT];

  private long newestSecond;
  private long unusedMs;
  private long timedAttempts;

  RecentUse(StoredUse stored) {
    Arrays.setAll(slotMs, ago -> ago < stored.getSlotMsCount() ? stored.getSlotMs(ago) : 0);
    newestSecond = stored.getNewestSecond();
    unusedMs = stored.getUnusedMs();
    timedAttempts = stored.getTimedAttempts();
  }

  /** Takes an attempt that ends now. It is taken to have run from the start of its lease. */
  void add(Started job, long ranMs, long clockMs) {
    int passed = (int) Math.min(KEPT, clockMs / SECOND_MS - newestSecond);
    if (passed > 0) {
      System.arraycopy(slotMs, 0, slotMs, passed, KEPT - passed);
      Arrays.fill(slotMs, 0, passed, 0);
      newestSecond = clockMs / SECOND_MS;
    }
    // The clock is up to a tick behind, so the attempt may seem to have run into the future.
    long fromMs = Math.min(job.startedClockMs(), (newestSecond + 1) * SECOND_MS - ranMs);
    spread(slotMs, newestSecond, fromMs, fromMs + ranMs, job.slots());
  }

  /** Takes the time for which an attempt had a lease and no slot, as its worker measured it. */
  void addUnused(long ms) {
    unusedMs += ms;
    timedAttempts++;
  }

  /** How long a job that has not ended has most likely run, over all its attempts. */
  public long ageMs(Started job, long clockMs) {
    long meanUnusedMs = Math.max(0, unusedMs) / Math.max(1, timedAttempts);
    return Math.max(job.heldBeforeMs(), job.heldMs(clockMs) - meanUnusedMs);
  }

  /** Starts a reading, to which the running jobs are still to be added. */
  public Reading read(long clockMs) {
    return new Reading(clockMs);
  }

  /** The use in the last whole seconds of which nothing more will be learnt. */
  public final class Reading {
    private final long[] usedMs = new long[SECONDS];
    private final long untilMs;
    private final long lastSecond;
    private long settledSlots;

    private Reading(long clockMs) {
      untilMs = clockMs - MOST_UNUSED_MS;
      lastSecond = Math.floorDiv(untilMs, SECOND_MS) - 1;
      for (int ago = 0; ago < SECONDS; ago++) {
        long at = newestSecond - lastSecond + ago;
        usedMs[ago] = at >= 0 && at < KEPT ? slotMs[(int) at] : 0;
      }
    }

    /** A lease that is older than the reading's end has had its slots. */
    public void addRunning(Started job) {
      long endMs = job.ranMs() == 0 ? untilMs : job.startedClockMs() + job.ranMs();
      spread(usedMs, lastSecond, job.startedClockMs(), endMs, job.slots());
      settledSlots += job.ranMs() == 0 && job.startedClockMs() <= untilMs ? job.slots() : 0;
    }

    /** For each second, the newest first. */
    public long[] slotMs() {
      return usedMs.clone();
    }

    /** The slots of the running jobs whose leases are too old to be waiting for any. */
    public long settledSlots() {
      return settledSlots;
    }
  }

  private static void spread(long[] seconds, long newest, long fromMs, long toMs, int slots) {
    long first = Math.max(0, newest - Math.floorDiv(toMs, SECOND_MS));
    for (long ago = first; ago < seconds.length; ago++) {
      long startMs = (newest - ago) * SECOND_MS;
      long ms = Math.min(toMs, startMs + SECOND_MS) - Math.max(fromMs, startMs);
      seconds[(int) ago] += Math.max(0, ms) * slots;
      if (startMs <= fromMs) {
        return;
      }
    }
  }

  StoredUse encode() {
    StoredUse.Builder stored = StoredUse.newBuilder();
    int count = KEPT;
    while (count > 0 && slotMs[count - 1] == 0) {
      count--;
    }
    Arrays.stream(slotMs, 0, count).forEach(stored::addSlotMs);
    return stored
        .setNewestSecond(newestSecond)
        .setUnusedMs(unusedMs)
        .setTimedAttempts(timedAttempts)
        .build();
  }
}
