package squall.rig.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
  private final TimerWheel wheel = new TimerWheel();
  private final Map<Long, Long> firedAtMs = new TreeMap<>();
  private long nowMs;

  @Test
  void aTimerFiresOnceAtItsTickHoweverFarOffAndOneThatIsOverdueAtTheNext() {
    for (long atMs : new long[] {1, 8, 32_776, 2_400_001}) {
      set(atMs);
    }
    wheel.at(100, Runnable::run, () -> set(50));
    while (nowMs < 2_500_000) {
      nowMs = wheel.turn(nowMs);
    }
    assertThat(firedAtMs)
        .isEqualTo(Map.of(1L, 4L, 8L, 8L, 50L, 104L, 32_776L, 32_776L, 2_400_001L, 2_400_004L));
  }

  private void set(long atMs) {
    wheel.at(atMs, Runnable::run, () -> firedAtMs.merge(atMs, nowMs, Long::sum));
  }
}
