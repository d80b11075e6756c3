package squall.worker.speed;

import squall.api.SpeedReport;

/** Whether this machine's jobs get the CPU that their slots promise, when they want it. */
final class Starvation {
  private static final double FACTOR = 2;

  /** By then the other machines have measured too, and may turn out to be no better. */
  private static final long LASTING_MS = 3_000;

  /** A machine that is given no jobs measures nothing, so it is tried again after this long. */
  private static final long REMEMBERED_MS = 120_000;

  private static final long NOT_SHORT = Long.MAX_VALUE;

  private CpuShortage shortage = new CpuShortage();
  private long sinceMs = NOT_SHORT;

  void add(long nowMs, long spanMs, double lostMs) {
    forgetIfOld(nowMs);
    shortage.add(nowMs, spanMs, lostMs);
    sinceMs = shortage.factor() < FACTOR ? NOT_SHORT : Math.min(sinceMs, nowMs);
  }

  boolean lasts() {
    return sinceMs <= shortage.lastMs() - LASTING_MS;
  }

  void addTo(SpeedReport.Builder report, long nowMs) {
    forgetIfOld(nowMs);
    report.setCpuFactor(shortage.factor()).setStarved(lasts());
  }

  private void forgetIfOld(long nowMs) {
    if (shortage.factor() != 0 && nowMs - shortage.lastMs() > REMEMBERED_MS) {
      shortage = new CpuShortage();
      sinceMs = NOT_SHORT;
    }
  }
}
