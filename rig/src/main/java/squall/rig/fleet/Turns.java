package squall.rig.fleet;

import java.util.ArrayDeque;

/** Lets a few tasks have a turn at once, and keeps the rest in line. Any thread may call it. */
final class Turns {
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private int free;

  Turns(int atOnce) {
    free = atOnce;
  }

  /** Runs a task, which must not block, at the start of its turn. */
  synchronized void take(Runnable task) {
    waiting.add(task);
    next();
  }

  synchronized void end() {
    free++;
    next();
  }

  private void next() {
    if (free > 0 && !waiting.isEmpty()) {
      free--;
      waiting.remove().run();
    }
  }
}
