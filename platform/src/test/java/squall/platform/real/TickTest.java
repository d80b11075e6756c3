package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A rest lasts an hour here, so only what ends it or keeps it from beginning lets a task run. */
@Timeout(60)
class TickTest {
  private static final int HOUR_MS = 3_600_000;

  private final Tick tick = new Tick();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  @Test
  void withFewWorkersEachTaskWakesTheLoop() {
    tick.follow(() -> 100);
    try (ThreadLoop loop = new ThreadLoop("few", tick, HOUR_MS, failure::complete)) {
      for (int i = 0; i < 100; i++) {
        CompletableFuture.runAsync(() -> {}, loop).join();
      }
    }
    assertThat(failure).isNotDone();
  }

  @Test
  void aRestEndsWithTheNextTimerWhichStillGoesBehindTheTasksThatHaveCome() {
    tick.follow(() -> Integer.MAX_VALUE);
    AtomicInteger done = new AtomicInteger();
    CompletableFuture<Integer> seen = new CompletableFuture<>();
    try (ThreadLoop loop = new ThreadLoop("many", tick, HOUR_MS, failure::complete)) {
      loop.execute(
          () -> {
            loop.schedule(20, () -> seen.complete(done.get()));
            CompletableFuture.runAsync(() -> loop.execute(done::incrementAndGet)).join();
          });

      assertThat(seen.join()).isOne();
    }
  }
}
