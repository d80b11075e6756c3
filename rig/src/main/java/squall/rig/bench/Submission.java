package squall.rig.bench;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * What the driver has heard of one call's jobs. A job is in flight until both its submission and
 * its result are acknowledged, which can happen in either order.
 */
final class Submission {
  private final long firstSerial;
  private final Semaphore window;
  private final BitSet leased = new BitSet();
  private int completed;

  /** Joined by spaces, which no ID has: ten million strings would keep the collector busy. */
  private String ids = "";

  Submission(long firstSerial, Semaphore window) {
    this.firstSerial = firstSerial;
    this.window = window;
  }

  long firstSerial() {
    return firstSerial;
  }

  /** Returns how many lifecycles this ends. */
  synchronized int acknowledge(List<String> jobIds) {
    ids = String.join(" ", jobIds);
    window.release(completed);
    return completed;
  }

  /** Returns false if the job has been leased before. */
  synchronized boolean lease(long serial) {
    int place = (int) (serial - firstSerial);
    boolean first = !leased.get(place);
    leased.set(place);
    return first;
  }

  /** Counts an accepted result, and returns whether that ends a lifecycle. */
  synchronized boolean complete() {
    completed++;
    if (ids.isEmpty()) {
      return false;
    }
    window.release();
    return true;
  }

  /** Empty until it is acknowledged. */
  synchronized List<String> ids() {
    return ids.isEmpty() ? List.of() : List.of(ids.split(" ", -1));
  }
}
