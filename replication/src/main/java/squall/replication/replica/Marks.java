package squall.replication.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import squall.platform.Platform;
import squall.replication.store.Storage;

/** A server's boot memory: a random ID of this boot, and then a {@link Mark} for each group. */
public final class Marks {
  private static final int FORMAT = 2;

  private final List<Mark> marks;

  /**
   * Blocks. If the disk last ran under another boot, it may have made promises there that the marks
   * here know nothing of. They are dropped before the disk is told that it runs here.
   */
  public Marks(Platform platform, Storage storage, int groups, RandomGenerator random)
      throws IOException {
    ByteBuffer memory = platform.bootMemory("marks-" + FORMAT, Long.BYTES + groups * Mark.BYTES);
    marks =
        IntStream.range(0, groups)
            .mapToObj(group -> new Mark(memory.slice(Long.BYTES + group * Mark.BYTES, Mark.BYTES)))
            .toList();
    if (memory.getLong(0) == 0) {
      memory.putLong(0, random.nextLong());
    }
    if (storage.identity().getBoot() != memory.getLong(0)) {
      marks.forEach(Mark::drop);
      marks.forEach(Mark::endContinuity);
      storage.noteBoot(memory.getLong(0));
    }
  }

  Mark of(int group) {
    return marks.get(group);
  }
}
