package squall.server.jobs.forecast;

import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.LongStream;
import squall.api.SweepOrBuilder;
import squall.core.proto.Part;
import squall.core.state.usage.RecentUse;

/**
 * The slots that a sweep has, counted in jobs.
 *
 * @param atOnce how many of its unfinished jobs they run, on average
 * @param most how many it could run, with any number of slots
 * @param slotsEach the mean width of those jobs
 * @param morePerMs how fast {@code atOnce} would rise if it got all that the fleet is gaining
 */
public record Capacity(double atOnce, double most, double slotsEach, double morePerMs) {
  /** Partitions' seconds begin at different moments, so the first two of a run are partly empty. */
  private static final int PARTIAL_SECONDS = 2;

  /**
   * An attempt counts from the start of its lease. So when a worker begins to lease ahead, one wave
   * of short jobs counts beside the wave before it, and that must be a small part of the whole.
   */
  private static final int LEAST_SECONDS = 7;

  /** A few short jobs may leave seconds unused. So many in a row are a pause, as for a hold. */
  private static final int PAUSE_SECONDS = 3;

  /**
   * From the slots that the sweep has lately used, which may be far fewer than it has leased. Empty
   * if no job has run for some seconds, or while it is too early to tell.
   *
   * @param parts with their detail
   */
  public static Optional<Capacity> of(
      SweepOrBuilder sweep, List<Part> parts, double newSlotsPerMs) {
    double leased = parts.stream().mapToLong(Part::getRunningSlots).sum();
    OptionalDouble measured = meanSlotsUsed(parts);
    double slotsEach = slotsEach(sweep, parts);
    int cap = sweep.getOptions().getMaxRunning();
    if (leased == 0 && sweep.getQueued() > 0 && measured.isPresent()) {
      // Jobs that end together leave a moment with no lease, before the next are granted.
      leased = Math.max(measured.getAsDouble(), cap * slotsEach);
    }
    boolean mayLeaseAhead = parts.stream().anyMatch(part -> part.getUsage().getTimed() > 0);
    if (leased == 0 || (measured.isEmpty() && mayLeaseAhead)) {
      return Optional.empty();
    }
    double settled = parts.stream().mapToLong(Part::getSettledSlots).sum();
    double used = Math.min(leased, Math.max(settled, measured.orElse(leased)));
    long unfinished = (long) sweep.getRunning() + sweep.getQueued();
    // A cap counts leases, whether or not they have slots.
    double most = cap == 0 ? unfinished : Math.min(cap * used / leased, (double) unfinished);
    double atOnce = Math.min(used / slotsEach, most);
    boolean hasRoom = sweep.getRunning() < (cap == 0 ? unfinished : Math.min(cap, unfinished));
    return Optional.of(
        new Capacity(atOnce, most, slotsEach, hasRoom ? newSlotsPerMs / slotsEach : 0));
  }

  /** With slots by row, the jobs that run now may be far wider than the rest. */
  static double slotsEach(SweepOrBuilder sweep, List<Part> parts) {
    double byRow = parts.stream().mapToLong(Part::getUnfinishedSlots).sum();
    long unfinished = (long) sweep.getRunning() + sweep.getQueued();
    return byRow > 0 ? byRow / unfinished : Math.max(1, sweep.getJob().getSlots());
  }

  /** Over the seconds since the sweep began, or went on after a pause. */
  private static OptionalDouble meanSlotsUsed(List<Part> parts) {
    long[] slotMs = new long[RecentUse.SECONDS];
    for (Part part : parts) {
      for (int ago = 0; ago < part.getUsedSlotMsCount(); ago++) {
        slotMs[ago] += part.getUsedSlotMs(ago);
      }
    }
    int unbroken = 0;
    for (int ago = 0; ago < slotMs.length && ago < unbroken + PAUSE_SECONDS; ago++) {
      unbroken = slotMs[ago] > 0 ? ago + 1 : unbroken;
    }
    int whole = unbroken - PARTIAL_SECONDS;
    return LongStream.of(slotMs)
        .limit(whole < LEAST_SECONDS ? 0 : whole)
        .mapToDouble(ms -> (double) ms / RecentUse.SECOND_MS)
        .average();
  }

  /** The mean number of jobs at once over so long, if the fleet goes on growing. */
  double meanOver(long ms) {
    return Math.min(most, atOnce + morePerMs * ms / 2);
  }
}
