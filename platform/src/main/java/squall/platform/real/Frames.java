package squall.platform.real;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into messages: a length, a CRC32C and the bytes. A length of -1 is a heartbeat.
 * Each byte is copied once on its way out and once on its way in, however large the message.
 */
final class Frames {
  static final int HEADER_BYTES = 8;
  private static final int HEARTBEAT = -1;

  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private byte @Nullable [] body;
  private int filled;

  static void write(Outgoing message, ByteBuf out) {
    out.ensureWritable(HEADER_BYTES + message.size());
    ByteBuffer body = out.nioBuffer(out.writerIndex() + HEADER_BYTES, message.size());
    message.writer().accept(body);
    CRC32C checksum = new CRC32C();
    checksum.update(body.flip());
    out.writeInt(message.size()).writeInt((int) checksum.getValue());
    out.writerIndex(out.writerIndex() + message.size());
  }

  static ByteBuf writeHeartbeat(ByteBuf out) {
    return out.writeInt(HEARTBEAT).writeInt(0);
  }

  /** The next whole message, or null once the input has run out. */
  @Nullable ByteString read(ByteBuf in, int maxBytes) {
    byte[] message = body != null ? body : readHeader(in, maxBytes);
    if (message == null) {
      return null;
    }
    int count = Math.min(in.readableBytes(), message.length - filled);
    in.readBytes(message, filled, count);
    filled += count;
    if (filled < message.length) {
      body = message;
      return null;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(message);
    if ((int) checksum.getValue() != header.getInt(Integer.BYTES)) {
      throw new CorruptedFrameException("a message was damaged on its way");
    }
    body = null;
    filled = 0;
    return UnsafeByteOperations.unsafeWrap(message);
  }

  private byte @Nullable [] readHeader(ByteBuf in, int maxBytes) {
    while (in.isReadable()) {
      header.put(in.readByte());
      if (!header.hasRemaining()) {
        int length = header.clear().getInt(0);
        if (length >= 0 && length <= maxBytes) {
          return new byte[length];
        }
        if (length != HEARTBEAT) {
          throw new CorruptedFrameException(
              "it does not speak Squall's peer protocol, or only one side uses TLS");
        }
      }
    }
    return null;
  }
}
