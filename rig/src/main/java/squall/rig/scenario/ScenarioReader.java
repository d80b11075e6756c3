package squall.rig.scenario;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;

/** Reads a scenario file. Anything wrong is an IllegalArgumentException that says where. */
public final class ScenarioReader {
  private static final int MOST = Integer.MAX_VALUE;
  private static final int MAX_QUEUES = 1_000_000;
  private static final int MAX_FOLLOWERS = 100_000;

  /** A flood's submission then still fits in one frame. */
  private static final int MAX_ENV_VARS = 250;

  /** The checker keeps times as milliseconds in an int. */
  private static final long MAX_RUN_MS = 20 * 86_400_000L;

  private final Table top;
  private final Pace pace;

  private ScenarioReader(Table top, Pace pace) {
    this.top = top;
    this.pace = pace;
  }

  /** Reads a file. A scale or speed that is given takes the place of the file's. */
  public static Scenario read(Path file, @Nullable Double scale, @Nullable Double speed) {
    try {
      return parse(Files.readString(file), file.toString(), scale, speed);
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read the scenario " + file + ": " + e, e);
    }
  }

  public static Scenario parse(
      String toml, String name, @Nullable Double scale, @Nullable Double speed) {
    Table top = new Table(tree(toml, name), name);
    Pace pace = new Pace(factor(top, "scale", scale), factor(top, "speed", speed));
    return new ScenarioReader(top, pace).scenario();
  }

  private static JsonNode tree(String toml, String name) {
    try {
      return new TomlMapper().readTree(toml);
    } catch (JsonProcessingException e) {
      JsonLocation at = e.getLocation();
      String line = at == null ? "" : ", line " + at.getLineNr();
      throw new IllegalArgumentException(
          name + line + ": this is not TOML: " + e.getOriginalMessage(), e);
    }
  }

  private static double factor(Table top, String key, @Nullable Double given) {
    double inFile = top.number(key, 1);
    double factor = given == null ? inFile : given;
    top.require(factor > 0 && Double.isFinite(factor), key + " must be more than 0");
    return factor;
  }

  private Scenario scenario() {
    double durationS = top.positive("duration_s");
    top.require(top.has("fleet"), "a [fleet] table is required");
    Scenario.Fleet fleet = fleet(top.table("fleet"));
    EventReader events = new EventReader(top.tables("event"), pace, durationS, fleet.zones());
    List<Source> sources = sources(durationS);
    Table readers = top.table("readers");
    int followers = pace.count(readers.whole("followers", 0, MAX_FOLLOWERS, 0));
    Scenario scenario =
        new Scenario(
            top.whole("seed"),
            pace.scale(),
            pace.speed(),
            pace.ms(durationS),
            pace.ms(top.number("warmup_s", 0)),
            pace.ms(top.number("drain_s", 0)),
            pace.count(top.whole("backlog_limit", 1, MOST, 0)),
            top.share("goodput_gate", 0.992),
            fleet,
            top.has("reclaim") ? reclaim(top.table("reclaim")) : new Scenario.Reclaim(0, 0, 0),
            top.tables("team").stream().map(this::team).toList(),
            sources,
            new TrafficReader(pace, durationS).read(readers, top.tables("flood"), sources),
            followers,
            events.fleetEvents(),
            events.serverFaults());
    top.finish();
    top.require(
        scenario.warmupMs() < scenario.durationMs(), "warmup_s must be less than duration_s");
    top.require(
        scenario.durationMs() + scenario.drainMs() <= MAX_RUN_MS, "a run may last at most 20 days");
    return scenario;
  }

  private Scenario.Fleet fleet(Table table) {
    List<Integer> slots = new ArrayList<>();
    List<JsonNode> weights = new ArrayList<>();
    for (JsonNode shape : table.list("shapes")) {
      int count = shape.path(0).isInt() ? shape.path(0).asInt() : 0;
      table.require(
          shape.size() == 2 && count >= 1 && count <= Limits.SLOTS,
          "each of shapes must be [slots, weight], such as [16, 1], not " + shape);
      slots.add(count);
      weights.add(shape.path(1));
    }
    Scenario.Fleet fleet =
        new Scenario.Fleet(
            List.copyOf(slots),
            weights(table, "shapes", weights),
            table.has("zones") ? weights(table, "zones", table.list("zones")) : new Weights(1),
            pace.count(table.whole("cap", 0, MOST)),
            pace.count(table.whole("initial", 0, MOST, 0)),
            pace.perMs(table.number("join_per_min", 0) / 60),
            Pace.fixedMs(table.number("idle_exit_s", 0)),
            table.flag("consolidate"),
            table.has("slow") ? slow(table.table("slow")) : Scenario.SlowMachines.NONE);
    table.finish();
    table.require(fleet.initial() <= fleet.cap(), "initial must not be more than cap");
    return fleet;
  }

  private static Scenario.SlowMachines slow(Table table) {
    Scenario.SlowMachines slow =
        new Scenario.SlowMachines(
            table.share("share", 0), table.number("factor"), table.share("starved", 0));
    table.finish();
    table.require(slow.factor() >= 1, "factor must be at least 1");
    return slow;
  }

  private static Weights weights(Table table, String key, List<JsonNode> values) {
    double[] weights = values.stream().mapToDouble(each -> table.number(key, each)).toArray();
    table.require(Arrays.stream(weights).sum() > 0, key + " needs a weight above 0");
    return new Weights(weights);
  }

  private Scenario.Team team(Table table) {
    Scenario.Team team =
        new Scenario.Team(
            table.text("name"),
            table.text("queue_prefix"),
            table.whole("weight", 1, MOST, 1),
            pace.count(table.whole("max_slots", 1, MOST, 0)),
            table.share("share_gate", 0));
    table.finish();
    return team;
  }

  private Scenario.Reclaim reclaim(Table table) {
    Scenario.Reclaim reclaim =
        new Scenario.Reclaim(
            pace.perMs(table.number("per_min") / 60),
            table.share("warned", 0),
            Pace.fixedMs(table.number("warning_s", 120)));
    table.finish();
    return reclaim;
  }

  private List<Source> sources(double durationS) {
    List<Source> sources = new ArrayList<>();
    List<Table> tables = top.tables("source");
    boolean anyPreempts = tables.stream().anyMatch(table -> table.flag("preempt"));
    for (Table table : tables) {
      Source source = source(table, sources.size(), durationS, anyPreempts);
      table.finish();
      table.require(
          !source.floodsCalls() || (source.batch() == 1 && source.cancel() == 0),
          "a flood with a rate_per_s sends one job to a call and cancels none, so leave out batch"
              + " and cancel");
      table.require(
          sources.stream().noneMatch(other -> other.name().equals(source.name())),
          "another source is already named " + source.name());
      sources.add(source);
    }
    top.require(
        !sources.isEmpty() && sources.size() <= Source.MAX_SOURCES,
        "there must be from 1 to " + Source.MAX_SOURCES + " [[source]] tables");
    return List.copyOf(sources);
  }

  private static OptionalDouble estimateSigma(Table table) {
    if (!table.has("estimate_sigma")) {
      return OptionalDouble.empty();
    }
    table.require(
        table.flag("sweep"), "only a sweep has estimates, so estimate_sigma needs sweep = true");
    return OptionalDouble.of(table.number("estimate_sigma"));
  }

  private Source source(Table table, int index, double durationS, boolean anyPreempts) {
    table.require(table.has("rate_per_s") != table.has("count"), "give either rate_per_s or count");
    table.require(!table.flag("sweep") || table.has("count"), "a sweep needs a count");
    table.require(
        !table.flag("sweep") || !table.has("env_vars"),
        "the jobs of a sweep share their variables, so it takes no env_vars");
    table.require(
        !table.flag("rung") || (table.has("rate_per_s") && !table.flag("flood")),
        "a rung needs rate_per_s, and cannot be a flood");
    table.require(!table.text("name").isBlank(), "name must not be empty");
    double checkpointS = table.number("checkpoint_s", 30);
    long sliceMs = table.has("slice_s") ? Math.max(1, pace.ms(table.positive("slice_s"))) : 0;
    table.require(
        sliceMs == 0 || (table.flag("sweep") && checkpointS > 0),
        "slice_s needs sweep = true, and a checkpoint_s above 0");
    long restartMs = pace.ms(table.number("restart_s", 0));
    table.require(restartMs <= MAX_RUN_MS, "restart_s may be at most 20 days");
    return new Source(
        table.text("name"),
        Weights.zipf(table.whole("queues", 1, MAX_QUEUES, 1), table.number("zipf", 0)),
        table.whole("weight", 1, MOST, 1),
        pace.perMs(table.number("rate_per_s", 0)),
        pace.count(table.whole("count", 0, MOST, 0)),
        table.flag("sweep"),
        pace.ms(table.number("start_s", 0)),
        pace.ms(Math.min(durationS, table.number("end_s", durationS))),
        pace.count(table.whole("submitters", 1, MOST, 1)),
        table.whole("batch", 1, Limits.JOBS_IN_SUBMISSION, 1),
        table.whole("priority", -MOST, MOST, 0),
        table.whole("slots", 1, Limits.SLOTS, 1),
        new Recipe(
            index,
            checkpointS == 0 ? 0 : Math.max(1, pace.ms(checkpointS)),
            table.whole("checkpoint_bytes", 0, Limits.CHECKPOINT_BYTES, 1024),
            table.whole(
                "output_bytes",
                Recipe.LEAST_OUTPUT_BYTES,
                Limits.OUTPUT_BYTES,
                Recipe.LEAST_OUTPUT_BYTES),
            table.share("fail", 0),
            runTime(table),
            (int) restartMs,
            table.share("hang", 0),
            table.has("hang_from_s") ? (int) pace.ms(table.positive("hang_from_s")) : 0),
        table.whole("env_vars", 0, MAX_ENV_VARS, 0),
        estimateSigma(table),
        sliceMs,
        table.flag("preempt"),
        checkpointS > 0 && (sliceMs > 0 || anyPreempts),
        pace.ms(table.number("finally_s", 0)),
        table.has("silence_s") ? Math.max(1, pace.ms(table.positive("silence_s"))) : 0,
        table.flag("outputs"),
        table.share("cancel", 0),
        pace.ms(table.number("cancel_within_s", 60)),
        table.flag("flood"),
        table.flag("rung"));
  }

  private RunTime runTime(Table source) {
    source.require(source.has("run"), "run is required");
    Table table = source.table("run");
    double toMs = 1000 / pace.speed();
    double minMs = table.number("min_s") * toMs;
    double maxMs = table.number("max_s") * toMs;
    table.require(minMs <= maxMs, "min_s must not be more than max_s");
    table.require(maxMs <= MAX_RUN_MS, "max_s may be at most 20 days");
    RunTime run =
        switch (table.oneOf("dist", "uniform", "pareto", "lognormal")) {
          case "pareto" ->
              new RunTime.Pareto(table.positive("min_s") * toMs, maxMs, table.positive("alpha"));
          case "lognormal" ->
              new RunTime.LogNormal(
                  minMs, maxMs, table.positive("median_s") * toMs, table.number("sigma"));
          default -> new RunTime.Uniform(minMs, maxMs);
        };
    table.finish();
    return run;
  }
}
