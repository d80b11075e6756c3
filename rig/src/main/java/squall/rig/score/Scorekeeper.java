package squall.rig.score;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.UsageRow;
import squall.client.ServerUrl;
import squall.rig.check.Findings;
import squall.rig.check.Violation;
import squall.rig.history.Batch;
import squall.rig.history.Calls;
import squall.rig.history.Event;
import squall.rig.history.Mark;
import squall.rig.history.Vitals;
import squall.rig.scenario.Scenario;
import squall.rig.scenario.Source;

/** Works out a run's figures from its history and from what the checker finds in it. */
public final class Scorekeeper implements Findings {
  private static final int MAX_TROUBLES = 20;

  public final Forecasts forecasts = new Forecasts();

  private final Scenario scenario;
  private final boolean tls;
  private final Consumer<Report.Fault> onFault;
  private final long pointMs;
  private final List<SourceTally> sources;
  private final TeamTallies teams;
  private final Curves curves = new Curves();
  private final CallGates submits;
  private final CallGates gatedReads;
  private final Latencies reads;
  private final TrafficLog traffic;
  private final ServerLog servers;
  private final RigHealth rig;
  private final Set<String> troubles = new LinkedHashSet<>();
  private final Samples requeues = new Samples();
  private final Samples saves = new Samples();
  private final Samples firstJobs = new Samples();
  private final Samples fills = new Samples();
  private final Samples lostHandedBack = new Samples();
  private final Samples lostWithLease = new Samples();
  private final Multiset<Mark> marks = EnumMultiset.create(Mark.class);
  private Report.Moves moves = new Report.Moves(0, 0, 0);
  private long records;
  private long attempts;
  private long resumed;
  private long checkpoints;
  private long interrupted;
  private long healthyLeasesLost;
  private long healthyLeasesLostWarm;
  private long followed;
  private long unprovenRequeues;
  private boolean heldWarm;
  private boolean orphanedWarm;
  private long lastStartMs;

  public Scorekeeper(Scenario scenario, List<ServerUrl> urls, Consumer<Report.Fault> onFault) {
    this.scenario = scenario;
    this.tls = urls.getFirst().tls();
    this.onFault = onFault;
    long lengthMs = scenario.durationMs() + scenario.drainMs();
    pointMs = lengthMs <= 300_000 ? 1000 : lengthMs <= 1_200_000 ? 2000 : 10_000;
    sources = scenario.sources().stream().map(SourceTally::new).toList();
    teams = new TeamTallies(scenario, sources);
    submits = new CallGates(scenario.warmupMs(), pointMs);
    gatedReads = new CallGates(scenario.warmupMs(), pointMs);
    reads = new Latencies(scenario.warmupMs(), pointMs);
    traffic = new TrafficLog(scenario.traffic(), pointMs);
    servers = new ServerLog(urls.stream().map(ServerUrl::toString).toList());
    rig = new RigHealth(scenario.warmupMs());
  }

  public void accept(Event event) {
    records++;
    long atMs = event.getAtMs();
    switch (event.getKindCase()) {
      case SAVED -> checkpoints++;
      case GRANTED -> {
        attempts++;
        resumed += event.getGranted().hasResume() ? 1 : 0;
      }
      case MARK -> marks.add(event.getMark());
      case CALLS -> calls(event.getCalls(), atMs);
      case BATCH -> batch(event.getBatch(), atMs);
      case SERVER -> onFault.accept(servers.add(atMs, event.getServer()));
      case VITALS -> {
        if (event.getVitals().getServer().isEmpty()) {
          rig.add(atMs, event.getVitals());
        } else {
          servers.add(atMs, event.getVitals());
        }
      }
      case TROUBLE -> trouble(event.getTrouble());
      case READ -> followed += event.getRead().getFollowed() ? 1 : 0;
      case FINISHED, UNSIGNED, WITHHELD, JOINED, KIND_NOT_SET -> {}
    }
  }

  private void calls(Calls calls, long atMs) {
    traffic.add(atMs, calls);
    for (int i = 0; traffic.isReads(calls.getTraffic()) && i < calls.getDueMsCount(); i++) {
      long dueMs = calls.getDueMs(i);
      reads.add(dueMs, dueMs + calls.getTookMs(i));
      if (traffic.isGated(calls.getTraffic(), dueMs)) {
        gatedReads.latencies.add(dueMs, dueMs + calls.getTookMs(i));
      }
    }
    if (traffic.isGated(calls.getTraffic(), atMs)) {
      gatedReads.refused(atMs, (long) calls.getRefused() + calls.getHeldBack());
    }
  }

  private void batch(Batch batch, long atMs) {
    SourceTally tally = sources.get(batch.getSource());
    tally.count(batch);
    curves.accepted.change(atMs, batch.getJobsCount());
    curves.unfinished.change(atMs, batch.getJobsCount());
    switch (batch.getStep()) {
      case STEP_OFFERED ->
          curves.wantedSlots.change(
              batch.getDueMs(), (long) batch.getCount() * tally.source.slots());
      case STEP_REFUSED -> submits.refused(atMs, tally.source.flood() ? 0 : batch.getCount());
      case STEP_ACCEPTED, STEP_GIVEN_UP, STEP_IN_DOUBT -> {
        if (!tally.source.flood()) {
          submits.latencies.add(batch.getDueMs(), atMs);
        }
      }
      default -> {}
    }
  }

  @Override
  public void started(int source, long atMs, long waitedMs) {
    lastStartMs = Math.max(lastStartMs, atMs);
    sampleIfWarm(sources.get(source).waits, atMs, waitedMs);
  }

  @Override
  public void ended(int source, long atMs, boolean withResult) {
    SourceTally tally = sources.get(source);
    tally.ended++;
    tally.lastResultMs = Math.max(tally.lastResultMs, withResult ? atMs : -1);
    if (withResult) {
      tally.resultTimes.add(atMs);
    }
    curves.wantedSlots.change(atMs, -tally.source.slots());
    curves.unfinished.change(atMs, -1);
  }

  @Override
  public void held(int source, int queue, long fromMs, long untilMs) {
    curves.running.raise(fromMs, untilMs, 1);
    curves.busySlots.raise(fromMs, untilMs, sources.get(source).source.slots());
    heldWarm |= isWarm(untilMs);
    long countedMs =
        Math.min(untilMs, scenario.durationMs()) - Math.max(fromMs, scenario.warmupMs());
    SourceTally tally = sources.get(source);
    tally.wholeSlotMsByQueue[queue] += (untilMs - fromMs) * tally.source.slots();
    tally.slotMsByQueue[queue] += Math.max(0, countedMs) * tally.source.slots();
  }

  @Override
  public void worked(int source, long fromMs, long untilMs) {
    curves.usefulSlots.raise(fromMs, untilMs, sources.get(source).source.slots());
  }

  @Override
  public void saved(int source, long atMs, long afterMs, long workSinceLastMs) {
    SourceTally tally = sources.get(source);
    sampleIfWarm(tally.saves, atMs, afterMs);
    if (!tally.source.flood()) {
      // Checkpoints that this one replaced before they were accepted have waited until now.
      long skippedMs = Math.max(0, workSinceLastMs - tally.source.recipe().checkpointMs());
      sampleIfWarm(saves, atMs, afterMs + skippedMs);
    }
  }

  @Override
  public void finished(int source, long atMs, long afterMs) {
    sampleIfWarm(sources.get(source).results, atMs, afterMs);
  }

  @Override
  public void moved(long lostSlotMs, boolean wasSlow) {
    moves =
        new Report.Moves(
            moves.jobs() + 1,
            moves.needless() + (wasSlow ? 0 : 1),
            moves.lostSlotS() + lostSlotMs / 1000.0);
  }

  @Override
  public void interrupted(long atMs, long lostWorkMs, boolean handedBack) {
    interrupted += isWarm(atMs) ? 1 : 0;
    sampleIfWarm(handedBack ? lostHandedBack : lostWithLease, atMs, lostWorkMs);
  }

  @Override
  public void requeued(long vanishedMs, long tookMs, int weight) {
    if (isWarm(vanishedMs)) {
      orphanedWarm = true;
      requeues.add(tookMs, weight);
    }
  }

  @Override
  public void neverSeenRequeued(long vanishedMs) {
    orphanedWarm |= isWarm(vanishedMs);
    unprovenRequeues += isWarm(vanishedMs) ? 1 : 0;
  }

  @Override
  public void healthyLeaseLost(long atMs) {
    healthyLeasesLost++;
    healthyLeasesLostWarm += isWarm(atMs) ? 1 : 0;
  }

  @Override
  public void fleetChanged(long atMs, int moreMachines, int moreLiveSlots) {
    curves.machines.change(atMs, moreMachines);
    curves.liveSlots.change(atMs, moreLiveSlots);
  }

  @Override
  public void machineBusy(long joinedMs, long tookMs, boolean filled) {
    sampleIfWarm(filled ? fills : firstJobs, joinedMs, tookMs);
  }

  /** The rig could not do what the scenario asks, so the run shows less than it should. */
  @Override
  public void trouble(String what) {
    if (troubles.size() < MAX_TROUBLES) {
      troubles.add(what);
    }
  }

  public boolean hasTrouble() {
    return !troubles.isEmpty();
  }

  /** What the servers say that the teams have used. */
  public void charged(List<UsageRow> rows) {
    teams.charged(rows);
  }

  public void partLost(String part) {
    rig.lost(part);
  }

  public void checkerLag(long atMs, long lagMs) {
    rig.checkerLag(atMs, lagMs);
  }

  public long count(Mark mark) {
    return marks.count(mark);
  }

  public long unfinished() {
    return curves.unfinished.now();
  }

  public boolean isOver(String source, long nowMs) {
    return sources.stream().anyMatch(it -> it.source.name().equals(source) && it.isOver(nowMs));
  }

  public boolean anyServerCatchingUp() {
    return servers.anyCatchingUp();
  }

  public Progress progress(long atMs, long running, int violations) {
    return new Progress(
        atMs,
        curves.machines.now(),
        curves.liveSlots.now(),
        sum(it -> it.accepted),
        running,
        sum(it -> it.ended),
        sum(it -> it.refused),
        violations);
  }

  /** The figures of a run whose machines stopped at {@code endMs}. */
  public Report report(long endMs, long readBack, List<Violation> violations) {
    Curves.Drawn drawn = curves.draw(endMs);
    long lastResultMs = sources.stream().mapToLong(it -> it.lastResultMs).max().orElse(-1);
    Double goodput = drawn.goodput(scenario.warmupMs(), endMs);
    Gates gates = gates(violations.size(), goodput);
    Map<String, Report.Source> bySource = new LinkedHashMap<>();
    sources.forEach(tally -> bySource.put(tally.source.name(), tally.report()));
    return new Report(
        scenario.scale(),
        scenario.speed(),
        tls,
        scenario.warmupMs() / 1000.0,
        endMs / 1000.0,
        drawn.peakMachines(),
        Math.min(drawn.peakMachines(), rig.peakConnections()),
        violations,
        gates.missed(),
        gates.all(),
        List.copyOf(troubles),
        jobs(readBack),
        traffic.reads(),
        traffic.floods(),
        drawn.peakRunning(),
        goodput,
        drawn.fullFleetS(scenario.fleet().cap()),
        lastResultMs < 0 ? null : lastResultMs / 1000.0,
        healthyLeasesLost,
        count(Mark.MARK_STALE_REPORT),
        requeues.inSeconds(),
        submits.latencies.report(servers.faultsMs()),
        reads.report(servers.faultsMs()),
        Stream.of(submits, gatedReads)
            .flatMap(calls -> calls.latencies.longestAfter(servers.faultsMs()))
            .max(Long::compare)
            .orElse(null),
        saves.inMs(),
        firstJobs.inMs(),
        fills.inMs(),
        new Report.LostWork(interrupted, lostHandedBack.inSeconds(), lostWithLease.inSeconds()),
        moves,
        unfinished() > 0
            ? new Report.Tail(null, null)
            : new Report.Tail(lastStartMs / 1000.0, drawn.machineHours(lastStartMs, lastResultMs)),
        bySource,
        SourceTally.queueShares(sources),
        teams.report(),
        forecasts.report(sources),
        servers.report(scenario.warmupMs(), endMs, scenario.scale() * scenario.speed()),
        servers.faults(),
        rig.report(records),
        timeline(drawn, endMs));
  }

  private Gates gates(int violations, @Nullable Double goodput) {
    long warmupMs = scenario.warmupMs();
    List<Source> gated = scenario.sources().stream().filter(source -> !source.flood()).toList();
    Gates gates =
        new Gates()
            .atMost("promises broken", violations, 0, "")
            .atMost(
                "leases lost on healthy machines", heldWarm ? healthyLeasesLostWarm : null, 0, "")
            .when(orphanedWarm, "no machine vanished with jobs after warm-up")
            .atMost("longest requeue", requeues.inSeconds().max(), 45, " s")
            .atMost("orphans never seen requeued", unprovenRequeues, 0, "");
    boolean submitting = gated.stream().anyMatch(source -> source.offersFrom(warmupMs));
    submits.judge(gates, "submission", "submitted jobs refused", submitting, servers.faultsMs());
    boolean reading = traffic.gatesReadsAfter(warmupMs);
    gatedReads.judge(gates, "read", "reads refused or held back", reading, servers.faultsMs());
    teams.judge(gates, unfinished() == 0);
    List<SourceTally> rungs = sources.stream().filter(tally -> tally.source.rung()).toList();
    if (rungs.size() > 1) {
      gates.always().atLeast("accepted on the worst rung", SourceTally.worstRung(rungs), 90, "%");
    }
    return gates
        .when(gated.stream().anyMatch(it -> it.recipe().checkpointMs() > 0), "no job saves one")
        .atMost("checkpoint p99", saves.percentileMs(99), 6000, " ms")
        .when(
            firstJobs.percentileMs(99) != null,
            "no machine joined while work waited, after warm-up")
        .atMost("first job p99", firstJobs.percentileMs(99), 1000, " ms")
        .always()
        .atLeast(
            "goodput", goodput == null ? null : 100 * goodput, 100 * scenario.goodputGate(), "%");
  }

  private Report.Jobs jobs(long readBack) {
    return new Report.Jobs(
        sum(it -> it.offered),
        sum(it -> it.accepted),
        sum(it -> it.refused),
        sum(it -> it.ended),
        readBack,
        followed,
        attempts,
        count(Mark.MARK_REAL_JOB),
        checkpoints,
        resumed);
  }

  private List<Report.Point> timeline(Curves.Drawn drawn, long endMs) {
    List<Report.Point> points = new ArrayList<>();
    for (long atMs = pointMs; atMs <= endMs; atMs += pointMs) {
      long fromMs = atMs - pointMs;
      points.add(
          new Report.Point(
              atMs / 1000.0,
              drawn.machinesAt(atMs),
              drawn.liveSlotsAt(atMs),
              drawn.runningAt(atMs),
              drawn.queuedAt(atMs),
              drawn.acceptedAt(atMs),
              drawn.goodput(fromMs, atMs),
              submits.latencies.p99From(fromMs),
              reads.p99From(fromMs),
              traffic.readsFrom(fromMs),
              traffic.floodsFrom(fromMs),
              servers.cores(fromMs, atMs),
              servers.at(atMs, Vitals::getRssBytes),
              servers.at(atMs, Vitals::getDiskBytes),
              servers.at(atMs, Vitals::getLogBytes)));
    }
    return points;
  }

  private long sum(ToLongFunction<SourceTally> figure) {
    return sources.stream().mapToLong(figure).sum();
  }

  private boolean isWarm(long atMs) {
    return atMs >= scenario.warmupMs();
  }

  private void sampleIfWarm(Samples samples, long atMs, long ms) {
    if (isWarm(atMs)) {
      samples.add(ms);
    }
  }
}
