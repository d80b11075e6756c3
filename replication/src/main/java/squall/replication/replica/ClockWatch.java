package squall.replication.replica;

import java.util.function.LongSupplier;
import squall.platform.Loop;

/**
 * Notices that the wall clock has been set forward, as it is on a machine that was resumed from a
 * snapshot of its memory. Nothing else there shows that it may be living a stretch of time again.
 */
final class ClockWatch {
  private static final long JUMP_MS = 2_000;

  private final LongSupplier steadyMs;
  private final LongSupplier wallMs;

  /** The most that the wall clock can have been ahead of the steady one, at the last look. */
  private long aheadMs;

  ClockWatch(Loop loop) {
    this(loop::nowMs, loop::wallMs, 0);
    var _ = hasJumped();
  }

  /** It goes on from an earlier watch's {@link #aheadMs}, or with 0 from none. */
  ClockWatch(LongSupplier steadyMs, LongSupplier wallMs, long aheadMs) {
    this.steadyMs = steadyMs;
    this.wallMs = wallMs;
    this.aheadMs = aheadMs;
  }

  long aheadMs() {
    return aheadMs;
  }

  /** Since the last look. A pause between two readings is no jump. */
  boolean hasJumped() {
    long beforeMs = steadyMs.getAsLong();
    long nowMs = wallMs.getAsLong();
    boolean jumped = aheadMs != 0 && nowMs - steadyMs.getAsLong() > aheadMs + JUMP_MS;
    aheadMs = nowMs - beforeMs;
    return jumped;
  }
}
