package squall.worker.process.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class GivenTimesTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long NOW_NS = 1_800_000_000 * SECOND_NS;

  @Test
  void noTwoFilesChangeTheirOrderAndAllAreAsNewAsTheJob() {
    Random random = new Random(7);
    for (int round = 0; round < 2_000; round++) {
      boolean wholeSeconds = random.nextBoolean();
      long startNs = NOW_NS + (wholeSeconds ? 0 : 1 + random.nextInt(999_999_999));
      List<Long> times =
          random.ints(6, -20, 20).mapToObj(s -> NOW_NS + 60 * SECOND_NS * s).toList();

      LongUnaryOperator dated = GivenTimes.dating(times.stream().mapToLong(ns -> ns), startNs);

      for (long one : times) {
        long newNs = dated.applyAsLong(one);
        for (long other : times) {
          assertThat(Long.compare(newNs, dated.applyAsLong(other)))
              .isEqualTo(Long.compare(one, other));
        }
        assertThat(startNs - newNs).isBetween(1_000_000L, wholeSeconds ? 7 * SECOND_NS : 1_006_000);
        assertThat(!wholeSeconds || newNs % SECOND_NS == 0).isTrue();
      }
    }
  }
}
