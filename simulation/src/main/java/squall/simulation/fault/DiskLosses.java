package squall.simulation.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.platform.sim.Host;
import squall.platform.sim.SimDisk;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.SimServer;
import squall.simulation.cluster.Stage;

/**
 * Old, empty and damaged disks, within what is promised: a minority of the configured replicas at a
 * time, whichever of them can be reached. Like an operator, it takes the cluster's own word for
 * when that minority has caught up.
 */
final class DiskLosses {
  private static final int BACKUP_EVERY_MS = 3_000;

  private final Stage stage;
  private final Servers servers;
  private final Spells spells;
  private final Map<SimServer, SimDisk.Backup> backups = new HashMap<>();

  /** False while some server may have forgotten something, and before the first start. */
  private boolean whole;

  DiskLosses(Stage stage, Servers servers, Spells spells) {
    this.stage = stage;
    this.servers = servers;
    this.spells = spells;
    servers.all().forEach(this::backUp);
    awaitRepair();
  }

  boolean isWhole() {
    return whole;
  }

  void keepBackups() {
    stage.repeat(BACKUP_EVERY_MS, () -> true, () -> backUp(servers.any()));
  }

  /** How many disks may be lost at once. */
  int bearable() {
    return (stage.setup().replicas() - 1) / 2;
  }

  /** Says whether a loss can be borne now. If so, the caller must call {@link #awaitRepair}. */
  boolean reserve() {
    boolean reserved = whole && bearable() > 0;
    whole &= !reserved;
    return reserved;
  }

  void awaitRepair() {
    servers.whenHealthy(
        () -> {
          whole = true;
          servers.all().forEach(server -> server.setMayBeDamaged(false));
        });
  }

  void loseAny() {
    if (!reserve()) {
      return;
    }
    if (bearable() > 1 && stage.oneIn(2)) {
      List<SimServer> all = new ArrayList<>(servers.all());
      Collections.shuffle(all, stage.random());
      loseAll(all.subList(0, bearable()));
    } else if (stage.oneIn(4)) {
      damageWhileRunning(servers.any());
    } else {
      lose(servers.any(), spells.anyLengthMs());
      awaitRepair();
    }
  }

  void loseIfBearable(SimServer server) {
    if (reserve()) {
      lose(server, stage.between(0, 300));
      awaitRepair();
    }
  }

  /** The caller has reserved the loss. */
  void lose(SimServer server, long downMs) {
    server.crash(stage.any(List.of(Host.Crash.values())), downMs);
    SimDisk.Backup backup = backups.get(server);
    String how;
    if (backup != null && stage.oneIn(2)) {
      server.disk().restore(backup);
      how = "an old disk";
    } else if (stage.oneIn(2)) {
      server.disk().wipe();
      how = "an empty disk";
    } else {
      how = damage(server);
    }
    stage.trace().count("disks lost", 1);
    spells.cast(server + " is down, with " + how, downMs, server::startSoon);
  }

  /** The caller has reserved the loss. */
  void loseAll(List<SimServer> minority) {
    minority.forEach(server -> lose(server, spells.anyLengthMs()));
    awaitRepair();
  }

  /**
   * Moves a server to a new machine. What it returns puts the disk back on the first, which has not
   * rebooted, just as it was when it left. The caller has reserved the loss.
   */
  Runnable moveAway(SimServer server) {
    server.crash(Host.Crash.KILL, 0);
    SimDisk.Backup asItLeft = server.disk().backup();
    Host.BootMemory first = server.host().moveTo(new Host.BootMemory());
    return () -> {
      server.crash(Host.Crash.KILL, 0);
      server.host().moveTo(first);
      server.disk().restore(asItLeft);
      stage.trace().count("disks lost", 1);
    };
  }

  /**
   * It may not come upon the damage by itself, so it is restarted before the loss counts as over.
   */
  private void damageWhileRunning(SimServer server) {
    spells.cast(
        server + " runs with " + damage(server),
        () -> {
          server.crash(Host.Crash.KILL, 0);
          awaitRepair();
        });
  }

  private String damage(SimServer server) {
    server.setMayBeDamaged(true);
    SimDisk disk = server.disk();
    List<String> files = disk.fileNames().stream().filter(name -> disk.size(name) > 0).toList();
    if (files.isEmpty() || stage.oneIn(4)) {
      if (stage.oneIn(2) && disk.damageStoredValue()) {
        return "a damaged value";
      }
      disk.ruinStore();
      return "a ruined store";
    }
    String file = stage.any(files);
    long position = stage.random().nextLong(disk.size(file));
    if (stage.oneIn(4)) {
      disk.delete(file);
      return "no " + file;
    } else if (stage.oneIn(2)) {
      disk.zero(file, position, stage.anyScale(8, 4_096));
      return "zeroes at %d of %s".formatted(position, file);
    }
    disk.flipBit(file, position);
    return "a flipped bit at %d of %s".formatted(position, file);
  }

  /** A backup of a damaged disk would bring the damage back unannounced. */
  private void backUp(SimServer server) {
    if (whole || stage.nowMs() == 0) {
      backups.put(server, server.disk().backup());
    }
  }
}
