package squall.server.lease;

import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import squall.platform.Loop;
import squall.server.call.SocketLoop;
import squall.server.route.Linger;

/**
 * Takes what workers say to the front's loop, in order. It is handled a slice at a time, so that a
 * flood holds up no partition's answer, and in one wake-up for each beat.
 */
final class Mailbox implements Executor {
  private static final int TASKS_IN_SLICE = 128;

  /** A loop reads a crowded beat's messages within this. */
  private static final int READING_MS = 2;

  private final Loop loop;
  private final Linger beat;
  private final Queue<Runnable> tasks = new MpscUnboundedAtomicArrayQueue<>(1024);
  private final AtomicBoolean due = new AtomicBoolean();

  Mailbox(Loop loop, Linger beat) {
    this.loop = loop;
    this.beat = beat;
  }

  /** Any thread may call. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wake();
  }

  /**
   * Until when workers' next messages may lie in a loop's sockets, and still be in time for its
   * next turn. Any thread may ask.
   */
  long unreadUntilMs(SocketLoop reader) {
    long now = loop.nowMs();
    long dueMs = beat.nextTurn(reader.number(), now + READING_MS + 1);
    boolean isSlow = beat.nextForWorkers(dueMs + 1) - dueMs > 2 * READING_MS;
    return isSlow ? dueMs - READING_MS : now;
  }

  private void wake() {
    if (!due.get() && due.compareAndSet(false, true)) {
      loop.execute(this::awaitBeat);
    }
  }

  private void awaitBeat() {
    long now = loop.nowMs();
    long dueMs = beat.nextForWorkers(now);
    if (dueMs == now) {
      handleSlice();
    } else {
      beat.at(dueMs, this::handleSlice);
    }
  }

  private void handleSlice() {
    for (int handled = 0; handled < TASKS_IN_SLICE; handled++) {
      Runnable task = tasks.poll();
      if (task == null) {
        due.set(false);
        if (!tasks.isEmpty()) {
          wake();
        }
        return;
      }
      task.run();
    }
    loop.execute(this::handleSlice);
  }
}
