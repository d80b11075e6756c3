package squall.server.jobs.forecast;

import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.doubles.DoublePriorityQueue;
import java.util.Comparator;
import java.util.List;
import squall.api.Durations;
import squall.server.jobs.forecast.EstimatedJobs.Cohort;

/**
 * The rest of a sweep with estimates. It gives the waiting jobs, in their order, each to the slot
 * that is free first. A large sweep is scaled down to a few slots for that.
 */
final class OrderedCourse implements Projection {
  private static final int MAX_SLOTS = 64;

  /** Millions of jobs of a century each must still give a date. */
  private static final double LATEST_MS = (double) Durations.LONGEST.toMillis();

  private final List<Cohort> waiting;
  private final double factor;

  /** Those with the most time left come first. */
  private final List<Cohort> started;

  private final long startedJobs;

  /** Jobs run for their estimates times {@code factor}. */
  OrderedCourse(EstimatedJobs jobs, double factor) {
    this.factor = factor;
    waiting = jobs.waiting;
    started =
        jobs.started.stream()
            .sorted(Comparator.comparingDouble(cohort -> -cohort.leftMs(factor)))
            .toList();
    startedJobs = started.stream().mapToLong(Cohort::jobs).sum();
  }

  @Override
  public double workLeftMs() {
    return started.stream().mapToDouble(cohort -> cohort.jobs() * cohort.leftMs(factor)).sum()
        + waiting.stream()
            .mapToDouble(cohort -> cohort.jobs() * factor * cohort.estimateMs())
            .sum();
  }

  @Override
  public long finishInMs(double atOnce) {
    int slots = Math.clamp((long) atOnce, 1, MAX_SLOTS);
    double[] busyMs = busyMs(slots, atOnce);
    double finishMs =
        Math.max(busyMs[0], started.isEmpty() ? 0 : started.getFirst().leftMs(factor));
    DoublePriorityQueue freeAtMs = new DoubleHeapPriorityQueue(busyMs);
    double owed = 0;
    for (Cohort cohort : waiting) {
      double runMs = factor * cohort.estimateMs();
      finishMs = Math.max(finishMs, freeAtMs.firstDouble() + runMs);
      owed += (double) cohort.jobs() * slots / atOnce;
      while (owed >= 0.5) {
        double inARow = Math.max(1, Math.floor(owed / (2 * slots)));
        double endMs = freeAtMs.dequeueDouble() + inARow * runMs;
        freeAtMs.enqueue(endMs);
        finishMs = Math.max(finishMs, endMs);
        owed -= inARow;
      }
    }
    return (long) Math.min(finishMs, LATEST_MS);
  }

  /** The time left of each slot's share of the started jobs, some of which may have no slot now. */
  private double[] busyMs(int slots, double atOnce) {
    double[] busyMs = new double[slots];
    double share = Math.max(atOnce, (double) startedJobs) / slots;
    double from = 0;
    for (Cohort cohort : started) {
      double to = from + cohort.jobs();
      for (int slot = (int) (from / share); slot < slots && slot * share < to; slot++) {
        double jobs = Math.min(to, (slot + 1) * share) - Math.max(from, slot * share);
        busyMs[slot] += jobs * cohort.leftMs(factor) * slots / atOnce;
      }
      from = to;
    }
    return busyMs;
  }
}
