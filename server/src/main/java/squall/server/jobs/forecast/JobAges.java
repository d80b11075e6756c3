package squall.server.jobs.forecast;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** How old a sweep's jobs have become, and at what ages they ended. Times are in milliseconds. */
final class JobAges {
  /** Never empty. */
  final NavigableMap<Double, Bucket> byAge = new TreeMap<>();

  final long jobs;

  /** Gives the start of an age's bucket. */
  private final LongUnaryOperator edges;

  /** The jobs of about one age. */
  record Bucket(long ended, long running) {
    Bucket plus(Bucket other) {
      return new Bucket(ended + other.ended, running + other.running);
    }
  }

  /** What was seen between two ages: the endings, and the time that jobs spent there. */
  record Window(long ended, double spentMs) {
    /** The time spent for each ending, which is the inverse of the hazard. */
    double gapMs() {
      return spentMs / ended;
    }
  }

  JobAges(Histogram endedMs, Histogram startedMs) {
    edges = endedMs::lowestEquivalentValue;
    jobs = endedMs.getTotalCount() + startedMs.getTotalCount();
    for (HistogramIterationValue value : endedMs.recordedValues()) {
      byAge.put(middle(endedMs, value), new Bucket(value.getCountAtValueIteratedTo(), 0));
    }
    for (HistogramIterationValue value : startedMs.recordedValues()) {
      Bucket running = new Bucket(0, value.getCountAtValueIteratedTo());
      byAge.merge(middle(startedMs, value), running, Bucket::plus);
    }
  }

  double oldestMs() {
    return byAge.lastKey();
  }

  /** A window that cut through buckets would count their endings whole, so it is moved to fit. */
  Window between(double aboutFromMs, double aboutToMs) {
    double fromMs = edges.applyAsLong((long) aboutFromMs);
    double toMs = edges.applyAsLong((long) aboutToMs);
    long ended = 0;
    double spentMs = 0;
    for (var entry : byAge.tailMap(fromMs, false).entrySet()) {
      Bucket bucket = entry.getValue();
      spentMs += (Math.min(entry.getKey(), toMs) - fromMs) * (bucket.ended + bucket.running);
      ended += entry.getKey() <= toMs ? bucket.ended : 0;
    }
    return new Window(ended, spentMs);
  }

  /** A histogram's values are cut down to whole milliseconds, so this is never 0. */
  static double middle(Histogram histogram, HistogramIterationValue bucket) {
    long value = bucket.getValueIteratedTo();
    return (histogram.lowestEquivalentValue(value) + histogram.nextNonEquivalentValue(value)) / 2.0;
  }
}
