package squall.worker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Simulated time, shared by servers and machines. */
public final class FakeTime {
  private record Task(long atMs, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMs).thenComparingLong(Task::order));
  private final RandomGenerator random;
  private long nowMs;
  private long order;

  FakeTime(long seed) {
    random = new SplittableRandom(seed);
  }

  public long nowMs() {
    return nowMs;
  }

  void after(long delayMs, Runnable action) {
    tasks.add(new Task(nowMs + delayMs, order++, action));
  }

  public void advance(long ms) {
    long endMs = nowMs + ms;
    while (!tasks.isEmpty() && tasks.element().atMs() <= endMs) {
      Task task = tasks.remove();
      nowMs = task.atMs();
      task.action().run();
    }
    nowMs = endMs;
  }

  /** One process's thread, which can be paused. */
  final class Cpu implements Scheduler {
    private final List<Runnable> heldTimers = new ArrayList<>();
    private final List<Runnable> heldTasks = new ArrayList<>();
    private boolean paused;

    /** On waking, timers run before messages: the order that tempts it to blame the server. */
    void pauseFor(long ms) {
      paused = true;
      after(
          ms,
          () -> {
            paused = false;
            heldTimers.forEach(Runnable::run);
            heldTasks.forEach(Runnable::run);
            heldTimers.clear();
            heldTasks.clear();
          });
    }

    @Override
    public void execute(Runnable task) {
      after(0, () -> runOrHold(task, heldTasks));
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      after(delayMs, () -> runOrHold(task, heldTimers));
    }

    @Override
    public long nowMs() {
      return nowMs;
    }

    @Override
    public int secret() {
      return 1;
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    private void runOrHold(Runnable task, List<Runnable> held) {
      if (paused) {
        held.add(task);
      } else {
        task.run();
      }
    }
  }
}
