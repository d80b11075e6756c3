package squall.rig.score;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.jspecify.annotations.Nullable;

/** Many times in milliseconds, kept to three digits. */
final class Samples {
  private final Histogram histogram = new PackedHistogram(3);
  private long maxMs;

  void add(long ms) {
    add(ms, 1);
  }

  /** With no weight, a time counts only towards the maximum. */
  void add(long ms, int weight) {
    histogram.recordValueWithCount(Math.max(0, ms), weight);
    maxMs = Math.max(maxMs, ms);
  }

  /** Null if there are no samples. */
  @Nullable Double percentileMs(double percent) {
    if (histogram.getTotalCount() == 0) {
      return null;
    }
    return (double)
        (percent == 100 ? maxMs : Math.min(maxMs, histogram.getValueAtPercentile(percent)));
  }

  Report.Spread inMs() {
    return new Report.Spread(
        percentileMs(50), percentileMs(90), percentileMs(99), percentileMs(100));
  }

  Report.Spread inSeconds() {
    return new Report.Spread(seconds(50), seconds(90), seconds(99), seconds(100));
  }

  private @Nullable Double seconds(double percent) {
    Double ms = percentileMs(percent);
    return ms == null ? null : ms / 1000;
  }
}
