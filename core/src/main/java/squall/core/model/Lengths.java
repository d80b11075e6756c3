package squall.core.model;

import squall.api.SweepOptionsOrBuilder;

/**
 * Classes of expected run time. Jobs of a higher class start first. Each class is 9% longer than
 * the one below, so the same bounds suit every sweep, and a row's class needs no other row.
 */
public final class Lengths {
  /** A row with no estimate. It is above the class of the longest duration, which is 333. */
  public static final int UNKNOWN = 400;

  /** A job that has started before, whatever its estimate. */
  public static final int REQUEUED = UNKNOWN + 1;

  private static final double CLASSES_PER_LOG = 8 / Math.log(2);

  private Lengths() {}

  /** Whether a sweep with these options has estimates. */
  public static boolean areGiven(SweepOptionsOrBuilder options) {
    return options.getRowEstimates() || !options.getEstimateColumn().isEmpty();
  }

  /** The class of an estimate, from 1. */
  public static int of(long ms) {
    return 1 + (int) Math.round(Math.log((double) Math.max(1, ms)) * CLASSES_PER_LOG);
  }

  /** The middle of a class. */
  public static double middleMs(int length) {
    return Math.exp((length - 1) / CLASSES_PER_LOG);
  }
}
