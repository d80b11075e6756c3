package squall.server.jobs.forecast;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/**
 * How long a sweep's jobs run. The first to end are the short ones, so their mean is too low. This
 * is the Kaplan-Meier estimate, in which a running job counts as "at least this long". Past the
 * oldest job nothing is known, and jobs are taken to end at the rate seen over the later half of
 * that age. Times are in milliseconds.
 */
final class RunTimes {
  /** The chance that a job lasts beyond {@code times[i]} is {@code survival[i]}. Starts at 0. */
  private final double[] times;

  private final double[] survival;

  /** The integral of the survival from {@code times[i]} on. */
  private final double[] areas;

  /** What is left, on average, of a job that is older than any seen. */
  private final double tailMs;

  /** The jobs of one bucket of time. */
  private static final class Bucket {
    long ended;
    long running;
  }

  RunTimes(Histogram endedMs, Histogram runningMs) {
    TreeMap<Double, Bucket> buckets = new TreeMap<>();
    for (HistogramIterationValue value : endedMs.recordedValues()) {
      bucket(buckets, middle(endedMs, value)).ended += value.getCountAtValueIteratedTo();
    }
    for (HistogramIterationValue value : runningMs.recordedValues()) {
      bucket(buckets, middle(runningMs, value)).running += value.getCountAtValueIteratedTo();
    }
    times = new double[buckets.size() + 1];
    survival = new double[times.length];
    areas = new double[times.length];
    estimate(buckets, endedMs.getTotalCount() + runningMs.getTotalCount());
    tailMs = tailMs(buckets);
    int last = times.length - 1;
    areas[last] = survival[last] * tailMs;
    for (int i = last - 1; i >= 0; i--) {
      areas[i] = areas[i + 1] + survival[i] * (times[i + 1] - times[i]);
    }
  }

  /** A histogram's values are cut down to whole milliseconds, so this is never 0. */
  static double middle(Histogram histogram, HistogramIterationValue bucket) {
    long value = bucket.getValueIteratedTo();
    return (histogram.lowestEquivalentValue(value) + histogram.nextNonEquivalentValue(value)) / 2.0;
  }

  double mean() {
    return areas[0];
  }

  /** The mean of what is left of the jobs that run at a random moment, which favours long ones. */
  double meanLeft() {
    int last = times.length - 1;
    double sum = areas[last] * tailMs;
    for (int i = 0; i < last; i++) {
      sum += (areas[i] + areas[i + 1]) / 2 * (times[i + 1] - times[i]);
    }
    return sum / mean();
  }

  /** By this age all but a negligible few have ended. */
  double horizon() {
    return times[times.length - 1] + 50 * tailMs;
  }

  /** The chance that a job lasts beyond an age. */
  double outlasts(double age) {
    int step = step(age);
    return step < times.length - 1
        ? survival[step]
        : survival[step] * Math.exp((times[step] - age) / tailMs);
  }

  /** The time that a job spends beyond an age, on average over all jobs. */
  double beyond(double age) {
    int step = step(age);
    return step < times.length - 1
        ? areas[step] - survival[step] * (age - times[step])
        : outlasts(age) * tailMs;
  }

  private int step(double age) {
    int found = Arrays.binarySearch(times, age);
    return Math.max(0, found >= 0 ? found : -found - 2);
  }

  /**
   * A running job is half way through its bucket, on average. But where more jobs have ended in the
   * last bucket than still run in it, that is a wall such as a timeout, and none gets past it.
   */
  private void estimate(NavigableMap<Double, Bucket> buckets, long jobs) {
    survival[0] = 1;
    long left = jobs;
    int i = 1;
    for (var entry : buckets.entrySet()) {
      Bucket bucket = entry.getValue();
      boolean wall = i == buckets.size() && bucket.ended >= bucket.running;
      times[i] = entry.getKey();
      survival[i] = survival[i - 1] * (wall ? 0 : 1 - bucket.ended / (left - bucket.running / 2.0));
      left -= bucket.ended + bucket.running;
      i++;
    }
  }

  private static double tailMs(NavigableMap<Double, Bucket> buckets) {
    double from = buckets.lastKey() / 2;
    double exposureMs = 0;
    long ended = 0;
    for (var entry : buckets.tailMap(from).entrySet()) {
      Bucket bucket = entry.getValue();
      exposureMs += (entry.getKey() - from) * (bucket.ended + bucket.running);
      ended += bucket.ended;
    }
    // With no ending seen so late, the best guess is that a job is half way.
    return ended == 0 ? buckets.lastKey() : exposureMs / ended;
  }

  private static Bucket bucket(NavigableMap<Double, Bucket> buckets, double time) {
    return buckets.computeIfAbsent(time, _ -> new Bucket());
  }
}
