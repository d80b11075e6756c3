package squall.core.model;

import java.util.Comparator;
import java.util.OptionalLong;
import org.HdrHistogram.Histogram;
import squall.api.Straggler;

/**
 * What makes a running job a straggler: it has run far longer than its estimate or, if it has none,
 * than its fellows in the sweep. A job at three times that, and a minute late, always is one. The
 * bounds here are lower, since estimates and run times are kept only to within a few percent.
 */
public final class StragglerRule {
  /** No job is a straggler before it is this late, so that a slow start makes none. */
  public static final long LEAST_LATE_MS = 15_000;

  /** By how far each is past its limit, as a ratio. */
  public static final Comparator<Straggler> WORST_FIRST =
      Comparator.<Straggler>comparingDouble(
              it -> -it.getRunningSeconds() / limitFor(1_000 * it.getExpectedSeconds()))
          .thenComparing(Straggler::getId);

  private static final double FACTOR = 2.5;

  /** The longest would let one slow job hide all that hang. */
  private static final double FELLOWS_PERCENTILE = 99;

  private final OptionalLong fellowsMs;

  /** Takes the run times of the sweep's jobs that ran to their own end, in all partitions. */
  public StragglerRule(Histogram endedMs) {
    this(
        endedMs.getTotalCount() == 0
            ? OptionalLong.empty()
            : OptionalLong.of(endedMs.getValueAtPercentile(FELLOWS_PERCENTILE)));
  }

  /** Takes another's {@link #fellowsMs}. */
  public StragglerRule(OptionalLong fellowsMs) {
    this.fellowsMs = fellowsMs;
  }

  public OptionalLong fellowsMs() {
    return fellowsMs;
  }

  /** For a job of this class of length, if anything is known. */
  public OptionalLong expectedMs(int length) {
    return length == Lengths.UNKNOWN
        ? fellowsMs
        : OptionalLong.of(Math.round(Lengths.middleMs(length)));
  }

  /** The run time past which a job that is expected to take so long is a straggler. */
  public static long limitFor(double expectedMs) {
    return Math.round(Math.max(FACTOR * expectedMs, expectedMs + LEAST_LATE_MS));
  }

  /** The run time past which a job of this class of length is a straggler, if any is known. */
  public OptionalLong limitMs(int length) {
    return expectedMs(length).stream().map(ms -> limitFor((double) ms)).findAny();
  }
}
