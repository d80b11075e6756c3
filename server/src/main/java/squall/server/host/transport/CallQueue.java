package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;

/**
 * One event loop's calls of one class that have arrived and not begun. Connections take turns, and
 * one that has been quiet goes first (start-time fair queueing).
 *
 * <p>Even a refusal costs something. So a connection that sends more than its share is left unread
 * until the queue is short again, unless it also carries calls that matter more. The calls that it
 * sent meanwhile are then refused, up to a ration, or they would pause it again and again.
 *
 * <p>Only a window of calls is in progress, so that a flood waits here, where others can pass it,
 * and not in a partition, where they cannot.
 */
final class CallQueue {
  /** A connection with this many calls waiting is left unread. */
  private static final int CALLS_TO_PAUSE = 32;

  /** In a lasting overload, a connection with this many waiting has some refused at once. */
  private static final int CALLS_TO_REFUSE = 16;

  /**
   * Such refusals tell a client to slow down. They are rationed, as each costs a third of a read.
   */
  private static final int ANSWERS_FOR_A_REFUSAL = 4;

  /** A queue that has not been empty for this long is no mere burst. */
  private static final int LASTING_MS = 1_000;

  /** Below this length, paused connections are read again. */
  private static final int SHORT = 128;

  /** The refusals that each second of a pause earns, shared by all that are paused. */
  private static final int RATION_FOR_ALL = 4_000;

  private static final int LEAST_RATION = 100;

  /** A pause may last twice as long as one just before, if the connection kept on flooding. */
  private static final int FIRST_PAUSE_MS = 125;

  private static final int LONGEST_PAUSE_MS = 8_000;

  /** A call that takes longer is waiting, for a leader or for a job, and leaves the window. */
  private static final int IN_WINDOW_MS = 200;

  /**
   * A flood of changes would keep every replica's loop and collector at their limit. So heavy
   * connections get a part of the window, and half as much while there are others to delay.
   */
  private static final int HEAVY_SHARE = 3;

  private static final Comparator<Flow> BY_TURN = Comparator.comparingLong(flow -> flow.turn);

  private final CallClass callClass;
  private final PriorityQueue<Flow> flows = new PriorityQueue<>(BY_TURN);

  /** Of changes, the connections that have lately had too many waiting. They go after the rest. */
  private final PriorityQueue<Flow> heavyFlows = new PriorityQueue<>(BY_TURN);

  private final SequencedSet<Flow> paused = new LinkedHashSet<>();
  private final ArrayDeque<IncomingCall> begun = new ArrayDeque<>();
  private long turn;
  private int waiting;
  private int inWindow;
  private int heavyInWindow;
  private long lightCallMs = Long.MIN_VALUE / 2;
  private int credit;
  private int answersSinceRefusal;
  private long emptyMs;

  CallQueue(CallClass callClass) {
    this.callClass = callClass;
    renewCredit(0);
  }

  /** Whether a connection's next call is to be refused unread. */
  boolean isOverShare(ClientConnection connection) {
    boolean over =
        answersSinceRefusal >= ANSWERS_FOR_A_REFUSAL
            && flowOf(connection).calls.size() >= CALLS_TO_REFUSE
            && CallLoop.nowMs() - emptyMs > LASTING_MS;
    answersSinceRefusal -= over ? ANSWERS_FOR_A_REFUSAL : 0;
    return over;
  }

  void add(IncomingCall call) {
    call.queuedMs = CallLoop.nowMs();
    Flow flow = flowOf(call.connection);
    if (flow.calls.size() >= CALLS_TO_PAUSE - 1
        && !wouldResume(call.loop)
        && flow.useRation(call.queuedMs)) {
      call.fail(callClass.tooMany.pick());
      return;
    }
    if (waiting++ == 0 && paused.isEmpty()) {
      emptyMs = call.queuedMs;
    }
    if (flow.calls.isEmpty()) {
      flow.turn = Math.max(flow.turn, turn);
      enlist(flow, call.queuedMs);
    }
    flow.calls.add(call);
    if (flow.calls.size() >= CALLS_TO_PAUSE) {
      flow.crowdedMs = call.queuedMs;
      flow.pause();
    }
  }

  /** Refuses a call for want of memory. Its connection's next would fare no better at once. */
  void refuse(IncomingCall call, ReadyRefusals why) {
    call.fail(why.pick());
    flowOf(call.connection).rest();
  }

  /** Begins as many calls as there are credit and room in the window for. */
  void dispatch() {
    long nowMs = CallLoop.nowMs();
    while (!begun.isEmpty() && !staysInWindow(begun.getFirst(), nowMs)) {
      leaveWindow(begun.remove());
    }
    while (credit > 0 && inWindow < callClass.window && hasNext(nowMs)) {
      Flow flow = (flows.isEmpty() ? heavyFlows : flows).remove();
      IncomingCall call = flow.calls.remove();
      waiting--;
      turn = Math.max(turn, flow.turn++);
      if (!flow.calls.isEmpty()) {
        enlist(flow, nowMs);
      }
      if (call.isWanted()) {
        credit--;
        answersSinceRefusal = Math.min(answersSinceRefusal + 1, SHORT);
        enterWindow(call, flow.isHeavy(nowMs), nowMs);
        call.begin();
      }
    }
  }

  /** A call that was begun has its answer. */
  void answered(IncomingCall call) {
    leaveWindow(call);
    if (waiting > 0) {
      call.loop.wake();
    }
  }

  /** Whether calls wait that are no part of a flood. */
  private boolean holdsUpLightCallers() {
    return !flows.isEmpty();
  }

  private void enlist(Flow flow, long nowMs) {
    (flow.isHeavy(nowMs) ? heavyFlows : flows).add(flow);
  }

  private boolean hasNext(long nowMs) {
    int share = nowMs - lightCallMs < LASTING_MS ? 2 * HEAVY_SHARE : HEAVY_SHARE;
    return !flows.isEmpty() || (!heavyFlows.isEmpty() && heavyInWindow < callClass.window / share);
  }

  private void enterWindow(IncomingCall call, boolean heavy, long nowMs) {
    lightCallMs = heavy ? lightCallMs : nowMs;
    heavyInWindow += heavy ? 1 : 0;
    call.heavy = heavy;
    call.inWindow = true;
    call.begunMs = nowMs;
    inWindow++;
    begun.add(call);
  }

  /** A page holds megabytes for as long as it takes. */
  private boolean staysInWindow(IncomingCall call, long nowMs) {
    return call.inWindow && (callClass == CallClass.PAGE || nowMs - call.begunMs < IN_WINDOW_MS);
  }

  private void leaveWindow(IncomingCall call) {
    inWindow -= call.inWindow ? 1 : 0;
    heavyInWindow -= call.inWindow && call.heavy ? 1 : 0;
    call.inWindow = false;
  }

  /** Reads one more connection if there is room for its calls, and says whether it did. */
  boolean resumeOne(CallLoop loop) {
    if (paused.isEmpty() || !wouldResume(loop)) {
      return false;
    }
    paused.getFirst().resume();
    return true;
  }

  /** A heavy reader's next calls would take the processor that waiting changes need. */
  private boolean wouldResume(CallLoop loop) {
    return waiting < SHORT
        && !(isForReads() && loop.queueOf(CallClass.CHANGE).holdsUpLightCallers());
  }

  /** Refuses the calls that have waited too long, and ends the pauses that have. */
  void expire(long nowMs) {
    for (Flow flow : Iterables.concat(flows, heavyFlows)) {
      while (!flow.calls.isEmpty()
          && nowMs - flow.calls.getFirst().queuedMs > callClass.longestWaitMs) {
        waiting--;
        flow.calls.remove().fail(callClass.tooMany.pick());
        if (!isForReads()) {
          flow.pause();
        }
      }
    }
    flows.removeIf(flow -> flow.calls.isEmpty());
    heavyFlows.removeIf(flow -> flow.calls.isEmpty());
    int perSecond = Math.max(LEAST_RATION, RATION_FOR_ALL / Math.max(1, paused.size()));
    for (Flow flow : List.copyOf(paused)) {
      long pauseMs = nowMs - flow.pausedMs;
      // Changes may wait out a burst. Left for longer, all would be answered too late.
      boolean hasStaleChanges = !isForReads() && pauseMs > callClass.longestWaitMs / 2;
      if (hasStaleChanges || pauseMs > flow.longestPauseMs) {
        boolean refuses = hasStaleChanges || isForReads();
        flow.resumeWithRation(refuses ? pauseMs * perSecond / 1_000 : 0, nowMs);
      }
    }
  }

  private boolean isForReads() {
    return callClass.isRead();
  }

  int waiting() {
    return waiting;
  }

  boolean isIdle() {
    return waiting == 0 && paused.isEmpty();
  }

  boolean needsCredit() {
    return credit <= callClass.credit(0) / 2;
  }

  void renewCredit(long roundMs) {
    credit = callClass.credit(roundMs);
  }

  private Flow flowOf(ClientConnection connection) {
    Flow flow = connection.flows.get(callClass);
    if (flow == null) {
      flow = new Flow(connection);
      connection.flows.put(callClass, flow);
    }
    return flow;
  }

  /** One connection's calls in this queue. */
  final class Flow {
    private final ClientConnection connection;
    private final ArrayDeque<IncomingCall> calls = new ArrayDeque<>(2);

    /** A new connection has not been quiet, or a flood of them would starve the rest. */
    private long turn = CallQueue.this.turn + 1;

    private long pausedMs = Long.MIN_VALUE / 2;
    private long crowdedMs = Long.MIN_VALUE / 2;
    private final StreamLimit streams;
    private int longestPauseMs;
    private boolean resting;

    /** How many more of its calls may be refused in place of a pause, and since when. */
    private long ration;

    private long rationedMs = Long.MIN_VALUE / 2;

    private Flow(ClientConnection connection) {
      this.connection = connection;
      streams = new StreamLimit(connection.channel);
    }

    private boolean isHeavy(long nowMs) {
      return callClass == CallClass.CHANGE && nowMs - crowdedMs < callClass.longestWaitMs;
    }

    private void pause() {
      if (connection.mayPauseFor(callClass) && paused.add(this)) {
        long nowMs = CallLoop.nowMs();
        if (ration > 0 || nowMs - pausedMs > 2L * LONGEST_PAUSE_MS) {
          longestPauseMs = FIRST_PAUSE_MS;
        } else if (!isForReads() || rationedMs >= pausedMs) {
          longestPauseMs = Math.min(LONGEST_PAUSE_MS, 2 * longestPauseMs);
        }
        ration = 0;
        pausedMs = nowMs;
        if (nowMs - emptyMs > LASTING_MS) {
          streams.lower();
        }
        connection.input.pause();
        connection.loop.wake();
      }
    }

    private void resumeWithRation(long refusals, long nowMs) {
      ration = refusals;
      rationedMs = nowMs;
      resume();
    }

    private boolean useRation(long nowMs) {
      boolean has = ration > 0 && nowMs - rationedMs < LASTING_MS;
      ration -= has ? 1 : 0;
      return has;
    }

    private void rest() {
      if (connection.mayPauseFor(callClass) && !resting) {
        resting = true;
        connection.input.pause();
        var _ = connection.loop.thread.schedule(this::endRest, FIRST_PAUSE_MS, MILLISECONDS);
      }
    }

    private void endRest() {
      resting = false;
      connection.input.resume();
    }

    void resume() {
      if (paused.remove(this)) {
        connection.input.resume();
      }
    }
  }
}
