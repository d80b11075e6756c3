package squall.server.jobs.forecast;

import java.util.List;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import squall.api.SweepOrBuilder;
import squall.core.proto.LengthCounts;
import squall.core.proto.Part;

/** The slots that would end a sweep in time. Unlike a forecast, it needs no job to be running. */
public final class SlotsNeeded {
  private SlotsNeeded() {}

  /**
   * The fewest, held from now on. If none would do, the fewest that end it as soon as any number
   * would. Empty while its run times are not known.
   *
   * @param parts with their detail
   * @param endedMs and {@code startedMs} are as for {@link Forecaster#forecast}
   */
  public static Optional<Integer> within(
      long inMs, SweepOrBuilder sweep, List<Part> parts, Histogram endedMs, Histogram startedMs) {
    long unfinished = (long) sweep.getRunning() + sweep.getQueued();
    if (unfinished == 0 || inMs <= 0) {
      return Optional.empty();
    }
    List<LengthCounts> lengths =
        parts.stream().flatMap(part -> part.getLengthsList().stream()).toList();
    int cap = sweep.getOptions().getMaxRunning();
    long most = cap == 0 ? unfinished : Math.min(cap, unfinished);
    return Forecaster.likeliest(sweep, endedMs, startedMs, lengths)
        .map(course -> course.neededFor(Math.max(inMs, course.finishInMs((double) most)), 1, most))
        .map(jobs -> (double) Math.min(jobs, most) * Capacity.slotsEach(sweep, parts))
        .map(slots -> Math.clamp((long) Math.ceil(slots), 1, Integer.MAX_VALUE));
  }
}
