package squall.server.speed;

/**
 * A scale for the ages of jobs, on which a machine that is slower by some factor shifts every age
 * by the same distance. Class 0 is the first millisecond, and four classes make a doubling after
 * that.
 */
final class Ages {
  /** They reach past the 49 days that a report can tell. */
  static final int CLASSES = 131;

  private static final double FIRST_MS = 1;
  private static final double CLASSES_PER_LOG = 4 / Math.log(2);

  private Ages() {}

  /** Its whole part is the class. */
  static double position(double ms) {
    double position = ms < FIRST_MS ? ms / FIRST_MS : 1 + CLASSES_PER_LOG * Math.log(ms / FIRST_MS);
    return Math.min(position, CLASSES - 1);
  }

  static double endMs(int ageClass) {
    return FIRST_MS * factor(ageClass);
  }

  /** The factor by which so many classes stretch an age. */
  static double factor(int classes) {
    return Math.exp(classes / CLASSES_PER_LOG);
  }
}
