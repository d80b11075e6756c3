package squall.platform.sim;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;

/** A loop whose turns come after small random waits, so that loops interleave as threads would. */
final class SimLoop implements Loop {
  private static final int MAX_WAKE_MICROS = 200;
  private static final int MAX_TASK_MICROS = 20;

  private final World world;
  private final String name;
  private final @Nullable ProcessLife run;
  private final boolean waitsForDisk;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable turn = this::takeTurn;
  private boolean turnDue;

  /** How many of the first tasks have waited for a pause or a stall. */
  private int held;

  SimLoop(
      World world,
      String name,
      @Nullable ProcessLife run,
      boolean waitsForDisk,
      RandomGenerator random) {
    this.world = world;
    this.name = name;
    this.run = run;
    this.waitsForDisk = waitsForDisk;
    this.random = random;
  }

  @Override
  public void execute(Runnable task) {
    // A task that outlives its process, by catching ProcessEnded, must reach nobody.
    SimLoop caller = world.running();
    if (!ended() && (caller == null || !caller.ended())) {
      tasks.add(task);
      wake();
    }
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    checkOwnTask();
    SimTimer timer = new SimTimer(task);
    long boundedMs = Math.clamp(delayMs, 0, Integer.MAX_VALUE * 1000L);
    world.at(world.nowMicros() + boundedMs * 1000, timer::fire);
    return timer;
  }

  @Override
  public long nowMs() {
    return world.nowMs() + (run == null ? 0 : run.clockOriginMs());
  }

  @Override
  public long wallMs() {
    return world.wallMs() + (run == null ? 0 : run.host().wallSkewMs());
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /** Arranges a turn if there is work and none is due. */
  void wake() {
    if (!turnDue && !tasks.isEmpty()) {
      int crowdMicros = run == null ? 0 : 1000 * run.host().longestWaitMs(name);
      takeTurnIn(random.nextInt(MAX_WAKE_MICROS + crowdMicros) + diskWaitMicros());
    }
  }

  String place() {
    return run == null ? name : run.host() + " " + name;
  }

  private void takeTurnIn(long micros) {
    turnDue = true;
    world.at(
        world.nowMicros() + 1 + micros + (run == null ? 0 : run.host().taskMicros(name)), turn);
  }

  private void takeTurn() {
    if (run != null && (!run.mayRun(waitsForDisk) || run.host().disk().hangs(name))) {
      held = tasks.size();
      turnDue = false;
      return;
    }
    if (held > 0) {
      held--;
      world.noteHeldStep();
    }
    long syncsBefore = syncs();
    try {
      if (run == null) {
        world.step(this, tasks.remove());
      } else {
        Runnable task = tasks.remove();
        world.step(this, () -> run.guard(name, task));
      }
    } finally {
      turnDue = false;
      if (!tasks.isEmpty()) {
        takeTurnIn(
            random.nextInt(MAX_TASK_MICROS) + (syncs() > syncsBefore ? diskWaitMicros() : 0));
      }
    }
  }

  /** Tasks take no time, so a disk's latency is paid before the task that may sync. */
  private long diskWaitMicros() {
    return waitsForDisk && run != null ? run.host().disk().drawLatencyMicros() : 0;
  }

  private long syncs() {
    return run == null ? 0 : run.syncs();
  }

  boolean ended() {
    return run != null && run.ended();
  }

  private void checkOwnTask() {
    SimLoop caller = world.running();
    checkState(
        run == null || caller == null || caller == this,
        "a task of loop %s used a timer of loop %s",
        caller,
        this);
  }

  @Override
  public String toString() {
    return name;
  }

  private final class SimTimer implements Timer, Runnable {
    private @Nullable Runnable task;

    SimTimer(Runnable task) {
      this.task = task;
    }

    void fire() {
      if (task != null) {
        execute(this);
      }
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      checkOwnTask();
      task = null;
    }
  }
}
