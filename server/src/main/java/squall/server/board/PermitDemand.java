package squall.server.board;

import com.google.common.math.LongMath;

/**
 * What one lane may ask of a queue's or a pool's permits, going by what it has made of them. No
 * server knows all machines, so only that shows whether its jobs fit any. A lane that leaves
 * permits unused may hold just one, and more each time that it runs out. One that starts no job at
 * all also <i>rests</i>: it comes after all others for a while, and then has another try.
 */
final class PermitDemand {
  /** Permits that no job has taken for this long are unused. */
  static final int UNUSED_MS = 500;

  private static final int FIRST_REST_MS = 1_000;
  private static final int GROWTH = 4;

  private long limit = Long.MAX_VALUE;

  /** Permits count against it only from this time, which while it rests is still to come. */
  private long sinceMs;

  private long servedMs = Long.MIN_VALUE;

  /** For how long it has been offered permits since it last started a job or rested. */
  private long offeredMs;

  private long restMs;

  PermitDemand(long nowMs) {
    sinceMs = nowMs;
  }

  long limit() {
    return limit;
  }

  long sinceMs() {
    return sinceMs;
  }

  long servedMs() {
    return servedMs;
  }

  boolean isResting(long nowMs) {
    return sinceMs > nowMs;
  }

  /** It has started a job, and its partition has had spare permits ever since the time given. */
  void served(long nowMs, long spareSinceMs) {
    if (spareSinceMs > Math.min(sinceMs, nowMs)) {
      limit = LongMath.saturatedMultiply(limit, GROWTH);
      sinceMs = nowMs;
    }
    sinceMs = Math.min(sinceMs, nowMs);
    servedMs = nowMs;
    offeredMs = 0;
    restMs = 0;
  }

  void leftUnused(long nowMs) {
    limit = 1;
    sinceMs = nowMs;
  }

  /** Its partition has too few permits for one of its jobs, so those do not count against it. */
  void gathers(long nowMs) {
    sinceMs = Math.max(sinceMs, nowMs);
  }

  /** The permits have gone to lanes that it has to wait for. */
  void waited() {
    offeredMs = 0;
  }

  /** Its rests grow until there is time between two tries for every partition to have one. */
  void offered(long forMs, long nowMs, int partitions) {
    offeredMs += forMs;
    if (offeredMs > UNUSED_MS) {
      restMs = Math.clamp(2 * restMs, FIRST_REST_MS, 4L * UNUSED_MS * partitions);
      sinceMs = nowMs + restMs;
      offeredMs = 0;
      limit = 1;
    }
  }
}
