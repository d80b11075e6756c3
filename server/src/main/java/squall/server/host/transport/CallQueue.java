package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
 * sent meanwhile are then refused, up to a ration, or they would pause it again and again. A reader
 * that stays within its ration keeps it while the overload lasts, and so hears of each call at
 * once.
 *
 * <p>A caller who hears nothing for a second sends a copy to another server. If all waited their
 * turn for that long, each call would be carried out several times. So one that is no longer fresh
 * is <em>late</em>, and begins only when no fresh call of a light connection waits.
 *
 * <p>A turn is one call, whether of one job or of a thousand. So a few large ones may pass the
 * queue, or a campaign could not be loaded at a server that single jobs keep busy.
 *
 * <p>Only a {@link CallWindow} of calls is in progress, so that a flood waits here, where others
 * can pass it, and not in a partition, where they cannot.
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

  // A ration is not spent on reads that a queue below this length begins within this time.
  private static final int LONG = 512;
  private static final int BURST_MS = 100;

  /** The refusals that each second of a pause earns, shared by all that are paused. */
  private static final int RATION_FOR_ALL = 4_000;

  /** Enough that the readers of a busy day hear of an overload, though all of them are paused. */
  private static final int RATION_FOR_ALL_READERS = 10_000;

  private static final int LEAST_RATION = 100;

  /** A pause may last twice as long as one just before, if the connection kept on flooding. */
  private static final int FIRST_PAUSE_MS = 125;

  private static final int LONGEST_PAUSE_MS = 2_000;

  /** Callers send a copy elsewhere after a second. A call begun within this is answered sooner. */
  private static final int FRESH_MS = 250;

  /** Hints ask the late calls that are refused to come back this far apart. */
  private static final int RETURN_GAP_MS = 2;

  /** A connection with this many changes in progress is heavy, though none of them waits. */
  private static final int CHANGES_OF_A_FLOOD = 96;

  /**
   * With this many in progress, the calls that a rest would leave unread could pass for a flood.
   */
  private static final int CHANGES_OF_A_BUSY_CALLER = CALLS_TO_PAUSE / 2;

  /** Heavy readers' part of their window while changes are late. */
  private static final int YIELDING_SHARE = 16;

  private static final int MOST_PASSING = 8;

  /** These wait for those. Among the single jobs each would be late, and hold up its sender. */
  private static final int MOST_WAITING_TO_PASS = 24;

  private static final Comparator<Flow> BY_TURN = Comparator.comparingLong(flow -> flow.turn);

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final CallClass callClass;
  private final CallLoop loop;
  private final CallWindow window;
  private final PriorityQueue<Flow> flows = new PriorityQueue<>(BY_TURN);

  /** The connections that have lately had too many waiting. They go after the rest. */
  private final PriorityQueue<Flow> heavyFlows = new PriorityQueue<>(BY_TURN);

  private final SequencedSet<Flow> paused = new LinkedHashSet<>();

  /** The light connections' calls that are no longer fresh, in the order that they became so. */
  private final ArrayDeque<IncomingCall> late = new ArrayDeque<>();

  // The large changes that pass the queue: those that have yet to begin, and the others.
  private final ArrayDeque<IncomingCall> passing = new ArrayDeque<>();
  private final List<IncomingCall> passed = new ArrayList<>();

  /** When a call last became late. */
  private long lateMs = NEVER;

  /** When the last late call that was refused was asked to come back. */
  private long lastReturnMs = NEVER;

  private long turn;
  private int waiting;
  private long lightCallMs = NEVER;
  private int answersSinceRefusal;
  private long emptyMs;

  CallQueue(CallClass callClass, CallLoop loop) {
    this.callClass = callClass;
    this.loop = loop;
    window = new CallWindow(callClass);
  }

  /** Whether a connection's next call is to be refused unread. */
  boolean isOverShare(ClientConnection connection) {
    boolean over =
        answersSinceRefusal >= ANSWERS_FOR_A_REFUSAL
            && flowOf(connection).calls.size() >= CALLS_TO_REFUSE
            && nowMs() - emptyMs > LASTING_MS;
    answersSinceRefusal -= over ? ANSWERS_FOR_A_REFUSAL : 0;
    return over;
  }

  void add(IncomingCall call) {
    call.queuedMs = nowMs();
    Flow flow = flowOf(call.connection);
    if (callClass == CallClass.CHANGE && call.connection.changesInProgress >= CHANGES_OF_A_FLOOD) {
      flow.crowdedMs = call.queuedMs;
    }
    if (call.connection.changesInProgress >= CHANGES_OF_A_BUSY_CALLER) {
      loop.stayAwake();
    }
    if (flow.calls.size() >= CALLS_TO_PAUSE - 1) {
      flow.crowdedMs = call.queuedMs;
      if (!wouldResume() && !isBurstOfReads(flow, call.queuedMs) && flow.useRation(call.queuedMs)) {
        call.fail(callClass.tooMany.pick());
        return;
      }
    }
    if (waiting++ == 0 && paused.isEmpty()) {
      emptyMs = call.queuedMs;
    }
    if (mayPass(call, flow)) {
      passing.add(call);
      return;
    }
    if (flow.calls.isEmpty()) {
      // A whole round may take longer than a call stays fresh, so a missed turn counts.
      flow.turn = Math.max(flow.turn, turn - 1);
      enlist(flow, call.queuedMs);
    }
    flow.calls.add(call);
    if (flow.calls.size() >= CALLS_TO_PAUSE && !isReadOn(flow, call.queuedMs)) {
      flow.pause();
    }
  }

  private boolean mayPass(IncomingCall call, Flow flow) {
    if (callClass != CallClass.CHANGE || !call.isLarge() || flow.isHeavy(call.queuedMs)) {
      return false;
    }
    return flow.calls.isEmpty() && passing.size() < MOST_WAITING_TO_PASS;
  }

  private boolean isBurstOfReads(Flow crowded, long nowMs) {
    return isForReads() && waiting < LONG && !hasWaited(crowded.calls, BURST_MS, nowMs);
  }

  private boolean isReadOn(Flow crowded, long nowMs) {
    return isForReads() && (crowded.hasRation(nowMs) || (paused.isEmpty() && wouldResume()));
  }

  /** Refuses a call for want of memory. Its connection's next would fare no better at once. */
  void refuse(IncomingCall call, ReadyRefusals why) {
    call.fail(why.pick());
    flowOf(call.connection).rest();
  }

  /** Begins as many calls as there is room in the window for. */
  void dispatch() {
    if (waiting == 0) {
      return;
    }
    long nowMs = nowMs();
    window.adapt(loop.guard.load, nowMs);
    passed.removeIf(earlier -> !earlier.inWindow);
    while (!passing.isEmpty() && passed.size() < MOST_PASSING) {
      passed.add(passing.remove());
      begin(passed.getLast(), nowMs);
    }
    while (window.hasRoom()) {
      if (!flows.isEmpty()) {
        begin(takeTurn(flows.remove(), nowMs), nowMs);
      } else if (!late.isEmpty()) {
        begin(late.removeLast(), nowMs);
      } else if (!passing.isEmpty()) {
        begin(passing.remove(), nowMs);
      } else if (!heavyFlows.isEmpty() && window.hasRoomForHeavy(heavyShare(nowMs))) {
        begin(takeTurn(heavyFlows.remove(), nowMs), nowMs);
      } else {
        return;
      }
    }
  }

  private IncomingCall takeTurn(Flow flow, long nowMs) {
    IncomingCall call = flow.calls.remove();
    turn = Math.max(turn, flow.turn++);
    if (!flow.calls.isEmpty()) {
      enlist(flow, nowMs);
    }
    return call;
  }

  private void begin(IncomingCall call, long nowMs) {
    waiting--;
    if (call.isWanted()) {
      boolean heavy = flowOf(call.connection).isHeavy(nowMs);
      answersSinceRefusal = Math.min(answersSinceRefusal + 1, SHORT);
      lightCallMs = heavy ? lightCallMs : nowMs;
      window.enter(call, heavy, nowMs);
      call.begin();
    }
  }

  /** A call that was begun has its answer. */
  void answered(IncomingCall call) {
    window.answered(call);
    if (waiting > 0) {
      loop.wake();
    }
  }

  /** Whether calls wait that are no part of a flood. */
  private boolean holdsUpLightCallers() {
    return !flows.isEmpty() || !late.isEmpty();
  }

  private void enlist(Flow flow, long nowMs) {
    (flow.isHeavy(nowMs) ? heavyFlows : flows).add(flow);
  }

  private int heavyShare(long nowMs) {
    if (isForReads()) {
      return nowMs - loop.queueOf(CallClass.CHANGE).lateMs < LASTING_MS ? YIELDING_SHARE : 1;
    }
    return nowMs - lightCallMs < LASTING_MS ? 2 : 1;
  }

  /** Reads one more connection if there is room for its calls, and says whether it did. */
  boolean resumeOne() {
    if (paused.isEmpty() || !wouldResume()) {
      return false;
    }
    paused.getFirst().resume();
    return true;
  }

  /** A heavy reader's next calls would take the processor that waiting changes need. */
  private boolean wouldResume() {
    return waiting < SHORT
        && !(isForReads() && loop.queueOf(CallClass.CHANGE).holdsUpLightCallers());
  }

  /** Refuses the calls that have waited too long, and ends the pauses that have. */
  void expire() {
    long nowMs = nowMs();
    for (Flow flow : Iterables.concat(flows, heavyFlows)) {
      if (callClass.isQuick() && !flow.isHeavy(nowMs)) {
        while (hasWaited(flow.calls, FRESH_MS, nowMs)) {
          late.add(flow.calls.remove());
          lateMs = nowMs;
        }
      }
      while (hasWaited(flow.calls, callClass.longestWaitMs, nowMs)) {
        waiting--;
        flow.calls.remove().fail(callClass.tooMany.pick());
        if (!isForReads()) {
          flow.pause();
        }
      }
    }
    if (callClass == CallClass.CHANGE && !late.isEmpty()) {
      loop.guard.load.noteLateChanges();
    }
    refuseOverdue(nowMs);
    flows.removeIf(flow -> flow.calls.isEmpty());
    heavyFlows.removeIf(flow -> flow.calls.isEmpty());
    int perSecond = rationPerSecond();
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

  private int rationPerSecond() {
    int each =
        isForReads()
            ? RATION_FOR_ALL_READERS / Math.max(1, Math.max(paused.size(), heavyFlows.size()))
            : RATION_FOR_ALL / Math.max(1, paused.size());
    return Math.max(LEAST_RATION, each);
  }

  private void refuseOverdue(long nowMs) {
    while (hasWaited(passing, callClass.longestWaitMs, nowMs)) {
      waiting--;
      passing.remove().fail(callClass.tooMany.pick());
    }
    while (hasWaited(late, callClass.longestWaitMs, nowMs)) {
      waiting--;
      lastReturnMs =
          Math.clamp(
              lastReturnMs + RETURN_GAP_MS, nowMs, nowMs + ReadyRefusals.LONGEST_MEAN_HINT_MS);
      late.remove().fail(callClass.tooMany.pick(lastReturnMs - nowMs));
    }
  }

  private static boolean hasWaited(ArrayDeque<IncomingCall> calls, int ms, long nowMs) {
    return !calls.isEmpty() && nowMs - calls.getFirst().queuedMs > ms;
  }

  /** Any thread may ask. */
  long nowMs() {
    return loop.thread.ticker().nanoTime() / 1_000_000;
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

    private long pausedMs = NEVER;
    private long crowdedMs = NEVER;
    private final StreamLimit streams;
    private int longestPauseMs;
    private boolean resting;

    /** How many more of its calls may be refused in place of a pause, and since when. */
    private long ration;

    private long rationedMs = NEVER;
    private long refusedMs = NEVER;

    private Flow(ClientConnection connection) {
      this.connection = connection;
      streams = new StreamLimit(connection.channel);
    }

    private boolean isHeavy(long nowMs) {
      return callClass.isQuick() && nowMs - crowdedMs < callClass.longestWaitMs;
    }

    private void pause() {
      if (connection.mayPauseFor(callClass) && paused.add(this)) {
        long nowMs = nowMs();
        if (ration > 0 || nowMs - pausedMs > 2L * LONGEST_PAUSE_MS) {
          // A reader is refused when its pause runs out, so that must outlast an election.
          longestPauseMs = isForReads() ? CallClass.READ.longestWaitMs : FIRST_PAUSE_MS;
        } else if (!isForReads() || rationedMs >= pausedMs) {
          longestPauseMs = Math.min(LONGEST_PAUSE_MS, 2 * longestPauseMs);
        }
        boolean spentRation = ration == 0 && rationedMs >= pausedMs && rationedMs != NEVER;
        if (nowMs - emptyMs > LASTING_MS && (spentRation || !isForReads())) {
          streams.lower();
        }
        ration = 0;
        pausedMs = nowMs;
        connection.input.pause();
        connection.loop.wake();
      }
    }

    private void resumeWithRation(long refusals, long nowMs) {
      ration = refusals;
      rationedMs = nowMs;
      resume();
    }

    private boolean hasRation(long nowMs) {
      boolean lasts = isForReads() && nowMs - refusedMs < LASTING_MS;
      if (lasts && ration > 0 && nowMs - rationedMs >= LASTING_MS) {
        ration = rationPerSecond();
        rationedMs = nowMs;
      }
      return ration > 0 && nowMs - rationedMs < LASTING_MS;
    }

    private boolean useRation(long nowMs) {
      boolean has = hasRation(nowMs);
      if (has) {
        ration--;
        refusedMs = nowMs;
      }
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
        crowdedMs = nowMs();
        connection.input.resume();
      }
    }
  }
}
