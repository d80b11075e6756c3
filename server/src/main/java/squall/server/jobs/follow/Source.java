package squall.server.jobs.follow;

import static squall.server.call.Refusal.Kind.INVALID;

import com.google.common.primitives.Ints;
import java.util.TreeMap;
import squall.core.proto.Filter;
import squall.core.proto.Scope;
import squall.server.jobs.input.Cursor;
import squall.server.jobs.input.Digest;

/**
 * What a cursor was given out for, which it names before its places. Those pass over the jobs of
 * other selectors and mean nothing in another cluster, so there they would hide results.
 *
 * @param cluster 0 if it is not known, as in the cursors of earlier releases
 * @param selector likewise
 */
record Source(long cluster, long selector) {
  private static final String BEFORE_PLACES = "_";

  static Source of(long origin, Scope scope) {
    Filter filter = scope.getFilter();
    Digest digest =
        new Digest().add(scope.getBatch()).add(scope.getQueue()).add(filter.getIndexes());
    new TreeMap<>(filter.getWhereMap()).forEach((key, value) -> digest.add(key).add(value));
    filter.getWhereNotList().stream()
        .map(not -> not.getKey() + "!=" + not.getValue())
        .sorted()
        .forEach(digest::add);
    int hash = Ints.fromByteArray(digest.finish().toByteArray());
    return new Source(origin >>> 24, Integer.toUnsignedLong(hash));
  }

  static Source in(String cursor) {
    long[] numbers =
        Cursor.SOURCE.decode(cursor.substring(0, Math.max(0, cursor.indexOf(BEFORE_PLACES))), 2);
    return new Source(numbers[0], numbers[1]);
  }

  static String placesIn(String cursor) {
    return cursor.substring(cursor.indexOf(BEFORE_PLACES) + 1);
  }

  String cursor(String places) {
    return Cursor.SOURCE.encode(cluster, selector) + BEFORE_PLACES + places;
  }

  /** Refuses a cursor that was given out for something else. */
  void checkIs(Source called) {
    if (cluster != 0 && cluster != called.cluster) {
      throw INVALID.because(
          "This cursor is of another cluster, and would hide results here. Start with none, or with"
              + " a new cursor file.");
    }
    if (selector != 0 && selector != called.selector) {
      throw INVALID.because(
          "This cursor is of another job, sweep, queue or filter, and would hide results of this"
              + " one. Follow the same as before, or start with no cursor, or with a new cursor"
              + " file.");
    }
  }
}
