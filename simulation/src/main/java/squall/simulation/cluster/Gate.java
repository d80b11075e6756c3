package squall.simulation.cluster;

import java.util.ArrayDeque;
import java.util.Queue;

/** Lets tasks through in order, or holds them while it is shut: a paused machine, or a cut wire. */
public final class Gate {
  private final Queue<Runnable> held = new ArrayDeque<>();
  private int shut;

  public void pass(Runnable task) {
    if (shut > 0 || !held.isEmpty()) {
      held.add(task);
    } else {
      task.run();
    }
  }

  public void shut() {
    shut++;
  }

  /** Lets the oldest task that it holds slip through. */
  public void leak() {
    if (!held.isEmpty()) {
      held.remove().run();
    }
  }

  /** Undoes one {@link #shut}. */
  public void open() {
    shut--;
    while (shut == 0 && !held.isEmpty()) {
      held.remove().run();
    }
  }
}
