package squall.core.state.batch;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What is each job's own, for the jobs that were submitted or read last: a single job's record, or
 * a plain job's command. Every grant and every read of a job wants that. The results that were
 * asked for by ID are here too. They lie end to end in blocks, which leaves the collector nothing
 * to copy. The oldest block is written over when there is no room for another.
 *
 * <p>A value never changes, and nobody asks for that of a deleted job, so none is ever out of date.
 */
public final class CommandCache {
  // Before each value's bytes.
  private static final int BATCH = 0;
  private static final int INDEX = BATCH + Long.BYTES;
  private static final int LENGTH = INDEX + Integer.BYTES;
  private static final int HEAD_BYTES = LENGTH + Integer.BYTES;

  /** A larger one would push out too many. */
  private static final int LARGEST_BYTES = 4 << 10;

  private static final int BLOCK_BYTES = 32 << 10;
  private static final long NOWHERE = -1;

  /** It shrinks in steps, so that no call waits for much of that. */
  private static final int BLOCKS_FREED_AT_ONCE = 16;

  /** Oldest first. Each one's position is the end of its values. */
  private final List<ByteBuffer> blocks = new ArrayList<>();

  /** An address counts the bytes of all blocks before it, dropped ones too. */
  private Long2LongMap addresses = new Long2LongOpenHashMap();

  private long firstAddress;
  private IntSupplier room = () -> 0;
  private int mostBlocks;

  /** Starts afresh, with this many bytes to use. It asks again whenever it has filled a block. */
  public void useRoom(IntSupplier bytes) {
    room = bytes;
    mostBlocks = Math.ceilDiv(room.getAsInt(), BLOCK_BYTES);
    blocks.clear();
    addresses = new Long2LongOpenHashMap();
  }

  /** The job's value. If it is not here it is loaded, and kept unless it is empty. */
  byte[] get(long batch, int index, Supplier<byte[]> load) {
    long address = addresses.getOrDefault(hash(batch, index), NOWHERE);
    if (address != NOWHERE) {
      int number = (int) ((address - firstAddress) / BLOCK_BYTES);
      ByteBuffer block = blocks.get(number);
      int at = (int) (address % BLOCK_BYTES);
      if (block.getLong(at + BATCH) == batch && block.getInt(at + INDEX) == index) {
        byte[] value = new byte[block.getInt(at + LENGTH)];
        block.get(at + HEAD_BYTES, value);
        if (goesSoon(number)) {
          keep(batch, index, value);
        }
        return value;
      }
    }
    byte[] loaded = load.get();
    if (loaded.length > 0) {
      keep(batch, index, loaded);
    }
    return loaded;
  }

  /** The same for the record of an ended job outside a sweep. */
  public byte[] getResult(long batch, int index, Supplier<byte[]> load) {
    return get(batch, ~index, load);
  }

  void keep(long batch, int index, byte[] value) {
    if (mostBlocks == 0 || value.length > LARGEST_BYTES) {
      return;
    }
    if (blocks.isEmpty() || blocks.getLast().remaining() < HEAD_BYTES + value.length) {
      addBlock();
    }
    ByteBuffer block = blocks.getLast();
    long address = firstAddress + (blocks.size() - 1L) * BLOCK_BYTES + block.position();
    addresses.put(hash(batch, index), address);
    block.putLong(batch).putInt(index).putInt(value.length).put(value);
  }

  private boolean goesSoon(int block) {
    return mostBlocks - blocks.size() + block < mostBlocks / 4;
  }

  private void addBlock() {
    mostBlocks = Math.max(1, Math.ceilDiv(room.getAsInt(), BLOCK_BYTES));
    for (int i = 0; i < BLOCKS_FREED_AT_ONCE && blocks.size() > mostBlocks; i++) {
      var _ = dropOldest();
    }
    blocks.add(blocks.size() < mostBlocks ? ByteBuffer.allocate(BLOCK_BYTES) : dropOldest());
  }

  private ByteBuffer dropOldest() {
    ByteBuffer block = blocks.removeFirst();
    for (int at = 0; at < block.position(); at += HEAD_BYTES + block.getInt(at + LENGTH)) {
      addresses.remove(
          hash(block.getLong(at + BATCH), block.getInt(at + INDEX)), firstAddress + at);
    }
    firstAddress += BLOCK_BYTES;
    return block.clear();
  }

  private static long hash(long batch, int index) {
    return HashCommon.murmurHash3(batch) + index;
  }
}
