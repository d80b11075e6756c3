package squall.worker.process.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.worker.linux.CpuWaits;

class CpuMeterTest {
  private static final long SECOND_NS = 1_000_000_000;

  /** Its threads share so many cores for so many of 16 seconds, and then sleep. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 1.0, 16, false, false",
    "1, 1, 0.8, 16, false, false",
    "1, 1, 0.1, 16, false, true",
    "1, 1, 0.1, 16, true, true",
    "1, 1, 0.1, 2, false, false",
    "1, 16, 1.0, 16, false, false",
    "1, 16, 2.0, 4, false, false",
    "1, 16, 0.3, 16, false, true",
    "8, 8, 2.0, 16, false, true",
    "8, 2, 2.0, 16, false, false"
  })
  void aJobIsStarvedIfItWaitsForWhatItsSlotsPromise(
      int slots, int threads, double cores, int busySeconds, boolean shortLived, boolean starved) {
    CpuMeter meter = new CpuMeter(slots);
    for (int second = 1; second <= 16; second++) {
      boolean busy = second <= busySeconds;
      long ageNs = shortLived ? SECOND_NS / 10 : Math.min(second, busySeconds) * SECOND_NS;
      long ranNs = (long) (ageNs * cores / threads);
      meter.sample(
          second * 1_000L,
          IntStream.range(
                  shortLived ? second * threads : 0, (shortLived ? second + 1 : 1) * threads)
              .mapToObj(id -> new CpuWaits.Times(id, busy, ranNs, ageNs - ranNs))
              .toList());
    }

    assertThat(meter.wasStarved()).isEqualTo(starved);
  }
}
