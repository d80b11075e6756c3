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
  private volatile long lackedEarlierAtNanos = System.nanoTime() - LONGEST.toNanos();

  StoreReach(Executor threads) {
    this.threads = threads;
  }

  boolean lacksCurrentStore() {
    return cutOff.get();
  }

  boolean isCutOff() {
    return wasCutOffWithin(FOR_EARLIER_STORE);
  }

  /** That includes the time in which it gets its next jobs after a pause. */
  boolean wasLatelyCutOff() {
    return wasCutOffWithin(FOR_EARLIER_STORE.multipliedBy(3));
  }

  private boolean wasCutOffWithin(Duration time) {
    return cutOff.get() || System.nanoTime() - lackedEarlierAtNanos < time.toNanos();
  }

  void onStoreAt(long whereabouts) {
    this.whereabouts = whereabouts;
  }

  void onCutOff(CutOffException cause) {
    long lacked = whereabouts;
    if (cause.isOfEarlierStore()) {
      lackedEarlierAtNanos = System.nanoTime();
    } else if (!cutOff.getAndSet(true)) {
      try {
        threads.execute(() -> await(() -> whereabouts != lacked || cause.isOver()));
      } catch (OutOfMemoryError _) {
        // The machine has no room for a thread. The next transfer finds out again.
        cutOff.set(false);
      }
    }
  }

  private void await(BooleanSupplier isOver) {
    try {
      for (long left = LONGEST.dividedBy(LOOK); left > 0 && !isOver.getAsBoolean(); left--) {
        Thread.sleep(LOOK);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      cutOff.set(false);
    }
  }
}
