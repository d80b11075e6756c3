package squall.rig.score;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import squall.rig.history.Vitals;

/** Whether the rig kept up with its scenario, by what its parts say of themselves. */
final class RigHealth {
  /** Half of what the tightest gate allows a call. */
  private static final long LATE_P99_MS = 50;

  /** One such stall moves no percentile, but may keep its machines from renewing in time. */
  private static final long LONGEST_STALL_MS = 5_000;

  private static final long CHECKER_LAG_MS = 5_000;

  private static final class Part {
    final Samples late = new Samples();
    long pid;
    long cpuMs;
    long peakRssBytes;
    double busiestThread;
    int connections;
  }

  private final long warmupMs;
  private final Map<String, Part> parts = new TreeMap<>();
  private final Samples late = new Samples();
  private final List<String> lost = new ArrayList<>();
  private long connections;
  private long peakConnections;
  private long checkerLagMs;

  RigHealth(long warmupMs) {
    this.warmupMs = warmupMs;
  }

  void add(long atMs, Vitals vitals) {
    Part part = parts.computeIfAbsent(vitals.getPart(), _ -> new Part());
    part.pid = vitals.getProcess();
    part.cpuMs = Math.max(part.cpuMs, vitals.getCpuMs());
    part.peakRssBytes = Math.max(part.peakRssBytes, vitals.getRssBytes());
    connections += vitals.getConnections() - part.connections;
    part.connections = vitals.getConnections();
    peakConnections = Math.max(peakConnections, connections);
    if (atMs >= warmupMs) {
      part.busiestThread = Math.max(part.busiestThread, vitals.getBusiestThread());
      vitals.getLateMsList().forEach(part.late::add);
      vitals.getLateMsList().forEach(late::add);
    }
  }

  void checkerLag(long atMs, long lagMs) {
    if (atMs >= warmupMs) {
      checkerLagMs = Math.max(checkerLagMs, lagMs);
    }
  }

  void lost(String part) {
    lost.add(part);
  }

  long peakConnections() {
    return peakConnections;
  }

  Report.Rig report(long records) {
    List<Report.Part> each = new ArrayList<>();
    Map<Long, Long> cpuMsByProcess = new TreeMap<>();
    parts.forEach(
        (name, part) -> {
          cpuMsByProcess.merge(part.pid, part.cpuMs, Math::max);
          double busiest = Math.round(part.busiestThread * 100) / 100.0;
          each.add(
              new Report.Part(
                  name,
                  part.cpuMs / 1000.0,
                  part.peakRssBytes,
                  busiest,
                  part.late.percentileMs(99)));
        });
    return new Report.Rig(
        Objects.requireNonNullElse(late.percentileMs(99), 0.0) <= LATE_P99_MS
            && Objects.requireNonNullElse(late.percentileMs(100), 0.0) <= LONGEST_STALL_MS
            && checkerLagMs <= CHECKER_LAG_MS,
        late.inMs(),
        each.stream().mapToDouble(Report.Part::busiestThread).max().orElse(0),
        cpuMsByProcess.values().stream().mapToLong(Long::longValue).sum() / 1000.0,
        checkerLagMs,
        records,
        List.copyOf(lost),
        each);
  }
}
