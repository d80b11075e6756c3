package squall.server.speed;

import java.util.Arrays;
import java.util.function.IntFunction;
import squall.api.SpeedReport;

/**
 * Weighs one machine's jobs against their fellows on all machines. Each factor by which it might be
 * slower gives those jobs' ages and endings some likelihood, and the evidence is the logarithm of
 * the odds for the large factors. See journal/slow-machines.md.
 *
 * @param overall the evidence of all its jobs
 * @param lately the most that some number of its latest jobs give, for a machine that has changed
 * @param factor by how much it is probably slower, if it is slow
 * @param leastFactor the least that fits all its jobs, or 1 if they may never end
 */
record Lateness(double overall, double lately, double factor, double leastFactor) {
  static final int MOST_JOBS = 128;

  /**
   * The factors that are tried, in classes of {@link Ages}: 1, 1.4, 2, and from 2.8 to a
   * standstill.
   */
  private static final int[] SHIFTS = {0, 2, 4, 6, 8, 10, 12, 14, 16, 19, 22, 25, Ages.CLASSES};

  /** How common each of the other factors is among slow machines. */
  private static final double[] SLOW = {0.2, 0.2, 0.2, 0.12, 0.08, 0.06, 0.04, 0.04, 0.03, 0.03};

  /** How common each of the first factors is on a sound fleet, whose machines are of many types. */
  private static final double[] SOUND = {0.895, 0.1, 0.005};

  /**
   * The chance that a job is odd on any machine, as when it hangs. It bounds what one job can say.
   */
  private static final double ODD = 0.03;

  /** A younger job may speak for its machine, but not against it. */
  private static final long TELLING_MS = 2_000;

  private static final int FEWEST_JOBS = 3;
  private static final int LARGEST_TOLD_SHIFT = 16;

  /** A factor fits unless another is so many times as likely. */
  private static final double RULED_OUT = 20;

  static int jobsIn(SpeedReport report) {
    int fields = Math.min(report.getKindsCount(), report.getEndedCount());
    return Math.min(
        Math.min(fields, MOST_JOBS), Math.min(report.getRanMsCount(), report.getToldMsCount()));
  }

  /** A kind with no fellows counts for nothing. */
  static Lateness of(SpeedReport report, IntFunction<Survival> fellows) {
    double[] likelihoods = new double[SHIFTS.length];
    Arrays.fill(likelihoods, 1);
    double odds = 1;
    double bestOdds = 1;
    int weighed = 0;
    for (int i = 0, jobs = jobsIn(report); i < jobs; i++) {
      Survival kind = fellows.apply(report.getKinds(i));
      if (!kind.covers(0)) {
        continue;
      }
      long ranMs = Integer.toUnsignedLong(report.getRanMs(i));
      int age = (int) Ages.position((double) ranMs);
      boolean ended = report.getEnded(i);
      double most = ranMs < TELLING_MS ? chance(kind, age, ended) : 1;
      for (int f = 0; f < SHIFTS.length; f++) {
        likelihoods[f] *= ODD + Math.min(most, chance(kind, age - SHIFTS[f], ended));
      }
      odds = ++weighed < FEWEST_JOBS ? 1 : oddsOfSlow(likelihoods);
      bestOdds = Math.max(bestOdds, odds);
    }
    return new Lateness(
        Math.log(odds), Math.log(bestOdds), probableFactor(likelihoods), leastFactor(likelihoods));
  }

  private static double chance(Survival kind, int age, boolean ended) {
    return ended ? kind.endsNear(age) : kind.reaches(age);
  }

  private static double oddsOfSlow(double[] likelihoods) {
    double sound = 0;
    double slow = 0;
    for (int f = 0; f < SHIFTS.length; f++) {
      if (f < SOUND.length) {
        sound += SOUND[f] * likelihoods[f];
      } else {
        slow += SLOW[f - SOUND.length] * likelihoods[f];
      }
    }
    return slow / sound;
  }

  private static double probableFactor(double[] likelihoods) {
    double weight = 0;
    double shift = 0;
    for (int f = SOUND.length; f < SHIFTS.length; f++) {
      double chance = SLOW[f - SOUND.length] * likelihoods[f];
      weight += chance;
      shift += chance * Math.min(SHIFTS[f], LARGEST_TOLD_SHIFT);
    }
    return Ages.factor((int) Math.round(shift / weight));
  }

  private static double leastFactor(double[] likelihoods) {
    double best = Arrays.stream(likelihoods).max().orElseThrow();
    if (likelihoods[SHIFTS.length - 1] * RULED_OUT >= best) {
      return 1;
    }
    int f = 0;
    while (likelihoods[f] * RULED_OUT < best) {
      f++;
    }
    // The truth may lie anywhere above the last that does not fit.
    return f == 0 ? 1 : Ages.factor(SHIFTS[f - 1] + 1);
  }
}
