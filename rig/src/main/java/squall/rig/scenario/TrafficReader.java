package squall.rig.scenario;

import java.util.ArrayList;
import java.util.List;

/** Reads a scenario's readers and floods. */
final class TrafficReader {
  /** Readers above this rate, before scale and speed, are a flood unless the file says not. */
  private static final double FLOOD_READS_PER_S = 20_000;

  private static final int MAX_CONNECTIONS = 10_000;

  private final Pace pace;
  private final double durationS;

  TrafficReader(Pace pace, double durationS) {
    this.pace = pace;
    this.durationS = durationS;
  }

  List<Traffic> read(Table readers, List<Table> floods, List<Source> sources) {
    double readsPerS = readers.number("rate_per_s", 0);
    boolean flood = readers.has("flood") ? readers.flag("flood") : readsPerS > FLOOD_READS_PER_S;
    List<Traffic> all =
        new ArrayList<>(List.of(traffic(readers, reads(readers), readsPerS, flood)));
    floods.forEach(table -> all.add(traffic(table, kind(table), table.number("rate_per_s"), true)));
    sources.stream().filter(Source::floodsCalls).map(TrafficReader::submissions).forEach(all::add);
    return all.stream().filter(traffic -> traffic.perMs() > 0).toList();
  }

  private static Traffic submissions(Source source) {
    return new Traffic(
        new Traffic.Submissions(source),
        true,
        source.jobsPerMs(),
        source.startMs(),
        source.endMs(),
        source.submitters());
  }

  private static Traffic.Kind kind(Table table) {
    return switch (table.oneOf("kind", "reads", "connections", "pages")) {
      case "connections" -> new Traffic.Connections(Pace.fixedMs(table.number("hold_s", 0)));
      case "pages" -> new Traffic.Pages(table.number("read_bytes_per_s", 0) / 1000);
      default -> reads(table);
    };
  }

  private static Traffic.Reads reads(Table table) {
    return new Traffic.Reads(table.share("own", 0.5));
  }

  private Traffic traffic(Table table, Traffic.Kind kind, double perS, boolean flood) {
    double perMs = pace.perMs(perS);
    double startS = table.number("start_s", 0);
    double endS = Math.min(durationS, table.number("end_s", durationS));
    int connections =
        kind instanceof Traffic.Connections
            ? 0
            : pace.count(table.whole("connections", 1, MAX_CONNECTIONS, 0));
    table.finish();
    table.require(startS < endS, "start_s must be less than end_s and duration_s");
    return new Traffic(
        kind,
        flood,
        perMs,
        pace.ms(startS),
        pace.ms(endS),
        connections > 0 ? connections : (int) Math.min(MAX_CONNECTIONS, Math.ceil(perMs)));
  }
}
