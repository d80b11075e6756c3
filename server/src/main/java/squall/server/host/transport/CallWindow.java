package squall.server.host.transport;

import java.util.ArrayDeque;

/**
 * The calls of one class that one event loop has in progress. Another begins only when one has
 * ended, and the window narrows as the {@link Load} grows.
 *
 * <p>A call that takes far longer than the partitions do is waiting for something else, such as a
 * leader or a job. It gives up its place, or a few such calls would shut out all others.
 *
 * <p>The load shows a stuck loop only after a while. So no more calls begin during one round than
 * have lately, and the rest stay where they can still be refused.
 */
final class CallWindow {
  private static final int SHORTEST_STAY_MS = 200;

  /** A call may wait for an entry before its own, and at a partition slower than the mean. */
  private static final int STAY_IN_ENTRIES = 4;

  /** One that parks has passed the loops by then. */
  private static final int SHORTEST_PARKED_STAY_MS = 20;

  /**
   * A flood of changes would keep every replica's loop and collector at their limit. So heavy
   * connections get a part of the least window.
   */
  private static final int HEAVY_CHANGES_SHARE = 3;

  private static final int HEAVY_READS_SHARE = 2;

  /**
   * Other work can make a server slow, as in a cold start, and to narrow the window of changes
   * would then only starve them. So it keeps room for as many as are answered in this time.
   */
  private static final double LATELY_MS = 500;

  private static final int MOST_EARNED = 1_024;

  /** So do reads, up to this many lately, while the loops have time. */
  private static final int MODEST_READS = 4_500;

  private final CallClass callClass;
  private final ArrayDeque<IncomingCall> begun = new ArrayDeque<>();
  private int size;
  private int calls;
  private int heavyCalls;
  private double answeredLately;
  private long adaptedMs;
  private long round;
  private long leftInRound = Long.MAX_VALUE;
  private double begunLately;

  CallWindow(CallClass callClass) {
    this.callClass = callClass;
  }

  boolean hasRoom() {
    return calls < size && leftInRound > 0;
  }

  /** Whether heavy connections have less than one part in so many of their share. */
  boolean hasRoomForHeavy(int parts) {
    int share =
        callClass.isRead() ? size / HEAVY_READS_SHARE : callClass.leastWindow / HEAVY_CHANGES_SHARE;
    return heavyCalls < share / parts;
  }

  void enter(IncomingCall call, boolean heavy, long nowMs) {
    call.heavy = heavy;
    call.inWindow = true;
    call.begunMs = nowMs;
    call.connection.changesInProgress += callClass == CallClass.CHANGE ? 1 : 0;
    calls++;
    leftInRound--;
    begunLately++;
    heavyCalls += heavy ? 1 : 0;
    begun.add(call);
  }

  void answered(IncomingCall call) {
    answeredLately += callClass == CallClass.CHANGE && call.inWindow && !call.heavy ? 1 : 0;
    leave(call);
  }

  private void leave(IncomingCall call) {
    if (call.inWindow) {
      call.inWindow = false;
      call.connection.changesInProgress -= callClass == CallClass.CHANGE ? 1 : 0;
      calls--;
      heavyCalls -= call.heavy ? 1 : 0;
    }
  }

  /** Sets its size, and frees the places of calls that wait for something else. */
  void adapt(Load load, long nowMs) {
    long delayMs = load.delayMs();
    double kept = Math.exp(-Math.abs(nowMs - adaptedMs) / LATELY_MS);
    answeredLately *= kept;
    begunLately *= kept;
    adaptedMs = nowMs;
    size = Math.max(callClass.window(delayMs), Math.min(MOST_EARNED, (int) answeredLately));
    if (callClass == CallClass.READ && begunLately < MODEST_READS && load.loopsHaveTime()) {
      size = Math.max(size, HEAVY_READS_SHARE * Math.min(MOST_EARNED, (int) begunLately));
    }
    long open = load.openRound();
    if (open != round) {
      round = open;
      leftInRound =
          open == 0 ? Long.MAX_VALUE : Math.max(callClass.leastInRound(), (long) begunLately);
    }
    long stayMs;
    if (callClass == CallClass.PAGE) {
      stayMs = Long.MAX_VALUE; // A page holds megabytes for as long as it takes.
    } else if (callClass.parks()) {
      stayMs = Math.max(SHORTEST_PARKED_STAY_MS, 2 * load.roundMs());
    } else {
      stayMs = Math.max(SHORTEST_STAY_MS, STAY_IN_ENTRIES * delayMs);
    }
    while (!begun.isEmpty()
        && (!begun.getFirst().inWindow || nowMs - begun.getFirst().begunMs >= stayMs)) {
      leave(begun.remove());
    }
  }
}
