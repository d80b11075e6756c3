package squall.platform.real;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;

/**
 * A loop on a thread of its own. Handing it a task takes no lock, and a system call only if it is
 * asleep. Its queue has no limit, since whoever lets work into the process must bound it there.
 */
public final class ThreadLoop implements Loop, AutoCloseable {
  private static final long NANOS_IN_MS = 1_000_000;

  /** Its milliseconds begin with the wall clock's, so that servers can act at the same instant. */
  private static final long ORIGIN_NANOS = startOfThisMillisecond();

  private static final long MAX_DELAY_MS = Duration.ofDays(36_500).toMillis();
  private static final int TASKS_BETWEEN_TIMER_CHECKS = 64;

  private final Queue<Runnable> tasks = new MpscUnboundedAtomicArrayQueue<>(1024);
  private final PriorityQueue<Scheduled> timers = new PriorityQueue<>();
  private final RandomGenerator random = new SplittableRandom();
  private final AtomicBoolean asleep = new AtomicBoolean();

  private final WakeUps owed = new WakeUps();
  private final Runnable waker = this::wake;
  private final boolean isBusy;
  private final Thread thread;
  private volatile boolean closed;
  private volatile long busyNanos;
  private long timersMade;
  private int cancelsSincePurge;

  /** Starts the thread. If a task throws, the loop ends and {@code onFailure} is told. */
  public ThreadLoop(String name, Consumer<Throwable> onFailure) {
    this(name, false, onFailure);
  }

  private ThreadLoop(String name, boolean isBusy, Consumer<Throwable> onFailure) {
    this.isBusy = isBusy;
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> onFailure.accept(failure))
            .start(this::run);
  }

  /** The same for a loop that holds its {@link WakeUps} back, and whose own may be held back. */
  public static ThreadLoop busy(String name, Consumer<Throwable> onFailure) {
    return new ThreadLoop(name, true, onFailure);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (asleep.get()) {
      if (isBusy) {
        WakeUps.wake(waker);
      } else {
        wake();
      }
    }
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    Scheduled timer =
        new Scheduled((nowMs() + Math.clamp(delayMs, 0, MAX_DELAY_MS)) * NANOS_IN_MS, task);
    if (onOwnThread()) {
      timer.enlist();
    } else {
      execute(timer::enlist);
    }
    return timer;
  }

  @Override
  public long nowMs() {
    return nowNanos() / NANOS_IN_MS;
  }

  @Override
  public long wallMs() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /** The time until {@link #nowMs} shows this, on any loop of the process. */
  public static long nanosUntil(long ms) {
    return ms * NANOS_IN_MS - nowNanos();
  }

  public String name() {
    return thread.getName();
  }

  /** Time spent in tasks since the start. */
  public double busySeconds() {
    return busyNanos / 1e9;
  }

  public int waitingTasks() {
    return tasks.size();
  }

  /** Drops the waiting tasks, and gives the one that is running a few seconds to end. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    if (!onOwnThread()) {
      Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(5));
    }
  }

  private void wake() {
    if (asleep.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  private void run() {
    if (isBusy) {
      owed.holdOnThisThread();
    }
    long busy = 0;

    long now = nowNanos();
    while (!closed) {
      long began = now;
      queueDueTimers(now);
      boolean drained = runSomeTasks();
      now = nowNanos();
      busy += now - began;
      busyNanos = busy;
      if (drained) {
        sleep(now);
        now = nowNanos();
      }
    }
  }

  /** They go behind the waiting tasks, so that no timeout overtakes an answer that has come. */
  private void queueDueTimers(long now) {
    for (Scheduled next; (next = timers.peek()) != null && next.dueNanos <= now; ) {
      tasks.add(timers.remove());
    }
  }

  private boolean runSomeTasks() {
    for (int i = 0; i < TASKS_BETWEEN_TIMER_CHECKS && !closed; i++) {
      Runnable task = tasks.poll();
      if (task == null) {
        owed.release();
        return true;
      }
      task.run();
      owed.releaseIfDue();
    }
    return false;
  }

  private void sleep(long now) {
    // Whoever adds a task after this flag is set will see it; earlier tasks are seen below.
    asleep.set(true);
    if (tasks.isEmpty() && !closed) {
      LockSupport.parkNanos(untilNextTimer(now));
    }
    asleep.set(false);
  }

  private long untilNextTimer(long now) {
    Scheduled next = timers.peek();
    return next == null ? Long.MAX_VALUE : next.dueNanos - now;
  }

  private boolean onOwnThread() {
    return Thread.currentThread().equals(thread);
  }

  private static long startOfThisMillisecond() {
    return System.nanoTime() - Instant.now().get(ChronoField.NANO_OF_SECOND) % NANOS_IN_MS;
  }

  private static long nowNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  private final class Scheduled implements Timer, Runnable, Comparable<Scheduled> {
    private final long dueNanos;
    private @Nullable Runnable task;
    private long order;

    Scheduled(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    /** Most timers are timeouts, cancelled long before they are due, so they go in bulk. */
    void enlist() {
      if (cancelsSincePurge > 1024 + timers.size() / 2) {
        timers.removeIf(timer -> timer.task == null);
        cancelsSincePurge = 0;
      }
      order = timersMade++;
      timers.add(this);
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
      cancelsSincePurge++;
    }

    @Override
    public int compareTo(Scheduled other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(order, other.order);
    }
  }
}
