package squall.platform.real;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * While it is on, a server's loops rest between their turns, so that each turn finds many messages
 * and nobody has to wake them. That saves up to a tenth of its CPU, but costs a submission 16 ms
 * and doubles the p99. So it is for servers whose workers nearly fill their cores. See
 * journal/one-tick.md.
 */
public final class Tick {
  /** For loops that a call passes several times. */
  public static final int SHORT_MS = 2;

  /** For those whose turns cost the most: workers' sockets, and the log's syncs. */
  public static final int LONG_MS = 4;

  private static final int MANY_WORKERS = 5_500 * Runtime.getRuntime().availableProcessors();
  private static final int REVIEW_MS = 1_000;

  private volatile IntSupplier workers = () -> 0;

  /** Any thread may ask it for the count. */
  public void follow(IntSupplier workers) {
    this.workers = workers;
  }

  boolean isOn() {
    return workers.getAsInt() >= MANY_WORKERS;
  }

  /** Has an event loop keep the tick from now on. */
  public void pace(EventExecutor loop, int restMs) {
    pace(loop, restMs, () -> false);
  }

  /** The same, but it does not rest while it is hurried, which it asks on its own thread. */
  public void pace(EventExecutor loop, int restMs, BooleanSupplier hurried) {
    loop.execute(new Turns(loop, restMs, hurried));
  }

  private final class Turns implements Runnable {
    private final EventExecutor loop;
    private final int restMs;
    private final BooleanSupplier hurried;

    Turns(EventExecutor loop, int restMs, BooleanSupplier hurried) {
      this.hurried = hurried;
      this.loop = loop;
      this.restMs = restMs;
    }

    @Override
    public void run() {
      if (isOn()) {
        // Behind the flushes that this turn's tasks have asked for.
        loop.execute(() -> loop.execute(this::rest));
      } else {
        var _ = loop.schedule(this, REVIEW_MS, MILLISECONDS);
      }
    }

    private void rest() {
      if (hurried.getAsBoolean()) {
        var _ = loop.schedule(this, restMs, MILLISECONDS);
      } else {
        LockSupport.parkNanos(MILLISECONDS.toNanos(restMs));
        var _ = loop.schedule(this, 0, MILLISECONDS);
      }
    }
  }
}
