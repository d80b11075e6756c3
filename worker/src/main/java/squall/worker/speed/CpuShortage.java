package squall.worker.speed;

/** How much of their time some jobs have lately lost in waiting for CPU. */
final class CpuShortage {
  /** A sample counts for a third after this long. */
  private static final double FADE_MS = 10_000;

  private static final double MOST_FACTOR = 100;

  private double sampledMs;
  private double lostMs;
  private long lastMs;

  void add(long nowMs, long spanMs, double lostInSpanMs) {
    double kept = sampledMs == 0 ? 0 : Math.exp((lastMs - nowMs) / FADE_MS);
    sampledMs = sampledMs * kept + spanMs;
    lostMs = lostMs * kept + lostInSpanMs;
    lastMs = nowMs;
  }

  /** How many times as long they take for that, or 0 with no sample. */
  double factor() {
    return sampledMs == 0 ? 0 : Math.min(MOST_FACTOR, sampledMs / Math.max(1, sampledMs - lostMs));
  }

  long lastMs() {
    return lastMs;
  }
}
