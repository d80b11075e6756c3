package squall.worker.linux;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Keeps the starts of processes apart from the writing of files, since a new process has copies of
 * all our descriptors at first. A start that has taken long is past that stage, and may be waiting
 * for storage that never answers, so no write waits for it.
 */
final class Starts {
  private static final long LONG_NS = TimeUnit.SECONDS.toNanos(1);

  /** A writer holds it throughout, and a start only to enter the list. */
  private static final Lock DOOR = new ReentrantLock();

  private static final Lock LIST = new ReentrantLock();
  private static final Condition ENDED = LIST.newCondition();

  /** When each start that is under way began, the latest last. */
  private static final List<Long> BEGAN_NS = new ArrayList<>();

  interface Write {
    void run() throws IOException;
  }

  private Starts() {}

  /** Returns what to run when the start has ended. */
  static Runnable begin() {
    DOOR.lock();
    LIST.lock();
    try {
      Long nowNs = System.nanoTime();
      BEGAN_NS.add(nowNs);
      return () -> end(nowNs);
    } finally {
      LIST.unlock();
      DOOR.unlock();
    }
  }

  static void runApart(Write write) throws IOException {
    DOOR.lock();
    try {
      awaitRecent();
      write.run();
    } finally {
      DOOR.unlock();
    }
  }

  private static void end(Long beganNs) {
    LIST.lock();
    try {
      BEGAN_NS.remove(beganNs);
      ENDED.signalAll();
    } finally {
      LIST.unlock();
    }
  }

  private static void awaitRecent() throws InterruptedIOException {
    LIST.lock();
    try {
      for (long ns;
          !BEGAN_NS.isEmpty() && (ns = BEGAN_NS.getLast() + LONG_NS - System.nanoTime()) > 0; ) {
        var _ = ENDED.awaitNanos(ns);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      LIST.unlock();
    }
  }
}
