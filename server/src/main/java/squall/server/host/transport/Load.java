package squall.server.host.transport;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The one signal of load: how long work now waits in this server. That is the time that partitions
 * take over an entry, or that of a <em>round</em> if it is longer. A round is an empty task sent
 * through every loop that calls use, so it shows a loop that is stuck too. Any thread may ask.
 */
final class Load {
  private static final int BETWEEN_ROUNDS_MS = 20;

  private static final int LATE_FOR_MS = 500;

  // Loops that are short of time are slow in every round, and those that only pause are not.
  private static final int QUICK_ROUND_MS = 20;
  private static final int QUICK_WITHIN_MS = 1_000;

  private final List<? extends Executor> loops;
  private final LongSupplier entryMs;
  private final LongSupplier clockMs;
  private final AtomicInteger loopsToPass = new AtomicInteger();
  private volatile long roundBeganMs;
  private volatile long lastRoundMs;
  private volatile long quickRoundAtMs;
  private volatile long rounds;
  private volatile long lateUntilMs = Long.MIN_VALUE;

  Load(List<? extends Executor> loops, LongSupplier entryMs, LongSupplier clockMs) {
    this.clockMs = clockMs;
    roundBeganMs = clockMs.getAsLong() - BETWEEN_ROUNDS_MS;
    quickRoundAtMs = roundBeganMs;
    this.loops = loops;
    this.entryMs = entryMs;
  }

  long delayMs() {
    return Math.max(roundMs(), entryMs.getAsLong());
  }

  /** Submissions or actions that are no part of a flood have waited long to begin. */
  void noteLateChanges() {
    lateUntilMs = clockMs.getAsLong() + LATE_FOR_MS;
  }

  boolean changesAreLate() {
    return clockMs.getAsLong() < lateUntilMs;
  }

  /** Of the last round or the present one. Asking keeps rounds going. */
  long roundMs() {
    long nowMs = clockMs.getAsLong();
    if (nowMs - roundBeganMs >= lastRoundMs + BETWEEN_ROUNDS_MS && loopsToPass.get() == 0) {
      beginRound(nowMs);
    }
    return loopsToPass.get() == 0 ? lastRoundMs : Math.max(lastRoundMs, nowMs - roundBeganMs);
  }

  /** Whether a round has lately been quick. */
  boolean loopsHaveTime() {
    return roundMs() < QUICK_ROUND_MS || clockMs.getAsLong() - quickRoundAtMs < QUICK_WITHIN_MS;
  }

  /** The number of the round that is under way, or 0 between rounds. */
  long openRound() {
    return loopsToPass.get() == 0 ? 0 : rounds;
  }

  private synchronized void beginRound(long nowMs) {
    if (loopsToPass.get() == 0) {
      roundBeganMs = nowMs;
      rounds++;
      loopsToPass.set(loops.size());
      loops.forEach(loop -> loop.execute(this::passed));
    }
  }

  private synchronized void passed() {
    if (loopsToPass.get() == 1) {
      lastRoundMs = clockMs.getAsLong() - roundBeganMs;
      quickRoundAtMs = lastRoundMs < QUICK_ROUND_MS ? roundBeganMs : quickRoundAtMs;
    }
    loopsToPass.decrementAndGet();
  }
}
