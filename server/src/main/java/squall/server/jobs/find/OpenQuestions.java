package squall.server.jobs.find;

import squall.platform.Loop;
import squall.server.call.Refusal;

/**
 * Counts what one loop has asked of one partition and not heard back. Such calls give up their
 * places at the port, so without a bound a slow partition's would take the memory of all, and keep
 * it slow.
 */
final class OpenQuestions {
  /** An election takes less, and has none refused. */
  private static final int BEHIND_MS = 1_500;

  private static final int MOST_WHILE_BEHIND = 128;

  private static final int HINT_MS = 1_000;

  private final Loop loop;
  private final int partition;
  private int count;

  /** When the latest that has been answered was asked, or the first after a time with none. */
  private long reachedMs;

  OpenQuestions(Loop loop, int partition) {
    this.loop = loop;
    this.partition = partition;
  }

  boolean areTooMany() {
    return count >= MOST_WHILE_BEHIND && loop.nowMs() - reachedMs > BEHIND_MS;
  }

  Refusal refusal() {
    String cause = "Partition %d is too far behind for more reads.".formatted(partition);
    return Refusal.overloaded(cause, HINT_MS, loop.random());
  }

  void add() {
    if (count++ == 0) {
      reachedMs = loop.nowMs();
    }
  }

  /** So many of one query have their answer, or have failed. */
  void remove(int questions, long askedMs) {
    count -= questions;
    reachedMs = Math.max(reachedMs, askedMs);
  }
}
