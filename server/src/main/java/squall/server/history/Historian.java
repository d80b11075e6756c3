package squall.server.history;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Done;
import squall.api.FleetCounts;
import squall.api.Sample;
import squall.api.Team;
import squall.api.Timeline;
import squall.core.proto.Totals;
import squall.server.FrontParts;
import squall.server.board.Board;
import squall.server.board.QueueView;
import squall.server.board.Startable;
import squall.server.fleet.FleetGrowth;
import squall.server.fleet.Headcount;
import squall.server.fleet.MachineTime;
import squall.server.fleet.MissingMachines;
import squall.server.fleet.Recent;
import squall.server.fleet.Survey;
import squall.server.fleet.Turnover;
import squall.server.lease.Sessions;
import squall.server.proto.Census;
import squall.server.sharing.FleetCost;
import squall.server.sharing.Teams;

/** Samples the whole cluster every few seconds, and remembers the last hours in memory. */
public final class Historian {
  private static final int SAMPLE_MS = 2_000;
  private static final int KEPT_SAMPLES = 12 * 3_600_000 / SAMPLE_MS;
  private static final int SAMPLES_IN_REPLY = 1_000;

  private final FrontParts parts;
  private final FleetGrowth growth;
  private final MachineTime machineTime;
  private final FleetCost fleetCost;
  private final Survey<Done, Census> censuses;
  private final Consumer<Map<String, Integer>> onCensus;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private final Turnover turnover;
  private final MissingMachines missing;
  private @Nullable Totals totalsBefore;
  private List<String> lostMachines = List.of();
  private volatile Sample latest = Sample.getDefaultInstance();
  private volatile Consumer<List<Team>> teamsListener = _ -> {};
  private volatile ClusterTotals tally = ClusterTotals.NOTHING;

  /** {@code onCensus} is told how many machines each server has, once it has caught up. */
  public Historian(
      FrontParts parts,
      Sessions sessions,
      FleetGrowth growth,
      Consumer<Map<String, Integer>> onCensus) {
    this.growth = growth;
    this.onCensus = onCensus;
    this.parts = parts;
    machineTime = new MachineTime(parts);
    fleetCost = new FleetCost(parts);
    missing = new MissingMachines(parts, sessions);
    long startedMs = parts.loop().wallMs();
    turnover = new Turnover(parts.config().leaseMs(), startedMs);
    Recent<Done, Census> census =
        Recent.sliced(parts.loop(), sessions, _ -> ownCensus(sessions, startedMs));
    censuses = new Survey<>(parts, "census", Done.parser(), Census.parser(), census);
    parts.loop().execute(this::sampleLater);
  }

  private CompletableFuture<Census> ownCensus(Sessions sessions, long startedMs) {
    // As of the moment at which the walk lists its machines.
    Census.Builder census =
        Census.newBuilder()
            .setJoins(sessions.joins())
            .setRetirements(sessions.retirements())
            .setStartedMs(startedMs)
            .setMachineMs(machineTime.machineMs())
            .setCost(fleetCost.total());
    FleetCounts.Builder counts = FleetCounts.newBuilder();
    DoubleSummaryStatistics prices = new DoubleSummaryStatistics();
    return sessions
        .visitAlive(
            session -> {
              session.countInto(counts);
              prices.accept(session.price());
            })
        .thenApply(_ -> census.setCounts(counts).setHourlyCost(prices.getSum()).build());
  }

  public FleetCost fleetCost() {
    return fleetCost;
  }

  /** Any thread may ask. */
  public Sample latest() {
    return latest;
  }

  /** Any thread may ask. */
  public ClusterTotals tally() {
    return tally;
  }

  public void onTeams(Consumer<List<Team>> listener) {
    teamsListener = listener;
  }

  /** A long stretch is thinned, with the events of each run of samples added up. */
  public Timeline after(long afterMs) {
    List<Sample> wanted = samples.stream().filter(sample -> sample.getAtMs() > afterMs).toList();
    int stride = Math.max(1, Math.ceilDiv(wanted.size(), SAMPLES_IN_REPLY));
    Timeline.Builder timeline = Timeline.newBuilder();
    for (int from = 0; from < wanted.size(); from += stride) {
      wanted.subList(from, Math.min(from + stride, wanted.size())).stream()
          .reduce(Historian::join)
          .ifPresent(timeline::addSamples);
    }
    return timeline.build();
  }

  /** Slots that running jobs hold, and that queued jobs would take if there were machines. */
  public static long wantedSlots(Board board) {
    double[] startable = {0};
    if (!board.braked()) {
      Startable.forEach(
          board, (line, jobs) -> startable[0] += jobs * line.key().getShape().getSlots());
    }
    return board.queues().stream().mapToLong(QueueView::runningSlots).sum()
        + Math.round(startable[0]);
  }

  /** One census at a time, or an older one could be recorded after a newer. */
  private void sampleLater() {
    parts
        .loop()
        .schedule(
            SAMPLE_MS,
            () -> {
              var _ =
                  censuses
                      .ask(Done.getDefaultInstance())
                      .thenAccept(this::record)
                      .thenCompose(_ -> nameLosses())
                      .whenComplete((_, _) -> sampleLater());
            });
  }

  private void record(Survey.Results<Census> results) {
    Board board = parts.board();
    FleetCounts fleet = Headcount.sum(results.answers().values().stream().map(Census::getCounts));
    Totals totals =
        Totals.newBuilder()
            .setSubmitted(sum(Totals::getSubmitted))
            .setEnded(sum(Totals::getEnded))
            .setRequeued(sum(Totals::getRequeued))
            .build();
    Totals before = totalsBefore == null ? totals : totalsBefore;
    totalsBefore = board.hasHeardAll() ? totals : null;
    long running = board.queues().stream().mapToLong(QueueView::running).sum();
    machineTime.count(
        fleet.getMachines(),
        results.answers().values().stream().mapToLong(Census::getMachineMs).max().orElse(0));
    fleetCost.count(
        results.answers().values().stream().mapToDouble(Census::getHourlyCost).sum(),
        results.answers().values().stream().mapToDouble(Census::getCost).max().orElse(0));
    Turnover.Change change =
        turnover.count(
            parts.loop().nowMs(),
            results.answers(),
            results.answers().size() > results.silent().size()
                && !parts.partitions().mostAreLeaderless(),
            parts.partitions().wasBehindWithin(SAMPLE_MS));
    latest =
        Sample.newBuilder()
            .setAtMs(parts.loop().wallMs())
            .setMachines(fleet.getMachines())
            .setSlots(fleet.getSlots())
            .setBusySlots(fleet.getBusySlots())
            .setWantedSlots(wantedSlots(board))
            .setQueued(board.unfinished() - running)
            .setRunning(running)
            .setMachineHours(machineTime.hours())
            .setJoins(change.joins())
            .setLosses(change.losses())
            .addAllLostMachines(lostMachines)
            .setRetirements(change.retirements())
            .setRequeues((int) (totals.getRequeued() - before.getRequeued()))
            .setSubmitted(totals.getSubmitted() - before.getSubmitted())
            .setEnded(totals.getEnded() - before.getEnded())
            .build();
    lostMachines = List.of();
    teamsListener.accept(Teams.describe(board));
    remember(latest);
    Map<String, Census> serving =
        Maps.filterKeys(results.answers(), server -> !parts.cluster().isStarting(server));
    onCensus.accept(Maps.transformValues(serving, census -> census.getCounts().getMachines()));
  }

  /** That takes questions to all servers, so the names come with the next sample. */
  private CompletableFuture<?> nameLosses() {
    if (latest.getLosses() == 0) {
      return CompletableFuture.completedFuture(true);
    }
    return missing.find().thenAccept(names -> lostMachines = names);
  }

  private void remember(Sample sample) {
    ClusterTotals before = tally;
    tally = before.plus(sample);
    samples.addLast(sample);
    growth.add(sample);
    if (samples.size() > KEPT_SAMPLES) {
      samples.removeFirst();
    }
  }

  private long sum(ToLongFunction<Totals> field) {
    return IntStream.range(0, parts.partitions().count())
        .mapToLong(partition -> field.applyAsLong(parts.board().totals(partition)))
        .sum();
  }

  private static Sample join(Sample earlier, Sample later) {
    return later.toBuilder()
        .addAllLostMachines(
            later.getLostMachinesCount() == 0 ? earlier.getLostMachinesList() : List.of())
        .setJoins(earlier.getJoins() + later.getJoins())
        .setLosses(earlier.getLosses() + later.getLosses())
        .setRetirements(earlier.getRetirements() + later.getRetirements())
        .setRequeues(earlier.getRequeues() + later.getRequeues())
        .setSubmitted(earlier.getSubmitted() + later.getSubmitted())
        .setEnded(earlier.getEnded() + later.getEnded())
        .build();
  }
}
