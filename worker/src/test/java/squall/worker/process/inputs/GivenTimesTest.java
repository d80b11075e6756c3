package squall.worker.process.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.worker.process.inputs.GivenTimes.Spacing;

class GivenTimesTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long NOW_NS = 1_800_000_000 * SECOND_NS;
  private static final long TICK_NS = 10_000_000;

  @ParameterizedTest
  @CsvSource({"ALL_NEW, false", "ALL_NEW, true", "SECONDS_APART, false", "SECONDS_APART, true"})
  void filesKeepTheirOrderAndLieBetweenTheLastBuildAndTheStart(
      Spacing spacing, boolean wholeSeconds) {
    Random random = new Random(7);
    for (int round = 0; round < 500; round++) {
      long[] written =
          random
              .longs(1 + random.nextInt(12), -20, 20)
              .map(n -> NOW_NS + n * SECOND_NS / 3)
              .toArray();
      long lastSecond = Arrays.stream(written).max().orElseThrow() / SECOND_NS;
      var times = new GivenTimes(Arrays.stream(written), spacing, wholeSeconds);
      long askedNs = NOW_NS + random.nextLong(SECOND_NS);
      long builtNs = onDisk(askedNs, wholeSeconds);
      long startNs = onDisk(askedNs + times.waitMs() * 1_000_000 - TICK_NS, wholeSeconds);

      LongUnaryOperator dated = times.endingAt(startNs);

      assertThat(dated.applyAsLong(0)).isLessThanOrEqualTo(startNs - 1_000_000);
      for (long one : written) {
        long ns = dated.applyAsLong(one);
        assertThat(ns).isEqualTo(onDisk(ns, wholeSeconds)).isLessThan(dated.applyAsLong(0));
        assertThat(ns).isGreaterThan(builtNs - written.length * SECOND_NS);
        if (spacing == Spacing.ALL_NEW || one / SECOND_NS == lastSecond) {
          assertThat(ns).isGreaterThan(builtNs);
        }
        for (long other : written) {
          long otherNs = dated.applyAsLong(other);
          assertThat(Long.compare(ns, otherNs)).isEqualTo(Long.compare(one, other));
          if (spacing == Spacing.SECONDS_APART && one / SECOND_NS < other / SECOND_NS) {
            assertThat(ns / SECOND_NS).isLessThan(otherNs / SECOND_NS);
          }
        }
      }
      assertThat(wholeSeconds || times.waitMs() <= 12).isTrue();
    }
  }

  private static long onDisk(long ns, boolean wholeSeconds) {
    return wholeSeconds ? ns - ns % SECOND_NS : ns;
  }
}
