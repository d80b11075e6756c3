package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code -Dstorm.first=N -Dstorm.seeds=M} runs other seeds, or replays one with its history. */
class StormTest {
  private static final long FIRST = Long.getLong("storm.first", 0);
  private static final long SEEDS = Long.getLong("storm.seeds", 200);

  @Test
  void everyPromiseHoldsThroughRandomFaultsAndTheClusterHeals() {
    List<String> failures =
        LongStream.range(FIRST, FIRST + SEEDS)
            .parallel()
            .boxed()
            .flatMap(StormTest::failure)
            .toList();

    assertThat(failures).isEmpty();
  }

  @Test
  void aSeedAlwaysGivesTheSameRun() {
    for (long seed = 0; seed < 3; seed++) {
      assertThat(new Storm(seed).run()).isEqualTo(new Storm(seed).run());
    }
  }

  private static Stream<String> failure(long seed) {
    Storm storm = new Storm(seed);
    try {
      storm.run();
      return Stream.empty();
    } catch (AssertionError | RuntimeException e) {
      if (SEEDS == 1) {
        throw new AssertionError(String.join("\n", storm.history), e);
      }
      return Stream.of("\n-Dstorm.seeds=1 -Dstorm.first=" + seed + ": " + e);
    }
  }
}
