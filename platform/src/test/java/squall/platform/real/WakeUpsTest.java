package squall.platform.real;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WakeUpsTest {
  @AutoClose private final ThreadLoop one = ThreadLoop.busy("one", Throwable::printStackTrace);
  @AutoClose private final ThreadLoop other = ThreadLoop.busy("other", Throwable::printStackTrace);
  @AutoClose private final ThreadLoop log = new ThreadLoop("log", Throwable::printStackTrace);

  @Test
  void aTaskWakesEachSleeperOnceAtItsEnd() {
    AtomicInteger wakeUps = new AtomicInteger();
    Runnable waker = wakeUps::incrementAndGet;

    WakeUps.after(
        () -> {
          WakeUps.wake(waker);
          WakeUps.wake(waker);
          assertThat(wakeUps).hasValue(0);
        });

    assertThat(wakeUps).hasValue(1);
    WakeUps.wake(waker);
    assertThat(wakeUps).hasValue(2);
  }

  @Test
  void noWakeUpIsLostBetweenTwoBusyLoops() throws Exception {
    CompletableFuture<Integer> rally = CompletableFuture.completedFuture(0);
    for (int i = 0; i < 1_000; i++) {
      rally = rally.thenApplyAsync(n -> n + 1, one).thenApplyAsync(n -> n + 1, other);
    }

    assertThat(rally.get()).isEqualTo(2_000);
  }

  @Test
  void aLoopThatNeverRunsOutOfTasksStillWakesOthers() throws InterruptedException {
    CountDownLatch woken = new CountDownLatch(1);
    one.execute(
        () -> {
          WakeUps.wake(woken::countDown);
          spinUntil(woken);
        });

    woken.await();
  }

  @Test
  void aStuckLoopHoldsUpNeitherTheLogNorWhatOthersAskOfABusyLoop() throws InterruptedException {
    CountDownLatch done = new CountDownLatch(2);
    one.execute(
        () -> {
          other.execute(done::countDown);
          log.execute(() -> other.execute(done::countDown));
          awaitUninterruptibly(done);
        });

    done.await();
  }

  private void spinUntil(CountDownLatch done) {
    if (done.getCount() > 0) {
      one.execute(() -> spinUntil(done));
    }
  }
}
