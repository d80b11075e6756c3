package squall.rig.score;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import squall.rig.history.Calls;
import squall.rig.scenario.Traffic;

/** What became of the calls of the readers and floods, in each point of the timeline. */
final class TrafficLog {
  /** Reads must be back to normal this long after a flood. */
  private static final long RECOVERY_MS = 5_000;

  private final List<Traffic> traffic;
  private final long pointMs;
  private final List<Map<Long, Report.Calls>> points = new ArrayList<>();

  TrafficLog(List<Traffic> traffic, long pointMs) {
    this.traffic = traffic;
    this.pointMs = pointMs;
    traffic.forEach(_ -> points.add(new HashMap<>()));
  }

  void add(long atMs, Calls calls) {
    var counts =
        new Report.Calls(
            calls.getOffered(),
            calls.getAnswered(),
            calls.getRefused(),
            calls.getHeldBack(),
            calls.getFailed());
    points.get(calls.getTraffic()).merge(atMs / pointMs, counts, Report.Calls::plus);
  }

  boolean isReads(int index) {
    return traffic.get(index).kind() instanceof Traffic.Reads;
  }

  /** Whether a call is one of the readers', and no flood had been on for a while. */
  boolean isGated(int index, long atMs) {
    return !isFlood(index)
        && traffic.stream()
            .noneMatch(it -> it.flood() && it.startMs() <= atMs && atMs < it.endMs() + RECOVERY_MS);
  }

  /** Whether the readers are active, and gated, in some whole second after a time. */
  boolean gatesReadsAfter(long fromMs) {
    return places(this::isReads)
        .anyMatch(
            index ->
                LongStream.iterate(
                        Math.max(fromMs, traffic.get(index).startMs()),
                        ms -> ms + 1000 <= traffic.get(index).endMs(),
                        ms -> ms + 1000)
                    .anyMatch(ms -> isGated(index, ms) && isGated(index, ms + 999)));
  }

  /** All status reads, those of floods too. */
  Report.Calls reads() {
    return places(this::isReads)
        .mapToObj(this::total)
        .reduce(Report.Calls.NONE, Report.Calls::plus);
  }

  Report.Calls readsFrom(long fromMs) {
    return places(this::isReads)
        .mapToObj(index -> from(index, fromMs))
        .reduce(Report.Calls.NONE, Report.Calls::plus);
  }

  List<Report.Flood> floods() {
    return places(this::isFlood)
        .mapToObj(index -> new Report.Flood(traffic.get(index).name(), total(index)))
        .toList();
  }

  List<Report.Calls> floodsFrom(long fromMs) {
    return places(this::isFlood).mapToObj(index -> from(index, fromMs)).toList();
  }

  private boolean isFlood(int index) {
    return traffic.get(index).flood();
  }

  private IntStream places(IntPredicate which) {
    return IntStream.range(0, traffic.size()).filter(which);
  }

  private Report.Calls total(int index) {
    return points.get(index).values().stream().reduce(Report.Calls.NONE, Report.Calls::plus);
  }

  private Report.Calls from(int index, long fromMs) {
    return points.get(index).getOrDefault(fromMs / pointMs, Report.Calls.NONE);
  }
}
