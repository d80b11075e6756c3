package squall.core.state.batch;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * What is each job's own, for the jobs that were submitted or read last: a single job's record, or
 * a plain job's command. Every grant and every read of a job wants that. They lie end to end in one
 * array, which leaves the collector nothing to copy. That grows up to its limit, and is then
 * written over from its start.
 *
 * <p>A value never changes, and nobody asks for that of a deleted job, so none is ever out of date.
 */
public final class CommandCache {
  // Before each value's bytes.
  private static final int BATCH = 0;
  private static final int INDEX = BATCH + Long.BYTES;
  private static final int LENGTH = INDEX + Integer.BYTES;
  private static final int HEAD_BYTES = LENGTH + Integer.BYTES;

  /** A larger one would push out too many. */
  private static final int LARGEST_BYTES = 4 << 10;

  private static final int FIRST_BYTES = 2 * LARGEST_BYTES;
  private static final int NOWHERE = -1;

  private final int mostBytes;
  private final Long2IntMap places = new Long2IntOpenHashMap();
  private ByteBuffer ring = ByteBuffer.allocate(0);

  /** Where the next value goes. */
  private int next;

  // What is left of the last round of values lies between these.
  private int oldest;
  private int end;

  public CommandCache(int mostBytes) {
    this.mostBytes = Math.max(FIRST_BYTES, mostBytes);
    places.defaultReturnValue(NOWHERE);
  }

  /** The job's value. If it is not here it is loaded, and kept. */
  byte[] get(long batch, int index, Supplier<byte[]> load) {
    int place = places.get(hash(batch, index));
    if (place != NOWHERE
        && ring.getLong(place + BATCH) == batch
        && ring.getInt(place + INDEX) == index) {
      byte[] value = new byte[ring.getInt(place + LENGTH)];
      ring.get(place + HEAD_BYTES, value);
      return value;
    }
    byte[] loaded = load.get();
    keep(batch, index, loaded);
    return loaded;
  }

  void keep(long batch, int index, byte[] value) {
    if (value.length > LARGEST_BYTES) {
      return;
    }
    makeRoom(HEAD_BYTES + value.length);
    ring.putLong(next + BATCH, batch)
        .putInt(next + INDEX, index)
        .putInt(next + LENGTH, value.length)
        .put(next + HEAD_BYTES, value);
    places.put(hash(batch, index), next);
    next += HEAD_BYTES + value.length;
  }

  private void makeRoom(int bytes) {
    if (next + bytes > ring.capacity() && ring.capacity() < mostBytes) {
      int larger = Math.clamp(2L * ring.capacity(), FIRST_BYTES, mostBytes);
      ring = ByteBuffer.allocate(larger).put(0, ring, 0, next);
    }
    if (next + bytes > ring.capacity()) {
      dropBefore(end);
      end = next;
      oldest = 0;
      next = 0;
    }
    dropBefore(Math.min(end, next + bytes));
  }

  private void dropBefore(int place) {
    for (; oldest < place; oldest += HEAD_BYTES + ring.getInt(oldest + LENGTH)) {
      places.remove(hash(ring.getLong(oldest + BATCH), ring.getInt(oldest + INDEX)), oldest);
    }
  }

  private static long hash(long batch, int index) {
    return HashCommon.murmurHash3(batch) + index;
  }
}
