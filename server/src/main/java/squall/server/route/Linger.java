package squall.server.route;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import squall.platform.Loop;
import squall.server.call.SocketLoop;

/**
 * When a server sends. A message or an entry costs about the same whatever it holds, so load slows
 * two beats: one for callers, and one for the fleet, which gains less from a quick answer. All
 * links keep the same ones, so that what they send, and what follows from it, shares packets,
 * wake-ups and syncs. They follow the wall clock, so that the servers keep them together. The
 * front's loop owns it, but any thread may ask when something leaves.
 *
 * <p>A large fleet's commands would come in bursts that callers wait behind, so there the
 * partitions take turns, and so do the workers' loops.
 *
 * <p>See journal/quiet-links.md and journal/taking-turns.md.
 */
public final class Linger {
  private static final int SLOWEST_MS = 10;

  /** Each divides the slowest, so that servers with different loads still meet. */
  private static final int[] PERIODS_MS = {SLOWEST_MS, 5, 2};

  private static final int BEATS_FOR_GRANTS = 5;

  /** A large fleet's commands wait for twice as many beats, in which each partition has a turn. */
  private static final int BEATS_IN_ROUND = 2 * BEATS_FOR_GRANTS;

  /** Its workers' loops each work in one of so many beats, and leave the other cores to callers. */
  private static final int TURNS_OF_WORKERS_LOOPS = 3;

  /** From this many at a server, their saves take milliseconds to send, sync and apply. */
  private static final int BUSY_SLOTS_OF_A_LARGE_FLEET = 100_000;

  /** Reports wait longer where there are more links, so a server's entries a second stay level. */
  private static final int PARTITIONS_FOR_A_GRANTS_WAIT = 20;

  /** With more than this, there are many servers, and each sends its counts to all the others. */
  private static final int PARTITIONS_OF_FEW_SERVERS = 12;

  /** Slots that are filled more often than this would lose over 0.5% to the wait for a grant. */
  private static final int SHORT_JOB_MS = 10_000;

  /** As many busy slots send about as much as the fewest workers that are many. */
  private static final int MANY_BUSY_SLOTS = 800;

  // A crowded server's callers get a beat about as long as an entry takes, within these bounds. The
  // longest saves a tenth of the CPU, which slow entries show to be short.
  private static final int CALM_CALLS_MS = SLOWEST_MS / 2;
  private static final int STRAINED_CALLS_MS = 2 * SLOWEST_MS;

  /** A slower beat makes longer entries, so it lasts until they take this part of it. */
  private static final double QUICK_ENTRY_PART = 0.7;

  // A large fleet's server needs room for its storms, and would spend what it has on a quick beat.
  // So its entries count as this much slower, and it never takes the calm beat. From so many busy
  // slots it keeps the longest.
  private static final double CAUTION_WHEN_LARGE = 1.5;
  private static final int BUSY_SLOTS_FOR_THE_LONGEST = 450_000;

  // One pause of the collector must not change the beat.
  private static final int ENTRY_TIMES_AVERAGED = 8;
  private static final int LONGEST_COUNTED_MS = 30;

  /** Changes of lanes and queues that a front hears in a second, for about a fifth of a core. */
  static final int MOST_HINTS = 100_000;

  /** The longest that a board may be out of date for that. */
  private static final int LONGEST_HINTS_MS = 1_000;

  /** Two clocks that are read in whole milliseconds seem to drift by this much. */
  private static final int JITTER_MS = 1;

  private final Loop loop;
  private final int partitions;
  private final int beatsForReports;
  private final int beatsForCounts;
  private final int manyWorkers;
  private final Long2ObjectMap<List<Runnable>> due = new Long2ObjectOpenHashMap<>();

  /** The period that the number of workers calls for. */
  private volatile int crowdMs = 1;

  private volatile int fleetMs = 1;

  /** The callers' period that the time of entries calls for. */
  private volatile int loadMs = CALM_CALLS_MS;

  private volatile long wallAheadMs;
  private volatile boolean jobsAreShort;

  /** Many workers run so many long jobs that they take turns. */
  private volatile boolean isLarge;

  /** The least time between one partition's hints. It is 0 while there are few enough. */
  private volatile int hintsApartMs;

  /** The callers' shortest period that the size of the fleet allows. */
  private int leastMs = CALM_CALLS_MS;

  private double usualEntryMs;
  private long reviewedMs;
  private long jobsGranted;
  private volatile long hurriedUntilMs = Long.MIN_VALUE;

  Linger(Loop loop, int partitions, int manyWorkers) {
    this.loop = loop;
    this.partitions = partitions;
    reviewedMs = loop.nowMs();
    this.manyWorkers = Math.max(1, manyWorkers);
    beatsForCounts = BEATS_FOR_GRANTS * (partitions > PARTITIONS_OF_FEW_SERVERS ? 4 : 2);
    beatsForReports =
        BEATS_FOR_GRANTS * Math.clamp(Math.ceilDiv(partitions, PARTITIONS_FOR_A_GRANTS_WAIT), 1, 5);
  }

  /** So many jobs have gone to slots that were waiting for them. */
  public void noteFilled(int jobs) {
    jobsGranted += jobs;
  }

  /** The grant that follows is for one of few jobs, whose start somebody may be waiting for. */
  public void hurryGrant() {
    hurriedUntilMs = loop.nowMs() + JITTER_MS;
  }

  /** Called a few times a second, with the time that entries now take. */
  void noteEntryMs(long entryMs) {
    usualEntryMs += (Math.min(entryMs, LONGEST_COUNTED_MS) - usualEntryMs) / ENTRY_TIMES_AVERAGED;
    double countedMs = isLarge ? CAUTION_WHEN_LARGE * usualEntryMs : usualEntryMs;
    if (loadMs < leastMs || (loadMs < STRAINED_CALLS_MS && countedMs >= 2 * loadMs)) {
      loadMs *= 2;
    } else if (loadMs > leastMs && countedMs < QUICK_ENTRY_PART * loadMs) {
      loadMs /= 2;
    }
  }

  /**
   * Called once a second, with the changes of lanes and queues that the board has heard in it. A
   * lane that changes often is heard once in each answer, so fewer answers bound them.
   */
  public void noteHints(long changes) {
    int usualMs = SLOWEST_MS * BEATS_FOR_GRANTS;
    if (changes > MOST_HINTS) {
      hintsApartMs =
          Math.min(
              LONGEST_HINTS_MS,
              Math.max(usualMs, hintsApartMs) + usualMs * (int) Math.min(4, changes / MOST_HINTS));
    } else if (changes < MOST_HINTS / 2) {
      hintsApartMs = Math.max(0, hintsApartMs - usualMs);
    }
  }

  /** Called about once a second, with this server's part of the fleet. */
  public void review(int workers, long slots, long busySlots) {
    long now = loop.nowMs();
    long slotMs = now - reviewedMs;
    jobsAreShort = jobsGranted * SHORT_JOB_MS > slots * slotMs;
    long jobMs = busySlots * slotMs / Math.max(1, jobsGranted);
    jobsGranted = 0;
    reviewedMs = now;
    long aheadMs = loop.wallMs() - now;
    wallAheadMs = Math.abs(aheadMs - wallAheadMs) > JITTER_MS ? aheadMs : wallAheadMs;
    crowdMs = periodUpTo(Math.ceilDiv((long) SLOWEST_MS * workers, manyWorkers));
    long worthwhileMs = SLOWEST_MS * busySlots / MANY_BUSY_SLOTS;
    long harmlessMs = SLOWEST_MS * jobMs / SHORT_JOB_MS;
    fleetMs = Math.max(crowdMs, periodUpTo(Math.min(worthwhileMs, harmlessMs)));
    isLarge =
        crowdMs == SLOWEST_MS
            && busySlots >= BUSY_SLOTS_OF_A_LARGE_FLEET
            && harmlessMs >= SLOWEST_MS * BEATS_IN_ROUND / BEATS_FOR_GRANTS;
    int largeMs = busySlots >= BUSY_SLOTS_FOR_THE_LONGEST ? STRAINED_CALLS_MS : SLOWEST_MS;
    leastMs = isLarge ? largeMs : CALM_CALLS_MS;
  }

  private static int periodUpTo(long ms) {
    return Arrays.stream(PERIODS_MS).filter(period -> period <= ms).findFirst().orElse(1);
  }

  /** Whether the time that a slot waits for its next job matters more than sharing messages. */
  public boolean jobsAreShort() {
    return jobsAreShort;
  }

  /** Whether the partitions take turns. */
  public boolean isLarge() {
    return isLarge;
  }

  /** The longest that a report waits for an entry on a busy link. */
  public int reportsMs() {
    return fleetMs * inWholeRounds(beatsForReports);
  }

  private int inWholeRounds(int beats) {
    return isLarge ? Math.ceilDiv(beats, BEATS_IN_ROUND) * BEATS_IN_ROUND : beats;
  }

  /** How long a front may go without news of new work, if its entries are likely to bring some. */
  public int newsMs() {
    return Math.max(hintsApartMs, crowdMs * inWholeRounds(beatsForReports)) * 3 / 2;
  }

  /** How long other servers' grants and results may go unheard of. It is 0 at a quiet server. */
  public int countsMs() {
    return fleetMs == 1 || jobsAreShort ? 0 : fleetMs * beatsForCounts;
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

  /** The callers' first beat from a time on. */
  long next(long ms) {
    return roundUp(ms, callsMs());
  }

  /**
   * Whether the callers' beat is so slow that a leader may wait a moment for all of one. Slow
   * entries show that loops are busy: they then gather by themselves, and each wait costs far more.
   */
  boolean callsComeInWaves() {
    return crowdMs >= CALM_CALLS_MS && loadMs == CALM_CALLS_MS;
  }

  /** Grants and results leave on this beat too, so short jobs must not get the longest. */
  private int callsMs() {
    return crowdMs < SLOWEST_MS || jobsAreShort ? Math.min(crowdMs, loadMs) : loadMs;
  }

  /** When to hand workers' messages to the front. Grants that follow from them await a beat too. */
  public long nextForWorkers(long ms) {
    return roundUp(ms, jobsAreShort ? Math.ceilDiv(fleetMs, BEATS_FOR_GRANTS) : fleetMs);
  }

  /** Whether the {@link SocketLoop} with this number reads and answers only in its turns. */
  public boolean takesTurns(int loopNumber) {
    return isLarge && loopNumber != SocketLoop.OF_CALLERS;
  }

  /** The first of the workers' beats, from a time on, in which that loop has a turn. */
  public long nextTurn(int loopNumber, long ms) {
    return takesTurns(loopNumber)
        ? roundUp(ms, SLOWEST_MS * TURNS_OF_WORKERS_LOOPS, SLOWEST_MS * loopNumber)
        : nextForWorkers(ms);
  }

  /**
   * When a command leaves, unless an earlier entry takes it along. Each kind has every so many
   * beats, and one that finds its link quiet since the last of those takes the callers' very next.
   * But nobody waits for a renewal.
   */
  long nextFor(Traffic traffic, int partition, long lastSentMs, long nowMs) {
    int everyMs =
        switch (traffic) {
          case SUBMISSIONS, ACTIONS -> callsMs();
          case GRANTS -> grantsMs(nowMs <= hurriedUntilMs ? crowdMs : fleetMs);
          case RENEWALS, RESULTS, CHECKPOINTS, LARGE_CHECKPOINTS -> reportsMs();
        };
    int turnMs = turnMs(partition);
    long soonestMs = traffic == Traffic.RENEWALS ? roundUp(nowMs, everyMs, turnMs) : next(nowMs);
    return Math.max(soonestMs, roundUp(lastSentMs + 1, everyMs, turnMs));
  }

  /**
   * When in a round a partition has its turn. That is on a beat of the callers, whose entry and
   * sync it then shares, and it is the same at all servers.
   */
  private int turnMs(int partition) {
    int stepMs = Math.max(SLOWEST_MS, callsMs());
    return isLarge ? SLOWEST_MS * BEATS_IN_ROUND * partition / partitions / stepMs * stepMs : 0;
  }

  private int grantsMs(int periodMs) {
    return jobsAreShort ? periodMs : periodMs * inWholeRounds(BEATS_FOR_GRANTS);
  }

  /**
   * A crowded server asks what has changed in queues and lanes only as often as its grants leave.
   * Each answer repeats all that those still on their way will say. See journal/nine-servers.md.
   */
  boolean hintsAreDue(long lastAskedMs, long nowMs) {
    int everyMs = Math.max(hintsApartMs, fleetMs * BEATS_FOR_GRANTS);
    return wantsEveryHint() || nowMs >= roundUp(lastAskedMs + 1, everyMs);
  }

  /** Whether a new job should be on the board by the time that its submission is answered. */
  boolean wantsEveryHint() {
    return hintsApartMs == 0 && (crowdMs < SLOWEST_MS || jobsAreShort);
  }

  /**
   * With a quick beat it is the wait for earlier answers that gathers commands. None waits for
   * those that are merely on their way between regions.
   */
  int entriesInFlight(int distanceMs) {
    return 2 + crowdMs * 2 / 5 + distanceMs / callsMs();
  }

  private long roundUp(long ms, int everyMs) {
    return roundUp(ms, everyMs, 0);
  }

  private long roundUp(long ms, int everyMs, int offsetMs) {
    return ms + Math.floorMod(offsetMs - (ms + wallAheadMs), everyMs);
  }
}
