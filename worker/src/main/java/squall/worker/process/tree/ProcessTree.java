package squall.worker.process.tree;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.api.Durations;
import squall.api.Outcome;
import squall.worker.TimeLimit;
import squall.worker.linux.Child;
import squall.worker.linux.Descriptor;
import squall.worker.linux.EventLoop;
import squall.worker.linux.ProcessFolder;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;
import squall.worker.process.health.MemoryMeter;
import squall.worker.process.outputs.Output;

/**
 * A command and all its descendants, from its start until the last of them is gone. Whatever
 * outlives the command is stopped. Lives on the event loop.
 */
public final class ProcessTree {
  private static final long FIRST_SAMPLE_MS = 50;
  private static final long LIMITED_SAMPLE_MS = 250;
  private static final long LONGEST_SAMPLE_MS = 10_000;

  /**
   * With thousands of processes, samples are spaced out to take one part in so many of our time.
   */
  private static final long SAMPLING_SHARE = 5;

  private static final long CROWDED_SAMPLE_MS = 1_000;

  /** Time for the end of a pipeline, such as a tee, to finish by itself. */
  private static final long LINGER_MS = 200;

  private static final long LONGEST_SWEEP_MS = 100;

  /** A process may be stuck in the kernel, or have become a user whom we may not kill. */
  private static final long UNKILLABLE_MS = 30_000;

  /** These pass a TERM on to a container that is out of our reach, and that a KILL would leave. */
  private static final Set<String> CONTAINER_CLIENTS =
      Set.of("docker", "docker-compose", "podman", "nerdctl");

  public static final int KILLED = 128 + 9;

  /** More than a pipe can hold, so that draining ends even if a stranger keeps writing. */
  private static final int DRAIN_CHUNKS = 32;

  /**
   * What a tree may use. Zero means no bound. Earlier slices have used {@code spentMs} of the time.
   */
  public record Bounds(TimeLimit time, long spentMs, int memoryMib) {
    public static final Bounds NONE = new Bounds(Duration.ZERO, 0);

    public Bounds(Duration time, int memoryMib) {
      this(new TimeLimit(time.toMillis()), 0, memoryMib);
    }
  }

  /**
   * The outcome is unspecified, unless the tree broke a bound.
   *
   * @param writtenBytes by the command and the processes that it waited for, or the largest number
   *     if the kernel does not count them
   */
  public record Result(
      Outcome outcome, int exitCode, long cpuMs, int peakMemoryMib, long writtenBytes) {
    /** A job that broke a bound never shows exit code 0, even if it bowed out politely. */
    public Result {
      if (outcome != Outcome.OUTCOME_UNSPECIFIED && exitCode == 0) {
        exitCode = 1;
      }
    }

    public Result asFailure() {
      return succeeded() ? new Result(outcome, 1, cpuMs, peakMemoryMib, writtenBytes) : this;
    }

    public boolean succeeded() {
      return exitCode == 0;
    }
  }

  public interface Listener {
    /**
     * The command has exited or broken a bound, before anyone stopped it. Nothing of the tree has
     * been signalled yet.
     */
    default void onDecided(Result soFar) {}

    /** It has timed out or was failed, and is stopped by that task. */
    default void beforeFailuresStop(Runnable stop) {
      stop.run();
    }

    /** Whether it would run again with more, if it were killed for its memory. */
    default boolean mayGetMoreMemory() {
      return false;
    }

    /** These programs have outlived the command, and are being stopped. */
    default void onLeftovers(List<String> names) {}

    void onGone(Result result);
  }

  private final Supervisor supervisor;
  private final EventLoop loop;
  private final long mark;
  private final Child root;
  private final Descriptor pipe;
  private final Output output;
  private final Listener listener;
  private final long beganMs;
  private final MemoryMeter memory;
  private final List<EventLoop.Timer> timers = new ArrayList<>(2);
  private EventLoop.@Nullable Timer sampler;
  private Outcome outcome = Outcome.OUTCOME_UNSPECIFIED;
  private int exitCode = KILLED;
  private long cpuMicros;
  private long writtenBytes;
  private long heardMs;
  private @Nullable ScriptStreams streams;

  /** Its command has ended, and is or is about to be collected. */
  private volatile boolean exited;

  /** Why it was stopped. This is added to the output last, where no flood can bury it. */
  private String epitaph = "";

  private boolean hasGrace = true;
  private boolean stopping;
  private boolean inGrace;
  private boolean killing;
  private boolean gone;

  ProcessTree(
      Supervisor supervisor,
      long mark,
      Child root,
      Descriptor pipe,
      Output output,
      Listener listener) {
    this.supervisor = supervisor;
    this.loop = supervisor.loop;
    this.mark = mark;
    this.root = root;
    this.pipe = pipe;
    this.output = output;
    this.listener = listener;
    memory = new MemoryMeter(supervisor);
    beganMs = loop.nowMs();
    heardMs = beganMs;
  }

  void enforce(Bounds bounds) {
    loop.watch(pipe, this::readOutput);
    loop.watch(root.exit(), this::onRootExit);
    sampleIn(FIRST_SAMPLE_MS, bounds.memoryMib());
    awaitTimeout(bounds);
  }

  private void awaitTimeout(Bounds bounds) {
    long limitMs = bounds.time().ms();
    if (bounds.time().isSet()) {
      Runnable due =
          () -> {
            if (bounds.time().ms() == limitMs) {
              onTimeout(Duration.ofMillis(limitMs));
            } else {
              awaitTimeout(bounds);
            }
          };
      timers.add(loop.schedule(Math.max(1, limitMs - bounds.spentMs() - ranMs()), due));
    }
  }

  /** Sends TERM to its processes, and KILL to those that are left after the grace period. */
  public void stop() {
    terminate();
    if (!inGrace && !gone) {
      inGrace = true;
      timers.add(loop.schedule(supervisor.grace.toMillis(), this::kill));
    }
  }

  private void terminate() {
    if (stopping || gone) {
      return;
    }
    stopping = true;
    // None may run on to see another die before it has its own TERM.
    SequencedSet<Integer> members = new LinkedHashSet<>(members());
    members.forEach(Signal.STOP::sendTo);
    members().stream().filter(members::add).forEach(Signal.STOP::sendTo);
    // Children first, as the kernel sends HUP to a stopped group whose parent dies.
    for (int pid : members.reversed()) {
      if (hasGrace || CONTAINER_CLIENTS.contains(Processes.name(pid))) {
        Signal.TERM.sendTo(pid);
        Signal.CONT.sendTo(pid);
      } else {
        Signal.KILL.sendTo(pid);
      }
    }
  }

  /** Has {@link #stop} send KILL in place of TERM. */
  public void withholdGrace() {
    hasGrace = false;
  }

  public int commandPid() {
    return root.pid();
  }

  /** The command's, in /proc. */
  public ProcessFolder folder() {
    return new ProcessFolder(root.pid(), () -> !exited);
  }

  public boolean isGone() {
    return gone;
  }

  /** Since it last printed or saved, on the clock of its time limit. */
  public long silentMs() {
    drainOutput();
    lookAtStreams();
    return loop.nowMs() - heardMs;
  }

  /** From now on, what its Slurm script writes to its output files counts as printed. */
  public void watchScriptStreams() {
    streams = new ScriptStreams(root.pid());
  }

  private void lookAtStreams() {
    if (streams != null && !exited && streams.haveMoved()) {
      heardMs = loop.nowMs();
    }
  }

  public void noteSave() {
    heardMs = loop.nowMs();
  }

  /** Of its processes that the worker has collected. */
  public long collectedCpuMs() {
    return cpuMicros / 1_000;
  }

  /** The command's, once that has ended. */
  public int exitCode() {
    return exitCode;
  }

  /** How long it has run, on the clock of its time limit. */
  public long ranMs() {
    return loop.nowMs() - beganMs;
  }

  void charge(Child.Remains remains) {
    cpuMicros += remains.cpuMicros();
    memory.note(remains.peakMemoryKib());
  }

  public boolean rootLives() {
    return root.exit().isOpen();
  }

  public List<Integer> members() {
    return members(0);
  }

  private List<Integer> members(long orphansAgeMs) {
    // The root first: a process that is orphaned meanwhile is then seen twice rather than never.
    List<Integer> pids = Processes.withDescendants(rootLives() ? List.of(root.pid()) : List.of());
    supervisor.orphans.refresh(orphansAgeMs);
    List<Integer> orphans = Processes.withDescendants(supervisor.orphans.of(mark));
    orphans.removeAll(new HashSet<>(pids));
    pids.addAll(orphans);
    return pids;
  }

  public void kill() {
    if (gone) {
      return;
    }
    if (!killing) {
      killing = true;
      timers.add(loop.schedule(UNKILLABLE_MS, this::abandon));
    }
    if (rootLives()) {
      // The whole group in one stroke, which no forking can outrun.
      root.killGroup();
    }
    members().forEach(Signal.KILL::sendTo);
  }

  private void abandon() {
    output.note("these processes could not be killed, and were left: " + members() + ".");
    end();
  }

  private void onTimeout(Duration limit) {
    fail(Outcome.OUTCOME_TIMEOUT, "timed out after " + Durations.format(limit) + ".");
  }

  /**
   * Ends it with that outcome, however it then exits. Returns false if its end was known already.
   *
   * @param why the last line of its output, if any
   */
  public boolean fail(Outcome how, String why) {
    if (!isUndecided()) {
      return false;
    }
    outcome = how;
    epitaph = why;
    listener.onDecided(result());
    listener.beforeFailuresStop(this::stop);
    return true;
  }

  private boolean isUndecided() {
    return rootLives() && !stopping && outcome == Outcome.OUTCOME_UNSPECIFIED;
  }

  private void sampleIn(long delayMs, int limitMib) {
    sampler =
        loop.schedule(
            delayMs,
            () -> {
              long beganNs = System.nanoTime();
              sample(limitMib);
              long allTreesMs = (System.nanoTime() - beganNs) * supervisor.treeCount() / 1_000_000;
              long restMs = Math.min(SAMPLING_SHARE * allTreesMs, CROWDED_SAMPLE_MS);
              long longestMs = limitMib > 0 ? LIMITED_SAMPLE_MS : LONGEST_SAMPLE_MS;
              sampleIn(Math.max(restMs, Math.min(2 * delayMs, longestMs)), limitMib);
            });
  }

  private void sample(int limitMib) {
    lookAtStreams();
    List<Integer> members = members(LIMITED_SAMPLE_MS);
    memory.sample(
        members,
        limitMib,
        usedKib -> {
          if (limitMib > 0 && usedKib >> 10 > limitMib && !killing && !gone) {
            onOutOfMemory(usedKib >> 10, limitMib);
          }
        });
  }

  /** For any thread. */
  public long peakMemoryBytes() {
    return (long) memory.peakMib() << 20;
  }

  private void onOutOfMemory(long usedMib, int limitMib) {
    if (isUndecided()) {
      outcome = Outcome.OUTCOME_OUT_OF_MEMORY;
      listener.onDecided(result());
    }
    stopping = true;
    kill();
    epitaph =
        "killed for using %d MiB of memory, over its limit of %d MiB.%s"
            .formatted(usedMib, limitMib, listener.mayGetMoreMemory() ? "" : " Raise --memory.");
  }

  /** Takes in all that it has printed so far. */
  public void drainOutput() {
    int chunks = 0;
    while (chunks < DRAIN_CHUNKS && readOutput()) {
      chunks++;
    }
  }

  /** Returns whether there may be more to read at once. */
  private boolean readOutput() {
    int count = pipe.isOpen() ? pipe.read(supervisor.chunk) : 0;
    if (count > 0) {
      heardMs = loop.nowMs();
      output.write(supervisor.chunk, count);
    } else if (count == 0) {
      pipe.close();
    }
    return count > 0;
  }

  private void onRootExit() {
    exited = true;
    long writtenBefore = Processes.ownWrittenBytes();
    Child.Remains remains = Child.reap(root.pid()).orElse(null);
    if (remains == null) {
      return;
    }
    // The kernel tells it only by adding it to ours.
    writtenBytes =
        writtenBefore == 0 ? Long.MAX_VALUE : Processes.ownWrittenBytes() - writtenBefore;
    root.exit().close();
    if (gone) {
      return;
    }
    exitCode = remains.exitCode();
    charge(remains);
    if (!stopping) {
      listener.onDecided(result());
    }
    timers.add(loop.schedule(LINGER_MS, this::stopLeftovers));
    sweep(1);
  }

  private void stopLeftovers() {
    List<String> names = stopping ? List.of() : Leftovers.names(members());
    if (!names.isEmpty() && outcome == Outcome.OUTCOME_UNSPECIFIED) {
      epitaph = Leftovers.describe(names);
      listener.onLeftovers(names);
    }
    stop();
  }

  /** Orphans cannot be watched, since new ones appear unannounced, so they are looked for. */
  private void sweep(long nextInMs) {
    if (gone) {
      return;
    }
    // The first look, with an age of 0, is at a list made after the command's exit.
    supervisor.orphans.refresh(nextInMs / 2);
    if (supervisor.orphans.noneOf(mark)) {
      end();
      return;
    }
    if (killing) {
      kill();
    }
    loop.schedule(nextInMs, () -> sweep(Math.min(2 * nextInMs, LONGEST_SWEEP_MS)));
  }

  private void end() {
    gone = true;
    supervisor.forget(mark);
    timers.forEach(EventLoop.Timer::cancel);
    if (sampler != null) {
      sampler.cancel();
    }
    drainOutput();
    pipe.close();
    output.flush();
    if (!epitaph.isEmpty()) {
      output.note(epitaph);
    }
    listener.onGone(result());
  }

  private Result result() {
    return new Result(outcome, exitCode, cpuMicros / 1_000, memory.peakMib(), writtenBytes);
  }
}
