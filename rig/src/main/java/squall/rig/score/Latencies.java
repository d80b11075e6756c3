package squall.rig.score;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How long one kind of call took, filed under the moment at which each was due. */
final class Latencies {
  private static final long WINDOW_MS = 10_000;

  /** Windows that touch this long after a server fault are left out of the worst. */
  private static final long EXCUSED_MS = 5_000;

  private static final long MOMENT_MS = 100;

  private record Call(long dueMs, long endedMs) {
    long tookMs() {
      return endedMs - dueMs;
    }
  }

  private static final Comparator<Call> BY_LENGTH = Comparator.comparingLong(Call::tookMs);

  private final long warmupMs;
  private final long pointMs;
  private final Samples all = new Samples();
  private final Map<Long, Samples> windows = new HashMap<>();
  private final Map<Long, Samples> points = new HashMap<>();

  private final Map<Long, Call> longestOfMoments = new HashMap<>();

  Latencies(long warmupMs, long pointMs) {
    this.warmupMs = warmupMs;
    this.pointMs = pointMs;
  }

  void add(long dueMs, long atMs) {
    points.computeIfAbsent(dueMs / pointMs, _ -> new Samples()).add(atMs - dueMs);
    longestOfMoments.merge(
        dueMs / MOMENT_MS, new Call(dueMs, atMs), BinaryOperator.maxBy(BY_LENGTH));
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

  /** How long the longest calls took that were under way just after a server's fault. */
  Stream<Long> longestAfter(List<Long> faultsMs) {
    return longestOfMoments.values().stream()
        .filter(call -> faultsMs.stream().anyMatch(ms -> touches(call.dueMs, call.endedMs, ms)))
        .map(Call::tookMs);
  }

  Report.Latency report(List<Long> faultsMs) {
    Double worst =
        windows.entrySet().stream()
            .filter(window -> faultsMs.stream().noneMatch(ms -> isExcused(window.getKey(), ms)))
            .map(window -> Objects.requireNonNull(window.getValue().percentileMs(99)))
            .max(Double::compare)
            .orElse(null);
    Report.Spread spread = all.inMs();
    return new Report.Latency(spread.p50(), spread.p90(), spread.p99(), spread.max(), worst);
  }

  private static boolean isExcused(long window, long faultMs) {
    return touches(window * WINDOW_MS, (window + 1) * WINDOW_MS, faultMs);
  }

  private static boolean touches(long fromMs, long untilMs, long faultMs) {
    return faultMs <= untilMs && fromMs <= faultMs + EXCUSED_MS;
  }
}
