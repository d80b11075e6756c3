package squall.replication.replica;

import java.util.ArrayDeque;
import java.util.Queue;
import squall.platform.Loop;

/**
 * Lets the replicas of one loop take turns to apply. However far behind they all are, an append or
 * an acknowledgement waits for only one slice, so a server that is short of CPU still commits.
 */
public final class ApplyTurns {
  private static final long SLICE_BYTES = 64 << 10;

  private final Loop loop;
  private final Queue<Applier> line = new ArrayDeque<>();
  private boolean due;

  public ApplyTurns(Loop loop) {
    this.loop = loop;
  }

  void add(Applier applier) {
    line.add(applier);
    wake();
  }

  private void wake() {
    if (!due && !line.isEmpty()) {
      due = true;
      loop.execute(this::applySlice);
    }
  }

  private void applySlice() {
    for (long left = SLICE_BYTES; left > 0 && !line.isEmpty(); ) {
      left -= line.remove().applyUpTo(left);
    }
    due = false;
    wake();
  }
}
