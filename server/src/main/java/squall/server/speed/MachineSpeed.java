package squall.server.speed;

import squall.api.Limits;
import squall.api.SpeedReport;
import squall.server.proto.SpeedCensus;

/** What a server knows of the speed of one connected machine. The front's loop owns it. */
public final class MachineSpeed {
  private static final long TURNOVER_MS = 60_000;

  private FleetSpeed.Finding finding = FleetSpeed.Finding.SOUND;
  private int cpuFactor = 1;

  /** The slots that came free in the current minute, and in the one before. */
  private long freed;

  private long freedBefore;
  private long minute;

  public FleetSpeed.Finding finding() {
    return finding;
  }

  public void update(SpeedReport report, FleetSpeed.Finding found) {
    finding = found;
    cpuFactor = Math.clamp(Math.round(report.getCpuFactor()), 1, FleetSpeed.MOST_CPU_FACTOR);
  }

  public void addTo(SpeedCensus.Builder census) {
    census
        .setMachines(census.getMachines() + 1)
        .setLateMachines(census.getLateMachines() + (finding.looksLate() ? 1 : 0))
        .putByCpuFactor(cpuFactor, census.getByCpuFactorOrDefault(cpuFactor, 0) + 1);
  }

  public void onFreed(long slots, long nowMs) {
    turnTo(nowMs);
    freed += Math.clamp(slots, 0, Limits.SLOTS);
  }

  /** About how many slots came free in the last minute. */
  public double turnover(long nowMs) {
    turnTo(nowMs);
    return freed + freedBefore * (1 - (double) Math.floorMod(nowMs, TURNOVER_MS) / TURNOVER_MS);
  }

  private void turnTo(long nowMs) {
    long now = Math.floorDiv(nowMs, TURNOVER_MS);
    if (now != minute) {
      freedBefore = now == minute + 1 ? freed : 0;
      freed = 0;
      minute = now;
    }
  }
}
