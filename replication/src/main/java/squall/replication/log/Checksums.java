package squall.replication.log;

import static java.io.OutputStream.nullOutputStream;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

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

  /** Protobuf hands its own arrays to this stream. A read-only buffer the JDK would copy first. */
  static long of(ByteString bytes) {
    CRC32C crc = new CRC32C();
    try {
      var out = CodedOutputStream.newInstance(new CheckedOutputStream(nullOutputStream(), crc), 0);
      out.writeRawBytes(bytes);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return crc.getValue();
  }

  static int of(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
