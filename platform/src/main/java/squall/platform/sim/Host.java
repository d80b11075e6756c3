package squall.platform.sim;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import squall.platform.Platform;

/** A simulated machine: a disk and a wall clock that last, and at most one process at a time. */
public final class Host {
  /** The ways in which a process can be ended from outside. */
  public enum Crash {
    /** Peers see its connections close. Unsynced files survive; the store's memory does not. */
    KILL,
    /** The same, but peers are told nothing. */
    SILENT,
    /**
     * Peers are told nothing, and any part of what was not synced is lost, with the boot memory.
     */
    POWER_LOSS
  }

  /** What one machine keeps between processes, until it loses power. */
  public static final class BootMemory {
    private final Map<String, byte[]> parts = new HashMap<>();

    /** Which of its host's machines has it. The first is 0. */
    private int machine = -1;

    /** A copy, so that what is left of an ended process cannot write to it. */
    ByteBuffer of(String name, int bytes) {
      byte[] own = Arrays.copyOf(parts.getOrDefault(name, new byte[0]), bytes);
      parts.put(name, own);
      return ByteBuffer.wrap(own);
    }
  }

  private final World world;
  private final String address;
  private final SplittableRandom chance;
  private final SimDisk disk;
  private @Nullable ProcessLife run;
  private BootMemory bootMemory = new BootMemory();
  private int moves;
  private long wallSkewMs;
  private int cores = 2;
  private ToIntFunction<String> taskCosts = _ -> 0;
  private ToIntFunction<String> crowding = _ -> 0;

  Host(World world, String address, SplittableRandom chance) {
    this.world = world;
    this.address = address;
    this.chance = chance;
    this.disk = new SimDisk(this, chance.split());
  }

  public String address() {
    return address;
  }

  public SimDisk disk() {
    return disk;
  }

  public boolean isUp() {
    return run != null;
  }

  /** What later runs are told by {@link Platform#cores}. The default is 2. */
  public void setCores(int cores) {
    this.cores = cores;
  }

  /** Gives, by a loop's name, how many ms it may wait for a processor each time that it wakes. */
  public void setCrowding(ToIntFunction<String> longestWaitMs) {
    crowding = longestWaitMs;
  }

  /** Gives, by a loop's name, how many microseconds each of its tasks takes. Work then piles up. */
  public void setTaskCosts(ToIntFunction<String> micros) {
    taskCosts = micros;
  }

  /** Starts a process, and returns all that it can touch. */
  public Platform start() {
    return newRun();
  }

  /** Starts a process and runs its main at once. If that throws or halts, the host is down. */
  public void start(Consumer<Platform> main) {
    ProcessLife started = newRun();
    started.guard("main", () -> main.accept(started));
  }

  /** Ends the process, if there is one. A power loss also acts on a host that is down. */
  public void crash(Crash how) {
    ProcessLife ending = run;
    run = null;
    if (ending != null) {
      disk.store().loseMemory();
      if (how == Crash.KILL) {
        world.network().closeConnectionsOf(address);
      }
    }
    if (how == Crash.POWER_LOSS) {
      disk.files().losePower();
      int machine = machine();
      bootMemory = new BootMemory();
      bootMemory.machine = machine;
    }
  }

  /** As a snapshot of a virtual machine holds it. {@link #moveTo} goes back to it. */
  public BootMemory copyBootMemory() {
    BootMemory copy = new BootMemory();
    bootMemory.parts.forEach((name, part) -> copy.parts.put(name, part.clone()));
    copy.machine = machine();
    return copy;
  }

  /**
   * Moves the disk and the address to another machine, and returns the memory of the one that they
   * leave, which stays powered. The host must be down.
   */
  public BootMemory moveTo(BootMemory other) {
    checkState(run == null, "%s is up", address);
    BootMemory left = bootMemory;
    left.machine = machine();
    other.machine = other.machine < 0 ? ++moves : other.machine;
    bootMemory = other;
    return left;
  }

  /**
   * Ends the process inside a task: it makes {@code changes} more changes to the disk (writes,
   * syncs, renames, flushes and so on), and crashes just before the next.
   */
  public void crashAfterDiskChanges(int changes, Crash how) {
    if (run != null) {
      run.crashAfter(changes, how);
    }
  }

  /** Freezes the process. Its clocks run on, and its messages and timers wait. */
  public void pause() {
    if (run != null) {
      run.setPaused(true);
    }
  }

  public void resume() {
    if (run != null) {
      run.setPaused(false);
    }
  }

  public boolean isPaused() {
    return run != null && run.paused();
  }

  /** Steps the wall clock, forward or back. */
  public void jumpWallClock(long byMs) {
    wallSkewMs += byMs;
  }

  BootMemory bootMemory() {
    return bootMemory;
  }

  int machine() {
    return Math.max(0, bootMemory.machine);
  }

  int taskMicros(String loop) {
    return taskCosts.applyAsInt(loop);
  }

  int longestWaitMs(String loop) {
    return crowding.applyAsInt(loop);
  }

  long wallSkewMs() {
    return wallSkewMs;
  }

  @Nullable ProcessLife run() {
    return run;
  }

  private ProcessLife newRun() {
    checkState(run == null, "%s is already up", address);
    ProcessLife started = new ProcessLife(world, this, cores, chance.split());
    run = started;
    return started;
  }

  @Override
  public String toString() {
    return address;
  }
}
