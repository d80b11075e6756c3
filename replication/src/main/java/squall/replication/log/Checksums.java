package squall.replication.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Blocks of bytes that end with their CRC-32C. */
public final class Checksums {
  private Checksums() {}

  /** Appends the checksum of all that is in the buffer, and flips it. */
  public static ByteBuffer seal(ByteBuffer block) {
    return block.putInt(of(block.slice(0, block.position()))).flip();
  }

  /** Whether the remaining bytes end with the checksum of those before. */
  public static boolean intact(ByteBuffer block) {
    return intact(block, 0);
  }

  static boolean intact(ByteBuffer block, int salt) {
    int length = block.remaining() - Integer.BYTES;
    int from = block.position();
    return length >= 0 && (of(block.slice(from, length)) ^ salt) == block.getInt(from + length);
  }

  static int of(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
