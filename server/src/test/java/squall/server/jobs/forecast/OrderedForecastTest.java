package squall.server.jobs.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Sweep;
import squall.core.model.Codecs;
import squall.core.model.Lengths;
import squall.core.proto.LengthCounts;

/** Sets the forecast against sweeps that are played out job by job. */
class OrderedForecastTest {
  private record Run(int length, long startMs, long endMs) {}

  private record Draw(int length, long runMs) {}

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "uniform, 44000, 2400, 0.1, 1, 0",
    "uniform, 9000, 3000, 0.1, 1, 0",
    "uniform, 200, 8, 0.1, 1, 0",
    "lognormal, 44000, 2400, 0.1, 1, 0",
    "pareto, 66000, 2400, 0.1, 1, 0",
    "equal, 20, 8, 0, 1, 0",
    "uniform, 44000, 2400, 0.1, 2, 15",
    "uniform, 44000, 2400, 0.1, 0.5, 50"
  })
  void isWithinATenthOfTheDuration(
      String times, int jobs, int slots, double sigma, double slowness, int fromPercent) {
    List<Run> runs = play(Stream.generate(() -> draw(times, sigma, slowness)).limit(jobs), slots);
    long endMs = runs.stream().mapToLong(Run::endMs).max().orElseThrow();

    for (int percent = fromPercent; percent < 100; percent += 2) {
      assertThat(forecastMs(runs, endMs * percent / 100))
          .as("at %d%%", percent)
          .isCloseTo(endMs, withinPercentage(10));
    }
  }

  private Draw draw(String times, double sigma, double slowness) {
    double ms =
        switch (times) {
          case "uniform" -> random.nextDouble(60_000, 2_400_000);
          case "lognormal" -> Math.min(800_000, 60_000 * Math.exp(random.nextGaussian()));
          case "pareto" -> Math.min(800_000, 20_000 / Math.pow(1 - random.nextDouble(), 1 / 1.2));
          default -> 600_000;
        };
    long estimateMs = (long) (ms * Math.exp(sigma * random.nextGaussian()));
    return new Draw(Lengths.of(estimateMs), (long) (ms * slowness));
  }

  private static List<Run> play(Stream<Draw> draws, int slots) {
    PriorityQueue<Long> freeAtMs = new PriorityQueue<>(Collections.nCopies(slots, 0L));
    List<Run> runs = new ArrayList<>();
    for (Draw draw : draws.sorted(Comparator.comparingInt(Draw::length).reversed()).toList()) {
      long startMs = freeAtMs.remove();
      runs.add(new Run(draw.length, startMs, startMs + draw.runMs));
      freeAtMs.add(startMs + draw.runMs);
    }
    return runs;
  }

  private static long forecastMs(List<Run> runs, long nowMs) {
    Histogram endedMs = Codecs.histogram(ByteString.EMPTY);
    Map<Integer, LengthCounts.Builder> counts = new TreeMap<>();
    Map<Integer, Histogram> ages = new TreeMap<>();
    Sweep.Builder sweep = Sweep.newBuilder().setTotal(runs.size());
    for (Run run : runs) {
      var alike = counts.computeIfAbsent(run.length, n -> LengthCounts.newBuilder().setLength(n));
      if (run.startMs > nowMs) {
        alike.setWaiting(alike.getWaiting() + 1);
        sweep.setQueued(sweep.getQueued() + 1);
      } else if (run.endMs > nowMs) {
        ages.computeIfAbsent(run.length, _ -> new Histogram(1)).recordValue(nowMs - run.startMs);
        sweep.setRunning(sweep.getRunning() + 1);
      } else {
        alike.setEnded(alike.getEnded() + 1);
        endedMs.recordValue(run.endMs - run.startMs);
      }
    }
    List<LengthCounts> lengths = new ArrayList<>();
    counts.values().forEach(alike -> lengths.add(alike.build()));
    ages.forEach((length, ms) -> lengths.add(started(length, ms)));
    Capacity capacity =
        new Capacity(sweep.getRunning(), (double) sweep.getRunning() + sweep.getQueued(), 1, 0);
    return Forecaster.fromEstimates(capacity, endedMs, lengths, nowMs, 0)
        .orElseThrow()
        .getFinishMs();
  }

  private static LengthCounts started(int length, Histogram ms) {
    ByteBuffer bytes = ByteBuffer.allocate(ms.getNeededByteBufferCapacity());
    ms.encodeIntoByteBuffer(bytes);
    return LengthCounts.newBuilder()
        .setLength(length)
        .setStartedMs(ByteString.copyFrom(bytes.flip()))
        .build();
  }
}
