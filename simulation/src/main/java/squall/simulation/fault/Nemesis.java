package squall.simulation.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import squall.platform.sim.Host;
import squall.platform.sim.SimDisk;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.ServerProcess;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.SimServer;
import squall.simulation.cluster.Stage;

/** Causes faults at random moments, as many at once as chance has it, until it is told to heal. */
public final class Nemesis {
  private static final int CALM_STEP_MS = 250;
  private static final long HOUR_MS = 3_600_000;
  private static final long ROOMY_BYTES = 1L << 40;

  private final Stage stage;
  private final Servers servers;
  private final List<SimWorker> workers;
  private final Spells spells;
  private final NetworkFaults network;
  private final DiskLosses losses;
  private final Operator operator;
  private final Lookout lookout;
  private boolean healed;

  /** It replaces the workers that it ends, in the list that it is given. */
  public Nemesis(Stage stage, Servers servers, List<SimWorker> workers) {
    this.stage = stage;
    this.servers = servers;
    this.workers = workers;
    spells = new Spells(stage);
    network = new NetworkFaults(stage, servers, spells);
    losses = new DiskLosses(stage, servers, spells);
    operator = new Operator(stage, servers, losses);
    lookout = new Lookout(stage, servers);
    countCalm();
  }

  public void unleash(List<Fault> faults, int meanGapMs) {
    losses.keepBackups();
    stage.repeat(meanGapMs, () -> !healed, () -> cause(stage.any(faults)));
  }

  public void heal() {
    stage.trace().note("HEALING");
    healed = true;
    lookout.standDown();
    spells.endAll();
  }

  /** Whether the last fault and the last change of servers are over. */
  public boolean isDone() {
    return spells.isEmpty() && operator.isIdle() && losses.isWhole();
  }

  public boolean declaredALoss() {
    return operator.declaredALoss();
  }

  public void cause(Fault fault) {
    int leaseMs = stage.setup().leaseMs();
    int workerMs = stage.between(leaseMs / 4, leaseMs * 3 / 2);
    if (fault == Fault.SLOW_DISK || fault == Fault.STALLED_DISK || fault == Fault.SLOW_PROCESSOR) {
      stage.audit().expectSlowCommits();
    }
    switch (fault) {
      case CRASH -> crash(target(), anyCrash(), spells.anyLengthMs());
      case CRASH_MID_WRITE -> crashMidWrite(servers.any());
      case POWER_LOSS_EVERYWHERE ->
          servers.all().forEach(s -> crash(s, Host.Crash.POWER_LOSS, stage.anyScale(50, 2_000)));
      case POWER_LOSS_AFTER_STALLS -> losePowerAfterStalls();
      case DISK_LOSS -> losses.loseAny();
      case DISK_LOSS_AT_THE_WORST_TIME -> ambush();
      case DISK_LOSS_AFTER_LONG_CUTS -> dwindle();
      case OLD_DISK_ON_A_FORMER_MACHINE -> ambushOnAFormerMachine();
      case FULL_DISK -> onDisks("full", this::fill, disk -> disk.setCapacity(ROOMY_BYTES));
      case SLOW_DISK ->
          onDisks("slow", d -> d.setLatency(1, stage.anyScale(20, 900)), d -> d.setLatency(0.2, 3));
      case STALLED_DISK -> onDisks("stalled", d -> d.setStalled(true), d -> d.setStalled(false));
      case SLOW_PROCESSOR -> starve(target());
      case ISOLATED_SERVER -> network.isolate(target(), spells.anyLengthMs());
      case SPLIT_IN_TWO -> network.splitInTwo();
      case ONE_WAY_CUTS -> network.cutOneWay();
      case BAD_NETWORK -> network.degrade();
      case BAD_LINK -> network.spoilLinksOf(target());
      case AT_A_DELICATE_MOMENT ->
          lookout.atNext(stage.any(List.of(Moment.values())), this::strike);
      case AT_A_CHANGE_OF_MEMBERS -> strikeAtAChangeOfMembers();
      case PAUSED_SERVER -> pause(target(), spells.anyLengthMs());
      case PAUSED_AND_CUT_OFF_SERVER -> pauseAndCutOff(target());
      case CLOCK_JUMP ->
          servers.any().host().jumpWallClock(stage.random().nextLong(-HOUR_MS, HOUR_MS));
      case ROLLING_RESTART -> restartInTurn(servers.all());
      case ADDED_SERVER -> operator.addServer();
      case REMOVED_SERVER -> operator.removeServer();
      case LOST_SERVER -> operator.replaceServer();
      case DEAD_SERVER -> operator.leaveToSpares();
      case PAUSED_WORKER -> stage.any(workers).pause(workerMs);
      case CUT_OFF_WORKER -> cutOff(stage.any(workers), workerMs);
      case BROKEN_STREAM -> stage.any(workers).link().reset();
      case VANISHED_WORKER -> replaceWorker().vanish();
      case RECLAIMED_WORKER -> replaceWorker().warn();
    }
  }

  /**
   * It lasts until the next {@link #heal}. The other servers are a majority of every partition, and
   * their processes may restart meanwhile.
   */
  public void breakOneServerForGood() {
    SimServer server = target();
    killAnotherSoon(othersThan(server));
    SimDisk disk = server.disk();
    switch (stage.between(1, 7)) {
      case 1 -> crash(server, anyCrash(), HOUR_MS);
      case 2 -> pause(server, HOUR_MS);
      case 3 -> network.isolate(server, HOUR_MS);
      case 4 -> network.isolateOneWay(server, HOUR_MS);
      case 5 -> network.cutSomeLinksOf(server, HOUR_MS);
      case 6 -> {
        disk.setStalled(true);
        spells.cast("the disk of " + server + " is stalled", HOUR_MS, () -> disk.setStalled(false));
      }
      default -> {
        disk.setCapacity(0);
        spells.cast(
            "the disk of " + server + " is full", HOUR_MS, () -> disk.setCapacity(ROOMY_BYTES));
      }
    }
  }

  /** Its polls may arrive seconds late. */
  public void rebootAny() {
    SimServer server = servers.any();
    if (stage.oneIn(2)) {
      network.delaySomeMessages(stage.anyScale(50, 1_000));
    }
    server.crash(Host.Crash.POWER_LOSS, 0);
    stage.trace().note("FAULT: %s reboots", server);
    stage.trace().count("reboots just before a lasting fault", 1);
  }

  /** At any time, or just after a delicate step, such as the promotion of a successor. */
  private void killAnotherSoon(List<SimServer> others) {
    Runnable kill =
        () -> {
          crash(stage.any(others), Host.Crash.KILL, stage.between(0, 500));
          if (stage.oneIn(3)) {
            killAnotherSoon(others);
          }
        };
    switch (stage.between(1, 4)) {
      case 1 -> {}
      case 2 -> stage.after(stage.anyScale(1, 3_000), kill);
      case 3 -> stage.after(stage.between(0, 100), kill);
      default -> {
        Moment moment =
            stage.oneIn(2) ? Moment.CHANGE_OF_MEMBERS : stage.any(List.of(Moment.values()));
        lookout.atNext(moment, (_, _) -> stage.after(stage.anyScale(1, 600), kill));
      }
    }
  }

  /** A leader more often than not. */
  private SimServer target() {
    return servers.leaderOf(stage.between(0, stage.setup().partitions())).orElseGet(servers::any);
  }

  private Host.Crash anyCrash() {
    return stage.any(List.of(Host.Crash.values()));
  }

  private void crash(SimServer server, Host.Crash how, long downMs) {
    stage.trace().count("crashes", 1);
    server.crash(how, downMs);
    spells.cast(server + " is down by " + how, downMs, server::startSoon);
  }

  /** A server is added, or kept away until it may be replaced and is taken back afterwards. */
  private void strikeAtAChangeOfMembers() {
    if (servers.all().size() == stage.setup().replicas()) {
      operator.addServer();
    } else if (spells.isEmpty()) {
      network.isolate(servers.any(), stage.setup().tuning().replaceMs() + stage.between(0, 300));
    }
    // Long enough for the other side to elect a leader, under the membership that it knows.
    int apartMs = stage.between(2_000, 5_000);
    lookout.atNext(
        Moment.CHANGE_OF_MEMBERS, (from, to) -> network.separate(List.of(from, to), apartMs));
  }

  /** It runs inside the sender's task, so all but a cut wait until that is over. */
  private void strike(SimServer sender, SimServer receiver) {
    SimServer victim = stage.oneIn(2) ? sender : receiver;
    Runnable later =
        switch (stage.between(1, 8)) {
          case 1, 2, 3 -> {
            network.separate(List.of(sender, receiver), spells.anyLengthMs());
            yield () -> {};
          }
          case 4 -> () -> network.isolate(victim, spells.anyLengthMs());
          case 5 -> () -> pause(victim, spells.anyLengthMs());
          case 6 -> () -> crash(victim, anyCrash(), spells.anyLengthMs());
          case 7 -> () -> losses.loseIfBearable(victim);
          default -> () -> cause(Fault.POWER_LOSS_EVERYWHERE);
        };
    stage.after(
        stage.between(0, 5),
        () -> {
          if (!healed) {
            later.run();
          }
        });
  }

  /** If it makes too few changes in the time, it crashes all the same. */
  private void crashMidWrite(SimServer server) {
    Host.Crash how = anyCrash();
    server.host().crashAfterDiskChanges(stage.between(0, 40), how);
    spells.cast(server + " is to crash in a write", 1_000, endPresentProcess(server, how));
  }

  /** What it returns spares any process that has been started since. */
  private static Runnable endPresentProcess(SimServer server, Host.Crash how) {
    ServerProcess doomed = server.process();
    return () -> {
      if (doomed != null && doomed.equals(server.process())) {
        server.crash(how, 0);
      }
    };
  }

  /** An entry that was committed before a majority had synced it is then gone. */
  private void losePowerAfterStalls() {
    stage.audit().expectSlowCommits();
    List<SimServer> stalled = servers.all().stream().filter(_ -> !stage.oneIn(3)).toList();
    stalled.forEach(server -> server.disk().setStalled(true));
    spells.cast(
        "the disks of " + stalled + " are stalled",
        stage.between(50, 700),
        () -> {
          cause(Fault.POWER_LOSS_EVERYWHERE);
          stalled.forEach(server -> server.disk().setStalled(false));
          servers.all().stream()
              .filter(server -> !stalled.contains(server))
              .findFirst()
              .ifPresent(losses::loseIfBearable);
        });
  }

  /** Of those that hold the newest entries, one is then down and the other has forgotten them. */
  private void ambush() {
    SimServer leader = target();
    List<SimServer> others = othersThan(leader);
    if (others.size() >= 2 && losses.reserve()) {
      ambush(leader, others.getFirst(), () -> losses.lose(others.getLast(), stage.between(0, 300)));
    }
  }

  private void ambushOnAFormerMachine() {
    SimServer leader = target();
    List<SimServer> others = othersThan(leader);
    if (others.size() >= 2 && losses.reserve()) {
      Runnable moveBack = losses.moveAway(others.getLast());
      spells.cast(
          others.getLast() + " runs on another machine",
          stage.between(0, 1_500),
          () -> ambush(leader, others.getFirst(), moveBack));
    }
  }

  private void ambush(SimServer leader, SimServer lagging, Runnable loseDisk) {
    int lagMs = stage.between(200, 2_000);
    network.isolate(lagging, lagMs);
    spells.cast(
        "an ambush",
        lagMs,
        () -> {
          crash(leader, Host.Crash.SILENT, stage.between(1_000, 4_000));
          loseDisk.run();
          losses.awaitRepair();
        });
  }

  /** Whatever the last ones answer by themselves is lost with their disks. */
  private void dwindle() {
    SimServer leader = target();
    List<SimServer> others = othersThan(leader);
    if (losses.bearable() < 2 || !losses.reserve()) {
      return;
    }
    int longMs = stage.between(2_000, 7_000);
    int briefMs = stage.between(500, 3_000);
    network.separate(others.subList(2, others.size()), longMs + briefMs);
    spells.cast(
        "the others are long away",
        longMs,
        () -> {
          network.isolate(others.get(1), briefMs);
          spells.cast(
              "two are left", briefMs, () -> losses.loseAll(List.of(leader, others.getFirst())));
        });
  }

  /** In a random order. */
  private List<SimServer> othersThan(SimServer server) {
    List<SimServer> others = new ArrayList<>(servers.all());
    others.remove(server);
    Collections.shuffle(others, stage.random());
    return others;
  }

  private void onDisks(String what, Consumer<SimDisk> harm, Consumer<SimDisk> mend) {
    for (SimServer server : stage.oneIn(3) ? servers.all() : List.of(target())) {
      harm.accept(server.disk());
      spells.cast("the disk of " + server + " is " + what, () -> mend.accept(server.disk()));
    }
  }

  private void fill(SimDisk disk) {
    disk.setCapacity(disk.usedBytes() + stage.anyScale(1, 10_000));
  }

  private void starve(SimServer server) {
    server.starve(stage.anyScale(20, 2_000));
    spells.cast(server + " is short of CPU", () -> server.starve(0));
  }

  private void pause(SimServer server, long forMs) {
    server.host().pause();
    spells.cast(server + " is paused", forMs, server.host()::resume);
  }

  private void pauseAndCutOff(SimServer server) {
    int forMs = stage.between(1_000, 4_000);
    pause(server, forMs);
    network.isolate(server, forMs + stage.between(0, 1_000));
  }

  private void restartInTurn(List<SimServer> left) {
    if (!left.isEmpty() && !healed) {
      left.getFirst().stop(stage.between(0, 500));
      Runnable kill = endPresentProcess(left.getFirst(), Host.Crash.KILL);
      spells.cast(
          left.getFirst() + " restarts in good order",
          stage.between(1_000, 2_000),
          () -> {
            kill.run();
            restartInTurn(left.subList(1, left.size()));
          });
    }
  }

  private void cutOff(SimWorker worker, int forMs) {
    switch (stage.between(1, 3)) {
      case 1 -> worker.deafen(forMs);
      case 2 -> worker.mute(forMs);
      default -> worker.cutOff(forMs);
    }
  }

  private SimWorker replaceWorker() {
    SimWorker fresh = new SimWorker(stage, servers, stage.between(2, 8));
    return workers.set(stage.random().nextInt(workers.size()), fresh);
  }

  /** The time for a requeue runs only while every partition is sure to have its majority. */
  private void countCalm() {
    if (spells.isEmpty() && servers.allServe()) {
      stage.audit().calmFor(CALM_STEP_MS);
    }
    stage.after(CALM_STEP_MS, this::countCalm);
  }
}
