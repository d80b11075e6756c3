package squall.worker.process.health;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.worker.linux.CpuWaits;

/**
 * Tells from samples of a job's threads whether it was starved: whether it waited for CPU that its
 * slots had promised. Each slot promises one core. What a job wants beyond that is its own
 * overload, and a job that sleeps wants nothing. See journal/attempt-life.md.
 */
public final class CpuMeter {
  private static final int SAMPLES_IN_LIMIT = 16;
  private static final long SHORTEST_PERIOD_MS = 500;
  private static final long FIRST_PERIOD_MS = 1_000;
  private static final long LONGEST_PERIOD_MS = 10_000;

  /** A job is starved if it has lost one part in so many of its time, and at least so much. */
  private static final int LOST_PARTS = 3;

  private static final long LEAST_LOST_MS = 1_000;

  /** A new thread has always waited for a moment, which says nothing. */
  private static final long TELLING_NS = 5_000_000;

  private final int slots;
  private Map<Integer, CpuWaits.Times> before = Map.of();
  private long sampledMs;
  private double lostMs;

  public CpuMeter(int slots) {
    this.slots = slots;
  }

  /** How often a job with this time limit is sampled. */
  public static long periodMs(long timeoutMs) {
    return Math.clamp(timeoutMs / SAMPLES_IN_LIMIT, SHORTEST_PERIOD_MS, LONGEST_PERIOD_MS);
  }

  /** How often any job is sampled at this age. A young one may show a starved machine. */
  public static long periodAtMs(long ageMs) {
    return Math.clamp(ageMs / 4, FIRST_PERIOD_MS, LONGEST_PERIOD_MS);
  }

  /** When to sample this job next. */
  public long nextInMs(long timeoutMs) {
    long byAgeMs = periodAtMs(sampledMs);
    return timeoutMs == 0 ? byAgeMs : Math.min(byAgeMs, periodMs(timeoutMs));
  }

  /** As in {@link squall.worker.Runner.Events#sampledCpu}. */
  public record Sample(long spanMs, boolean wanted, double lostMs) {}

  /**
   * The threads that are runnable now stand for the time since the last sample, so a row of short
   * processes is measured too.
   */
  public Sample sample(long ranMs, List<CpuWaits.Times> threads) {
    Map<Integer, CpuWaits.Times> now = new HashMap<>();
    int wanted = 0;
    double got = 0;
    for (CpuWaits.Times thread : threads) {
      now.put(thread.thread(), thread);
      if (thread.runnable()) {
        wanted++;
        got += shareOfACore(thread);
      }
    }
    int promised = Math.min(wanted, slots);
    long spanMs = ranMs - sampledMs;
    Sample sample =
        new Sample(spanMs, wanted > 0, got < promised ? spanMs * (1 - got / promised) : 0);
    lostMs += sample.lostMs;
    sampledMs = ranMs;
    before = now;
    return sample;
  }

  private double shareOfACore(CpuWaits.Times thread) {
    CpuWaits.Times earlier = before.get(thread.thread());
    long ranNs = thread.ranNs() - (earlier == null ? 0 : earlier.ranNs());
    long waitedNs = thread.waitedNs() - (earlier == null ? 0 : earlier.waitedNs());
    if (earlier != null && earlier.runnable() && ranNs == 0) {
      return 0; // The kernel counts a wait only when it is over.
    }
    return ranNs + waitedNs < TELLING_NS ? 1 : (double) ranNs / (ranNs + waitedNs);
  }

  public boolean wasStarved() {
    return lostMs >= LEAST_LOST_MS && lostMs * LOST_PARTS >= sampledMs;
  }

  /** Of the time that was sampled. */
  public long lostPercent() {
    return Math.round(100 * lostMs / Math.max(1, sampledMs));
  }
}
