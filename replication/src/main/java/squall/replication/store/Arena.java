package squall.replication.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Bytes that are taken a few at a time and freed all together. They lie in blocks that are used
 * again, so the collector has nothing to copy. An address is a positive number, and what new bytes
 * hold is arbitrary.
 */
final class Arena {
  private static final int OFFSET_BITS = 16;
  static final int BLOCK_BYTES = 1 << OFFSET_BITS;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final BlockPool pool;
  private final List<byte[]> blocks = new ArrayList<>();

  /** The first address that is not taken. */
  private int next = BLOCK_BYTES;

  Arena(BlockPool pool) {
    this.pool = pool;
  }

  /** Takes bytes for {@link #write} and {@link #read} alone, as they may span blocks. */
  int allocate(int length) {
    int address = next;
    next = Math.addExact(next, length);
    while ((long) (blocks.size() + 1) * BLOCK_BYTES < next) {
      blocks.add(pool.take());
    }
    return address;
  }

  /** Takes bytes that lie in one block, which may be larger than the usual for their sake. */
  int allocateTogether(int length) {
    if (offset(next) + length > BLOCK_BYTES) {
      next = Math.multiplyExact(blocks.size() + 1, BLOCK_BYTES);
    }
    if (length <= BLOCK_BYTES) {
      return allocate(length);
    }
    blocks.add(new byte[length]);
    return allocate(BLOCK_BYTES);
  }

  /** Nothing can be read afterwards. */
  void free() {
    blocks.stream().filter(block -> block.length == BLOCK_BYTES).forEach(pool::giveBack);
    blocks.clear();
    next = BLOCK_BYTES;
  }

  int getInt(int address) {
    return (int) INTS.get(block(address), offset(address));
  }

  void setInt(int address, int value) {
    INTS.set(block(address), offset(address), value);
  }

  void write(int address, byte[] bytes) {
    for (int done = 0; done < bytes.length; ) {
      int at = address + done;
      int count = Math.min(bytes.length - done, block(at).length - offset(at));
      System.arraycopy(bytes, done, block(at), offset(at), count);
      done += count;
    }
  }

  byte[] read(int address, int length) {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      int at = address + done;
      int count = Math.min(length - done, block(at).length - offset(at));
      System.arraycopy(block(at), offset(at), bytes, done, count);
      done += count;
    }
    return bytes;
  }

  /** Eight bytes from a place among some that lie together, with zeros past their end. */
  long bigEndian(int address, int length, int from) {
    byte[] block = block(address);
    long word = 0;
    for (int i = from; i < from + Long.BYTES; i++) {
      word = word << Byte.SIZE | (i < length ? Byte.toUnsignedInt(block[offset(address) + i]) : 0);
    }
    return word;
  }

  /** As unsigned bytes. */
  int compare(int address, int length, byte[] other) {
    int from = offset(address);
    return Arrays.compareUnsigned(block(address), from, from + length, other, 0, other.length);
  }

  int compare(int address, int length, int other, int otherLength) {
    int from = offset(address);
    int otherFrom = offset(other);
    return Arrays.compareUnsigned(
        block(address), from, from + length, block(other), otherFrom, otherFrom + otherLength);
  }

  private byte[] block(int address) {
    return blocks.get((address >>> OFFSET_BITS) - 1);
  }

  private static int offset(int address) {
    return address & (BLOCK_BYTES - 1);
  }
}
