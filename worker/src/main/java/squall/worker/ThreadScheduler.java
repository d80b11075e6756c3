package squall.worker;

import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A scheduler on a real thread and the real clock. */
public final class ThreadScheduler implements Scheduler {
  private final ScheduledExecutorService thread;
  private final Consumer<Throwable> onCrash;
  private final RandomGenerator random;
  private final int secret = new SecureRandom().nextInt() | 1;

  /**
   * Wraps a single-threaded executor.
   *
   * @param onCrash told of a task that threw, after which the worker's state is in doubt
   */
  public ThreadScheduler(ScheduledExecutorService thread, Consumer<Throwable> onCrash) {
    this.thread = thread;
    this.onCrash = onCrash;
    // Machines that boot from one image in one instant must still pick different servers.
    random = new SplittableRandom(System.nanoTime() ^ (ProcessHandle.current().pid() << 32));
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> run(task));
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    var _ = thread.schedule(() -> run(task), delayMs, TimeUnit.MILLISECONDS);
  }

  @Override
  public long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public int secret() {
    return secret;
  }

  private void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      onCrash.accept(e);
    }
  }
}
