package squall.worker.process;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import squall.worker.linux.EventLoop;

/**
 * Runs tasks that would hold up the event loop, and that storage which does not answer may hold up
 * for good. Threads are added while all are stuck. None ever ends, as the kernel would then list
 * the processes that it started among our orphans. Lives on the event loop.
 */
public final class BlockingTasks {
  private static final int FIRST_THREADS = 4;
  private static final int MOST_THREADS = 1_024;
  private static final long STUCK_MS = 250;

  private final EventLoop loop;
  private final ThreadPoolExecutor pool;
  private boolean watching;

  public BlockingTasks(EventLoop loop, String name) {
    this.loop = loop;
    pool =
        new ThreadPoolExecutor(
            FIRST_THREADS,
            FIRST_THREADS,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    // Later the machine may have no room for a thread.
    pool.prestartAllCoreThreads();
  }

  public void execute(Runnable task) {
    // Straight into the queue, so that only watch() ever makes a thread.
    pool.getQueue().add(task);
    watch();
  }

  /** Drops the tasks that have not begun, and waits a little for the others. */
  public void close() throws InterruptedException {
    var _ = pool.shutdownNow();
    var _ = pool.awaitTermination(1, TimeUnit.SECONDS);
  }

  private void watch() {
    if (watching) {
      return;
    }
    watching = true;
    long doneBefore = pool.getCompletedTaskCount();
    loop.schedule(
        STUCK_MS,
        () -> {
          watching = false;
          int waiting = pool.getQueue().size();
          if (waiting > 0) {
            if (pool.getCompletedTaskCount() == doneBefore) {
              grow(Math.min(waiting, pool.getPoolSize()));
            }
            watch();
          }
        });
  }

  private void grow(int more) {
    try {
      int size = Math.clamp((long) pool.getPoolSize() + more, pool.getCorePoolSize(), MOST_THREADS);
      pool.setMaximumPoolSize(size);
      pool.setCorePoolSize(size);
      pool.prestartAllCoreThreads();
    } catch (OutOfMemoryError _) {
      // The machine has no room for a thread just now. It is tried again while tasks wait.
    }
  }
}
