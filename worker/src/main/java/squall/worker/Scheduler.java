package squall.worker;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The one thread that a {@link Worker} lives on, with its clock and its source of chance. Many
 * workers may share one. Every call into a worker, and every call out of it, is made on it.
 */
public interface Scheduler extends Executor {
  /** Queues a task behind those already waiting. */
  @Override
  void execute(Runnable task);

  /** Runs a task after a delay. */
  void schedule(long delayMs, Runnable task);

  /** Monotonic time. It runs on while the process is paused. */
  long nowMs();

  RandomGenerator random();

  /** A number for its worker, which no other machine can guess. It is not 0. */
  int secret();
}
