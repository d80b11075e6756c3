package squall.server.partition;

import java.util.List;
import java.util.function.LongSupplier;
import squall.core.Partition;
import squall.core.model.EntryLayout;
import squall.core.proto.Commands;
import squall.platform.Loop;
import squall.replication.ReplicatedStateMachine.Leadership;
import squall.server.config.LeaseBudget;

/**
 * Advances a partition's lease clock for one term of leadership, by the time in which the leader
 * has had a majority. Ticks and renewals enter the log in the order of their times, so a slow
 * commit delays an expiry, but lets it overtake no renewal. A partition with no leases has no
 * ticks. Some ticks also have the replicas compare their state.
 */
final class Ticker {
  /** A partition that has applied no tick for this part of a lease is not slow, but out. */
  private static final int OUTAGE_PARTS_OF_LEASE = 3;

  /** The pause between slices of a mass expiry, in which other commands get through. */
  private static final int SLICE_PAUSE_MS = 5;

  /**
   * A mass expiry is to end within this part of a lease. Until then it comes in small slices and
   * takes half of the time, if that is enough.
   */
  private static final int GENTLE_PARTS_OF_LEASE = 4;

  /** Even one that is late is spread over this long, so that renewals get through. */
  private static final int SHORTEST_EXPIRY_MS = 500;

  /** About what a slice of a gentle mass expiry takes. */
  private static final int GENTLE_SLICE_MS = 150;

  /** Workers that are kept waiting for this long may not be able to renew. */
  private static final int RUSH_WAIT_MS = 1_000;

  /** The doubt lasts this much longer, as those who gave up are soon back. */
  private static final int DOUBT_PARTS_OF_LEASE = 3;

  private static final int TICKS_IN_CHECK = 5;

  /** More partitions than this take turns, so that checks cost the same however many there are. */
  private static final int PARTITIONS_CHECKED = 12;

  /** A tick waits this long for the commands of its beat, with which it shares its messages. */
  private static final int COMPANY_MS = 2;

  private final Partition partition;
  private final Leadership leadership;
  private final Loop loop;
  private final String server;
  private final int leaseMs;
  private final LeaseBudget budget;
  private final int ticksInCheck;
  private final LongSupplier workersWaitMs;
  private long ticks;
  private long graceUntilMs = Long.MIN_VALUE;
  private boolean running;
  private boolean stopped;
  private long dueMs;
  private long countedMs;
  private int unansweredMs;

  /** Of that, what has been counted since a tick was last applied. */
  private int sinceAnswerMs;

  /**
   * What its election took, which leases near their end were spared, and until when that counts.
   */
  private int unledMs;

  private long unledCountsUntilMs;
  private int unansweredSlices;
  private long commitMs;

  /** When a tick last left nothing overdue. */
  private long caughtUpMs = Long.MIN_VALUE / 2;

  Ticker(
      Partition partition,
      int partitions,
      Leadership leadership,
      Loop loop,
      String server,
      int leaseMs,
      LongSupplier workersWaitMs) {
    this.partition = partition;
    this.leadership = leadership;
    this.loop = loop;
    this.server = server;
    this.leaseMs = leaseMs;
    this.workersWaitMs = workersWaitMs;
    budget = new LeaseBudget(leaseMs);
    ticksInCheck = Math.max(TICKS_IN_CHECK, TICKS_IN_CHECK * partitions / PARTITIONS_CHECKED);
  }

  /** Its first tick charges the leases for the election, ahead of any renewal. */
  void start() {
    wake();
    if (running) {
      unledMs = (int) Math.min(leaseMs, leadership.unledMs());
      unledCountsUntilMs = loop.nowMs() + leaseMs;
      propose(Commands.newBuilder().setTickMs(0).setUnledMs(unledMs).setGraceMs(graceMs()));
    }
  }

  /** Starts ticking if the partition now has something to time. */
  void wake() {
    if (!running && partition.hasTimers()) {
      running = true;
      planNext();
      countedMs = leadership.majorityMs();
      awaitDue();
    }
  }

  void stop() {
    stopped = true;
  }

  /** A tick that followed a renewal into the log would charge it for time before it was sent. */
  void tickIfDue() {
    if (loop.nowMs() >= dueMs) {
      tick();
    }
  }

  private void beat() {
    running = !stopped && partition.hasTimers();
    if (running) {
      tickIfDue();
      awaitDue();
    }
  }

  private void awaitDue() {
    loop.schedule(dueMs + COMPANY_MS - loop.nowMs(), this::beat);
  }

  /** All partitions tick at the same round times, and never further apart than a tick. */
  private void planNext() {
    int leftMs = Partition.TICK_MS - Math.floorMod(loop.wallMs(), Partition.TICK_MS);
    dueMs = loop.nowMs() + (leftMs <= COMPANY_MS ? Partition.TICK_MS : leftMs);
  }

  private void tick() {
    long majorityMs = leadership.majorityMs();
    int elapsedMs =
        (int) Math.min(leaseMs / OUTAGE_PARTS_OF_LEASE - sinceAnswerMs, majorityMs - countedMs);
    countedMs = majorityMs;
    planNext();
    if (running && !stopped && elapsedMs > 0) {
      Commands.Builder tick =
          Commands.newBuilder()
              .setTickMs(elapsedMs)
              .setGentleTick(isGentle())
              .setGraceMs(graceMs());
      if (++ticks % ticksInCheck == 0) {
        tick.setCheck(partition.nextCheck().setSeed(loop.random().nextLong()).setLeader(server));
      }
      // What is proposed last goes first, so the slices find all that this tick makes due.
      addSlices(elapsedMs, tick.getGraceMs());
      propose(tick);
    }
  }

  /**
   * Where commits are slow, ticks are few. So each brings its share of the slices that are left,
   * and a mass expiry ends in time whatever its size.
   */
  private void addSlices(int elapsedMs, int graceMs) {
    long leftMs = Math.max(SHORTEST_EXPIRY_MS, gentleUntilMs() - loop.nowMs());
    int owed = partition.slicesDueIn(unansweredMs + elapsedMs - graceMs) - unansweredSlices;
    Commands slice =
        Commands.newBuilder()
            .setTickMs(0)
            .setGraceMs(graceMs)
            .setWallMs(loop.wallMs())
            .setLeaseMs(leaseMs)
            .build();
    for (long n = owed * Math.min(elapsedMs, leftMs) / leftMs; n > 0; n--) {
      unansweredSlices++;
      leadership.propose(EntryLayout.encode(slice, List.of()), _ -> unansweredSlices--);
    }
  }

  private void propose(Commands.Builder tick) {
    int elapsedMs = tick.setWallMs(loop.wallMs()).setLeaseMs(leaseMs).getTickMs();
    unansweredMs += elapsedMs;
    sinceAnswerMs += elapsedMs;
    long sentMs = loop.nowMs();
    leadership.propose(
        EntryLayout.encode(tick.build(), List.of()),
        _ -> answered(elapsedMs, loop.nowMs() - sentMs));
  }

  private void answered(int elapsedMs, long tookMs) {
    unansweredMs -= elapsedMs;
    sinceAnswerMs = 0;
    commitMs = tookMs;
    if (!partition.hasOverdue()) {
      caughtUpMs = loop.nowMs();
    } else if (unansweredMs == 0) {
      boolean rests = isGentle() && partition.hasExpiredLeases();
      loop.schedule(Math.max(SLICE_PAUSE_MS, rests ? tookMs : 0), this::tick);
    }
  }

  /**
   * Workers that wait to get in, or to be heard, cannot renew. They try every server, so this one
   * speaks for all. They get what is left of the budget.
   */
  private int graceMs() {
    long now = loop.nowMs();
    if (workersWaitMs.getAsLong() >= RUSH_WAIT_MS) {
      graceUntilMs = now + leaseMs / DOUBT_PARTS_OF_LEASE;
    }
    if (now >= graceUntilMs) {
      return 0;
    }
    long twoCommitsMs = 2 * Math.max(commitMs, unansweredMs);
    long slicesMs =
        Math.min(
            leaseMs / GENTLE_PARTS_OF_LEASE, (long) GENTLE_SLICE_MS * partition.slicesDueIn(0));
    return budget.graceMs(
        Math.max(twoCommitsMs, slicesMs) + (now < unledCountsUntilMs ? unledMs : 0));
  }

  private boolean isGentle() {
    return loop.nowMs() < gentleUntilMs();
  }

  /** It takes one commit to learn of a mass expiry, and another to end it. */
  private long gentleUntilMs() {
    return caughtUpMs + leaseMs / GENTLE_PARTS_OF_LEASE - 2 * commitMs;
  }
}
