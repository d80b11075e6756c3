package squall.server.jobs.forecast;

import java.util.ArrayList;
import java.util.List;

/**
 * The rest of a sweep, under one guess at its run times. Its waiting jobs start at the steady rate
 * that its slots allow, and it ends when fewer than half a job is expected to be left. That takes
 * in the stragglers, which work divided by slots does not.
 */
final class Course implements Projection {
  private final double workLeftMs;
  private final RunTimes runTimes;
  private final List<Cohort> started = new ArrayList<>();
  private final long waiting;
  private final double meanLeftMs;

  /** Started jobs of one age, and the chance that a job gets that old. */
  private record Cohort(double ageMs, long jobs, double chance) {}

  Course(JobAges seen, LongRuns tail, long waiting) {
    runTimes = new RunTimes(seen, tail);
    this.waiting = waiting;
    meanLeftMs = runTimes.meanLeft();
    seen.byAge.forEach(
        (ageMs, bucket) -> {
          if (bucket.running() > 0 && runTimes.outlasts(ageMs) > 0) {
            started.add(new Cohort(ageMs, bucket.running(), runTimes.outlasts(ageMs)));
          }
        });
    workLeftMs =
        waiting * runTimes.mean()
            + started.stream().mapToDouble(c -> c.jobs * runTimes.beyond(c.ageMs) / c.chance).sum();
  }

  @Override
  public double workLeftMs() {
    return workLeftMs;
  }

  @Override
  public long finishInMs(double atOnce) {
    long latestMs = (long) (workLeftMs / atOnce + runTimes.longest());
    return Projection.least(0, latestMs, inMs -> endsWithin(inMs, atOnce));
  }

  @Override
  public boolean endsWithin(long inMs, double atOnce) {
    double left = 0;
    for (Cohort cohort : started) {
      left += cohort.jobs * runTimes.outlasts(cohort.ageMs + inMs) / cohort.chance;
    }
    double startsPerMs = atOnce / runTimes.mean();
    // The last job starts when the work left is what the slots hold in a steady state.
    double lastStartMs = Math.max(0, workLeftMs / atOnce - meanLeftMs);
    double youngestMs = inMs - lastStartMs;
    double oldestMs = youngestMs + waiting / startsPerMs;
    left += startsPerMs * (runTimes.beyond(youngestMs) - runTimes.beyond(oldestMs));
    return left < 0.5;
  }
}
