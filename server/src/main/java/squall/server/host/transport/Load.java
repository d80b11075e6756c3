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

  private final List<? extends Executor> loops;
  private final LongSupplier entryMs;
  private final AtomicInteger loopsToPass = new AtomicInteger();
  private volatile long roundBeganMs = CallLoop.nowMs() - BETWEEN_ROUNDS_MS;
  private volatile long lastRoundMs;
  private volatile long rounds;
  private volatile long lateUntilMs = Long.MIN_VALUE;

  Load(List<? extends Executor> loops, LongSupplier entryMs) {
    this.loops = loops;
    this.entryMs = entryMs;
  }

  long delayMs() {
    return Math.max(roundMs(), entryMs.getAsLong());
  }

  /** Submissions or actions that are no part of a flood have waited long to begin. */
  void noteLateChanges() {
    lateUntilMs = CallLoop.nowMs() + LATE_FOR_MS;
  }

  boolean changesAreLate() {
    return CallLoop.nowMs() < lateUntilMs;
  }

  /** Of the last round or the present one. Asking keeps rounds going. */
  long roundMs() {
    long nowMs = CallLoop.nowMs();
    if (nowMs - roundBeganMs >= lastRoundMs + BETWEEN_ROUNDS_MS && loopsToPass.get() == 0) {
      beginRound(nowMs);
    }
    return loopsToPass.get() == 0 ? lastRoundMs : Math.max(lastRoundMs, nowMs - roundBeganMs);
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
      lastRoundMs = CallLoop.nowMs() - roundBeganMs;
    }
    loopsToPass.decrementAndGet();
  }
}
