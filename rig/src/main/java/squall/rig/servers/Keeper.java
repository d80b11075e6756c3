package squall.rig.servers;

import com.google.common.util.concurrent.SettableFuture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import squall.api.FileTrees;
import squall.client.ServerUrl;
import squall.rig.history.Event;
import squall.rig.history.Hit;
import squall.rig.history.ServerChange;
import squall.rig.history.Vitals;
import squall.rig.part.Actor;
import squall.rig.part.Processes;
import squall.rig.part.Records;
import squall.rig.part.RunClock;
import squall.rig.part.Script;
import squall.rig.scenario.ServerFault;
import squall.rig.scenario.ServerFault.Effect;

/** The part beside one server. It applies that server's faults, and reports what it uses. */
public final class Keeper implements Actor {
  private static final long REPORT_EVERY_MS = 1000;
  private static final long ASK_EVERY_MS = 200;

  /** Some elect new leaders, and some are too short to. */
  private static final List<Long> STUTTERS_MS = List.of(250L, 120L, 600L, 180L, 2_000L);

  private final ServerProcess server;
  private final Statuses statuses;
  private final List<ServerUrl> urls;
  private final RunClock clock;
  private final List<ServerFault> faults;
  private final List<SettableFuture<Hit>> hits;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private Consumer<Event> history = _ -> {};

  /** This server's latest fault, so that one that is over can tell that another has begun. */
  private volatile int lastFault = -1;

  private boolean silenced;

  /** Keeps a server that is already running. */
  public Keeper(ServerProcess server, Statuses statuses, Script script) {
    this.server = server;
    this.statuses = statuses;
    urls = script.cluster().servers();
    clock = script.clock();
    faults = script.scenario().serverFaults();
    hits = faults.stream().map(_ -> SettableFuture.<Hit>create()).toList();
  }

  @Override
  public void start(Consumer<Event> history) {
    this.history = history;
    spawn(this::watch);
    for (int i = 0; i < faults.size(); i++) {
      int fault = i;
      spawn(() -> apply(fault));
    }
  }

  @Override
  public void hear(Hit hit) {
    hits.get(hit.getFault() - 1).set(hit);
  }

  @Override
  public void stop() throws InterruptedException {
    threads.shutdownNow();
    threads.awaitTermination(10, TimeUnit.SECONDS);
  }

  private interface Work {
    void run() throws IOException, ExecutionException, InterruptedException;
  }

  private void spawn(Work work) {
    threads.execute(
        () -> {
          try {
            work.run();
          } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
            if (!threads.isShutdown()) {
              trouble("could not be given its fault: " + e);
            }
          }
        });
  }

  private void apply(int number) throws IOException, ExecutionException, InterruptedException {
    ServerFault fault = faults.get(number);
    Path oldDisk = data().path().resolveSibling(data().path().getFileName() + "-old-" + number);
    if (fault.effect() == Effect.RESTART_OLD) {
      // Every server is copied, since nobody knows yet which one will be hit.
      clock.sleepUntil(Math.max(0, fault.atMs() - fault.ageMs()));
      copyData(oldDisk);
    }
    List<ServerUrl> hit = hits.get(number).get().getServersList().stream().map(urls::get).toList();
    clock.sleepUntil(fault.atMs());
    boolean mine = hit.contains(server.url());
    if (mine) {
      begin(number, fault.effect());
    } else {
      FileTrees.delete(oldDisk);
    }
    if (fault.effect() == Effect.SHORT_OF_CPU && mine) {
      byTurns(fault, List.of(90L), 10, server::freeze, server::thaw);
    } else if (fault.effect() == Effect.STUTTER && mine) {
      byTurns(fault, STUTTERS_MS, 1_500, server::freeze, server::thaw);
    } else if (fault.effect() == Effect.BAD_LINK) {
      byTurns(
          fault,
          List.of(250L),
          150,
          () -> setCut(hit, fault.effect(), true),
          () -> setCut(hit, fault.effect(), false));
    }
    setCut(hit, fault.effect(), true);
    if (fault.effect() != Effect.KILL) {
      clock.sleepUntil(fault.atMs() + fault.forMs());
      setCut(hit, fault.effect(), false);
      if (mine) {
        end(number, fault.effect(), oldDisk);
        awaitServing(number);
      }
    }
  }

  /** Stops and goes for as long as a fault lasts, in step with the other keepers. */
  private void byTurns(ServerFault fault, List<Long> stopsMs, long goMs, Runnable stop, Runnable go)
      throws InterruptedException {
    long atMs = fault.atMs();
    for (int turn = 0; atMs < fault.atMs() + fault.forMs(); turn++) {
      stop.run();
      atMs += stopsMs.get(turn % stopsMs.size());
      clock.sleepUntil(atMs);
      go.run();
      atMs += goMs;
      clock.sleepUntil(atMs);
    }
  }

  private synchronized void copyData(Path copy) throws IOException {
    data().copyTo(copy, silenced ? () -> {} : server::freeze, silenced ? () -> {} : server::thaw);
  }

  /** A killed server is only frozen for now, because its death would close its sockets. */
  private synchronized void begin(int number, Effect effect) {
    lastFault = number;
    report(ServerChange.Kind.KIND_DOWN, effect.words());
    if (!effect.isCut()) {
      silenced = true;
      server.freeze();
    }
  }

  private synchronized void end(int number, Effect effect, Path oldDisk) throws IOException {
    silenced = false;
    if (effect.isPause()) {
      server.thaw();
    } else if (!effect.isCut()) {
      server.kill();
      if (effect == Effect.RESTART_EMPTY) {
        data().empty();
      } else if (effect == Effect.RESTART_OLD) {
        data().replaceWith(oldDisk);
      } else if (effect == Effect.REPLACE) {
        server.replace(number, urls);
      }
      server.start();
    }
    report(ServerChange.Kind.KIND_BACK, "");
  }

  private void setCut(List<ServerUrl> hit, Effect effect, boolean cut) {
    if (effect.isCut()) {
      hit.forEach(each -> server.proxies().setCut(each, cut, effect == Effect.CUT_FROM_EVERYONE));
    }
  }

  private void awaitServing(int fault) throws InterruptedException {
    do {
      Thread.sleep(ASK_EVERY_MS);
    } while (lastFault == fault && !statuses.serves(server.url()));
    if (lastFault == fault) {
      report(ServerChange.Kind.KIND_SERVING, "");
    }
  }

  private void watch() throws InterruptedException {
    clock.sleepUntil(0);
    Process process = server.process();
    long lastCpuMs = process == null ? 0 : Processes.cpuMs(process.toHandle());
    long cpuMs = 0;
    for (long atMs = 0; !server.hasCrashed(); atMs += REPORT_EVERY_MS) {
      Process now = server.process();
      if (now != null) {
        long reading = Processes.cpuMs(now.toHandle());
        cpuMs += Math.max(0, reading - (now.equals(process) ? lastCpuMs : 0));
        lastCpuMs = reading;
        process = now;
        Vitals.Builder vitals =
            Vitals.newBuilder()
                .setServer(server.url().toString())
                .setCpuMs(cpuMs)
                .setRssBytes(Processes.rssBytes(now.toHandle()))
                .setDiskBytes(data().bytes())
                .setLogBytes(data().logBytes());
        history.accept(Records.at(clock).setVitals(vitals).build());
      }
      clock.sleepUntil(atMs + REPORT_EVERY_MS);
    }
    report(ServerChange.Kind.KIND_DOWN, "found to have ended");
    trouble("ended by itself. See " + server.launch().log() + ".");
  }

  private DataFolder data() {
    return new DataFolder(server.launch().data());
  }

  private void report(ServerChange.Kind kind, String what) {
    var change = ServerChange.newBuilder().setKind(kind).setName(server.url().toString());
    history.accept(Records.at(clock).setServer(change.setWhat(what)).build());
  }

  private void trouble(String what) {
    history.accept(Records.trouble(clock, "Server " + server.url() + " " + what));
  }
}
