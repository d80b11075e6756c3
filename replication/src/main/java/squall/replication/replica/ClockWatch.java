package squall.replication.replica;

import squall.platform.Loop;

/**
 * Notices that the wall clock has been set forward, as it is on a machine that was resumed from a
 * snapshot of its memory. Nothing else there shows that it may be living a stretch of time again.
 */
final class ClockWatch {
  private static final long JUMP_MS = 2_000;

  private final Loop loop;

  /** The most that the wall clock can have been ahead of the monotonic one, at the last look. */
  private long aheadMs = Long.MAX_VALUE - JUMP_MS;

  ClockWatch(Loop loop) {
    this.loop = loop;
    var _ = hasJumped();
  }

  /** Since the last look. A pause between two readings is no jump. */
  boolean hasJumped() {
    long beforeMs = loop.nowMs();
    long wallMs = loop.wallMs();
    boolean jumped = wallMs - loop.nowMs() > aheadMs + JUMP_MS;
    aheadMs = wallMs - beforeMs;
    return jumped;
  }
}
