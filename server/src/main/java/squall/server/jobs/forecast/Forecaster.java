package squall.server.jobs.forecast;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import squall.api.Forecast;
import squall.api.SweepOrBuilder;

/**
 * When a sweep will end. Its waiting jobs start at the steady rate that its slots allow, and it
 * ends when fewer than half a job is expected to be left. That takes in the stragglers, which work
 * divided by slots does not.
 */
public final class Forecaster {
  /** It speaks once this many jobs have ended, or a quarter of a small sweep. */
  private static final int ENOUGH_ENDED = 10;

  /** A first wave's earliest endings say little of the rest, so it awaits one in this many. */
  private static final int RUNNING_PER_ENDED = 10;

  private static final double HOUR_MS = 3_600_000;

  private final RunTimes runTimes;
  private final List<Cohort> started = new ArrayList<>();
  private final long waiting;
  private final double workLeftMs;

  /** Started jobs of one age, and the chance that a job gets that old. */
  private record Cohort(double ageMs, long jobs, double chance) {}

  private Forecaster(Histogram endedMs, Histogram startedMs, long waiting) {
    runTimes = new RunTimes(endedMs, startedMs);
    this.waiting = waiting;
    for (HistogramIterationValue bucket : startedMs.recordedValues()) {
      double ageMs = RunTimes.middle(startedMs, bucket);
      double chance = runTimes.outlasts(ageMs);
      if (chance > 0) {
        started.add(new Cohort(ageMs, bucket.getCountAtValueIteratedTo(), chance));
      }
    }
    workLeftMs =
        waiting * runTimes.mean()
            + started.stream().mapToDouble(c -> c.jobs * runTimes.beyond(c.ageMs) / c.chance).sum();
  }

  /**
   * Empty while too few jobs have ended, or none is running.
   *
   * @param endedMs the run times of the jobs that have ended
   * @param startedMs the time held so far by those that have started and not ended
   */
  public static Optional<Forecast> forecast(
      SweepOrBuilder sweep, Histogram endedMs, Histogram startedMs, long nowMs) {
    int running = sweep.getRunning();
    int enough = Math.min(ENOUGH_ENDED, Math.ceilDiv(sweep.getTotal(), 4));
    if (running == 0 || endedMs.getTotalCount() < Math.max(enough, running / RUNNING_PER_ENDED)) {
      return Optional.empty();
    }
    long unfinished = (long) running + sweep.getQueued();
    long waiting = Math.max(0, unfinished - startedMs.getTotalCount());
    Forecaster model = new Forecaster(endedMs, startedMs, waiting);
    int width = sweep.getJob().getSlots();
    long finishMs = nowMs + model.finishInMs(running);
    long deadlineMs = sweep.getOptions().getDeadlineMs();
    Forecast.Builder forecast =
        Forecast.newBuilder()
            .setFinishMs(finishMs)
            .setOnTrack(finishMs <= deadlineMs)
            .setRemainingSlotHours(model.workLeftMs * width / HOUR_MS);
    if (deadlineMs > nowMs && finishMs > deadlineMs) {
      int cap = sweep.getOptions().getMaxRunning();
      long most = cap == 0 ? unfinished : Math.min(cap, unfinished);
      long needed = least(running, most, jobs -> model.isOver(jobs, deadlineMs - nowMs));
      forecast.setSlotsShort(
          needed > most ? 0 : Math.clamp((needed - running) * width, 1, Integer.MAX_VALUE));
    }
    return Optional.of(forecast.build());
  }

  private long finishInMs(long atOnce) {
    long latestMs = (long) (workLeftMs / atOnce + runTimes.horizon());
    return least(0, latestMs, inMs -> isOver(atOnce, inMs));
  }

  /** Whether the sweep is likely to have ended by a time, with this many jobs running at once. */
  private boolean isOver(long atOnce, long inMs) {
    double left = 0;
    for (Cohort cohort : started) {
      left += cohort.jobs * runTimes.outlasts(cohort.ageMs + inMs) / cohort.chance;
    }
    double startsPerMs = atOnce / runTimes.mean();
    // The last job starts when the work left is what the slots hold in a steady state.
    double lastStartMs = Math.max(0, workLeftMs / atOnce - runTimes.meanLeft());
    double youngestMs = inMs - lastStartMs;
    double oldestMs = youngestMs + waiting / startsPerMs;
    left += startsPerMs * (runTimes.beyond(youngestMs) - runTimes.beyond(oldestMs));
    return left < 0.5;
  }

  /** The least number in a range that passes a test which larger ones pass too; else high + 1. */
  private static long least(long low, long high, LongPredicate test) {
    long from = low;
    long to = high + 1;
    while (from < to) {
      long middle = (from + to) >>> 1;
      if (test.test(middle)) {
        to = middle;
      } else {
        from = middle + 1;
      }
    }
    return from;
  }
}
