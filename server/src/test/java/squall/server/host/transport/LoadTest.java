package squall.server.host.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class LoadTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nowMs;
  private final Load load = new Load(List.<Executor>of(tasks::add), () -> 0, () -> nowMs);

  @Test
  void loopsThatPauseNowAndThenHaveTime() {
    for (int i = 0; i < 20; i++) {
      round(2);
      round(150);
      assertThat(load.loopsHaveTime()).isTrue();
    }
  }

  @Test
  void thoseThatAreSlowInEveryRoundHaveNone() {
    round(2);
    for (int i = 0; i < 20; i++) {
      round(40);
    }

    assertThat(load.loopsHaveTime()).isFalse();
  }

  private void round(long tookMs) {
    nowMs += 20;
    var _ = load.roundMs();
    nowMs += tookMs;
    tasks.remove().run();
  }
}
