package squall.server.jobs.forecast;

import java.util.List;
import squall.api.SweepOrBuilder;
import squall.core.proto.Part;

/**
 * The slots that a sweep has, counted in jobs.
 *
 * @param atOnce how many of its unfinished jobs they can run
 * @param slotsEach the mean width of those jobs
 */
public record Capacity(long atOnce, double slotsEach) {
  /** For jobs that are all equally wide. */
  public static Capacity of(SweepOrBuilder sweep) {
    return new Capacity(sweep.getRunning(), sweep.getJob().getSlots());
  }

  /** With slots by row, those that run now may be far wider than the rest. */
  public static Capacity of(SweepOrBuilder sweep, List<Part> parts) {
    long runningSlots = parts.stream().mapToLong(Part::getRunningSlots).sum();
    long unfinished = (long) sweep.getRunning() + sweep.getQueued();
    if (runningSlots == 0 || unfinished == 0) {
      return of(sweep);
    }
    double slotsEach =
        (double) parts.stream().mapToLong(Part::getUnfinishedSlots).sum() / unfinished;
    int cap = sweep.getOptions().getMaxRunning();
    return new Capacity(
        Math.clamp(Math.round(runningSlots / slotsEach), 1, cap == 0 ? unfinished : cap),
        slotsEach);
  }
}
