package squall.server.jobs.forecast;

import java.util.List;
import squall.api.SweepOrBuilder;
import squall.core.proto.Part;

/**
 * The slots that a sweep has, counted in jobs.
 *
 * @param atOnce how many of its unfinished jobs they can run
 * @param most how many it could run, with any number of slots
 * @param slotsEach the mean width of those jobs
 * @param morePerMs how fast {@code atOnce} would rise if it got all that the fleet is gaining
 */
public record Capacity(long atOnce, long most, double slotsEach, double morePerMs) {
  /** For jobs that are all equally wide, on a fleet that does not grow. */
  static Capacity of(SweepOrBuilder sweep) {
    return of(sweep, List.of(), 0);
  }

  /** With slots by row, the jobs that run now may be far wider than the rest. */
  public static Capacity of(SweepOrBuilder sweep, List<Part> parts, double newSlotsPerMs) {
    long unfinished = Math.max(1, (long) sweep.getRunning() + sweep.getQueued());
    int cap = sweep.getOptions().getMaxRunning();
    long most = cap == 0 ? unfinished : Math.min(cap, unfinished);
    long atOnce = sweep.getRunning();
    double slotsEach = Math.max(1, sweep.getJob().getSlots());
    long runningSlots = parts.stream().mapToLong(Part::getRunningSlots).sum();
    if (runningSlots > 0) {
      slotsEach = (double) parts.stream().mapToLong(Part::getUnfinishedSlots).sum() / unfinished;
      atOnce = Math.clamp(Math.round(runningSlots / slotsEach), 1, most);
    }
    return new Capacity(atOnce, most, slotsEach, atOnce < most ? newSlotsPerMs / slotsEach : 0);
  }

  /** The mean number of jobs at once over so long, if the fleet goes on growing. */
  long meanOver(long ms) {
    return Math.min(most, atOnce + (long) (morePerMs * ms / 2));
  }
}
