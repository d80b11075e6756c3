package squall.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import squall.platform.sim.Host;
import squall.replication.Answer;
import squall.replication.Applicant;
import squall.replication.ClusterView;
import squall.simulation.cluster.ServerProcess;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.SimServer;
import squall.simulation.cluster.Stage;

/**
 * Changes the servers of a cluster, one change at a time. It repeats each command until the status
 * shows the change, whatever else goes wrong meanwhile.
 */
final class Operator {
  private static final int MAX_SERVERS = 6;
  private static final int REPEAT_MS = 400;
  private static final int LOOK_MS = 15_000;

  private final Stage stage;
  private final Servers servers;
  private final DiskLosses losses;
  private boolean busy;
  private boolean declaredALoss;

  Operator(Stage stage, Servers servers, DiskLosses losses) {
    this.stage = stage;
    this.servers = servers;
    this.losses = losses;
  }

  boolean isIdle() {
    return !busy;
  }

  boolean declaredALoss() {
    return declaredALoss;
  }

  void addServer() {
    if (!busy && servers.all().size() < MAX_SERVERS) {
      add(() -> {});
    }
  }

  void removeServer() {
    if (busy || servers.all().size() <= stage.setup().replicas()) {
      return;
    }
    SimServer server = servers.any();
    command(
        "removes",
        server,
        (at, answer) -> at.node().removeServer(server.name(), false, at.loop(), answer),
        view -> view.healthy() && !lists(view, server),
        () -> servers.retire(server, Host.Crash.KILL));
  }

  void replaceServer() {
    if (busy || !losses.reserve()) {
      return;
    }
    SimServer server = servers.any();
    servers.retire(server, Host.Crash.POWER_LOSS);
    declaredALoss = true;
    command(
        "declares lost",
        server,
        (at, answer) -> at.node().removeServer(server.name(), true, at.loop(), answer),
        view -> view.healthy() && !lists(view, server),
        () -> add(losses::awaitRepair));
  }

  /** It only keeps the number of machines up, as a cloud's group does. */
  void leaveToSpares() {
    if (busy || !losses.reserve()) {
      return;
    }
    int size = servers.all().size();
    SimServer dead = servers.any();
    stage.trace().note("FAULT: %s is gone for good", dead);
    servers.retire(dead, Host.Crash.POWER_LOSS);
    busy = true;
    List<SimServer> spares = new ArrayList<>();
    AtomicBoolean open = new AtomicBoolean(true);
    stage.repeat(REPEAT_MS, open::get, () -> keepUp(size, spares));
    stage.repeat(LOOK_MS, open::get, () -> declareLostIfAwaited(dead));
    servers.whenStatus(
        _ -> true,
        view ->
            view.healthy()
                && view.servers().size() == size
                && view.servers().stream().noneMatch(ClusterView.ServerView::leaving)
                && servers.all().size() == size
                && servers.all().stream().allMatch(server -> lists(view, server)),
        () -> {
          stage.trace().note("A spare has taken the place of %s", dead);
          stage.trace().count("servers replaced by spares", 1);
          open.set(false);
          busy = false;
          losses.awaitRepair();
        });
  }

  /** Servers that have rebooted meanwhile cannot be sure of their disks, and wait for a word. */
  private void declareLostIfAwaited(SimServer dead) {
    ServerProcess at = servers.any().process();
    if (at != null) {
      at.node()
          .status(
              at.loop(),
              view -> {
                String wait = "wait for server " + dead.name();
                if (!view.healthy() && view.problems().stream().anyMatch(it -> it.contains(wait))) {
                  stage.trace().note("OPERATOR: declares lost %s, which is awaited", dead);
                  declaredALoss = true;
                  at.node().removeServer(dead.name(), true, at.loop(), _ -> {});
                }
              });
    }
  }

  /** A spare may take the place of a server that was only away. That one is switched off. */
  private void keepUp(int size, List<SimServer> spares) {
    for (SimServer server : servers.all()) {
      ServerProcess process = server.process();
      if (process != null && process.node().superseded()) {
        servers.retire(server, Host.Crash.KILL);
        spares.remove(server);
      }
    }
    if (servers.all().size() < size) {
      spares.add(servers.provision());
    }
    ServerProcess at = servers.any().process();
    if (at != null) {
      for (SimServer spare : spares) {
        at.node()
            .admitSpare(
                new Applicant(Servers.listing(spare.name()), spare.name(), spare.name(), 0),
                size,
                at.loop(),
                _ -> {});
      }
    }
  }

  private void add(Runnable done) {
    SimServer server = servers.provision();
    command(
        "adds",
        server,
        (at, answer) -> at.node().addServer(Servers.listing(server.name()), at.loop(), answer),
        view -> view.healthy() && lists(view, server),
        done);
  }

  private void command(
      String verb,
      SimServer subject,
      BiConsumer<ServerProcess, Consumer<Answer>> call,
      Predicate<ClusterView> shows,
      Runnable done) {
    String what = verb + " " + subject;
    stage.trace().note("OPERATOR: %s", what);
    busy = true;
    var command =
        new Object() {
          boolean open = true;
        };
    stage.repeat(
        REPEAT_MS,
        () -> command.open,
        () -> {
          ServerProcess process = servers.any().process();
          if (process != null) {
            call.accept(process, answer -> stage.trace().note("%s: %s", what, answer));
          }
        });
    servers.whenStatus(
        server -> !server.equals(subject),
        shows,
        () -> {
          stage.trace().note("OPERATOR is done: %s", what);
          stage.trace().count("changes of servers", 1);
          command.open = false;
          busy = false;
          done.run();
        });
  }

  private static boolean lists(ClusterView view, SimServer server) {
    return view.servers().stream().anyMatch(each -> each.server().name().equals(server.name()));
  }
}
