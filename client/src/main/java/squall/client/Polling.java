package squall.client;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for something to come true, for as long as that takes. No outage ends the wait. */
public final class Polling {
  private static final long FIRST_PAUSE_MS = 25;
  private static final long LAST_PAUSE_MS = 1_000;

  private Polling() {}

  /**
   * Reads until a reading is {@code done}, and returns that one. Short waits are answered promptly,
   * and long ones cost the servers one read a second.
   *
   * @param outages is told of each read that the cluster did not answer
   */
  public static <T> T until(
      Supplier<T> read, Predicate<? super T> done, Consumer<SquallException> outages)
      throws InterruptedException {
    long start = System.nanoTime();
    while (true) {
      try {
        T reading = read.get();
        if (done.test(reading)) {
          return reading;
        }
      } catch (SquallException e) {
        if (!e.isTemporary()) {
          throw e;
        }
        outages.accept(e);
      }
      long waitedMs = Duration.ofNanos(System.nanoTime() - start).toMillis();
      Thread.sleep(Math.max(FIRST_PAUSE_MS, Math.min(waitedMs / 20, LAST_PAUSE_MS)));
    }
  }
}
