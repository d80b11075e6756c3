package squall.simulation.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.platform.sim.Host;
import squall.replication.ClusterView;
import squall.replication.NodeConfig;
import squall.replication.Server;

/** The servers that are meant to be running. */
public final class Servers {
  private static final int SUPERVISE_MS = 50;
  private static final int STATUS_WAIT_MS = 2;
  private static final int STATUS_GAP_MS = 250;
  private static final int ZONES = 3;

  private final Stage stage;
  private final List<SimServer> members = new ArrayList<>();
  private final List<SimServer> everyone = new ArrayList<>();
  private @Nullable ClusterView lastView;

  /** Founds a cluster, from a backup if one is given. */
  public Servers(Stage stage, @Nullable Backup backup) {
    this.stage = stage;
    List<Server> founders =
        IntStream.range(0, stage.setup().servers()).mapToObj(this::founder).toList();
    founders.forEach(founder -> create(founder.name(), founders).found(backup));
    stage.world().onHalt(halt -> named(halt.host().address()).halted(halt));
    stage.repeat(SUPERVISE_MS, () -> true, () -> members.forEach(SimServer::supervise));
  }

  public List<SimServer> all() {
    return List.copyOf(members);
  }

  public SimServer any() {
    return stage.any(members);
  }

  public Optional<SimServer> leaderOf(int partition) {
    return members.stream().filter(server -> server.leads(partition)).findFirst();
  }

  /** Starts a server with an empty disk, which the cluster has yet to admit. */
  public SimServer provision() {
    String name = nameOf(everyone.size());
    Stream<String> seeds = Stream.concat(members.stream().map(SimServer::name), Stream.of(name));
    return create(name, seeds.map(Servers::listing).toList());
  }

  /** Switches a server off for good. */
  public void retire(SimServer server, Host.Crash how) {
    server.crash(how, 0);
    members.remove(server);
  }

  /** Whether all are ready, and each knows a leader for every partition. */
  public boolean allServe() {
    for (SimServer server : members) {
      ServerProcess process = server.process();
      if (process == null || !server.isReady() || process.node().counters().leaderless() > 0) {
        return false;
      }
    }
    return true;
  }

  /** Runs an action once all are ready and the cluster's own status says that it is healthy. */
  public void whenHealthy(Runnable action) {
    whenStatus(_ -> true, view -> view.healthy() && allServe(), action);
  }

  /** Polls the status at some servers, until all the answers of one round pass a test. */
  public void whenStatus(Predicate<SimServer> at, Predicate<ClusterView> test, Runnable action) {
    List<SimServer> asked = members.stream().filter(at).toList();
    Set<SimServer> passed = new HashSet<>();
    for (SimServer server : asked) {
      ServerProcess process = server.process();
      if (process != null) {
        process
            .node()
            .status(
                process.loop(),
                view -> {
                  lastView = view;
                  if (test.test(view)) {
                    passed.add(server);
                  }
                });
      }
    }
    stage.after(
        STATUS_WAIT_MS,
        () -> {
          if (passed.containsAll(asked)) {
            action.run();
          } else {
            stage.after(STATUS_GAP_MS, () -> whenStatus(at, test, action));
          }
        });
  }

  /** For the report of a run that does not recover. */
  public String describe() {
    List<SimServer> unready = members.stream().filter(server -> !server.isReady()).toList();
    return "Of %s, %s are not ready. The last status was %s".formatted(members, unready, lastView);
  }

  /** Adds what the running processes have done to the tallies. They cannot be used afterwards. */
  public void closeBooks() {
    everyone.forEach(SimServer::bury);
  }

  public static Server listing(String name) {
    return new Server(name, "http://" + name, name, "zone-" + name.charAt(0) % ZONES);
  }

  private Server founder(int number) {
    Server usual = listing(nameOf(number));
    List<String> zones = stage.setup().zones();
    return zones.isEmpty()
        ? usual
        : new Server(usual.name(), usual.url(), usual.peerAddress(), zones.get(number));
  }

  private SimServer create(String name, List<Server> seeds) {
    Setup setup = stage.setup();
    NodeConfig config =
        new NodeConfig(
            "simulated", name, seeds, setup.partitions(), setup.replicas(), setup.tuning());
    SimServer server = new SimServer(stage, config);
    members.add(server);
    everyone.add(server);
    return server;
  }

  public SimServer named(String name) {
    return everyone.get(name.charAt(0) - 'A');
  }

  private static String nameOf(int number) {
    return Character.toString('A' + number);
  }
}
