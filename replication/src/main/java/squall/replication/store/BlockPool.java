package squall.replication.store;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** The spare blocks of a server's {@link Arena}s. Any loop may use it. */
public final class BlockPool {
  private static final int MOST_SPARE = (64 << 20) / Arena.BLOCK_BYTES;

  /** Read as a length or an address, four of these are negative, so a stale reader fails. */
  private static final byte POISON = (byte) 0xa5;

  private final Deque<byte[]> spare = new ArrayDeque<>();

  synchronized byte[] take() {
    return spare.isEmpty() ? new byte[Arena.BLOCK_BYTES] : spare.pop();
  }

  void giveBack(byte[] block) {
    Arrays.fill(block, POISON);
    keep(block);
  }

  private synchronized void keep(byte[] block) {
    if (spare.size() < MOST_SPARE) {
      spare.push(block);
    }
  }
}
