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
import squall.client.ServerUrl;
import squall.rig.check.Findings;
import squall.rig.check.Violation;
import squall.rig.history.Batch;
import squall.rig.history.Calls;
import squall.rig.history.Event;
import squall.rig.history.Mark;
import squall.rig.history.Vitals;
import squall.rig.scenario.Scenario;

/** Works out a run's figures from its history and from what the checker finds in it. */
public final class Scorekeeper implements Findings {
  private static final int MAX_TROUBLES = 20;

  public final Forecasts forecasts = new Forecasts();

  private final Scenario scenario;
  private final boolean tls;
  private final Consumer<Report.Fault> onFault;
  private final long pointMs;
  private final List<SourceTally> sources;
  private final Curves curves = new Curves();
  private final Latencies submits;
  private final Latencies reads;
  private final TrafficLog traffic;
  private final ServerLog servers;
  private final RigHealth rig;
  private final Set<String> troubles = new LinkedHashSet<>();
  private final Samples requeues = new Samples();
  private final Samples firstJobs = new Samples();
  private final Samples fills = new Samples();
  private final Samples lostHandedBack = new Samples();
  private final Samples lostWithLease = new Samples();
  private final Multiset<Mark> marks = EnumMultiset.create(Mark.class);
  private long records;
  private long attempts;
  private long resumed;
  private long checkpoints;
  private long interrupted;
  private long healthyLeasesLost;
  private long healthyLeasesLostWarm;
  private long refusedWarm;
  private long lastStartMs;

  public Scorekeeper(Scenario scenario, List<ServerUrl> urls, Consumer<Report.Fault> onFault) {
    this.scenario = scenario;
    this.tls = urls.getFirst().tls();
    this.onFault = onFault;
    long lengthMs = scenario.durationMs() + scenario.drainMs();
    pointMs = lengthMs <= 300_000 ? 1000 : lengthMs <= 1_200_000 ? 2000 : 10_000;
    sources = scenario.sources().stream().map(SourceTally::new).toList();
    submits = new Latencies(scenario.warmupMs(), pointMs);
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
      case READ, FINISHED, UNSIGNED, JOINED, KIND_NOT_SET -> {}
    }
  }

  private void calls(Calls calls, long atMs) {
    traffic.add(atMs, calls);
    for (int i = 0; traffic.isReads(calls.getTraffic()) && i < calls.getDueMsCount(); i++) {
      reads.add(calls.getDueMs(i), calls.getDueMs(i) + calls.getTookMs(i));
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
      case STEP_REFUSED ->
          refusedWarm += isWarm(atMs) && !tally.source.flood() ? batch.getCount() : 0;
      case STEP_ACCEPTED, STEP_GIVEN_UP, STEP_IN_DOUBT -> {
        if (!tally.source.flood()) {
          submits.add(batch.getDueMs(), atMs);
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
    curves.wantedSlots.change(atMs, -tally.source.slots());
    curves.unfinished.change(atMs, -1);
  }

  @Override
  public void held(int source, int queue, long fromMs, long untilMs) {
    curves.running.raise(fromMs, untilMs, 1);
    long countedMs =
        Math.min(untilMs, scenario.durationMs()) - Math.max(fromMs, scenario.warmupMs());
    SourceTally tally = sources.get(source);
    tally.slotMsByQueue[queue] += Math.max(0, countedMs) * tally.source.slots();
  }

  @Override
  public void worked(int source, long fromMs, long untilMs) {
    curves.usefulSlots.raise(fromMs, untilMs, sources.get(source).source.slots());
  }

  @Override
  public void saved(int source, long atMs, long afterMs) {
    sampleIfWarm(sources.get(source).saves, atMs, afterMs);
  }

  @Override
  public void finished(int source, long atMs, long afterMs) {
    sampleIfWarm(sources.get(source).results, atMs, afterMs);
  }

  @Override
  public void interrupted(long atMs, long lostWorkMs, boolean handedBack) {
    interrupted += isWarm(atMs) ? 1 : 0;
    sampleIfWarm(handedBack ? lostHandedBack : lostWithLease, atMs, lostWorkMs);
  }

  @Override
  public void requeued(long vanishedMs, long tookMs, int weight) {
    if (isWarm(vanishedMs)) {
      requeues.add(tookMs, weight);
    }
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
  public void trouble(String what) {
    if (troubles.size() < MAX_TROUBLES) {
      troubles.add(what);
    }
  }

  public boolean hasTrouble() {
    return !troubles.isEmpty();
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
    Report.Latency submitMs = submits.report(servers.faultsMs());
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
        gates(violations.size(), submitMs).goodput(goodput, scenario.goodputGate()).missed(),
        List.copyOf(troubles),
        jobs(readBack),
        traffic.reads(),
        traffic.floods(),
        drawn.peakRunning(),
        goodput,
        lastResultMs < 0 ? null : lastResultMs / 1000.0,
        healthyLeasesLost,
        count(Mark.MARK_STALE_REPORT),
        requeues.inSeconds(),
        submitMs,
        reads.report(servers.faultsMs()),
        firstJobs.inMs(),
        fills.inMs(),
        new Report.LostWork(interrupted, lostHandedBack.inSeconds(), lostWithLease.inSeconds()),
        unfinished() > 0
            ? new Report.Tail(null, null)
            : new Report.Tail(lastStartMs / 1000.0, drawn.machineHours(lastStartMs, lastResultMs)),
        bySource,
        SourceTally.queueShares(sources),
        forecasts.report(sources),
        servers.report(endMs),
        servers.faults(),
        rig.report(records),
        timeline(drawn, endMs));
  }

  private Gates gates(int violations, Report.Latency submitMs) {
    return new Gates()
        .atMost("promises broken", violations, 0, "")
        .atMost("longest requeue", requeues.inSeconds().max(), 45, " s")
        .atMost("leases lost on healthy machines", healthyLeasesLostWarm, 0, "")
        .atMost("submitted jobs refused", refusedWarm, 0, "")
        .atMost("longest submission", submitMs.max(), 5000, " ms")
        .atMost("submission p99 in the worst window", submitMs.worstWindowP99(), 100, " ms")
        .atMost("first job p99", firstJobs.percentileMs(99), 1000, " ms");
  }

  private Report.Jobs jobs(long readBack) {
    return new Report.Jobs(
        sum(it -> it.offered),
        sum(it -> it.accepted),
        sum(it -> it.refused),
        sum(it -> it.ended),
        readBack,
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
              submits.p99From(fromMs),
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
