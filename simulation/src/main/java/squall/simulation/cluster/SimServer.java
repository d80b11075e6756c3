package squall.simulation.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore;
import squall.platform.Platform;
import squall.platform.sim.Host;
import squall.platform.sim.SimDisk;
import squall.platform.sim.World;
import squall.replication.Counters;
import squall.replication.Node;
import squall.replication.NodeConfig;
import squall.server.front.Front;
import squall.simulation.check.Check;

/** One server's machine, and a supervisor that starts its process whenever that is down. */
public final class SimServer {
  private static final Set<String> LIGHT_LOOPS = Set.of("control", "network");
  private static final long HANDOVER_MS = 5_000;
  private static final long RESTORED_AFTER_MS = 7 * 24 * 3_600_000L;

  private final Stage stage;
  private final Host host;
  private final NodeConfig config;
  private final Entrance entrance;
  private @Nullable ServerProcess last;
  private long downUntilMs;
  private boolean mayBeDamaged;

  SimServer(Stage stage, NodeConfig config) {
    this.stage = stage;
    this.config = config;
    entrance = new Entrance(stage);
    host = stage.world().addHost(config.self());
    host.setCores(stage.between(1, 3));
  }

  public String name() {
    return config.self();
  }

  public Host host() {
    return host;
  }

  public SimDisk disk() {
    return host.disk();
  }

  /** Null while it is down. */
  public @Nullable ServerProcess process() {
    return host.isUp() ? last : null;
  }

  public boolean leads(int partition) {
    ServerProcess process = process();
    return process != null && process.node().leadsHere(partition);
  }

  /** What its health check says. */
  public boolean isReady() {
    ServerProcess process = process();
    return process != null && !host.isPaused() && process.node().caughtUp();
  }

  public void crash(Host.Crash how, long downMs) {
    host.crash(how);
    downUntilMs = stage.nowMs() + downMs;
    if (how == Host.Crash.KILL && last != null) {
      last.resetConnections();
    }
  }

  /** Stops as on TERM: sends its workers away and hands its leadership over first. */
  public void stop(long downMs) {
    ServerProcess process = process();
    if (process != null && process.isListening()) {
      process.withFront(
          front -> {
            front.moveWorkers();
            process
                .node()
                .handOver(HANDOVER_MS, process.loop(), () -> crash(Host.Crash.KILL, downMs));
          });
    }
  }

  /** Each loop waits up to this long for a processor. A fair scheduler favours the lightest. */
  public void starve(int waitMs) {
    host.setCrowding(loop -> LIGHT_LOOPS.contains(loop) ? waitMs / 10 : waitMs);
  }

  /**
   * Each task takes this long, but on the lightest loops. So work may come faster than it is done.
   */
  public void slowDown(int taskMicros) {
    host.setTaskCosts(loop -> LIGHT_LOOPS.contains(loop) ? 0 : taskMicros);
  }

  public Entrance entrance() {
    return entrance;
  }

  /** Cuts short the time for which it was to stay down. */
  public void startSoon() {
    downUntilMs = 0;
  }

  /** While this is set, it may halt on finding damage. */
  public void setMayBeDamaged(boolean may) {
    mayBeDamaged = may;
  }

  void found(@Nullable Backup backup) {
    Platform platform = host.start();
    try {
      if (backup != null) {
        host.jumpWallClock(RESTORED_AFTER_MS);
        try (KeyValueStore store = platform.openStore()) {
          Front.restore(store, config, Backup.reader(backup.file()));
        }
      }
      Node.found(platform.disk(), config, Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    host.crash(Host.Crash.SILENT);
  }

  void supervise() {
    if (host.isUp() || stage.nowMs() < downUntilMs) {
      return;
    }
    bury();
    stage.trace().note("%s starts", name());
    host.start(
        platform -> {
          try {
            last = new ServerProcess(stage, this, platform, config);
          } catch (IOException e) {
            platform.halt("It cannot start: " + e.getMessage(), e);
          }
        });
  }

  void halted(World.Halt halt) {
    String reason = halt.reason();
    stage.trace().note("%s halted: %s", name(), reason);
    boolean excused =
        (mayBeDamaged && reason.contains("data is damaged"))
            || (reason.startsWith("It cannot start") && reason.contains("No space left"));
    if (!excused) {
      stage.trace().fail(Check.NO_SERVER_ERROR, name() + " halted: " + reason, halt.cause());
    }
  }

  /** Closes the books of its last process. */
  void bury() {
    if (last != null) {
      Counters counters = last.node().counters();
      stage.trace().count("saves", counters.saves());
      stage.trace().count("snapshots installed", counters.snapshotsInstalled());
      last.resetConnections();
      last = null;
    }
  }

  @Override
  public String toString() {
    return name();
  }
}
