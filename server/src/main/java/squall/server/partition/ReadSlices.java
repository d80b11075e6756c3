package squall.server.partition;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.core.Partition;
import squall.platform.Loop;

/**
 * Runs the long reads of one loop's replicas in short slices, with the loop's other work between
 * them. While entries are being applied, reads get at most half of the loop's time.
 */
final class ReadSlices {
  /** The clock counts whole milliseconds, so a slice lasts from one to two. */
  private static final int SLICE_MS = 2;

  /** For a simulated clock, which stands still within a task. */
  private static final int STEPS_IN_SLICE = 256;

  private static final int BUSY_MS = 20;

  /** A read is then answered with what it has, if its caller can go on from there. */
  private static final int LONGEST_READ_MS = 500;

  private final Loop loop;

  /** Most reads need only part of a slice, so those that have had none go first. */
  private final ArrayDeque<PendingRead> fresh = new ArrayDeque<>();

  private final ArrayDeque<PendingRead> begun = new ArrayDeque<>();
  private boolean running;
  private boolean begunFirst;
  private long busyUntilMs;

  ReadSlices(Loop loop) {
    this.loop = loop;
  }

  void add(PendingRead read) {
    fresh.add(read);
    if (!running) {
      running = true;
      loop.execute(this::slice);
    }
  }

  /** An entry has been applied. */
  void noteEntry() {
    busyUntilMs = loop.nowMs() + BUSY_MS;
  }

  /** Answers now the reads of a replica that may be about to close. */
  void finishAll(Partition replica) {
    for (ArrayDeque<PendingRead> reads : List.of(fresh, begun)) {
      List<PendingRead> own = reads.stream().filter(read -> read.isOf(replica)).toList();
      reads.removeIf(read -> read.isOf(replica));
      own.forEach(PendingRead::finish);
    }
  }

  private void slice() {
    long startMs = loop.nowMs();
    long nowMs = startMs;
    begunFirst = !begunFirst;
    PendingRead read = null;
    for (int steps = 0; steps < STEPS_IN_SLICE && nowMs - startMs < SLICE_MS; steps++) {
      read = read != null ? read : next();
      if (read == null) {
        break;
      }
      read = read.step(nowMs - read.arrivedMs > LONGEST_READ_MS) ? read : null;
      nowMs = loop.nowMs();
    }
    if (read != null) {
      begun.add(read);
    }
    if (nowMs < busyUntilMs && nowMs > startMs) {
      loop.schedule(Math.min(nowMs - startMs, 2 * SLICE_MS), this::slice);
    } else if (fresh.isEmpty() && begun.isEmpty()) {
      running = false;
    } else {
      loop.execute(this::slice);
    }
  }

  private @Nullable PendingRead next() {
    return fresh.isEmpty() || (begunFirst && !begun.isEmpty()) ? begun.poll() : fresh.poll();
  }
}
