package squall.rig.score;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import squall.rig.history.ServerChange;
import squall.rig.history.Vitals;

/** What was done to the servers, and what they used. */
final class ServerLog {
  private static final class Server {
    final TreeMap<Long, Vitals> byTime = new TreeMap<>();
    long peakRssBytes;
    long diskBytes;
    long backMs = -1;
    long longestCatchUpMs = -1;
  }

  private final Map<String, Server> servers = new LinkedHashMap<>();
  private final List<Report.Fault> faults = new ArrayList<>();
  private final List<Long> faultsMs = new ArrayList<>();

  ServerLog(List<String> urls) {
    urls.forEach(url -> servers.put(url, new Server()));
  }

  void add(long atMs, Vitals vitals) {
    Server server = server(vitals.getServer());
    server.byTime.put(atMs, vitals);
    server.peakRssBytes = Math.max(server.peakRssBytes, vitals.getRssBytes());
    server.diskBytes = vitals.getDiskBytes();
  }

  Report.Fault add(long atMs, ServerChange change) {
    Server server = server(change.getName());
    String what = change.getWhat();
    if (change.getKind() == ServerChange.Kind.KIND_DOWN) {
      faultsMs.add(atMs);
      server.backMs = -1;
    } else if (change.getKind() == ServerChange.Kind.KIND_BACK) {
      what = "let back in";
      server.backMs = atMs;
    } else {
      what = "serving again";
      if (server.backMs >= 0) {
        server.longestCatchUpMs = Math.max(server.longestCatchUpMs, atMs - server.backMs);
      }
      server.backMs = -1;
    }
    faults.add(new Report.Fault(atMs / 1000.0, change.getName(), what));
    return faults.getLast();
  }

  boolean anyCatchingUp() {
    return servers.values().stream().anyMatch(server -> server.backMs >= 0);
  }

  List<Long> faultsMs() {
    return faultsMs;
  }

  List<Report.Fault> faults() {
    return List.copyOf(faults);
  }

  /** The cores that each server used on average between two times. */
  List<@Nullable Double> cores(long fromMs, long untilMs) {
    List<@Nullable Double> cores = new ArrayList<>();
    servers
        .values()
        .forEach(
            it ->
                cores.add(
                    cores(it.byTime.ceilingEntry(fromMs), it.byTime.ceilingEntry(untilMs), 1)));
    return cores;
  }

  private static @Nullable Double cores(
      Map.@Nullable Entry<Long, Vitals> first,
      Map.@Nullable Entry<Long, Vitals> last,
      double scale) {
    if (first == null || last == null || first.getKey() >= last.getKey()) {
      return null;
    }
    long usedMs = last.getValue().getCpuMs() - first.getValue().getCpuMs();
    return Math.round(100.0 * usedMs / (last.getKey() - first.getKey()) / scale) / 100.0;
  }

  /** What each server last showed before a time. */
  List<@Nullable Long> at(long atMs, ToLongFunction<Vitals> figure) {
    List<@Nullable Long> figures = new ArrayList<>();
    for (Server server : servers.values()) {
      var last = server.byTime.floorEntry(atMs);
      figures.add(last == null ? null : figure.applyAsLong(last.getValue()));
    }
    return figures;
  }

  /**
   * CPU is counted up to a time, which leaves out the reading back. Cores are counted from the
   * warm-up's end for as long as the servers share the load.
   */
  List<Report.Server> report(long warmupMs, long untilMs, double scale) {
    long wholeUntilMs = faultsMs.stream().reduce(untilMs, Math::min);
    List<Report.Server> report = new ArrayList<>();
    servers.forEach(
        (url, server) -> {
          var cpu = server.byTime.floorEntry(untilMs);
          report.add(
              new Report.Server(
                  url,
                  cpu == null ? null : cpu.getValue().getCpuMs() / 1000.0,
                  cores(
                      server.byTime.ceilingEntry(warmupMs),
                      server.byTime.floorEntry(wholeUntilMs),
                      scale),
                  cpu == null ? null : server.peakRssBytes,
                  cpu == null ? null : server.diskBytes,
                  server.longestCatchUpMs < 0 ? null : server.longestCatchUpMs / 1000.0));
        });
    return report;
  }

  private Server server(String url) {
    return servers.computeIfAbsent(url, _ -> new Server());
  }
}
