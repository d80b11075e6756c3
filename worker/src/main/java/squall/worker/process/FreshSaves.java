package squall.worker.process;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.EventLoop;

/**
 * A shutdown may send TERM to all of a job's processes, and one of its {@link Survivors} can save
 * another's death before the worker hears of that. So each save of such a job waits for the news.
 * Lives on the event loop.
 */
final class FreshSaves {
  private static final long WAIT_MS = 500;

  private record Save(long madeAtMs, Runnable passOn) {}

  private final Supervisor supervisor;
  private final Output output;
  private final long beganMs;
  private final Queue<Save> waiting = new ArrayDeque<>();
  private @Nullable Runnable afterLast;
  private boolean saidDropped;

  FreshSaves(Supervisor supervisor, Output output) {
    this.supervisor = supervisor;
    this.output = output;
    beganMs = supervisor.loop.nowMs();
  }

  void hold(Runnable passOn) {
    EventLoop loop = supervisor.loop;
    Save save = new Save(loop.nowMs(), passOn);
    waiting.add(save);
    // At the end of the next turn, since a loop that was held up has not read the news yet.
    loop.schedule(WAIT_MS, () -> loop.execute(() -> loop.schedule(0, () -> settleUpTo(save))));
  }

  /** Judges those that wait by the news so far. */
  void settleNow() {
    while (!waiting.isEmpty()) {
      settleOldest();
    }
  }

  /** Runs a task once no save waits. */
  void whenSettled(Runnable task) {
    if (waiting.isEmpty()) {
      task.run();
    } else {
      afterLast = task;
    }
  }

  private void settleUpTo(Save save) {
    while (waiting.contains(save)) {
      settleOldest();
    }
  }

  private void settleOldest() {
    Save save = waiting.remove();
    long earliestMs = save.madeAtMs() - supervisor.grace.toMillis() - WAIT_MS;
    if (supervisor.sweptAtMs() < Math.max(beganMs, earliestMs)) {
      save.passOn().run();
    } else if (!saidDropped) {
      saidDropped = true;
      output.note(
          "a checkpoint was dropped, as TERM went to all of the job's processes just then.");
    }
    Runnable task = afterLast;
    if (task != null) {
      afterLast = null;
      whenSettled(task);
    }
  }
}
