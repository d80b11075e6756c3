package squall.platform.real;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The wake-ups that one thread owes to others. While it works through many short tasks it holds
 * them back for a moment. Each of the others then finds all its work at once, where it would
 * otherwise wake, send and sleep again for each piece. See journal/fewer-wake-ups.md.
 *
 * <p>The thread may get stuck while it owes some. So a wake-up must never be the only one that its
 * sleeper can get, and nobody may take another's for granted.
 */
public final class WakeUps {
  private static final long LONGEST_NANOS = 500_000;
  private static final ThreadLocal<@Nullable WakeUps> HELD = new ThreadLocal<>();

  private final List<Runnable> owed = new ArrayList<>();
  private long owedSinceNanos;

  WakeUps() {}

  /** Runs a waker now, or soon if this thread holds them back. Equal ones then run once. */
  public static void wake(Runnable waker) {
    WakeUps held = HELD.get();
    if (held == null) {
      waker.run();
    } else {
      held.add(waker);
    }
  }

  /** Runs a short task, and wakes the loops that it gives work only at its end. */
  public static void after(Runnable task) {
    WakeUps held = new WakeUps();
    held.holdOnThisThread();
    try {
      task.run();
    } finally {
      HELD.set(null);
      held.release();
    }
  }

  void holdOnThisThread() {
    HELD.set(this);
  }

  void releaseIfDue() {
    if (!owed.isEmpty() && System.nanoTime() - owedSinceNanos >= LONGEST_NANOS) {
      release();
    }
  }

  void release() {
    owed.forEach(Runnable::run);
    owed.clear();
  }

  private void add(Runnable waker) {
    if (owed.isEmpty()) {
      owedSinceNanos = System.nanoTime();
    }
    if (!owed.contains(waker)) {
      owed.add(waker);
    }
  }
}
