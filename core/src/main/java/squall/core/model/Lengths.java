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

  /** In a sweep with slices, the classes above are raised by this, and sliced jobs come below. */
  public static final int UNSLICED = 1 << 24;

  private static final int CLASSES_IN_SLICE = 4;

  private Lengths() {}

  /** Whether a sweep with these options has estimates. */
  public static boolean areGiven(SweepOptionsOrBuilder options) {
    return options.getRowEstimates() || !options.getEstimateColumn().isEmpty();
  }

  /** The class of an estimate, from 1. */
  public static int of(long ms) {
    return 1 + (int) Math.round(Math.log((double) Math.max(1, ms)) * CLASSES_PER_LOG);
  }

  /** The class of a job whose slice is over. It falls with each quarter of a slice that it ran. */
  public static int afterSlice(long heldMs, long sliceMs) {
    double quarters = (double) heldMs * CLASSES_IN_SLICE / sliceMs;
    return UNSLICED - 1 - (int) Math.clamp(quarters, 0, UNSLICED - 2);
  }

  /**
   * Whether a waiting job of this class has run less than one that is running. The margin keeps
   * equal jobs from changing places for nothing.
   */
  public static boolean hasRunLess(int length, long heldMs, long sliceMs) {
    return length > afterSlice(heldMs, sliceMs) + 1;
  }

  /** The middle of a class. */
  public static double middleMs(int length) {
    return Math.exp((length - 1) / CLASSES_PER_LOG);
  }
}
