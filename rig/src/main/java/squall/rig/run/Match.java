package squall.rig.run;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.UsageBy;
import squall.client.SquallClient;
import squall.rig.history.Mark;
import squall.rig.part.PartId.Role;
import squall.rig.part.RunClock;
import squall.rig.part.Script;
import squall.rig.scenario.Scenario;
import squall.rig.score.Report;
import squall.rig.score.Scorekeeper;

/** A run from its start to its report: when it polls, when it stops, and what follows that. */
final class Match {
  private static final long TICK_MS = 1000;

  /** How long the last submissions may take to be answered. */
  private static final long SETTLE_MS = 10_000;

  /** How long a restarted server is given, after the run, to show how long it takes to catch up. */
  private static final long CATCH_UP_MS = 30_000;

  private final Script script;
  private final Scenario scenario;
  private final RunClock clock;
  private final RunOptions.Limits limits;
  private final Referee referee;
  private final Scorekeeper score;
  private final Observer observer;
  private final @Nullable OutsideFaults outside;
  private boolean toldToStop;
  private long tickMs;

  Match(Script script, RunOptions options, Referee referee, Observer observer) {
    this.script = script;
    this.scenario = script.scenario();
    this.clock = script.clock();
    this.limits = options.limits();
    this.referee = referee;
    this.score = referee.score;
    this.observer = observer;
    outside =
        options.cluster() instanceof RunOptions.ExistingCluster(_, var file) && file != null
            ? new OutsideFaults(file, script, observer::note)
            : null;
  }

  Report play(Intake intake, Cast cast, BlockingQueue<Delivery> deliveries)
      throws IOException, InterruptedException {
    boolean drained;
    long stoppedMs;
    try (BulkReader orphans = new BulkReader(script, BulkReader.Purpose.POLL, deliveries)) {
      try (var _ = new ForecastReader(script, score.forecasts)) {
        pollWhile(() -> !isCutShort() && !isOver(), orphans, this::tick);
      }
      drained = scenario.drainMs() > 0 && isOver();
      stoppedMs = clock.nowMs();
      intake.stop(cast.drivers());
      pollWhile(() -> referee.playing(part -> part.role() != Role.SERVER) > 0, orphans, () -> {});
      referee.flush();
      referee.checker.stopFleet(stoppedMs);
      // Reading back may take minutes, which would be counted as the last orphans' requeue.
      if (referee.checker.awaitsOrphans()) {
        observer.note("Waiting for the last orphans to be requeued...");
        pollWhile(referee.checker::awaitsOrphans, orphans, () -> {});
      }
    }
    observer.note("Reading every accepted job back...");
    long readBack = referee.readBack(drained);
    if (!scenario.teams().isEmpty()) {
      try (SquallClient client = SquallClient.connect(script.cluster())) {
        score.charged(
            client
                .usage(UsageBy.USAGE_BY_TEAM, Duration.ofMillis(clock.nowMs()).plusMinutes(1))
                .getRowsList());
      }
    }
    stopKeepers(intake, cast);
    long endMs = Math.min(stoppedMs, scenario.durationMs() + scenario.drainMs());
    return score.report(endMs, readBack, referee.checker.finish());
  }

  /** Judges what arrives, and each second polls the orphans and runs a task. */
  private void pollWhile(BooleanSupplier goesOn, BulkReader orphans, Runnable task)
      throws IOException, InterruptedException {
    while (goesOn.getAsBoolean()) {
      boolean idle = orphans.isIdle();
      referee.step();
      if (clock.nowMs() >= tickMs) {
        tickMs = (clock.nowMs() / TICK_MS + 1) * TICK_MS;
        if (idle) {
          orphans.start(referee.checker.orphansToRead(clock.nowMs()).iterator());
        }
        readOutsideFaults();
        task.run();
      }
    }
  }

  private void tick() {
    toldToStop = limits.stopFile() != null && Files.exists(limits.stopFile());
    int violations = referee.checker.violations().size();
    observer.progress(score.progress(clock.nowMs(), referee.checker.openLeases(), violations));
  }

  private boolean isCutShort() {
    Duration stopAfter = limits.stopAfter();
    String source = limits.untilSource();
    return toldToStop
        || score.hasTrouble()
        || (stopAfter != null && clock.nowMs() >= stopAfter.toMillis())
        || (source != null && score.isOver(source, clock.nowMs()));
  }

  private boolean isOver() {
    long pastMs = clock.nowMs() - scenario.durationMs();
    if (pastMs < 0) {
      return false;
    }
    long clients = referee.playing(part -> part.role() == Role.CLIENTS);
    boolean settled = score.count(Mark.MARK_SOURCES_DONE) >= clients;
    if (scenario.drainMs() == 0) {
      return settled || pastMs >= SETTLE_MS;
    }
    return (settled && score.unfinished() == 0) || pastMs >= scenario.drainMs();
  }

  private void stopKeepers(Intake intake, Cast cast) throws IOException, InterruptedException {
    long untilMs = clock.nowMs() + CATCH_UP_MS;
    while (score.anyServerCatchingUp() && clock.nowMs() < untilMs) {
      referee.step();
    }
    intake.stop(cast.parts());
    while (referee.playing(_ -> true) > 0) {
      referee.step();
    }
    readOutsideFaults();
    referee.flush();
  }

  private void readOutsideFaults() throws IOException {
    if (outside != null) {
      referee.add(outside.readNew());
    }
  }
}
