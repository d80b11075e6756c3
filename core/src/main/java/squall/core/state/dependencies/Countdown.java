package squall.core.state.dependencies;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;

/**
 * How far a dependant's round of questions to its prerequisites has come.
 *
 * @param left the answers that it lacks
 * @param runs a digest of the newest run that each answer has named
 * @param runsBefore that of the whole round before
 */
record Countdown(int left, long runs, long runsBefore) {
  private static final long NO_ROUND = -1;

  static Countdown of(int prerequisites) {
    return new Countdown(prerequisites, 0, NO_ROUND);
  }

  Countdown after(long newestRun) {
    return new Countdown(left - 1, runs + HashCommon.murmurHash3(newestRun), runsBefore);
  }

  Countdown again(int prerequisites) {
    return new Countdown(prerequisites, 0, runs);
  }

  boolean foundTheSameRuns() {
    return runs == runsBefore;
  }

  /** No answer named a run in formats up to 9, which stored only the count. */
  byte[] encode() {
    return equals(of(left))
        ? Ints.toByteArray(left)
        : Bytes.concat(
            Ints.toByteArray(left), Longs.toByteArray(runs), Longs.toByteArray(runsBefore));
  }

  static Countdown decode(byte[] stored) {
    ByteBuffer in = ByteBuffer.wrap(stored);
    int left = in.getInt();
    return in.hasRemaining() ? new Countdown(left, in.getLong(), in.getLong()) : of(left);
  }
}
