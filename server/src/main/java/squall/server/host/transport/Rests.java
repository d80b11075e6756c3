package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Has a loop with many workers rest between its turns, so that each turn finds many messages and
 * nobody has to wake it. No loop that callers wait for rests. See journal/one-tick.md.
 */
final class Rests implements Runnable {
  private static final int REST_MS = 4;
  private static final int REVIEW_MS = 1_000;

  private final CallLoop loop;
  private final BooleanSupplier crowded;

  Rests(CallLoop loop, BooleanSupplier crowded) {
    this.loop = loop;
    this.crowded = crowded;
  }

  @Override
  public void run() {
    if (crowded.getAsBoolean()) {
      // Behind the flushes that this turn's tasks have asked for.
      loop.thread.execute(() -> loop.thread.execute(this::rest));
    } else {
      var _ = loop.thread.schedule(this, REVIEW_MS, MILLISECONDS);
    }
  }

  private void rest() {
    if (loop.isHurried()) {
      var _ = loop.thread.schedule(this, REST_MS, MILLISECONDS);
    } else {
      LockSupport.parkNanos(MILLISECONDS.toNanos(REST_MS));
      var _ = loop.thread.schedule(this, 0, MILLISECONDS);
    }
  }
}
