package squall.core.model;

import java.util.OptionalLong;
import org.HdrHistogram.Histogram;

/**
 * What makes a running job a straggler: it has run far longer than its estimate or, if it has none,
 * than its fellows in the sweep. A job at three times that, and a minute late, always is one. The
 * bounds here are lower, since estimates and run times are kept only to within a few percent.
 */
public final class StragglerRule {
  /** No job is a straggler before it is this late, so that a slow start makes none. */
  public static final long LEAST_LATE_MS = 15_000;

  private static final double FACTOR = 2.5;

  /** The longest would let one hung job that timed out hide the next. */
  private static final double FELLOWS_PERCENTILE = 99;

  private final OptionalLong fellowsMs;

  /** Takes the run times of the sweep's jobs that have ended, in all partitions. */
  public StragglerRule(Histogram endedMs) {
    fellowsMs =
        endedMs.getTotalCount() == 0
            ? OptionalLong.empty()
            : OptionalLong.of(endedMs.getValueAtPercentile(FELLOWS_PERCENTILE));
  }

  /** The run time past which a job of this class of length is a straggler, if any is known. */
  public OptionalLong limitMs(int length) {
    OptionalLong expectedMs =
        length == Lengths.UNKNOWN
            ? fellowsMs
            : OptionalLong.of(Math.round(Lengths.middleMs(length)));
    return expectedMs.stream()
        .map(ms -> Math.max(Math.round(FACTOR * ms), ms + LEAST_LATE_MS))
        .findAny();
  }
}
