package squall.simulation.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Lease;
import squall.rig.check.WorkerTap;
import squall.rig.history.Mark;
import squall.simulation.check.Check;
import squall.simulation.cluster.Gate;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.SimLink;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;
import squall.worker.Exit;
import squall.worker.Scheduler;
import squall.worker.Worker;
import squall.worker.WorkerConfig;

/** A machine that runs the real worker, and all that can happen to it. */
public final class SimWorker {
  private final Stage stage;
  private final int number;
  private final boolean hasSecret;
  private final Gate awake = new Gate();
  private final Scheduler scheduler = new Timers();
  private final String name;
  private final Wire wire;
  private final SimLink link;
  private final ScriptRunner runner;
  private final Worker worker;
  private boolean gone;

  public SimWorker(Stage stage, Servers servers, int slots) {
    this(stage, servers, slots, null);
  }

  /** With no name, it gets one of its own. */
  public SimWorker(Stage stage, Servers servers, int slots, @Nullable String name) {
    this(stage, servers, slots, name, true);
  }

  /** With no secret, the servers take it for a worker of 0.4.0. */
  public SimWorker(
      Stage stage, Servers servers, int slots, @Nullable String name, boolean hasSecret) {
    this.stage = stage;
    this.hasSecret = hasSecret;
    number = stage.history().machineJoined(slots);
    this.name = name == null ? "w" + number : name;
    wire = new Wire(stage, servers);
    WorkerTap tap =
        new WorkerTap(
            number,
            lease -> Script.describe(lease, stage.audit().truth()),
            stage.history()::workerHeard);
    link = new SimLink(stage, servers, wire, scheduler, tap);
    runner = new ScriptRunner(scheduler, stage, slots);
    List<String> devices = IntStream.rangeClosed(0, slots / 2).mapToObj(Integer::toString).toList();
    WorkerConfig settings =
        new WorkerConfig(
            name(),
            slots,
            0,
            Map.of(),
            List.of(),
            Map.of(ScriptRunner.RESOURCE, devices),
            false,
            Duration.ZERO,
            0.31);
    worker = new Worker(settings, scheduler, link, runner, this::exited);
    scheduler.execute(worker::start);
  }

  public String name() {
    return name;
  }

  /** From now on an attempt here follows its script only if it is given no fate. */
  public void decideFates(Function<Lease, @Nullable Fate> fates) {
    runner.fates = fates;
  }

  /** From now on it fails every such job after so long. */
  public void breakFor(Predicate<Lease> victims, int afterMs) {
    breakFor(victims, _ -> new Fate(afterMs, 127));
  }

  /** The same, with a failure of its own for each. */
  public void breakFor(Predicate<Lease> victims, Function<Lease, Fate> failure) {
    stage.audit().verdicts().noteBroken(name());
    Function<Lease, @Nullable Fate> before = runner.fates;
    decideFates(lease -> victims.test(lease) ? failure.apply(lease) : before.apply(lease));
  }

  /** From now on its jobs take so many times as long, with no other sign. */
  public void slowDown(int factor) {
    runner.slowdown = factor;
  }

  /**
   * The jobs that it starts from now on are measured to get only one part in so many of their CPU.
   */
  public void measureStarvation(int factor) {
    runner.cpuWait = 1 - 1.0 / factor;
  }

  public SimLink link() {
    return link;
  }

  /** The leases whose jobs it has started, oldest first. */
  public List<Lease> started() {
    return runner.started();
  }

  public int running() {
    return runner.running();
  }

  public void pause(long forMs) {
    spell(List.of(awake), Mark.MARK_PAUSED, Mark.MARK_RESUMED, forMs);
  }

  public void cutOff(long forMs) {
    spell(List.of(wire.out(), wire.back()), Mark.MARK_CUT_OFF, Mark.MARK_HEALED, forMs);
  }

  /** It hears nothing, though the servers hear it. */
  public void deafen(long forMs) {
    spell(List.of(wire.back()), Mark.MARK_CUT_OFF, Mark.MARK_HEALED, forMs);
  }

  public void mute(long forMs) {
    spell(List.of(wire.out()), Mark.MARK_CUT_OFF, Mark.MARK_HEALED, forMs);
  }

  /** A proxy holds back all that it sends from now on, and passes on one message after each gap. */
  public void trickle(long gapMs) {
    wire.out().shut();
    leakEvery(gapMs);
  }

  private void leakEvery(long gapMs) {
    stage.after(
        gapMs,
        () -> {
          wire.out().leak();
          leakEvery(gapMs);
        });
  }

  /** A reclaim warning. */
  public void warn() {
    scheduler.execute(() -> worker.leave(Duration.ZERO));
  }

  public void vanish() {
    end(Mark.MARK_VANISHED);
  }

  private void exited(Exit exit) {
    stage.trace().require(exit instanceof Exit.Left, Check.NO_SERVER_ERROR, "A worker: %s", exit);
    end(Mark.MARK_EXITED);
  }

  private void end(Mark how) {
    if (!gone) {
      gone = true;
      stage.history().machineChanged(number, how);
    }
  }

  private void spell(List<Gate> gates, Mark begun, Mark over, long forMs) {
    stage.history().machineChanged(number, begun);
    gates.forEach(Gate::shut);
    stage.after(
        forMs,
        () -> {
          stage.history().machineChanged(number, over);
          gates.forEach(Gate::open);
        });
  }

  private final class Timers implements Scheduler {
    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      stage.after(
          Math.max(0, delayMs),
          () -> {
            if (!gone) {
              awake.pass(task);
            }
          });
    }

    @Override
    public long nowMs() {
      return stage.nowMs();
    }

    @Override
    public int secret() {
      return hasSecret ? name().hashCode() | 1 : 0;
    }

    @Override
    public RandomGenerator random() {
      return stage.random();
    }
  }
}
