package squall.server.route;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import squall.platform.Loop;

/**
 * When a server sends. A message or an entry costs about the same whatever it holds, and each of
 * many workers gains little from a quicker answer, so the beat slows as workers join. All links
 * keep the same one, so that what they send, and what follows from it, shares packets, wake-ups and
 * syncs. It follows the wall clock, so that the servers keep it together. The front's loop owns it,
 * but any thread may ask when something leaves.
 */
public final class Linger {
  private static final int SLOWEST_MS = 10;
  private static final int BEATS_FOR_GRANTS = 5;

  /** Reports wait longer where there are more links, so a server's entries a second stay level. */
  private static final int PARTITIONS_FOR_A_GRANTS_WAIT = 20;

  /** Slots that are filled more often than this would lose over 0.5% to the wait for a grant. */
  private static final int SHORT_JOB_MS = 10_000;

  /** Two clocks that are read in whole milliseconds seem to drift by this much. */
  private static final int JITTER_MS = 1;

  private final Loop loop;
  private final int beatsForReports;
  private final int manyWorkers;
  private final Long2ObjectMap<List<Runnable>> due = new Long2ObjectOpenHashMap<>();
  private volatile int periodMs = 1;
  private volatile long wallAheadMs;
  private long reviewedMs;
  private long jobsGranted;
  private volatile boolean jobsAreShort;

  Linger(Loop loop, int partitions, int manyWorkers) {
    this.loop = loop;
    reviewedMs = loop.nowMs();
    this.manyWorkers = Math.max(1, manyWorkers);
    beatsForReports =
        BEATS_FOR_GRANTS * Math.clamp(Math.ceilDiv(partitions, PARTITIONS_FOR_A_GRANTS_WAIT), 1, 5);
  }

  /** So many jobs have gone to slots that were waiting for them. */
  public void noteFilled(int jobs) {
    jobsGranted += jobs;
  }

  /** Called about once a second, with this server's part of the fleet. */
  public void review(int workers, long slots) {
    long now = loop.nowMs();
    jobsAreShort = jobsGranted * SHORT_JOB_MS > slots * (now - reviewedMs);
    jobsGranted = 0;
    reviewedMs = now;
    long aheadMs = loop.wallMs() - now;
    wallAheadMs = Math.abs(aheadMs - wallAheadMs) > JITTER_MS ? aheadMs : wallAheadMs;
    periodMs = Math.clamp(Math.ceilDiv((long) SLOWEST_MS * workers, manyWorkers), 1, SLOWEST_MS);
  }

  /** Whether the time that a slot waits for its next job matters more than sharing messages. */
  public boolean jobsAreShort() {
    return jobsAreShort;
  }

  /** The longest that a report waits for an entry on a busy link. */
  public int reportsMs() {
    return periodMs * beatsForReports;
  }

  /** Runs a task at a time, in one turn of the loop with all others for that time. */
  public void at(long ms, Runnable task) {
    List<Runnable> tasks = due.get(ms);
    if (tasks == null) {
      tasks = new ArrayList<>();
      due.put(ms, tasks);
      loop.schedule(ms - loop.nowMs(), () -> due.remove(ms).forEach(Runnable::run));
    }
    tasks.add(task);
  }

  /** The first beat from a time on. */
  long next(long ms) {
    return roundUp(ms, periodMs);
  }

  /** When to hand workers' messages to the front. Grants that follow from them await a beat too. */
  public long nextForWorkers(long ms) {
    return roundUp(ms, jobsAreShort ? Math.ceilDiv(periodMs, BEATS_FOR_GRANTS) : periodMs);
  }

  /**
   * When a command leaves, unless an earlier entry takes it along. Each kind has every so many
   * beats, and one that finds its link quiet since the last of those takes the very next.
   */
  long nextFor(Traffic traffic, long lastSentMs, long nowMs) {
    int everyMs =
        switch (traffic) {
          case SUBMISSIONS, ACTIONS -> periodMs;
          case GRANTS -> jobsAreShort ? periodMs : periodMs * BEATS_FOR_GRANTS;
          case RENEWALS, RESULTS, CHECKPOINTS, LARGE_CHECKPOINTS -> reportsMs();
        };
    return Math.max(next(nowMs), roundUp(lastSentMs + 1, everyMs));
  }

  /**
   * A crowded server asks what has changed in queues and lanes only as often as its grants leave.
   * Each answer repeats all that those still on their way will say. See journal/nine-servers.md.
   */
  boolean hintsAreDue(long lastAskedMs, long nowMs) {
    return wantsEveryHint() || nowMs >= roundUp(lastAskedMs + 1, periodMs * BEATS_FOR_GRANTS);
  }

  /** Whether a new job should be on the board by the time that its submission is answered. */
  boolean wantsEveryHint() {
    return periodMs < SLOWEST_MS || jobsAreShort;
  }

  /** With a quick beat it is the wait for earlier answers that gathers commands. */
  int entriesInFlight() {
    return 2 + periodMs * 2 / 5;
  }

  private long roundUp(long ms, int everyMs) {
    return ms + Math.floorMod(-(ms + wallAheadMs), everyMs);
  }
}
