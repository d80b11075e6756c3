package squall.worker.files;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import squall.client.files.CutOffException;

/** Whether this machine is cut off from a store that works. Any thread may call. */
final class StoreReach {
  private static final Duration LOOK = Duration.ofSeconds(2);

  private static final Duration LONGEST = Duration.ofHours(1);

  /**
   * The next job may not need an earlier store. One that does finds that out before its command,
   * and is handed back at no cost.
   */
  private static final Duration FOR_EARLIER_STORE = Duration.ofSeconds(20);

  private final Executor threads;
  private final AtomicBoolean cutOff = new AtomicBoolean();
  private volatile long whereabouts;

  StoreReach(Executor threads) {
    this.threads = threads;
  }

  boolean isCutOff() {
    return cutOff.get();
  }

  void onStoreAt(long whereabouts) {
    this.whereabouts = whereabouts;
  }

  void onCutOff(CutOffException cause) {
    long lacked = whereabouts;
    Duration longest = cause.isOfEarlierStore() ? FOR_EARLIER_STORE : LONGEST;
    if (!cutOff.getAndSet(true)) {
      try {
        threads.execute(() -> await(longest, () -> whereabouts != lacked || cause.isOver()));
      } catch (OutOfMemoryError _) {
        // The machine has no room for a thread. The next transfer finds out again.
        cutOff.set(false);
      }
    }
  }

  private void await(Duration longest, BooleanSupplier isOver) {
    try {
      for (long left = longest.dividedBy(LOOK); left > 0 && !isOver.getAsBoolean(); left--) {
        Thread.sleep(LOOK);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      cutOff.set(false);
    }
  }
}
