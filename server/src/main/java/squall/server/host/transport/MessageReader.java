package squall.server.host.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream of bytes into messages with headers, and lets each be refused before it is kept.
 */
public abstract class MessageReader {
  private final ByteBuffer header;
  private final int lengthOffset;

  /** Set only between reads, since the collector must scan each reader that has had it set. */
  private byte @Nullable [] payload;

  private long remaining;

  /** The header has its payload's length, in 32 bits, at the offset. */
  protected MessageReader(int headerBytes, int lengthOffset) {
    this.header = ByteBuffer.allocate(headerBytes);
    this.lengthOffset = lengthOffset;
  }

  /** Whether there is room for the payload. If not, it is skipped. */
  protected abstract boolean accepts(ByteBuffer header, long length);

  protected abstract void onMessage(ByteBuffer header, byte[] payload);

  public final void read(ByteBuf bytes) {
    while (bytes.isReadable()) {
      byte[] into = header.hasRemaining() ? readHeader(bytes) : payload;
      if (header.hasRemaining()) {
        return;
      }
      readPayload(bytes, into);
      payload = remaining == 0 ? null : into;
      if (remaining == 0) {
        if (into != null) {
          onMessage(header, into);
        }
        header.clear();
      }
    }
  }

  /** Frees a message that has been refused while it was arriving. */
  public final void skipRest() {
    payload = null;
  }

  /** Returns room for the payload, once the header is whole and has been accepted. */
  private byte @Nullable [] readHeader(ByteBuf bytes) {
    int count = Math.min(header.remaining(), bytes.readableBytes());
    bytes.readBytes(header.array(), header.position(), count);
    header.position(header.position() + count);
    if (header.hasRemaining()) {
      return null;
    }
    remaining = Integer.toUnsignedLong(header.getInt(lengthOffset));
    return accepts(header, remaining) ? new byte[(int) remaining] : null;
  }

  private void readPayload(ByteBuf bytes, byte @Nullable [] into) {
    int count = (int) Math.min(remaining, bytes.readableBytes());
    if (into == null) {
      bytes.skipBytes(count);
    } else {
      bytes.readBytes(into, into.length - (int) remaining, count);
    }
    remaining -= count;
  }
}
