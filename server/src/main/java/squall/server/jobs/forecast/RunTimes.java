package squall.server.jobs.forecast;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.Arrays;

/**
 * How long a sweep's jobs run. The first to end are the short ones, so their mean is too low. This
 * is the Kaplan-Meier estimate, in which a running job counts as "at least this long". Past the
 * oldest job nothing is known, and a {@link LongRuns} takes over. Times are in milliseconds.
 */
final class RunTimes {
  /** A tail is followed in steps that each add this share to the age. */
  private static final double STEP = 0.02;

  /** The chance that a job lasts beyond {@code times[i]} is {@code survival[i]}. It ends at 0. */
  private final double[] times;

  private final double[] survival;

  /** The integral of the survival from {@code times[i]} on. */
  private final double[] areas;

  RunTimes(JobAges seen, LongRuns tail) {
    DoubleList ages = DoubleArrayList.of(0);
    DoubleList chances = DoubleArrayList.of(1);
    estimate(seen, ages, chances);
    double atOldest = chances.getDouble(chances.size() - 1);
    for (double age = seen.oldestMs(), chance = atOldest; chance > 0; ) {
      chance = atOldest * tail.outlasts(age * (1 + STEP));
      ages.add(age * (1 + STEP / 2));
      chances.add(chance);
      age *= 1 + STEP;
    }
    times = ages.toDoubleArray();
    survival = chances.toDoubleArray();
    areas = new double[times.length];
    for (int i = times.length - 2; i >= 0; i--) {
      areas[i] = areas[i + 1] + survival[i] * (times[i + 1] - times[i]);
    }
  }

  double mean() {
    return areas[0];
  }

  /** The mean of what is left of the jobs that run at a random moment, which favours long ones. */
  double meanLeft() {
    double sum = 0;
    for (int i = 0; i < times.length - 1; i++) {
      sum += (areas[i] + areas[i + 1]) / 2 * (times[i + 1] - times[i]);
    }
    return sum / mean();
  }

  /** By this age all have ended. */
  double longest() {
    return times[times.length - 1];
  }

  /** The chance that a job lasts beyond an age. */
  double outlasts(double age) {
    return survival[step(age)];
  }

  /** The time that a job spends beyond an age, on average over all jobs. */
  double beyond(double age) {
    int step = step(age);
    return areas[step] - survival[step] * (age - times[step]);
  }

  private int step(double age) {
    int found = Arrays.binarySearch(times, age);
    return Math.max(0, found >= 0 ? found : -found - 2);
  }

  /**
   * A running job is half way through its bucket, on average. But where more jobs have ended in the
   * last bucket than still run in it, that is a wall such as a timeout, and none gets past it.
   */
  private static void estimate(JobAges seen, DoubleList ages, DoubleList chances) {
    double chance = 1;
    long left = seen.jobs;
    for (var entry : seen.byAge.entrySet()) {
      long ended = entry.getValue().ended();
      long running = entry.getValue().running();
      boolean wall = ended + running == left && ended >= running;
      chance *= wall ? 0 : 1 - ended / (left - running / 2.0);
      ages.add(entry.getKey().doubleValue());
      chances.add(chance);
      left -= ended + running;
    }
  }
}
