package squall.simulation.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * A stream's way into a server: the kernel's queue, which is bounded and first in, first out, and
 * then the line for handshakes. Both take no time until they are told to.
 */
public final class Entrance {
  /** A connection that finds the kernel's queue full is not answered, and times out after this. */
  private static final int CONNECT_MS = 3_500;

  private static final int HARMLESS_MS = 3_000;

  private record Arrival(BooleanSupplier isAwaited, Runnable done, long cameMs) {}

  private final Stage stage;
  private final Queue<Arrival> unaccepted = new ArrayDeque<>();
  private final Deque<Arrival> line = new ArrayDeque<>();
  private int acceptMs;
  private int mostUnaccepted;
  private int handshakeMs;
  private long backedUpSinceMs;
  private boolean isShakingHands;

  Entrance(Stage stage) {
    this.stage = stage;
  }

  /** From now on each connection takes this long to accept, even if its client has hung up. */
  public void setQueue(int acceptMs, int length) {
    this.acceptMs = acceptMs;
    mostUnaccepted = length;
  }

  /** From now on new streams get in one at a time, and each takes this long. */
  public void setHandshakeMs(int ms) {
    handshakeMs = ms;
  }

  void enter(BooleanSupplier isAwaited, Runnable done, Runnable timedOut) {
    if (acceptMs == 0) {
      awaitHandshake(isAwaited, done);
    } else if (unaccepted.size() >= mostUnaccepted) {
      stage.after(CONNECT_MS, timedOut);
    } else {
      unaccepted.add(new Arrival(isAwaited, done, stage.nowMs()));
      if (unaccepted.size() == 1) {
        backedUpSinceMs = stage.nowMs();
        stage.after(acceptMs, this::acceptFirst);
      }
    }
  }

  /** What a real server can tell of it. */
  long waitMs() {
    return Math.max(
        unaccepted.isEmpty() ? 0 : stage.nowMs() - backedUpSinceMs - HARMLESS_MS,
        line.isEmpty() ? 0 : stage.nowMs() - line.getLast().cameMs);
  }

  private void acceptFirst() {
    Arrival first = unaccepted.remove();
    if (!unaccepted.isEmpty()) {
      stage.after(acceptMs, this::acceptFirst);
    }
    if (first.isAwaited.getAsBoolean()) {
      awaitHandshake(first.isAwaited, first.done);
    }
  }

  /** As in a real server's rush, the newest goes first, and one that was given up costs nothing. */
  private void awaitHandshake(BooleanSupplier isAwaited, Runnable done) {
    if (handshakeMs == 0) {
      done.run();
      return;
    }
    line.push(new Arrival(isAwaited, done, stage.nowMs()));
    if (!isShakingHands) {
      shakeNext();
    }
  }

  private void shakeNext() {
    line.removeIf(it -> !it.isAwaited.getAsBoolean());
    Arrival next = line.poll();
    isShakingHands = next != null;
    if (next != null) {
      stage.after(
          handshakeMs,
          () -> {
            next.done.run();
            shakeNext();
          });
    }
  }
}
