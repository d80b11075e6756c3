package squall.server.host.transport;

/**
 * Tells for how long the kernel's queue of new connections has not been empty. That is first in,
 * first out, and no {@link HandshakeLine} sees who waits there. The accepting thread owns it.
 */
final class AcceptQueue {
  /** The most that are accepted in one turn. A turn with fewer has emptied the queue. */
  static final int IN_TURN = 16;

  /** If no turn follows a full one for this long, that had taken the last. */
  private static final int IDLE_MS = 2_000;

  /** Workers wait this long without a worry, and a burst of callers is over by then. */
  private static final int HARMLESS_MS = 3_000;

  private int inThisTurn;
  private long fullSinceMs;
  private volatile long lastFullMs = Long.MIN_VALUE / 2;
  private volatile long fullForMs;

  void accepted() {
    inThisTurn++;
  }

  void endTurn(long nowMs) {
    if (nowMs - lastFullMs > IDLE_MS) {
      fullSinceMs = nowMs;
    }
    fullForMs = nowMs - fullSinceMs;
    lastFullMs = inThisTurn >= IN_TURN ? nowMs : Long.MIN_VALUE / 2;
    inThisTurn = 0;
  }

  /** Beyond what is harmless. Any thread may ask. */
  long backedUpForMs(long nowMs) {
    return nowMs - lastFullMs > IDLE_MS ? 0 : Math.max(0, fullForMs - HARMLESS_MS);
  }
}
