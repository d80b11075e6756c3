package squall.rig.scenario;

/** Applies a run's scale and speed to the figures in a file. */
record Pace(double scale, double speed) {
  int count(long count) {
    long scaled = count == 0 ? 0 : Math.max(1, Math.round(count * scale));
    if (scaled > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "Scale " + scale + " makes the count " + count + " too large. Use a smaller scale.");
    }
    return (int) scaled;
  }

  double perMs(double perSecond) {
    return perSecond * scale * speed / 1000;
  }

  /** A time that a faster run shortens. */
  long ms(double seconds) {
    return Math.round(seconds * 1000 / speed);
  }

  /** A time that is the same at any speed. */
  static long fixedMs(double seconds) {
    return Math.round(seconds * 1000);
  }
}
