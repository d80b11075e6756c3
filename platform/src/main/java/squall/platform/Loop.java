package squall.platform;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread that runs tasks in order, with its clock and its source of chance. State that a loop
 * owns needs no locks. A task that throws stops the whole process, since its state is then in
 * doubt.
 */
public interface Loop extends Executor {
  /** Queues a task behind those already waiting. Any thread may call this. */
  @Override
  void execute(Runnable task);

  /** Runs a task after a delay. Only the loop's own tasks may call this. */
  Timer schedule(long delayMs, Runnable task);

  /** Monotonic time, comparable between the loops of one process. It runs on during a pause. */
  long nowMs();

  /**
   * Unix time, which may jump, and never decides a promise. For a server's front and partitions it
   * is the cluster's time, which one machine's wrong clock does not change.
   */
  long wallMs();

  /** This machine's own Unix time, however wrong. */
  default long machineMs() {
    return wallMs();
  }

  /** Only the loop's own tasks may use it. */
  RandomGenerator random();

  /** A scheduled task. */
  interface Timer {
    /** Keeps the task from running, if it has not. Only the loop's own tasks may call this. */
    void cancel();
  }
}
