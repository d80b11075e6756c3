package squall.replication.store;

import static com.google.common.base.Preconditions.checkState;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Bytes that are taken a few at a time and freed all together. They lie in blocks that are used
 * again, so the collector has nothing to copy. An address is a positive number.
 */
final class Arena {
  private static final int OFFSET_BITS = 16;
  static final int BLOCK_BYTES = 1 << OFFSET_BITS;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final BlockPool pool;
  private final List<byte[]> blocks = new ArrayList<>();

  /** Of the last block. */
  private int used = BLOCK_BYTES;

  Arena(BlockPool pool) {
    this.pool = pool;
  }

  /** What they hold at first is arbitrary. */
  int allocate(int length) {
    if (length >= BLOCK_BYTES - used) {
      blocks.add(length <= BLOCK_BYTES ? pool.take() : new byte[length]);
      checkState(blocks.size() < 1 << (Integer.SIZE - 1 - OFFSET_BITS), "an arena is full");
      used = 0;
    }
    int address = blocks.size() << OFFSET_BITS | used;
    used += length;
    return address;
  }

  /** Nothing can be read afterwards. */
  void free() {
    blocks.stream().filter(block -> block.length == BLOCK_BYTES).forEach(pool::giveBack);
    blocks.clear();
    used = BLOCK_BYTES;
  }

  int getInt(int address) {
    return (int) INTS.get(block(address), offset(address));
  }

  void setInt(int address, int value) {
    INTS.set(block(address), offset(address), value);
  }

  void write(int address, byte[] bytes) {
    System.arraycopy(bytes, 0, block(address), offset(address), bytes.length);
  }

  byte[] read(int address, int length) {
    return Arrays.copyOfRange(block(address), offset(address), offset(address) + length);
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
