package squall.server.jobs.forecast;

/**
 * A guess at how long jobs last beyond the oldest one seen: a generalised Pareto distribution, in
 * which the time between endings changes steadily with age. Times are in milliseconds.
 *
 * @param gapMs the time that jobs spend for each ending, at {@code fromMs}
 * @param slope how that changes with age: -1 for uniform run times, 0 for exponential ones, and
 *     more for a heavy tail
 * @param ceilingMs no job gets older
 */
record LongRuns(double fromMs, double gapMs, double slope, double ceilingMs) {
  /** Run times often look as if they near a ceiling, and then do not. */
  private static final double STEEPEST_FALL = -0.7;

  private static final double HEAVY = 0.4;

  /** No job lasts longer than the oldest. */
  static LongRuns shortest(JobAges seen) {
    return new LongRuns(seen.oldestMs(), seen.oldestMs(), 0, seen.oldestMs());
  }

  /**
   * Follows a measured fall in the time between endings. A rise is not followed: real run times are
   * cut off somewhere, and a heavy tail that goes on would put the last job days away.
   */
  static LongRuns likeliest(JobAges seen) {
    double oldestMs = seen.oldestMs();
    double slope = Math.clamp(slope(seen), STEEPEST_FALL, 0);
    double lateGapMs = lateGapMs(seen);
    double gapMs = Math.max(lateGapMs / 2, lateGapMs + slope * oldestMs / 4);
    return new LongRuns(oldestMs, gapMs, slope, oldestMs + Math.max(oldestMs, 8 * gapMs));
  }

  /** A heavy tail, as far as several times the oldest job. */
  static LongRuns longest(JobAges seen) {
    double oldestMs = seen.oldestMs();
    double gapMs = lateGapMs(seen) + HEAVY * oldestMs / 4;
    return new LongRuns(oldestMs, gapMs, HEAVY, oldestMs + Math.max(3 * oldestMs, 12 * gapMs));
  }

  /** The same, where no job can get past an age. */
  LongRuns cutAt(double ageMs) {
    return new LongRuns(fromMs, gapMs, slope, Math.min(ceilingMs, ageMs));
  }

  /** The chance that a job as old as the oldest lasts beyond an age. */
  double outlasts(double ageMs) {
    if (ageMs >= ceilingMs) {
      return 0;
    }
    double gaps = (ageMs - fromMs) / gapMs;
    return slope == 0 ? Math.exp(-gaps) : Math.exp(-Math.log1p(Math.max(-1, slope * gaps)) / slope);
  }

  /** Over the later half of the oldest job's age. With no ending there, that job is half way. */
  private static double lateGapMs(JobAges seen) {
    JobAges.Window late = seen.between(seen.oldestMs() / 2, 2 * seen.oldestMs());
    return late.ended() == 0 ? seen.oldestMs() : late.gapMs();
  }

  /** From the last two quarters of that age, raised by two standard errors: hope needs evidence. */
  private static double slope(JobAges seen) {
    double quarterMs = seen.oldestMs() / 4;
    JobAges.Window third = seen.between(2 * quarterMs, 3 * quarterMs);
    JobAges.Window fourth = seen.between(3 * quarterMs, seen.oldestMs());
    if (third.ended() == 0 || fourth.ended() == 0) {
      return 0;
    }
    double noise =
        lateGapMs(seen) * Math.sqrt(1.0 / third.ended() + 1.0 / fourth.ended()) / quarterMs;
    return (fourth.gapMs() - third.gapMs()) / quarterMs + 2 * noise;
  }
}
