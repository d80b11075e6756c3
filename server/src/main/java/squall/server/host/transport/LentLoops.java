package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;
import squall.platform.real.ThreadLoop;
import squall.platform.real.WakeUps;
import squall.server.call.SocketLoop;

/** Lends the port's event loops to the services, as loops like any other. */
public final class LentLoops {
  private final Loop host;
  private final Map<Executor, SocketLoop> loops = new ConcurrentHashMap<>();

  /** They have the clocks of {@code host}, and their failures are thrown there. */
  public LentLoops(Loop host) {
    this.host = host;
  }

  /** The event loops that are made with the result are lent. */
  public IoHandlerFactory lend(IoHandlerFactory plain) {
    return lend(plain, () -> SocketLoop.OF_CALLERS);
  }

  /** The same, for loops that no caller waits for. */
  public IoHandlerFactory lendForWorkers(IoHandlerFactory plain) {
    return lend(plain, new AtomicInteger()::getAndIncrement);
  }

  private IoHandlerFactory lend(IoHandlerFactory plain, IntSupplier numbers) {
    return thread -> {
      RestingSockets sockets = new RestingSockets(plain.newHandler(thread));
      loops.put(
          thread,
          new SocketLoop(
              new Lent((EventLoop) thread),
              ms -> sockets.restFor(ThreadLoop.nanosUntil(ms)),
              numbers.getAsInt()));
      return sockets;
    };
  }

  /** Null for one that is not lent. */
  public @Nullable SocketLoop of(EventLoop thread) {
    return loops.get(thread);
  }

  private final class Lent implements Loop {
    private final EventLoop thread;
    private final Runnable waker = this::wake;
    private final RandomGenerator random = new SplittableRandom();

    Lent(EventLoop thread) {
      this.thread = thread;
    }

    @Override
    public void execute(Runnable task) {
      try {
        ((AbstractEventExecutor) thread).lazyExecute(() -> runOrHalt(task));
      } catch (RejectedExecutionException _) {
        return; // The port has been closed, with all its calls.
      }
      if (!thread.inEventLoop()) {
        WakeUps.wake(waker);
      }
    }

    private void wake() {
      try {
        thread.execute(() -> {});
      } catch (RejectedExecutionException _) {
        // It has been closed since.
      }
    }

    /** A timer goes behind the calls that were read in its turn. */
    @Override
    public Timer schedule(long delayMs, Runnable task) {
      Timed timed = new Timed(task);
      long delayNanos = ThreadLoop.nanosUntil(nowMs() + delayMs);
      if (!thread.isShuttingDown()) {
        timed.due = thread.schedule(() -> execute(timed), delayNanos, NANOSECONDS);
      }
      return timed;
    }

    @Override
    public long nowMs() {
      return host.nowMs();
    }

    @Override
    public long wallMs() {
      return host.wallMs();
    }

    @Override
    public long machineMs() {
      return host.machineMs();
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    /** Netty would log the failure, and go on with state that is in doubt. */
    private void runOrHalt(Runnable task) {
      try {
        WakeUps.after(task);
      } catch (RuntimeException | Error e) {
        host.execute(
            () -> {
              throw new IllegalStateException("A task failed on a sockets' loop.", e);
            });
      }
    }
  }

  private static final class Timed implements Loop.Timer, Runnable {
    private @Nullable Runnable task;
    private @Nullable Future<?> due;

    Timed(Runnable task) {
      this.task = task;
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
      if (due != null) {
        due.cancel(false);
      }
    }
  }
}
