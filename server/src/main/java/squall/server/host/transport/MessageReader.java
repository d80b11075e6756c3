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
      if (header.hasRemaining()) {
        readHeader(bytes);
      } else {
        readPayload(bytes);
      }
      if (!header.hasRemaining() && remaining == 0) {
        byte[] whole = payload;
        payload = null;
        if (whole != null) {
          onMessage(header, whole);
        }
        header.clear();
      }
    }
  }

  /** How much is still to come of a message that was accepted. */
  public final long awaitedBytes() {
    return payload == null ? 0 : remaining;
  }

  /** Frees a message that has been refused while it was arriving. */
  public final void skipRest() {
    payload = null;
  }

  private void readHeader(ByteBuf bytes) {
    int count = Math.min(header.remaining(), bytes.readableBytes());
    bytes.readBytes(header.array(), header.position(), count);
    header.position(header.position() + count);
    if (!header.hasRemaining()) {
      remaining = Integer.toUnsignedLong(header.getInt(lengthOffset));
      payload = accepts(header, remaining) ? new byte[(int) remaining] : null;
    }
  }

  private void readPayload(ByteBuf bytes) {
    int count = (int) Math.min(remaining, bytes.readableBytes());
    if (payload == null) {
      bytes.skipBytes(count);
    } else {
      bytes.readBytes(payload, payload.length - (int) remaining, count);
    }
    remaining -= count;
  }
}
