package squall.core.model;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Records of one size that each begin with a lease, read where they lie. A lease is its batch in 8
 * bytes, its index in 4 and its epoch in 4, all little-endian. A renewal is nothing more.
 */
public sealed class FlatLeases permits FlatCheckpoints {
  public static final int BYTES = 16;

  private static final int INDEX = 8;
  private static final int EPOCH = 12;

  final ByteBuffer records;
  private final int recordBytes;

  /** The records fill the buffer from 0 to its limit. */
  public FlatLeases(ByteBuffer records) {
    this(records, BYTES);
  }

  FlatLeases(ByteBuffer records, int recordBytes) {
    this.records = records.order(ByteOrder.LITTLE_ENDIAN);
    this.recordBytes = recordBytes;
  }

  /** Appends a lease to a little-endian buffer. */
  public static void put(ByteBuffer to, long batch, int index, int epoch) {
    to.putLong(batch).putInt(index).putInt(epoch);
  }

  public final int count() {
    return records.limit() / recordBytes;
  }

  public final long batch(int place) {
    return records.getLong(place * recordBytes);
  }

  public final int index(int place) {
    return records.getInt(place * recordBytes + INDEX);
  }

  public final int epoch(int place) {
    return records.getInt(place * recordBytes + EPOCH);
  }

  public final JobId job(int place) {
    return new JobId(batch(place), index(place));
  }
}
