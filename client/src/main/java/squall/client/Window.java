package squall.client;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Bounds the quick calls of one kind that a server has been sent and has not answered. A server
 * that leaves a connection unread must later work through all that was sent meanwhile, wanted or
 * not. So the rest wait here, where they can be withdrawn. Used only on the client's thread.
 */
final class Window {
  static final int CALLS = 512;

  private final Set<BooleanSupplier> held = new LinkedHashSet<>();
  private int sent;

  boolean isFull() {
    return sent == CALLS;
  }

  /** Takes a place if one is free. */
  boolean tryEnter() {
    boolean free = !isFull();
    sent += free ? 1 : 0;
    return free;
  }

  /** Offers a place to {@code taker} in its turn. It says whether it took it. */
  void hold(BooleanSupplier taker) {
    held.add(taker);
  }

  void withdraw(BooleanSupplier taker) {
    held.remove(taker);
  }

  void leave() {
    while (!held.isEmpty()) {
      Iterator<BooleanSupplier> oldest = held.iterator();
      BooleanSupplier taker = oldest.next();
      oldest.remove();
      if (taker.getAsBoolean()) {
        return;
      }
    }
    sent--;
  }
}
