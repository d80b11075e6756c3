package squall.replication.peers;

import static squall.replication.Tuning.PULSE_MS;

import java.util.concurrent.Executor;
import squall.platform.Loop;

/**
 * How long this server has lately kept work waiting. Each tick is a sample: how late its timer was,
 * how long an empty task took to a replica loop and back, and any stall of the log. So it shows a
 * pause, a lack of cores and a stalled disk alike, and distance does not touch it. The control loop
 * owns it.
 */
final class Lateness {
  /** The mean is of about two seconds. */
  private static final int SAMPLES_AVERAGED = 20;

  /** A longer pause says no more about the next one. */
  private static final long LONGEST_MS = 1_000;

  /** A leader need not wait for its own disk, so one that is merely slow does no harm. */
  private static final long HARMLESS_WRITE_MS = 100;

  private final Loop loop;
  private long tickDueMs = Long.MAX_VALUE;
  private double meanMs;
  private double meanWriteMs;
  private boolean inRound;
  private long roundBeganMs;
  private long roundMs;

  Lateness(Loop loop) {
    this.loop = loop;
  }

  /** {@code writeMs} is how long the log's oldest write has waited. */
  void tick(Executor replicas, long writeMs) {
    long nowMs = loop.nowMs();
    long waitedMs =
        overdueMs()
            + (inRound ? nowMs - roundBeganMs : roundMs)
            + Math.max(0, writeMs - HARMLESS_WRITE_MS);
    meanMs += (Math.min(waitedMs, LONGEST_MS) - meanMs) / SAMPLES_AVERAGED;
    meanWriteMs += (Math.min(writeMs, HARMLESS_WRITE_MS) - meanWriteMs) / SAMPLES_AVERAGED;
    tickDueMs = nowMs + PULSE_MS;
    if (!inRound) {
      inRound = true;
      roundBeganMs = nowMs;
      replicas.execute(() -> loop.execute(this::endRound));
    }
  }

  /** It counts a pause that has only just ended too, since a pulse may leave before the tick. */
  int micros() {
    return (int) (1_000 * (meanMs + (double) overdueMs() / SAMPLES_AVERAGED));
  }

  /** The mean of the log's waits, as far as they are too short to count as lateness. */
  int writeMicros() {
    return (int) (1_000 * meanWriteMs);
  }

  private long overdueMs() {
    long nowMs = loop.nowMs();
    return nowMs > tickDueMs ? Math.min(nowMs - tickDueMs, LONGEST_MS) : 0;
  }

  private void endRound() {
    inRound = false;
    roundMs = loop.nowMs() - roundBeganMs;
  }
}
