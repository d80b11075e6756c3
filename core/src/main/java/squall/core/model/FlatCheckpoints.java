package squall.core.model;

import java.nio.ByteBuffer;

/**
 * The heads of checkpoints: a lease, a sequence in 8 bytes, the size of the data in 4 and its
 * CRC-32C in 4. The size's top bit says that the data is only a reference to an object. The next
 * says that either is wrapped in a serialized Checkpoint, with the failed cases that it carries.
 */
public final class FlatCheckpoints extends FlatLeases {
  public static final int HEAD_BYTES = 32;

  private static final int SEQUENCE = 16;
  private static final int SIZE = 24;
  private static final int CRC = 28;
  private static final int BY_REFERENCE = Integer.MIN_VALUE;
  private static final int WRAPPED = 1 << 30;

  FlatCheckpoints(ByteBuffer records) {
    super(records, HEAD_BYTES);
  }

  /** Appends what follows the lease in a head. */
  public static void putRest(
      ByteBuffer to, long sequence, int size, int crc32c, boolean byReference, boolean wrapped) {
    int flags = (byReference ? BY_REFERENCE : 0) | (wrapped ? WRAPPED : 0);
    to.putLong(sequence).putInt(size | flags).putInt(crc32c);
  }

  public long sequence(int place) {
    return records.getLong(place * HEAD_BYTES + SEQUENCE);
  }

  public int size(int place) {
    return records.getInt(place * HEAD_BYTES + SIZE) & ~(BY_REFERENCE | WRAPPED);
  }

  public boolean byReference(int place) {
    return (records.getInt(place * HEAD_BYTES + SIZE) & BY_REFERENCE) != 0;
  }

  public boolean wrapped(int place) {
    return (records.getInt(place * HEAD_BYTES + SIZE) & WRAPPED) != 0;
  }

  public int crc32c(int place) {
    return records.getInt(place * HEAD_BYTES + CRC);
  }
}
