package squall.rig.fleet;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import squall.rig.part.Records;
import squall.rig.part.Script;
import squall.rig.scenario.Seeds;
import squall.worker.Exit;
import squall.worker.Scheduler;
import squall.worker.Worker;
import squall.worker.WorkerConfig;
import squall.worker.network.NetworkLink;

/**
 * The real worker code on real sockets, with jobs that are timers. It is its worker's scheduler, so
 * that it can hold back every timer and message while it is paused.
 */
final class SimulatedMachine implements Machine, Scheduler {
  private final Berth berth;
  private final Script script;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> heldBack = new ArrayDeque<>(0);
  private final TappedLink link;
  private final Worker worker;
  private final TimerWheel timers;
  private final Executor atOnce = this::run;
  private boolean paused;
  private boolean vanished;

  SimulatedMachine(Berth berth, Script script, Sockets sockets, TimerWheel timers) {
    this.timers = timers;
    this.berth = berth;
    this.script = script;
    int number = berth.life().number();
    random = new SplittableRandom(Seeds.mix(script.scenario().seed(), number));
    Harness harness =
        new Harness(
            number,
            new Spells(berth.life().spells()),
            berth.life().slowdown(),
            script.clock(),
            this,
            berth.history());
    NetworkLink network = new NetworkLink(script.cluster().servers(), sockets, this::hear);
    link = new TappedLink(network, harness);
    WorkerConfig settings =
        new WorkerConfig(
            berth.name(),
            berth.life().slots(),
            0,
            Map.of("zone", berth.zone()),
            List.of(),
            Map.of(),
            false,
            Duration.ofMillis(script.scenario().fleet().idleExitMs()));
    worker =
        new Worker(
            settings,
            this,
            link,
            new SleepingRunner(harness, new NamedOutputs(network, this)),
            this::onExit);
    execute(worker::start);
  }

  @Override
  public void warn(Duration warning) {
    run(() -> worker.leave(warning));
  }

  @Override
  public void pause() {
    paused = true;
  }

  @Override
  public void resume() {
    paused = false;
    while (!heldBack.isEmpty()) {
      run(heldBack.remove());
    }
  }

  @Override
  public void vanish() {
    vanished = true;
    link.stopPassingIn();
    heldBack.clear();
  }

  @Override
  public void remove() {
    link.hangUp();
  }

  @Override
  public void execute(Runnable task) {
    if (!berth.loop().isShuttingDown()) {
      berth.loop().execute(() -> run(task));
    }
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    timers.at(nowMs() + delayMs, atOnce, task);
  }

  @Override
  public long nowMs() {
    return script.clock().nowMs();
  }

  @Override
  public int secret() {
    return System.identityHashCode(this) | 1;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /**
   * What reaches a vanished machine is still recorded, as a job that it is granted is an orphan.
   */
  private void hear(Runnable news) {
    if (!vanished) {
      execute(news);
    } else if (!berth.loop().isShuttingDown()) {
      berth.loop().execute(() -> berth.loops().guard(news));
    }
  }

  private void run(Runnable task) {
    if (vanished) {
      return;
    }
    if (paused) {
      heldBack.add(task);
    } else {
      berth.loops().guard(task);
    }
  }

  private void onExit(Exit exit) {
    if (exit instanceof Exit.Refused(String reason)) {
      berth.history().accept(Records.trouble(script.clock(), "A worker was refused: " + reason));
    }
    berth.onExit().run();
  }
}
