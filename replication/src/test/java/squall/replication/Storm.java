package squall.replication;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.platform.sim.Host.BootMemory;
import squall.platform.sim.Host.Crash;
import squall.platform.sim.SimDisk;
import squall.platform.sim.SimNetwork;
import squall.platform.sim.World;
import squall.replication.SimCluster.Box;

/**
 * One seeded run: a random cluster under load suffers random faults, is healed, and must then be
 * whole. It keeps to the one assumption, that only a minority has lost data and not yet caught up.
 */
final class Storm {
  private static final long ROOMY = 1L << 40;

  final List<String> history = new ArrayList<>();

  private final SimCluster cluster;
  private final World world;
  private final SimNetwork network;
  private final RandomGenerator random;
  private final int replicas;
  private final Map<Box, SimDisk.Backup> backups = new HashMap<>();
  private final Map<Box, BootMemory> otherMachines = new HashMap<>();

  /** Servers that have lost data, or whose data is damaged, and that may not have caught up. */
  private final Set<Box> tainted = new LinkedHashSet<>();

  private final Multiset<Box> failedReads = HashMultiset.create();

  private final boolean inWaves;
  private final List<Runnable> faults = new ArrayList<>();
  private @Nullable Box lost;
  private boolean hasLostOne;
  private boolean resized;
  private boolean healed;

  Storm(long seed) {
    RandomGenerator shape = new World(~seed).random();
    int servers = List.of(3, 3, 3, 4, 5, 5, 6).get(shape.nextInt(7));
    replicas = servers >= 5 && shape.nextBoolean() ? 5 : 3;
    List<String> zones =
        IntStream.range(0, servers).mapToObj(i -> seed % 2 == 0 ? "" : "z" + i % 3).toList();
    cluster = new SimCluster(seed, zones, 1 + shape.nextInt(3), replicas, Tuning.TINY);
    inWaves = seed % 3 == 0;
    world = cluster.world;
    network = world.network();
    random = world.random();
    // Each run has its own mix, so that rare faults sometimes come thick and fast.
    List<Runnable> kinds =
        List.of(
            this::crash,
            this::crashMidWrite,
            this::powerCut,
            this::loseDisk,
            this::backUp,
            this::move,
            this::damage,
            this::failReads,
            this::hangStore,
            this::isolate,
            this::cutOneWay,
            this::garble,
            this::pause,
            this::stallDisk,
            this::slowDisk,
            this::fillDisk,
            this::resize,
            this::loseServer,
            this::handOver);
    kinds.forEach(kind -> IntStream.range(0, shape.nextInt(4)).forEach(_ -> faults.add(kind)));
    faults.add(this::crash);
  }

  /** Returns a figure that differs if anything in the run did. */
  long run() {
    world.onHalt(this::halted);
    cluster.boxes().forEach(Box::start);
    cluster.boxes().forEach(box -> backups.put(box, box.host.disk().backup()));
    SteadyLoad load = new SteadyLoad(cluster, cluster.boxes(), 5 + random.nextInt(40));
    carryPositions(0);
    long meanGapMs = 100L << random.nextInt(6);
    for (long endMs = world.nowMs() + 25_000; world.nowMs() < endMs; ) {
      world.runFor(random.nextLong(2 * meanGapMs));
      pick(faults).run();
      clearTaints();
    }
    heal();
    world.runFor(2000);
    load.stop();
    cluster.settle();
    return world.steps() * 31 + load.answered;
  }

  /** Callers go from server to server, and show each what they saw at the last. */
  private void carryPositions(int turn) {
    List<Box> up = cluster.running();
    up.forEach(box -> box.node().setCallsComeInWaves(inWaves));
    if (!up.isEmpty()) {
      Node next = up.get((turn + 1) % up.size()).node();
      up.get(turn % up.size()).node().seenPositions().forEach(next::requirePosition);
    }
    world.after(50, () -> carryPositions(turn + 1));
  }

  private void crash() {
    Box box = any();
    Crash how = pick(List.of(Crash.values()));
    note(box + " " + how);
    box.host.crash(how);
    later(() -> start(box));
  }

  private void crashMidWrite() {
    Box box = any();
    note(box + " will lose power in a write");
    box.host.crashAfterDiskChanges(random.nextInt(20), Crash.POWER_LOSS);
    later(() -> start(box));
  }

  private void powerCut() {
    note("all lose power");
    for (Box box : cluster.boxes()) {
      box.losePower();
      world.after(random.nextInt(1000), () -> start(box));
    }
  }

  private void backUp() {
    Box box = any();
    if (!tainted.contains(box)) {
      backups.put(box, box.host.disk().backup());
    }
  }

  /** The backup is then just what the mark on the machine that it leaves describes. */
  private void move() {
    Box box = any();
    box.kill();
    if (!tainted.contains(box)) {
      backups.put(box, box.host.disk().backup());
    }
    switchMachines(box);
    later(() -> start(box));
  }

  private void switchMachines(Box box) {
    note(box + " moves to its other machine");
    otherMachines.put(box, box.host.moveTo(otherMachines.getOrDefault(box, new BootMemory())));
  }

  private void loseDisk() {
    for (Box box : victims()) {
      SimDisk.Backup backup = random.nextBoolean() ? backups.get(box) : null;
      note(box + (backup == null ? " is emptied" : " goes back to an old disk"));
      box.host.crash(pick(List.of(Crash.values())));
      if (random.nextBoolean()) {
        switchMachines(box);
      }
      if (backup == null) {
        box.host.disk().wipe();
      } else {
        box.host.disk().restore(backup);
      }
      later(() -> start(box));
    }
  }

  private void damage() {
    for (Box box : victims()) {
      box.kill();
      SimDisk disk = box.host.disk();
      String file = disk.fileNames().isEmpty() ? "" : pick(disk.fileNames());
      int kind = file.isEmpty() || disk.size(file) == 0 ? random.nextInt(2) : random.nextInt(5);
      note(box + " suffers damage " + kind + " " + file);
      switch (kind) {
        case 0 -> disk.ruinStore();
        case 1 -> disk.damageStoredValue();
        case 2 -> disk.delete(file);
        case 3 -> disk.flipBit(file, random.nextLong(disk.size(file)));
        default -> disk.zero(file, disk.size(file) / 2, (int) (disk.size(file) / 4));
      }
      later(() -> start(box));
    }
  }

  /** The data is whole, so this may strike any number of servers at once. */
  private void failReads() {
    for (Box box : random.nextBoolean() ? cluster.boxes() : List.of(any())) {
      note(box + " will fail a read");
      box.host.disk().failReads(1);
      failedReads.add(box);
    }
  }

  private void hangStore() {
    Box box = any();
    note(box + "'s store hangs");
    box.host.disk().setHungLoop("store");
    later(() -> box.host.disk().setHungLoop(null));
  }

  /** It stays down until the cluster is whole without it, and may then be added again. */
  private void loseServer() {
    Box box = any();
    if (tainted.isEmpty() && !hasLostOne && !box.name.equals("a")) {
      note(box + " is gone for good");
      hasLostOne = resized = true;
      lost = box;
      box.losePower();
      later(() -> declareLost(box));
    }
  }

  private void declareLost(Box box) {
    Box via = cluster.box("a");
    if (box.equals(lost) && via.host.isUp()) {
      via.node().removeServer(box.name, true, cluster.clients, _ -> {});
    }
    if (box.equals(lost)) {
      world.after(1000, () -> declareLost(box));
    }
  }

  /** Two at once where there are five replicas, whichever of them can be reached. */
  private List<Box> victims() {
    if (tainted.isEmpty() && lost == null) {
      if (replicas == 5 && !resized && random.nextBoolean()) {
        tainted.add(any());
      }
      tainted.add(any());
    }
    return List.copyOf(tainted);
  }

  private void clearTaints() {
    if ((!tainted.isEmpty() || lost != null) && healthy()) {
      // A replica applies entries before they are synced.
      world.runFor(500);
      if (healthy()) {
        tainted.clear();
        lost = null;
      }
    }
  }

  private boolean healthy() {
    List<Box> watched = tainted.isEmpty() ? List.of(cluster.box("a")) : List.copyOf(tainted);
    boolean[] all = {cluster.running().containsAll(watched)};
    int[] asked = {0};
    for (Box box : all[0] ? watched : List.<Box>of()) {
      box.node()
          .status(
              cluster.clients,
              view -> {
                all[0] &= view.servers().stream().noneMatch(s -> isLost(s.server().name()));
                all[0] &= view.healthy() && !box.host.disk().isStalled() && !box.node().diskFull();
                asked[0]++;
              });
    }
    world.runFor(2);
    return all[0] && asked[0] == watched.size();
  }

  private boolean isLost(String name) {
    return lost != null && lost.name.equals(name);
  }

  private void isolate() {
    Box box = any();
    note(box + " is isolated");
    network.isolate(box.host);
    later(network::heal);
  }

  private void cutOneWay() {
    Box from = any();
    Box to = any();
    note(from + " cannot reach " + to);
    network.cut(from.host, to.host);
    later(() -> network.mend(from.host, to.host));
  }

  private void garble() {
    note("messages are lost and reordered");
    network.setLoss(random.nextDouble(0.3));
    network.setReordering(random.nextDouble(0.3), 1L << random.nextInt(13));
    network.closeConnectionsOf(any().name);
    later(this::ungarble);
  }

  private void ungarble() {
    network.setLoss(0);
    network.setReordering(0, 0);
  }

  private void pause() {
    Box box = any();
    note(box + " is paused");
    box.host.pause();
    later(box.host::resume);
  }

  private void stallDisk() {
    Box box = any();
    note(box + "'s disk stalls");
    box.host.disk().setStalled(true);
    later(() -> box.host.disk().setStalled(false));
  }

  private void slowDisk() {
    Box box = any();
    note(box + "'s disk is slow");
    box.host.disk().setLatency(10, 200);
    later(() -> box.host.disk().setLatency(0.2, 3));
  }

  private void fillDisk() {
    Box box = any();
    note(box + "'s disk fills");
    box.host.disk().setCapacity(box.host.disk().usedBytes() + random.nextInt(3000));
    later(() -> box.host.disk().setCapacity(ROOMY));
  }

  private void resize() {
    if (cluster.running().isEmpty()) {
      return;
    }
    resized = true;
    Node via = pick(cluster.running()).node();
    if (random.nextBoolean() && cluster.boxes().size() < 8) {
      cluster.newBox("").start();
    }
    Box box = random.nextBoolean() ? cluster.boxes().getLast() : any();
    if (random.nextBoolean()) {
      via.addServer(box.server, cluster.clients, answer -> note("add " + box + ": " + answer));
    } else if (!box.name.equals("a")) {
      via.removeServer(box.name, false, cluster.clients, a -> note("remove " + box + ": " + a));
    }
  }

  private void handOver() {
    Box box = any();
    if (box.host.isUp()) {
      note(box + " hands over");
      box.node().handOver(1000, cluster.clients, () -> {});
      Runnable restart =
          () -> {
            box.kill();
            start(box);
          };
      world.after(random.nextInt(1500), restart);
    }
  }

  private void heal() {
    note("healed");
    healed = true;
    network.heal();
    ungarble();
    for (Box box : cluster.boxes()) {
      box.host.disk().setStalled(false);
      box.host.disk().setHungLoop(null);
      box.host.disk().failReads(0);
      box.host.disk().setLatency(0.2, 3);
      box.host.disk().setCapacity(ROOMY);
      box.host.resume();
      box.host.crashAfterDiskChanges(Integer.MAX_VALUE, Crash.KILL);
      start(box);
    }
  }

  /** A start may fail on a full disk. Nothing else may stop a server whose data is sound. */
  private void halted(World.Halt halt) {
    note(halt.host() + " halted: " + halt.reason());
    Box box = cluster.box(halt.host().address());
    boolean damaged = halt.reason().contains("is damaged") && tainted.contains(box);
    boolean unread =
        halt.reason().contains("A read of this server's data failed") && failedReads.remove(box);
    if (!damaged
        && !unread
        && !(halt.reason().contains("of main") && halt.reason().contains("No space"))) {
      throw new AssertionError(halt.reason(), halt.cause());
    }
    later(() -> start(box));
  }

  private void start(Box box) {
    if (!box.host.isUp() && !isLost(box.name)) {
      note(box + " starts");
      box.start();
    }
  }

  /** Mostly soon, and sometimes after the server has been replaced. */
  private void later(Runnable undo) {
    world.after(healed ? 0 : random.nextLong(1L << (6 + random.nextInt(9))), undo);
  }

  private Box any() {
    return pick(cluster.boxes());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void note(String event) {
    history.add(world.nowMs() + " " + event);
  }
}
