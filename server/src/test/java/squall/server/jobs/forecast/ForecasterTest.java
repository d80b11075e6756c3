package squall.server.jobs.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import squall.api.Forecast;
import squall.api.JobSpec;
import squall.api.Sweep;
import squall.core.model.Codecs;

class ForecasterTest {
  private static final int MINUTE = 60_000;

  /** A sweep that was run to its end on slots that never idle, to be looked at in hindsight. */
  static final class History {
    final long[] starts;
    final long[] ends;
    long finishMs;

    History(int jobs, int slots, ToDoubleFunction<SplittableRandom> minutes) {
      SplittableRandom random = new SplittableRandom(1);
      PriorityQueue<Long> free = new PriorityQueue<>(Collections.nCopies(slots, 0L));
      starts = new long[jobs];
      ends = new long[jobs];
      for (int job = 0; job < jobs; job++) {
        starts[job] = free.remove();
        ends[job] = starts[job] + (long) (MINUTE * minutes.applyAsDouble(random));
        free.add(ends[job]);
        finishMs = Math.max(finishMs, ends[job]);
      }
    }

    Forecast forecastAt(long nowMs, long deadlineMs) {
      return forecastAt(nowMs, deadlineMs, JobSpec.newBuilder());
    }

    Forecast forecastAt(long nowMs, long deadlineMs, JobSpec.Builder spec) {
      Histogram ended = Codecs.histogram(ByteString.EMPTY);
      Histogram running = Codecs.histogram(ByteString.EMPTY);
      for (int job = 0; job < starts.length && starts[job] <= nowMs; job++) {
        (ends[job] <= nowMs ? ended : running)
            .recordValue(Math.min(ends[job], nowMs) - starts[job]);
      }
      Sweep.Builder sweep =
          Sweep.newBuilder()
              .setTotal(starts.length)
              .setRunning((int) running.getTotalCount())
              .setQueued((int) (starts.length - running.getTotalCount() - ended.getTotalCount()))
              .setJob(spec.setSlots(1));
      Capacity capacity =
          new Capacity(sweep.getRunning(), (double) sweep.getRunning() + sweep.getQueued(), 1, 0);
      return Forecaster.forecast(sweep, capacity, ended, running, nowMs, deadlineMs)
          .orElse(Forecast.getDefaultInstance());
    }

    double errorAt(double fraction) {
      return (double) forecastAt((long) (finishMs * fraction), 0).getFinishMs() / finishMs - 1;
    }
  }

  private static double heavyTailed(SplittableRandom random) {
    return Math.min(40, Math.pow(1 - random.nextDouble(), -1 / 1.2));
  }

  static Stream<Arguments> sweeps() {
    return Stream.of(
        arguments("equal", new History(2_000, 100, _ -> 5)),
        arguments("uniform", new History(20_000, 1_000, random -> random.nextDouble(1, 9))),
        arguments(
            "exponential", new History(20_000, 1_000, random -> 5 * random.nextExponential())),
        arguments("heavy-tailed", new History(200_000, 2_000, ForecasterTest::heavyTailed)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("sweeps")
  void theFinishIsForeseenFromEarlyOn(String name, History history) {
    // A heavy tail shows no ceiling until its longest jobs have ended, so that one errs late.
    assertThat(history.errorAt(0.1)).isBetween(-0.05, name.equals("heavy-tailed") ? 0.4 : 0.15);
    assertThat(history.errorAt(0.25)).isBetween(-0.05, 0.05);
    assertThat(history.errorAt(0.5)).isBetween(-0.05, 0.05);
    assertThat(history.errorAt(0.9)).isBetween(-0.05, 0.05);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("sweeps")
  void theRangeHoldsTheFinishAndClosesOnceTheLongestJobsHaveEnded(String name, History history) {
    Forecast early = history.forecastAt((long) (0.06 * history.finishMs), 0);
    Forecast late = history.forecastAt((long) (0.75 * history.finishMs), 0);

    assertThat((double) history.finishMs)
        .isBetween(0.96 * early.getEarliestMs(), 1.04 * early.getLatestMs());
    assertThat(late.getLatestMs() - late.getEarliestMs()).isLessThan(history.finishMs / 10);
  }

  @Test
  void endingsThatComeEverFasterForetellACeiling() {
    History history = new History(200_000, 10_000, random -> random.nextDouble(1, 9));

    assertThat(history.errorAt(0.05)).isBetween(-0.05, 0.2);
  }

  @Test
  void noJobIsExpectedToOutlastItsTimeout() {
    History history = new History(200_000, 2_000, ForecasterTest::heavyTailed);
    JobSpec.Builder limited = JobSpec.newBuilder().setTimeoutMs(40 * MINUTE);

    assertThat((double) history.forecastAt(35 * MINUTE, 0, limited).getLatestMs())
        .isBetween(0.95 * history.finishMs, 1.05 * history.finishMs);
  }

  @Test
  void theShortJobsThatEndFirstDoNotMakeItHopeful() {
    History history = new History(20_000, 1_000, random -> 5 * random.nextExponential());

    // After two minutes the jobs that have ended took under one, on average, against a true five.
    assertThat((double) history.forecastAt(2 * MINUTE, 0).getFinishMs() / history.finishMs)
        .isBetween(0.8, 1.2);
  }

  @Test
  void aDeadlineIsMetOrSaysHowManySlotsWouldMeetIt() {
    History history = new History(20_000, 1_000, random -> random.nextDouble(1, 9));
    long nowMs = 20 * MINUTE;

    assertThat(history.forecastAt(nowMs, 120 * MINUTE).getOnTrack()).isTrue();
    assertThat(history.forecastAt(nowMs, 65 * MINUTE).getSlotsShort()).isBetween(850, 1_150);
    assertThat(history.forecastAt(nowMs, 21 * MINUTE))
        .extracting(Forecast::getOnTrack, Forecast::getSlotsShort)
        .containsExactly(false, 0);
  }

  @Test
  void nothingIsSaidFromTheFirstFewEndingsOfALargeWave() {
    History history = new History(3_000, 3_000, random -> random.nextDouble(20, 40));

    assertThat(history.forecastAt(21 * MINUTE, 0)).isEqualTo(Forecast.getDefaultInstance());
    assertThat(history.forecastAt(25 * MINUTE, 0).getFinishMs()).isPositive();
  }

  @Test
  void nothingIsSaidBeforeJobsHaveEnded() {
    assertThat(new History(100, 10, _ -> 5).forecastAt(MINUTE, 0))
        .isEqualTo(Forecast.getDefaultInstance());
  }
}
