package squall.server.jobs.forecast;

import java.util.function.LongPredicate;

/** The rest of a sweep, under one guess at its run times. */
interface Projection {
  double workLeftMs();

  /** With this many jobs running at once. */
  long finishInMs(double atOnce);

  /** The fewest jobs at once, within a range, that end it in time; else one more than the most. */
  default long neededFor(long inMs, long fewest, long most) {
    return least(fewest, most, atOnce -> endsWithin(inMs, (double) atOnce));
  }

  default boolean endsWithin(long inMs, double atOnce) {
    return finishInMs(atOnce) <= inMs;
  }

  /** The least number in a range that passes a test which larger ones pass too; else high + 1. */
  static long least(long low, long high, LongPredicate test) {
    long from = low;
    long to = high + 1;
    while (from < to) {
      long middle = (from + to) >>> 1;
      if (test.test(middle)) {
        to = middle;
      } else {
        from = middle + 1;
      }
    }
    return from;
  }
}
