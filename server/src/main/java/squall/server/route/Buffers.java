package squall.server.route;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The little-endian buffers in which commands wait, used over and over. A buffer belongs to one
 * {@link CommandGroup}, and is only ever copied from, so nothing else can hold one that was freed.
 * The front's loop owns it.
 */
final class Buffers {
  private static final int SMALLEST_SHIFT = 10;
  private static final int IDLE_BYTES = 16 << 20;
  private static final byte POISON = (byte) 0xdb;

  /** By the logarithm of their size. */
  private final List<ArrayDeque<ByteBuffer>> idle =
      Stream.generate(() -> new ArrayDeque<ByteBuffer>(2)).limit(Integer.SIZE).toList();

  private long idleBytes;
  private long heldBytes;

  static final ByteBuffer NONE = ByteBuffer.allocate(0);

  /** The same buffer, or a larger one with its contents, that has room for so many more bytes. */
  ByteBuffer withRoom(ByteBuffer buffer, int bytes) {
    if (buffer.remaining() >= bytes) {
      return buffer;
    }
    int filled = buffer.position();
    int shift = Math.max(SMALLEST_SHIFT, shiftFor(filled + bytes));
    ByteBuffer larger = idle.get(shift).pollLast();
    if (larger == null) {
      larger = ByteBuffer.allocate(1 << shift).order(ByteOrder.LITTLE_ENDIAN);
    } else {
      idleBytes -= larger.capacity();
    }
    heldBytes += larger.capacity();
    larger.put(0, buffer, 0, filled).position(filled);
    free(buffer);
    return larger;
  }

  /** Spoils what it held, so that any later use fails a check instead of repeating a command. */
  @SuppressWarnings("ByteBufferBackingArray")
  void free(ByteBuffer buffer) {
    int size = buffer.capacity();
    heldBytes -= size;
    if (size > 0 && idleBytes + size <= IDLE_BYTES) {
      Arrays.fill(buffer.array(), 0, buffer.position(), POISON);
      idle.get(shiftFor(size)).addLast(buffer.clear());
      idleBytes += size;
    }
  }

  /** Of those that are in use. */
  long heldBytes() {
    return heldBytes;
  }

  private static int shiftFor(int bytes) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(bytes - 1);
  }
}
