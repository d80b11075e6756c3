package squall.worker.files;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import squall.client.files.CutOffException;

/** Whether this machine is cut off from a store that works. Any thread may call. */
final class StoreReach {
  private static final Duration LOOK = Duration.ofSeconds(2);

  /** The cluster may have gone on to another store, which this machine does reach. */
  private static final Duration LONGEST = Duration.ofHours(1);

  private final Executor threads;
  private final AtomicBoolean cutOff = new AtomicBoolean();

  StoreReach(Executor threads) {
    this.threads = threads;
  }

  boolean isCutOff() {
    return cutOff.get();
  }

  void onCutOff(CutOffException cause) {
    if (!cutOff.getAndSet(true)) {
      try {
        threads.execute(() -> awaitEnd(cause));
      } catch (OutOfMemoryError _) {
        // The machine has no room for a thread. The next transfer finds out again.
        cutOff.set(false);
      }
    }
  }

  private void awaitEnd(CutOffException cause) {
    try {
      for (long left = LONGEST.dividedBy(LOOK); left > 0 && !cause.isOver(); left--) {
        Thread.sleep(LOOK);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      cutOff.set(false);
    }
  }
}
