package squall.replication.log;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import squall.platform.Disk;
import squall.platform.UnreadableException;

/**
 * One file of the shared log: a header, then frames. A frame is the records of one sync. What an
 * earlier segment left in the file may follow them. The log's loop writes it; any loop may read
 * what has been written.
 */
public final class Segment {
  public static final String PREFIX = "log-";
  static final int FORMAT = 2;
  static final int MAGIC = 0x53514c47;
  static final int HEADER_BYTES = 36;
  static final int FRAME_MAGIC = 0x46524d45;
  static final int FRAME_HEADER_BYTES = 12;

  /** What an entry costs on the heap, so that a log of tiny entries is trimmed too. */
  private static final int RECORD_WEIGHT = 128;

  final Disk.File file;
  final long salt;
  final int format;

  /** The size that its file had when it was begun. Only the log's loop uses it. */
  long reusedBytes;

  /** So that no record of an earlier segment can fill a hole in a torn frame. */
  final int recordSalt;

  private final long number;
  private volatile long length = HEADER_BYTES;
  private volatile long weight = HEADER_BYTES;
  private volatile long writtenAtMs;

  Segment(int format, long number, long salt, Disk.File file) {
    this.recordSalt = format < 2 ? 0 : Long.hashCode(salt);
    this.format = format;
    this.number = number;
    this.salt = salt;
    this.file = file;
  }

  static String name(long number) {
    return String.format(Locale.ROOT, "%s%012d", PREFIX, number);
  }

  public long number() {
    return number;
  }

  long length() {
    return length;
  }

  /** Its bytes, plus a charge for each record. */
  public long weight() {
    return weight;
  }

  /** When it was last written, or else read back at a start. */
  public long writtenAtMs() {
    return writtenAtMs;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One writer.
  void grow(long bytes, int records, long nowMs) {
    length += bytes;
    weight += bytes + (long) records * RECORD_WEIGHT;
    writtenAtMs = nowMs;
  }

  /** The length of the segment before it exposes one that was cut short. */
  ByteBuffer header(long previousLength) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(FORMAT);
    return Checksums.seal(header.putLong(number).putLong(salt).putLong(previousLength));
  }

  /** Tied to its place and to a secret, so that no command's bytes can pass for a frame. */
  int frameChecksum(long offset, int frameLength) {
    ByteBuffer covered = ByteBuffer.allocate(20).putLong(salt).putLong(offset).putInt(frameLength);
    return Checksums.of(covered.flip());
  }

  @Override
  public String toString() {
    return name(number);
  }

  /** Where one record is. */
  public record Place(Segment segment, long offset, int bodyLength) {
    ByteString readBody() throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate(LogRecord.OVERHEAD_BYTES + bodyLength);
      read(offset, bytes);
      if (!Checksums.intact(bytes.flip(), segment.recordSalt)) {
        throw new DamageException(this + " fails its checksum");
      }
      return UnsafeByteOperations.unsafeWrap(bytes.array(), LogRecord.HEADER_BYTES, bodyLength);
    }

    byte[] readPart(int from, int length, int crc32c) throws IOException {
      byte[] bytes = new byte[length];
      read(offset + LogRecord.HEADER_BYTES + from, ByteBuffer.wrap(bytes));
      if (Checksums.of(ByteBuffer.wrap(bytes)) != crc32c) {
        throw new DamageException(this + " fails its checksum");
      }
      return bytes;
    }

    /** The file may know itself by the name that it was made under. */
    private void read(long position, ByteBuffer into) throws IOException {
      try {
        segment.file.read(position, into);
      } catch (UnreadableException e) {
        throw new UnreadableException(
            this + " cannot be read: " + Throwables.getRootCause(e).getMessage(), e);
      }
    }

    @Override
    public String toString() {
      return "the record at byte " + offset + " of " + segment;
    }
  }
}
