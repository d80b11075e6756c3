package squall.rig.run;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;
import squall.api.AdminGrpc;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.api.ObjectsGrpc;
import squall.api.Role;
import squall.api.SetFleetRequest;
import squall.api.SetQueueRequest;
import squall.api.SetStoreRequest;
import squall.api.SetTeamRequest;
import squall.api.Token;
import squall.client.ConnectionSettings;
import squall.client.SquallClient;
import squall.rig.check.Zones;
import squall.rig.part.PartId;
import squall.rig.part.RunClock;
import squall.rig.part.Script;
import squall.rig.scenario.Scenario;
import squall.rig.scenario.Source;
import squall.rig.score.Report;
import squall.rig.servers.LocalCluster;
import squall.rig.servers.Proxies;
import squall.rig.servers.ServerProcess;
import squall.rig.servers.Statuses;
import squall.rig.servers.Targets;

/** Runs a scenario: readies the cluster, sets the parts going, and judges what they saw. */
public final class ScenarioRun {
  private static final int DELIVERIES = 1024;

  private final Scenario scenario;
  private final RunOptions options;
  private final Partitioning partitioning;
  private final Observer observer;

  public ScenarioRun(
      Scenario scenario, RunOptions options, Partitioning partitioning, Observer observer) {
    this.partitioning = partitioning;
    this.scenario = scenario;
    this.options = options;
    this.observer = observer;
    String until = options.limits().untilSource();
    List<String> names = scenario.sources().stream().map(Source::name).toList();
    if (until != null && !names.contains(until)) {
      throw new IllegalArgumentException(
          "The scenario has no source named " + until + ". It has " + String.join(", ", names));
    }
  }

  public Report run() throws IOException, InterruptedException {
    return switch (options.cluster()) {
      case RunOptions.NewCluster(var how) -> {
        observer.note("Starting " + how.servers() + " servers...");
        try (LocalCluster cluster = new LocalCluster(how, scenario, options.dir())) {
          ConnectionSettings admin = cluster.start();
          observer.dashboard(dashboard(admin));
          // The checker takes the first port after the servers', if their ports were chosen.
          int port = how.firstPort() == 0 ? 0 : how.firstPort() + how.servers() * Proxies.PORTS;
          yield against(admin, cluster.workerSettings(), cluster.servers(), port);
        }
      }
      case RunOptions.ExistingCluster(var settings, _) -> {
        requireUnused(settings);
        yield against(settings, settings, List.of(), 0);
      }
    };
  }

  private Report against(
      ConnectionSettings admin, ConnectionSettings workers, List<ServerProcess> servers, int port)
      throws IOException, InterruptedException {
    configure(admin);
    int serverCount = admin.servers().size();
    switch (options.hosts()) {
      case RunOptions.ManyHosts hosts -> {
        int keepers = hosts.keepers() ? serverCount : 0;
        long skewMs = hosts.clockSkew().toMillis();
        Cast cast = new Cast(hosts.fleetParts(), hosts.clientParts(), keepers, skewMs, false);
        Script script = new Script(scenario, new RunClock(hosts.startUnixMs()), admin);
        return play(script, cast, hosts.listen(), _ -> {});
      }
      case RunOptions.ThisHost host -> {
        try (LocalParts parts = new LocalParts(host, scenario, serverCount, !servers.isEmpty())) {
          RunClock clock = new RunClock(System.currentTimeMillis() + parts.leadMs());
          Script script = new Script(scenario, clock, admin);
          return play(
              script,
              parts.cast(),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
              checker -> {
                parts.startDrivers(script, workers, checker, observer::note);
                parts.startKeepers(script, servers, checker, observer::note);
              });
        }
      }
    }
  }

  private Report play(
      Script script, Cast cast, InetSocketAddress listen, Consumer<InetSocketAddress> startParts)
      throws IOException, InterruptedException {
    if (cast.keepers() == 0 && !scenario.serverFaults().isEmpty()) {
      observer.note("The scenario's server faults are left out: no part runs beside the servers.");
    }
    BlockingQueue<Delivery> deliveries = new ArrayBlockingQueue<>(DELIVERIES);
    try (AcceptedIds accepted = new AcceptedIds(options.dir().resolve("accepted-ids"));
        Statuses statuses = new Statuses(script.cluster());
        Intake intake = new Intake(listen, script, cast.parts(), deliveries, observer::note)) {
      Zones zones = statuses.zones(script.cluster().servers());
      if (cast.keepers() > 0) {
        intake.announce(
            new Targets(script, statuses, zones), PartId.all(PartId.Role.SERVER, cast.keepers()));
      }
      startParts.accept(intake.address());
      var commits = new Commits(statuses.partitions(script.cluster().servers()), partitioning);
      Referee referee = new Referee(script, cast, zones, commits, deliveries, accepted, observer);
      return new Match(script, options, referee, observer).play(intake, cast, deliveries);
    }
  }

  private static String dashboard(ConnectionSettings admin) {
    try (SquallClient client = SquallClient.connect(admin)) {
      Token viewer = Token.newBuilder().setName("viewer").setRole(Role.ROLE_READ_ONLY).build();
      String secret = client.call(AdminGrpc.getCreateTokenMethod(), viewer).getSecret();
      return admin.servers().getFirst() + "/#token=" + secret;
    }
  }

  /** The rig's machines cannot run other jobs, nor other machines the rig's. */
  private void requireUnused(ConnectionSettings cluster) {
    try (SquallClient client = SquallClient.connect(cluster)) {
      Fleet fleet = client.call(FleetsGrpc.getGetFleetMethod(), FleetRequest.getDefaultInstance());
      if (fleet.getTotal().getMachines() > 0 || fleet.getWantedSlots() > 0) {
        throw new IllegalArgumentException(
            ("The rig needs a cluster to itself, but this one has %d workers, and unfinished jobs"
                    + " for %d slots. Stop the workers, and let the jobs end or cancel them.")
                .formatted(fleet.getTotal().getMachines(), fleet.getWantedSlots()));
      }
    }
    if (scenario.backlogLimit() > 0) {
      observer.note("The scenario expects a backlog limit of " + scenario.backlogLimit() + ".");
    }
  }

  private void configure(ConnectionSettings admin) {
    try (SquallClient client = SquallClient.connect(admin)) {
      for (Source source : scenario.sources()) {
        for (int queue = 0; source.weight() != 1 && queue < source.queues().size(); queue++) {
          var request = SetQueueRequest.newBuilder().setName(source.queueName(queue));
          client.call(FleetsGrpc.getSetQueueMethod(), request.setWeight(source.weight()).build());
        }
      }
      if (scenario.sources().stream().anyMatch(Source::outputs)) {
        String url = "file://" + options.dir().toAbsolutePath().resolve("objects");
        client.call(
            ObjectsGrpc.getSetStoreMethod(),
            SetStoreRequest.newBuilder().setUrl(url).setIfUnset(true).build());
      }
      for (Scenario.Team team : scenario.teams()) {
        client.setTeam(
            SetTeamRequest.newBuilder()
                .setName(team.name())
                .setQueuePrefix(team.queuePrefix())
                .setWeight(team.weight())
                .setMaxSlots(team.maxSlots())
                .build());
      }
      if (scenario.fleet().consolidate()) {
        SetFleetRequest request = SetFleetRequest.newBuilder().setConsolidate(true).build();
        client.call(FleetsGrpc.getSetFleetMethod(), request);
      }
    }
  }
}
