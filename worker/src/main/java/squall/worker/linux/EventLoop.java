package squall.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * One thread that waits for descriptors, timers and tasks. It sleeps in poll() until one is ready,
 * so jobs cost no thread each and an idle worker costs no CPU. Only {@link #execute} and {@link
 * #stop} may be called from other threads.
 *
 * <p>Its clock stands still while the machine is frozen, so that no time limit is used up by a
 * pause, a suspend or a migration.
 */
public final class EventLoop implements Executor {
  private static final int POLLIN = 1;
  private static final int POLLFD_BYTES = 8;

  /** The most that the clock moves between two readings. */
  private static final long LONGEST_GAP_MS = 1_000;

  /** While a timer is set the clock is read this often, so a longer gap means a freeze. */
  private static final int TICK_MS = 500;

  private record Watch(Descriptor descriptor, Runnable onReadable) {}

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final TreeSet<Timer> timers = new TreeSet<>();
  private final List<Watch> watches = new ArrayList<>();
  private final AtomicBoolean woken = new AtomicBoolean();
  private final MemorySegment one = Arena.ofAuto().allocateFrom(JAVA_LONG, 1);
  private final Descriptor doorbell;
  private final Thread thread;
  private MemorySegment pollSet = MemorySegment.NULL;
  private long timersMade;
  private long clockMs;
  private long readAtMs = System.nanoTime() / 1_000_000;
  private long turn;
  private boolean stopped;

  /** A task that throws ends the thread, and {@code onCrash} is told. */
  public EventLoop(String name, Consumer<Throwable> onCrash) throws IOException {
    doorbell = new Descriptor(Libc.EVENTFD.checked(0, Libc.O_NONBLOCK | Libc.O_CLOEXEC));
    watch(doorbell, this::runTasks);
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler((_, e) -> onCrash.accept(e))
            .unstarted(this::run);
  }

  /** Until this call, the thread that made the loop may set it up. */
  public void start() {
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (woken.compareAndSet(false, true)) {
      Libc.WRITE.call(doorbell.number(), one.address(), Long.BYTES);
    }
  }

  /** Runs a task whenever a descriptor is readable or at its end, until that is closed. */
  public void watch(Descriptor descriptor, Runnable onReadable) {
    watches.add(new Watch(descriptor, onReadable));
  }

  public Timer schedule(long delayMs, Runnable task) {
    Timer timer = new Timer(nowMs() + delayMs, timersMade++, task);
    timers.add(timer);
    return timer;
  }

  /** Ends the thread, and waits a little for it. */
  public void stop() throws InterruptedException {
    execute(() -> stopped = true);
    thread.join(1_000);
  }

  /** The time for which the loop has been awake. */
  public long nowMs() {
    long realMs = System.nanoTime() / 1_000_000;
    long gapMs = realMs - readAtMs;
    readAtMs = realMs;
    clockMs += Math.min(gapMs, LONGEST_GAP_MS);
    return clockMs;
  }

  /** Counts the times that it has woken. Every event of this turn happened before it began. */
  public long turn() {
    return turn;
  }

  private void run() {
    while (!stopped) {
      poll(timers.isEmpty() ? -1 : Math.clamp(timers.first().dueMs - nowMs(), 0, TICK_MS));
      // After the descriptors: a job that ended while we were paused has not timed out.
      long nowMs = nowMs();
      while (!timers.isEmpty() && timers.first().dueMs <= nowMs) {
        timers.removeFirst().task.run();
      }
    }
  }

  private void poll(int timeoutMs) {
    watches.removeIf(watch -> !watch.descriptor().isOpen());
    int count = watches.size();
    if (pollSet.byteSize() < (long) count * POLLFD_BYTES) {
      pollSet = Arena.ofAuto().allocate(2L * count * POLLFD_BYTES, 8);
    }
    for (int i = 0; i < count; i++) {
      pollSet.setAtIndex(JAVA_INT, 2L * i, watches.get(i).descriptor().number());
      // Two shorts, little-endian: the events wanted, and those that happened.
      pollSet.setAtIndex(JAVA_INT, 2L * i + 1, POLLIN);
    }
    Libc.POLL.call(pollSet.address(), count, timeoutMs);
    turn++;
    for (int i = 0; i < count; i++) {
      Watch watch = watches.get(i);
      if (pollSet.getAtIndex(JAVA_INT, 2L * i + 1) != POLLIN && watch.descriptor().isOpen()) {
        watch.onReadable().run();
      }
    }
  }

  private void runTasks() {
    doorbell.read(new byte[Long.BYTES]);
    woken.set(false);
    // Tasks that these add ring again, so descriptors get their turn in between.
    for (int left = tasks.size(); left > 0; left--) {
      tasks.remove().run();
    }
  }

  /** A scheduled task. */
  public final class Timer implements Comparable<Timer> {
    private final long dueMs;
    private final long order;
    private final Runnable task;

    private Timer(long dueMs, long order, Runnable task) {
      this.dueMs = dueMs;
      this.order = order;
      this.task = task;
    }

    public void cancel() {
      timers.remove(this);
    }

    @Override
    public int compareTo(Timer other) {
      return dueMs == other.dueMs
          ? Long.compare(order, other.order)
          : Long.compare(dueMs, other.dueMs);
    }
  }
}
