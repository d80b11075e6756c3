package squall.server.host.transport;

import java.util.ArrayDeque;

/**
 * The calls of one class that one event loop has in progress. Another begins only when one has
 * ended, so the slower the partitions are, the fewer they are given.
 *
 * <p>A call that takes far longer than the partitions do is waiting for something else, such as a
 * leader or a job. It gives up its place, or a few such calls would shut out all others.
 */
final class CallWindow {
  private static final int SHORTEST_STAY_MS = 200;

  /** A call may wait for an entry before its own, and at a partition slower than the mean. */
  private static final int STAY_IN_ENTRIES = 4;

  private final CallClass callClass;
  private final ArrayDeque<IncomingCall> begun = new ArrayDeque<>();
  private int calls;
  private int heavyCalls;

  CallWindow(CallClass callClass) {
    this.callClass = callClass;
  }

  boolean hasRoom() {
    return calls < callClass.window;
  }

  /** Whether heavy connections have less than one part in so many. */
  boolean hasRoomForHeavy(int parts) {
    return heavyCalls < callClass.window / parts;
  }

  void enter(IncomingCall call, boolean heavy, long nowMs) {
    call.heavy = heavy;
    call.inWindow = true;
    call.begunMs = nowMs;
    calls++;
    heavyCalls += heavy ? 1 : 0;
    begun.add(call);
  }

  void leave(IncomingCall call) {
    if (call.inWindow) {
      call.inWindow = false;
      calls--;
      heavyCalls -= call.heavy ? 1 : 0;
    }
  }

  /** Frees the places of calls that wait for something else, given how long an entry takes. */
  void dismissIdlers(long nowMs, long entryMs) {
    // A page holds megabytes for as long as it takes.
    long stayMs =
        callClass == CallClass.PAGE
            ? Long.MAX_VALUE
            : Math.max(SHORTEST_STAY_MS, STAY_IN_ENTRIES * entryMs);
    while (!begun.isEmpty()
        && (!begun.getFirst().inWindow || nowMs - begun.getFirst().begunMs >= stayMs)) {
      leave(begun.remove());
    }
  }
}
