package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/**
 * Has an event loop of a server with many workers rest between its turns, so that each turn finds
 * many messages. Waking for each one takes about half as much CPU again.
 */
public final class BatchedReads implements Runnable {
  private static final int MANY_WORKERS = 2_500;
  private static final int REST_MS = 4;
  private static final int REVIEW_MS = 1_000;

  private final EventExecutor loop;
  private final IntSupplier workers;

  public BatchedReads(EventExecutor loop, IntSupplier workers) {
    this.loop = loop;
    this.workers = workers;
  }

  @Override
  public void run() {
    if (workers.getAsInt() < MANY_WORKERS) {
      var _ = loop.schedule(this, REVIEW_MS, MILLISECONDS);
    } else {
      // Behind the flushes that this turn's tasks have asked for.
      loop.execute(() -> loop.execute(this::rest));
    }
  }

  private void rest() {
    LockSupport.parkNanos(MILLISECONDS.toNanos(REST_MS));
    var _ = loop.schedule(this, 0, MILLISECONDS);
  }
}
