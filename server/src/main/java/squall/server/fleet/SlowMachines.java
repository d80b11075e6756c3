package squall.server.fleet;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.api.MovableJob;
import squall.api.MovableJobs;
import squall.api.Slowness;
import squall.api.SpeedAdvice;
import squall.api.SpeedReport;
import squall.core.model.JobId;
import squall.core.model.Shapes;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.SpeedCensus;
import squall.server.proto.SpeedQuestion;
import squall.server.speed.FleetSpeed;
import squall.server.speed.LifeTables;
import squall.server.speed.WantedKinds;

/**
 * Hears how this server's machines get on, tells those that are slow, and picks the jobs that they
 * are to give up. Each report has all of its machine's evidence, so a worker that changes servers
 * loses none. The front's loop owns it. See journal/slow-machines.md.
 */
public final class SlowMachines {
  /** Every server asks every other, so each asks less often where there are many. */
  private static final int CENSUS_MS_FOR_A_SERVER = 333;

  private static final int PERIODS_WANTED = 4;

  private static final int MOST_PROBES = 4;
  private static final int SLOTS_FOR_PROBES = 2 * MOST_PROBES;
  private static final int MOST_MOVABLE = 128;

  private final FrontParts parts;
  private final Sessions sessions;
  private final Prospects prospects;
  private final Survey<SpeedQuestion, SpeedCensus> censuses;
  private final WantedKinds wanted = new WantedKinds();
  private final LifeTables tables = new LifeTables();
  private FleetSpeed fleet = FleetSpeed.UNKNOWN;
  private boolean censusPlanned;
  private long fadedMs;

  public SlowMachines(FrontParts parts, Sessions sessions, Prospects prospects) {
    this.parts = parts;
    this.sessions = sessions;
    this.prospects = prospects;
    fadedMs = parts.loop().nowMs();
    censuses =
        new Survey<>(parts, "speed", SpeedQuestion.parser(), SpeedCensus.parser(), this::ownCensus);
  }

  public void hear(Session session, SpeedReport report) {
    Slowness before = session.speed().finding().slowness();
    FleetSpeed.Finding found = fleet.judge(report);
    session.speed().update(report, found);
    boolean probed = !found.isSlow() && session.hello().getSlots() >= SLOTS_FOR_PROBES;
    int probes = probed ? Math.clamp(report.getProbesWanted(), 0, MOST_PROBES) : 0;
    session.pull().setSpeed(found.slowness().getFactor(), probes);
    if (fleet.isTypical(report, found)) {
      tables.add(report);
    }
    if (!found.slowness().equals(before)) {
      session.advise(SpeedAdvice.newBuilder().setSlowness(found.slowness()).build());
    }
    if (found.isSlow()) {
      report.getMovableList().stream().limit(MOST_MOVABLE).forEach(it -> review(session, it));
    }
    if (report.getKindsCount() > 0 || report.getCpuFactor() > 0) {
      wanted.add(report, parts.loop().nowMs());
      planCensus();
    }
  }

  private void review(Session session, MovableJobs alike) {
    FleetSpeed.Finding machine = session.speed().finding();
    List<MovableJob> jobs = alike.getJobsList().stream().limit(MOST_MOVABLE).toList();
    List<MovableJob> delayed =
        jobs.stream()
            .filter(job -> fleet.delays(machine, job))
            .filter(job -> machine.slowness().getSure() || !job.getOnlyIfSure())
            .filter(
                job -> (job.getCanSave() && !job.getAsked()) || fleet.gainsByRestart(machine, job))
            .toList();
    JobId any =
        delayed.isEmpty()
            ? null
            : JobId.parse(delayed.getFirst().getJobId(), parts.partitions().count());
    if (any == null || alike.getNeeds().getSlots() < 0) {
      return;
    }
    Shape shape = Shapes.of(alike.getNeeds()).toBuilder().setSetupKey(alike.getSetupKey()).build();
    long going = jobs.stream().filter(MovableJob::getAsked).count();
    Calls.whenDone(
        prospects.placesFor(alike.getNeeds(), shape, any.batch(), machine.slowness().getFactor()),
        places -> move(session, machine, delayed, places, going),
        _ -> {});
  }

  /** {@code going} jobs have been asked already, and will need some of those places. */
  private void move(
      Session session, FleetSpeed.Finding machine, List<MovableJob> jobs, long places, long going) {
    SpeedAdvice.Builder advice = SpeedAdvice.newBuilder().setSlowness(machine.slowness());
    long left = places - going;
    for (MovableJob job : jobs) {
      if (job.getAsked() ? places > 0 : left-- > 0) {
        advice
            .addMovesBuilder()
            .setJobId(job.getJobId())
            .setEpoch(job.getEpoch())
            .setRestart(fleet.gainsByRestart(machine, job));
      }
    }
    if (advice.getMovesCount() > 0 && session.speed().finding().equals(machine)) {
      session.advise(advice.build());
    }
  }

  /** Only reports cause a census, so an idle cluster holds none. */
  private void planCensus() {
    if (censusPlanned) {
      return;
    }
    censusPlanned = true;
    Calls.whenDone(
        censuses.ask(
            wanted.since(parts.loop().nowMs() - (long) PERIODS_WANTED * sessions.speedEveryMs())),
        results -> {
          fleet = new FleetSpeed(results.answers().values());
          allowCensusLater();
        },
        _ -> allowCensusLater());
  }

  private void allowCensusLater() {
    int shortestMs = CENSUS_MS_FOR_A_SERVER * Math.max(3, parts.cluster().members().size());
    int pauseMs = Math.max(shortestMs, sessions.speedEveryMs()) / 2;
    parts.loop().schedule(pauseMs, () -> censusPlanned = false);
  }

  private CompletableFuture<SpeedCensus> ownCensus(SpeedQuestion question) {
    tables.fade(parts.loop().nowMs() - fadedMs);
    fadedMs = parts.loop().nowMs();
    SpeedCensus.Builder census = SpeedCensus.newBuilder();
    tables.addTo(census, question.getKindsList());
    return sessions
        .visitAlive(session -> session.speed().addTo(census))
        .thenApply(_ -> census.build());
  }
}
