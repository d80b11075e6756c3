package squall.rig.score;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How long one kind of call took, filed under the moment at which each was due. */
final class Latencies {
  private static final long WINDOW_MS = 10_000;

  /** Windows that touch this long after a server fault are left out of the worst. */
  private static final long EXCUSED_MS = 5_000;

  private final long warmupMs;
  private final long pointMs;
  private final Samples all = new Samples();
  private final Map<Long, Samples> windows = new HashMap<>();
  private final Map<Long, Samples> points = new HashMap<>();

  Latencies(long warmupMs, long pointMs) {
    this.warmupMs = warmupMs;
    this.pointMs = pointMs;
  }

  void add(long dueMs, long atMs) {
    points.computeIfAbsent(dueMs / pointMs, _ -> new Samples()).add(atMs - dueMs);
    if (dueMs >= warmupMs) {
      all.add(atMs - dueMs);
      windows.computeIfAbsent(dueMs / WINDOW_MS, _ -> new Samples()).add(atMs - dueMs);
    }
  }

  /** The p99 of the timeline's point that starts at this time. */
  @Nullable Double p99From(long fromMs) {
    Samples point = points.get(fromMs / pointMs);
    return point == null ? null : point.percentileMs(99);
  }

  Report.Latency report(List<Long> faultsMs) {
    Double worst =
        windows.entrySet().stream()
            .filter(window -> faultsMs.stream().noneMatch(ms -> touches(window.getKey(), ms)))
            .map(window -> Objects.requireNonNull(window.getValue().percentileMs(99)))
            .max(Double::compare)
            .orElse(null);
    Report.Spread spread = all.inMs();
    return new Report.Latency(spread.p50(), spread.p99(), spread.max(), worst);
  }

  private static boolean touches(long window, long faultMs) {
    return faultMs <= (window + 1) * WINDOW_MS && window * WINDOW_MS <= faultMs + EXCUSED_MS;
  }
}
