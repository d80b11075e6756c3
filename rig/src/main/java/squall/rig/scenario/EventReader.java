package squall.rig.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import squall.rig.scenario.FleetEvent.Impairment;
import squall.rig.scenario.FleetEvent.Targets;
import squall.rig.scenario.ServerFault.Effect;
import squall.rig.scenario.ServerFault.Target;

/** Reads the event tables of a scenario, and lists each occurrence by itself. */
final class EventReader {
  private static final int MAX_TIMES = 10_000;
  private static final String[] KINDS = {
    "zone_loss",
    "worker_pause",
    "worker_partition",
    "join",
    "server_kill",
    "server_pause",
    "server_slow",
    "server_partition",
    "server_replace",
    "server_restart"
  };

  private record Timed(ServerFault fault, ServerFault atSpeedOne) {}

  private final Pace pace;
  private final Weights zones;
  private final List<FleetEvent> fleetEvents = new ArrayList<>();
  private final List<Timed> serverFaults = new ArrayList<>();

  EventReader(List<Table> tables, Pace pace, double durationS, Weights zones) {
    this.pace = pace;
    this.zones = zones;
    for (Table table : tables) {
      String kind = table.oneOf("kind", KINDS);
      int times = table.whole("times", 1, MAX_TIMES, 1);
      for (int time = 0; time < times; time++) {
        double atS = table.number("at_s") + time * table.number("every_s", 0);
        read(table, kind, atS, atS <= durationS);
      }
      table.finish();
    }
  }

  List<FleetEvent> fleetEvents() {
    return List.copyOf(fleetEvents);
  }

  List<ServerFault> serverFaults() {
    return serverFaults.stream()
        .map(Timed::fault)
        .sorted(Comparator.comparingLong(ServerFault::atMs))
        .toList();
  }

  /** An occurrence after the run's end is read all the same, so that its keys are checked. */
  private void read(Table table, String kind, double atS, boolean happens) {
    if (kind.startsWith("server_")) {
      Timed timed =
          new Timed(fault(table, kind, atS, pace), fault(table, kind, atS, new Pace(1, 1)));
      if (happens) {
        serverFaults.forEach(other -> requireApart(table, timed, other));
        serverFaults.add(timed);
      }
    } else {
      FleetEvent event = fleetEvent(table, kind, pace.ms(atS));
      if (happens) {
        fleetEvents.add(event);
      }
    }
  }

  private void requireApart(Table table, Timed one, Timed other) {
    List<Effect> both = List.of(one.fault().effect(), other.fault().effect());
    table.require(
        !both.contains(Effect.REPLACE) || both.stream().noneMatch(Effect::isCut),
        "server_replace and server_partition cannot be in one scenario");
    if (one.fault().overlaps(other.fault())) {
      table.require(
          one.atSpeedOne().overlaps(other.atSpeedOne()),
          "at speed %s this fault overlaps the one at %s s. Use a lower speed"
              .formatted(pace.speed(), other.atSpeedOne().atMs() / 1000.0));
    }
  }

  private FleetEvent fleetEvent(Table table, String kind, long atMs) {
    return switch (kind) {
      case "zone_loss" ->
          new FleetEvent.ZoneLoss(
              atMs,
              targets(table),
              Pace.fixedMs(table.number("warning_s", 0)),
              pace.ms(table.number("over_s", 0)),
              Pace.fixedMs(table.number("for_s", 0)));
      case "join" ->
          new FleetEvent.Join(
              atMs,
              pace.count(table.whole("count", 0, Integer.MAX_VALUE)),
              pace.ms(table.number("over_s", 0)),
              table.flag("slow"));
      default ->
          new FleetEvent.Impair(
              atMs, targets(table), impairment(table, kind), Pace.fixedMs(table.number("for_s")));
    };
  }

  private static Impairment impairment(Table table, String kind) {
    if (kind.equals("worker_pause")) {
      return Impairment.PAUSED;
    }
    boolean both = table.firstOr("drop", "both", "replies").equals("both");
    return both ? Impairment.CUT_OFF : Impairment.DEAF;
  }

  private Targets targets(Table table) {
    return new Targets(
        table.whole("zone", 0, zones.size() - 1, Targets.ALL_ZONES), table.share("share", 1));
  }

  private static ServerFault fault(Table table, String kind, double atS, Pace pace) {
    Target target =
        switch (table.oneOf("target", "leader", "any", "zone", "all")) {
          case "leader" -> Target.LEADER;
          case "any" -> Target.ANY;
          case "zone" -> Target.ZONE;
          default -> Target.ALL;
        };
    Effect effect = effect(table, kind);
    table.require(
        target != Target.ALL || !effect.losesData(),
        "target \"all\" would destroy every copy of the data. Use \"leader\" or \"any\"");
    long forMs = effect == Effect.KILL ? 0 : Pace.fixedMs(table.number("for_s"));
    long ageMs = kind.equals("server_restart") ? pace.ms(table.number("age_s", 60)) : 0;
    return new ServerFault(pace.ms(atS), target, effect, forMs, ageMs);
  }

  private static Effect effect(Table table, String kind) {
    return switch (kind) {
      case "server_kill" -> Effect.KILL;
      case "server_replace" -> Effect.REPLACE;
      case "server_pause" -> Effect.PAUSE;
      case "server_slow" ->
          switch (table.firstOr("by", "cpu", "link", "pauses")) {
            case "link" -> Effect.BAD_LINK;
            case "pauses" -> Effect.STUTTER;
            default -> Effect.SHORT_OF_CPU;
          };
      case "server_partition" ->
          table.firstOr("from", "peers", "everyone").equals("peers")
              ? Effect.CUT_FROM_PEERS
              : Effect.CUT_FROM_EVERYONE;
      default ->
          switch (table.firstOr("disk", "intact", "empty", "old")) {
            case "empty" -> Effect.RESTART_EMPTY;
            case "old" -> Effect.RESTART_OLD;
            default -> Effect.RESTART;
          };
    };
  }
}
