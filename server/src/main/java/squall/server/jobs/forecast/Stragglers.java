package squall.server.jobs.forecast;

import java.util.List;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import squall.core.model.Codecs;
import squall.core.model.Lengths;
import squall.core.model.StragglerRule;
import squall.core.proto.OldJobs;
import squall.core.proto.Part;

/**
 * A sweep's running jobs that {@link StragglerRule} names. Nothing says when they will end.
 *
 * @param worstIndex the job that is furthest past its limit, by ratio
 * @param worstRatio that job's run time over its limit
 */
public record Stragglers(long count, int worstIndex, double worstRatio) {
  /** Empty if there are none. The parts must have their detail. */
  public static Optional<Stragglers> among(List<Part> parts, StragglerRule rule) {
    return parts.stream()
        .<Stragglers>mapMulti(
            (part, found) -> {
              if (part.getLengthsCount() == 0) {
                among(part.getOldJobs(), Lengths.UNKNOWN, rule).ifPresent(found);
              }
              part.getLengthsList()
                  .forEach(it -> among(it.getOldJobs(), it.getLength(), rule).ifPresent(found));
            })
        .reduce(Stragglers::plus);
  }

  private static Optional<Stragglers> among(OldJobs jobs, int length, StragglerRule rule) {
    long limitMs = rule.limitMs(length).orElse(Long.MAX_VALUE);
    if (jobs.getOldestMs() <= limitMs) {
      return Optional.empty();
    }
    Histogram runningMs = Codecs.histogram(jobs.getRunningMs());
    long count = runningMs.getCountBetweenValues(limitMs, runningMs.getMaxValue());
    double ratio = (double) jobs.getOldestMs() / limitMs;
    return Optional.of(new Stragglers(Math.max(1, count), jobs.getOldestIndex(), ratio));
  }

  private Stragglers plus(Stragglers other) {
    Stragglers worse = other.worstRatio > worstRatio ? other : this;
    return new Stragglers(count + other.count, worse.worstIndex, worse.worstRatio);
  }
}
