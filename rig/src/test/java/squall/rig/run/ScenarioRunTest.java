package squall.rig.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.client.ConnectionSettings;
import squall.rig.check.Violation;
import squall.rig.fleet.Fleet;
import squall.rig.fleet.FleetOptions;
import squall.rig.history.Event;
import squall.rig.load.Clients;
import squall.rig.part.Actor;
import squall.rig.part.Part;
import squall.rig.part.PartId;
import squall.rig.part.RunClock;
import squall.rig.part.Script;
import squall.rig.run.ToyServer.Bug;
import squall.rig.scenario.Scenario;
import squall.rig.scenario.ScenarioReader;
import squall.rig.score.Progress;
import squall.rig.score.Report;

/** The whole rig, on real sockets and the real worker code, against a toy that may have a bug. */
class ScenarioRunTest {
  private static final int LEASE_MS = 1_200;
  private static final Scenario SCENARIO =
      ScenarioReader.parse(
          """
          seed = 1
          duration_s = 2
          drain_s = 60
          fleet = { shapes = [[8, 1]], zones = [1, 1], cap = 16, initial = 16 }
          readers = { rate_per_s = 50 }
          event = [
            { at_s = 1, kind = "worker_pause", share = 0.2, for_s = 2 },
            { at_s = 1.2, kind = "worker_partition", share = 0.2, for_s = 2 },
            { at_s = 1.4, kind = "zone_loss", share = 0.1 },
            { at_s = 1.6, kind = "zone_loss", share = 0.1, warning_s = 2 },
          ]

          [[source]]
          name = "bulk"
          count = 60
          batch = 7
          submitters = 2
          run = { dist = "uniform", min_s = 2.5, max_s = 3 }
          checkpoint_s = 0.2
          fail = 0.1
          cancel = 0.1
          cancel_within_s = 1
          """,
          "test",
          null,
          null);

  private final Path dir;

  ScenarioRunTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @Test
  void aRightSchedulerPassesWithMachinesThatShareConnections() throws Exception {
    Report report = runAgainst(Bug.NONE, RunOptions.Limits.NONE);
    assertThat(report.violations()).isEmpty();
    assertThat(report.troubles()).isEmpty();
    assertThat(List.of(report.jobs().accepted(), report.jobs().ended(), report.jobs().readBack()))
        .containsOnly(60L);
    assertThat(report.jobs().resumed()).isPositive();
    assertThat(report.machines()).isBetween(12L, 16L);
    assertThat(report.connections()).isEqualTo(4);
  }

  @Test
  void aSchedulerThatDoesNotFenceIsCaught() throws Exception {
    assertThat(runAgainst(Bug.NO_FENCING, RunOptions.Limits.NONE).violations())
        .extracting(Violation::promise)
        .contains(2);
  }

  @Test
  void aSchedulerThatDropsCheckpointsIsCaught() throws Exception {
    assertThat(runAgainst(Bug.DROPS_CHECKPOINTS, RunOptions.Limits.NONE).violations())
        .extracting(Violation::promise)
        .containsOnly(3);
  }

  @Test
  void aRunThatIsStoppedEarlyOwesNoResultsAndHearsOfOutsideFaults() throws Exception {
    Files.writeString(dir.resolve("faults"), "0.5 down 1\nnonsense\n0.7 up 1\n0.9 do");
    Report report = runAgainst(Bug.NONE, new RunOptions.Limits(Duration.ofSeconds(1), null, null));
    assertThat(report.violations()).isEmpty();
    assertThat(report.jobs().readBack()).isEqualTo(report.jobs().accepted());
    assertThat(report.faults()).extracting(Report.Fault::atS).containsExactly(0.5, 0.7);
  }

  @Test
  void theOrphansOfARunsLastMomentAreFollowedUntilTheyAreRequeued() throws Exception {
    String toml =
        """
        seed = 1
        duration_s = 4
        fleet = { shapes = [[8, 1]], cap = 4, initial = 4 }
        event = [{ at_s = 3.9, kind = "zone_loss" }]
        [[source]]
        name = "long"
        count = 8
        checkpoint_s = 0
        run = { dist = "uniform", min_s = 100, max_s = 100 }
        """;
    try (ToyServer server = new ToyServer(Bug.NONE, LEASE_MS)) {
      var hosts = new RunOptions.ThisHost(fleet(), List.of(), 1, 1);
      Report report =
          run(
              ScenarioReader.parse(toml, "test", null, null),
              server,
              hosts,
              RunOptions.Limits.NONE);
      assertThat(report.requeueS().max()).isPositive();
      assertThat(report.gates())
          .contains(new Report.Gate("orphans never seen requeued", Report.Gate.Verdict.MET, "0"));
    }
  }

  @Test
  void aStopFileEndsTheRun() throws Exception {
    Path stop = Files.createFile(dir.resolve("stop"));
    Report report = runAgainst(Bug.NONE, new RunOptions.Limits(null, null, stop));
    assertThat(report.violations()).isEmpty();
    assertThat(report.sources())
        .allSatisfy((_, source) -> assertThat(source.lastResultS()).isNull());
  }

  @Test
  void partsStartedElsewhereMakeOneHistoryEvenIfOneOfThemIsLost() throws Exception {
    try (ToyServer server = new ToyServer(Bug.NONE, LEASE_MS);
        ExecutorService hosts = Executors.newCachedThreadPool()) {
      InetSocketAddress checker = freeAddress();
      long startMs = System.currentTimeMillis() + 1000;
      Script script = new Script(SCENARIO, new RunClock(startMs), settings(server));
      for (String name : List.of("fleet:1/2", "fleet:2/2", "clients:1/2", "clients:2/2")) {
        PartId id = PartId.parse(name);
        Actor actor =
            id.role() == PartId.Role.FLEET
                ? new Fleet(id, script, fleet())
                : new Clients(id, script);
        Actor played = name.equals("fleet:2/2") ? new Doomed(actor, script) : actor;
        Future<?> _ = hosts.submit(() -> play(id, script, played, checker));
      }
      var many = new RunOptions.ManyHosts(checker, startMs, 2, 2, false, Duration.ofMillis(50));
      Report report = run(SCENARIO, server, many, RunOptions.Limits.NONE);
      assertThat(report.rig().lostParts()).containsExactly("fleet:2/2");
      assertThat(report.violations()).isEmpty();
      assertThat(report.jobs().ended()).isEqualTo(60);
    }
  }

  private static boolean play(PartId id, Script script, Actor actor, InetSocketAddress checker)
      throws IOException, InterruptedException {
    new Part(id, script).run(actor, checker);
    return true;
  }

  /** A part whose last half second of records never arrives, because it crashes. */
  private record Doomed(Actor actor, Script script) implements Actor {
    @Override
    public void start(Consumer<Event> history) {
      actor.start(
          event -> {
            if (event.getAtMs() < 800) {
              history.accept(event);
            }
          });
      try {
        script.clock().sleepUntil(1300);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      throw new IllegalStateException("The host is gone.");
    }

    @Override
    public void stop() throws InterruptedException {
      actor.stop();
    }
  }

  private Report runAgainst(Bug bug, RunOptions.Limits limits) throws Exception {
    try (ToyServer server = new ToyServer(bug, LEASE_MS)) {
      return run(SCENARIO, server, new RunOptions.ThisHost(fleet(), List.of(), 1, 1), limits);
    }
  }

  private Report run(
      Scenario scenario, ToyServer server, RunOptions.Hosts hosts, RunOptions.Limits limits)
      throws Exception {
    var cluster = new RunOptions.ExistingCluster(settings(server), dir.resolve("faults"));
    return new ScenarioRun(
            scenario,
            new RunOptions(dir, cluster, hosts, limits),
            (_, _) -> Optional.empty(),
            new Unheard())
        .run();
  }

  private FleetOptions fleet() {
    return new FleetOptions(false, 0, 4, 2, dir);
  }

  private static ConnectionSettings settings(ToyServer server) {
    return ConnectionSettings.of(server.url(), "any");
  }

  private static InetSocketAddress freeAddress() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new InetSocketAddress(probe.getInetAddress(), probe.getLocalPort());
    }
  }

  private static final class Unheard implements Observer {
    @Override
    public void dashboard(String address) {}

    @Override
    public void progress(Progress progress) {}

    @Override
    public void fault(Report.Fault fault) {}

    @Override
    public void note(String text) {}
  }
}
