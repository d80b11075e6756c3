package squall.rig.run;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import squall.client.ConnectionSettings;
import squall.rig.fleet.Fleet;
import squall.rig.load.Clients;
import squall.rig.part.Actor;
import squall.rig.part.Part;
import squall.rig.part.PartId;
import squall.rig.part.PartId.Role;
import squall.rig.part.Processes;
import squall.rig.part.Script;
import squall.rig.scenario.FleetPlan;
import squall.rig.scenario.Scenario;
import squall.rig.scenario.Source;
import squall.rig.scenario.Traffic;
import squall.rig.servers.Keeper;
import squall.rig.servers.ServerProcess;
import squall.rig.servers.Statuses;
import squall.rig.traffic.Senders;

/** Runs all the parts on this machine: as threads if the load is small, or else as processes. */
final class LocalParts implements AutoCloseable {
  private static final int MACHINES_IN_PROCESS = 25_000;
  private static final double ENDINGS_PER_MS_IN_PROCESS = 30;
  private static final double CALLS_PER_MS_IN_PROCESS = 5;

  private static final double CALLS_PER_MS_OF_FOLLOWER = 0.005;

  /** Up to this the load shares a heap with the checker, whose pauses are then still short. */
  private static final int MACHINES_BESIDE_CHECKER = 1_000;

  private static final double LOOPS_BESIDE_CHECKER = 0.2;

  private final RunOptions.ThisHost options;
  private final Cast cast;
  private final boolean inProcesses;
  private final List<Process> processes = new ArrayList<>();
  private final List<Statuses> statuses = new ArrayList<>();

  LocalParts(RunOptions.ThisHost options, Scenario scenario, int servers, boolean keepers) {
    this.options = options;
    int machines = new FleetPlan(scenario).peak();
    long sockets =
        options.fleet().realWorkers() ? 0 : options.fleet().connections(machines, servers);
    // A vanished machine keeps its socket for a while after another has taken its place.
    long forSockets = Math.ceilDiv(sockets * 3 / 2, openFileLimit() * 9 / 10);
    long forJobs = (long) Math.ceil(endingsPerMs(scenario, machines) / ENDINGS_PER_MS_IN_PROCESS);
    long fleet =
        Math.max(Math.max(forSockets, forJobs), Math.ceilDiv(machines, MACHINES_IN_PROCESS));
    double callsPerMs =
        scenario.followers() * CALLS_PER_MS_OF_FOLLOWER
            + scenario.sources().stream().mapToDouble(LocalParts::load).sum();
    double loops = scenario.traffic().stream().mapToDouble(Traffic::threads).sum();
    double clients = Math.max(callsPerMs / CALLS_PER_MS_IN_PROCESS, loops / Senders.MAX_LOOPS);
    cast =
        new Cast(
            chosenOr(options.fleetParts(), fleet),
            chosenOr(options.clientParts(), (long) Math.ceil(clients)),
            keepers ? servers : 0,
            2,
            true);
    inProcesses =
        cast.drivers().size() > 2
            || machines > MACHINES_BESIDE_CHECKER
            || loops > LOOPS_BESIDE_CHECKER;
  }

  Cast cast() {
    return cast;
  }

  /** How long the parts need to get ready. */
  long leadMs() {
    return inProcesses ? 5_000 : 700;
  }

  /** Starts the machines, with the workers' settings, and the clients. */
  void startDrivers(
      Script script,
      ConnectionSettings workers,
      InetSocketAddress checker,
      Consumer<String> notes) {
    for (PartId part : cast.drivers()) {
      boolean fleet = part.role() == Role.FLEET;
      Script own = fleet ? new Script(script.scenario(), script.clock(), workers) : script;
      if (inProcesses) {
        spawn(part, own, checker);
      } else {
        Actor actor = fleet ? new Fleet(part, own, options.fleet()) : new Clients(part, own);
        startThread(part, own, actor, checker, notes);
      }
    }
  }

  void startKeepers(
      Script script,
      List<ServerProcess> servers,
      InetSocketAddress checker,
      Consumer<String> notes) {
    statuses.add(new Statuses(script.cluster()));
    for (PartId part : PartId.all(Role.SERVER, cast.keepers())) {
      Keeper keeper = new Keeper(servers.get(part.number() - 1), statuses.getLast(), script);
      startThread(part, script, keeper, checker, notes);
    }
  }

  @Override
  public void close() {
    processes.forEach(Processes::kill);
    statuses.forEach(Statuses::close);
  }

  private void spawn(PartId part, Script script, InetSocketAddress checker) {
    List<String> arguments = new ArrayList<>(options.partArguments());
    arguments.add("--part=" + part);
    arguments.add("--checker=" + checker.getAddress().getHostAddress() + ":" + checker.getPort());
    arguments.add("--start-at=" + BigDecimal.valueOf(script.clock().startUnixMs(), 3));
    String log = part.toString().replaceAll("\\W", "-") + ".log";
    ProcessBuilder command = Processes.squall(arguments, "", options.fleet().dir().resolve(log));
    processes.add(Processes.start(Processes.connected(command, script.cluster())));
  }

  private static void startThread(
      PartId part, Script script, Actor actor, InetSocketAddress checker, Consumer<String> notes) {
    Runnable play =
        () -> {
          try {
            new Part(part, script).run(actor, checker);
          } catch (IOException | InterruptedException e) {
            notes.accept(String.valueOf(e.getMessage()));
          }
        };
    Thread.ofPlatform().daemon().name("rig-" + part).start(play);
  }

  /** At most so many jobs of the bulks end, over the whole run. */
  private static double endingsPerMs(Scenario scenario, int machines) {
    double slots = (double) machines * Collections.max(scenario.fleet().shapeSlots());
    return scenario.sources().stream()
        .mapToDouble(
            it ->
                Math.min(
                    (double) it.count() / scenario.durationMs(), slots / it.recipe().run().minMs()))
        .sum();
  }

  /** Every 50 jobs in a batch cost about as much as its call. */
  private static double load(Source source) {
    return source.floodsCalls() ? 0 : source.jobsPerMs() / source.batch() + source.jobsPerMs() / 50;
  }

  private static int chosenOr(int chosen, long needed) {
    return chosen > 0 ? chosen : (int) Math.max(1, needed);
  }

  private static long openFileLimit() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return Math.min(20_000, system.getMaxFileDescriptorCount());
  }
}
