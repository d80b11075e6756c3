package squall.worker.process;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.EventLoop;

/**
 * Keeps a job's saves back for a while after a cleaner may have taken its files. A suite that lost
 * its tests soon passes, and its next attempt must not resume at "all done". Any other job's saves
 * go on, since they may record a failure. Lives on the event loop.
 */
final class SuspectSaves {
  private static final long WAIT_MS = 20_000;

  private final EventLoop loop;

  /** Passes on the newest save. */
  private @Nullable Runnable waiting;

  private boolean timed;
  private boolean released;

  SuspectSaves(EventLoop loop) {
    this.loop = loop;
  }

  /** Passes a save on, now or once the wait is over. */
  void offer(Runnable passOn, OptionalLong suspectedAtMs) {
    long leftMs = suspectedAtMs.isEmpty() ? 0 : suspectedAtMs.getAsLong() + WAIT_MS - loop.nowMs();
    if (released || leftMs <= 0) {
      waiting = null;
      passOn.run();
      return;
    }
    waiting = passOn;
    if (!timed) {
      timed = true;
      loop.schedule(leftMs, this::release);
    }
  }

  /** From now on no save waits. */
  void release() {
    released = true;
    Runnable passOn = waiting;
    waiting = null;
    if (passOn != null) {
      passOn.run();
    }
  }

  void drop() {
    waiting = null;
  }
}
