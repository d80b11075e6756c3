package squall.worker.files;

import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import squall.client.files.CutOffException;

/** Which stores that work this machine is cut off from. Any thread may call. */
final class StoreReach {
  private static final Duration LOOK = Duration.ofSeconds(2);

  private static final Duration LONGEST = Duration.ofHours(1);

  /** As {@link CutOffException} names it. */
  private static final String CURRENT = "";

  private final Executor threads;

  /** The cluster's stores bound it. */
  private final NavigableSet<String> lacked = new ConcurrentSkipListSet<>();

  private volatile long whereabouts;

  StoreReach(Executor threads) {
    this.threads = threads;
  }

  boolean lacksAny() {
    return !lacked.isEmpty();
  }

  boolean lacksCurrentStore() {
    return lacked.contains(CURRENT);
  }

  /** Sorted. */
  List<String> lackedEarlierStores() {
    return lacked.isEmpty() ? List.of() : List.copyOf(lacked.tailSet(CURRENT, false));
  }

  void onStoreAt(long whereabouts) {
    this.whereabouts = whereabouts;
  }

  /** It lacks that store until it reaches it, or any store is set or moved. */
  void onCutOff(CutOffException cause) {
    long then = whereabouts;
    String store = cause.earlierStore();
    if (lacked.add(store)) {
      try {
        threads.execute(() -> await(store, () -> whereabouts != then || cause.isOver()));
      } catch (OutOfMemoryError _) {
        // The machine has no room for a thread. The next transfer finds out again.
        lacked.remove(store);
      }
    }
  }

  private void await(String store, BooleanSupplier isOver) {
    try {
      for (long left = LONGEST.dividedBy(LOOK); left > 0 && !isOver.getAsBoolean(); left--) {
        Thread.sleep(LOOK);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      lacked.remove(store);
    }
  }
}
