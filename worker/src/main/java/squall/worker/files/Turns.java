package squall.worker.files;

import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.Set;
import squall.client.files.Transfer;

/** Lets one transfer at a time work on each thing. If it is cancelled, the next carries on. */
public final class Turns<K> {
  private static final long LOOK_MS = 200;

  /** Closing it lets the next one in. */
  public interface Turn extends AutoCloseable {
    @Override
    void close();
  }

  private final Set<K> taken = new HashSet<>();

  public synchronized Turn take(K key, Transfer transfer) throws InterruptedIOException {
    try {
      while (!taken.add(key)) {
        transfer.requireWanted();
        wait(LOOK_MS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    return () -> giveBack(key);
  }

  private synchronized void giveBack(K key) {
    taken.remove(key);
    notifyAll();
  }
}
