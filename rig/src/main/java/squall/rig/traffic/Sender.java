package squall.rig.traffic;

import squall.rig.history.Calls;
import squall.rig.history.Event;
import squall.rig.part.Loops;
import squall.rig.scenario.Seeds;

/**
 * Sends one share of some traffic. Each call goes out when it is due, whatever became of those
 * before it, or else is counted as held back. The history gets totals, ten times a second.
 */
abstract class Sender {
  static final int TICK_MS = 100;

  /** After this many calls the loop reads its sockets. */
  private static final int CALLS_AT_ONCE = 1_000;

  /** A call that the rig itself is this late for is held back, so that a flood ends on time. */
  static final long TOO_LATE_MS = 1_000;

  final Share share;
  private final Calls.Builder calls = Calls.newBuilder();
  private double nextDueMs;

  Sender(Share share) {
    this.share = share;
    nextDueMs = share.traffic().startMs() + gapMs();
  }

  /** Starts a call, and returns whether there was room for it. */
  abstract boolean send(long dueMs);

  /** Lets the calls that were started leave. */
  abstract void flush();

  /** Runs every {@link #TICK_MS}. */
  abstract void tick();

  /** Ends the calls that are open. */
  abstract void close();

  /** Whether there is anything to call about yet. Until then no call is offered. */
  boolean isReady() {
    return !share.jobs().isEmpty();
  }

  /** Whether it will add no more jobs. Any thread may ask. */
  boolean isSettled() {
    return true;
  }

  void start(Loops loops) {
    sendDue(loops);
    tickAt(loops, 0);
  }

  void stop() {
    close();
    report();
  }

  void count(Outcome outcome, long dueMs) {
    if (outcome.isAnswer()) {
      calls.setAnswered(calls.getAnswered() + 1);
    } else if (outcome.isRefusal()) {
      calls.setRefused(calls.getRefused() + 1);
    } else {
      calls.setFailed(calls.getFailed() + 1);
    }
    calls.setHintMissing(calls.getHintMissing() || outcome == Outcome.REFUSED_WITHOUT_HINT);
    if (!outcome.isRefusal()) {
      calls.addDueMs(dueMs).addTookMs((int) (share.nowMs() - dueMs));
    }
  }

  private void sendDue(Loops loops) {
    long nowMs = share.nowMs();
    long endMs = share.traffic().endMs();
    for (int sent = 0; sent < CALLS_AT_ONCE && nextDueMs < Math.min(nowMs + 1, endMs); ) {
      long dueMs = (long) nextDueMs;
      nextDueMs += gapMs();
      if (isReady()) {
        calls.setOffered(calls.getOffered() + 1);
        boolean tooLate = share.traffic().flood() && nowMs - dueMs > TOO_LATE_MS;
        sent += tooLate ? 0 : 1;
        if (tooLate || !send(dueMs)) {
          calls.setHeldBack(calls.getHeldBack() + 1);
        }
      }
    }
    flush();
    if (nextDueMs < endMs) {
      loops.at((long) nextDueMs, share.loop(), () -> sendDue(loops));
    }
  }

  private void tickAt(Loops loops, long atMs) {
    loops.at(
        atMs,
        share.loop(),
        () -> {
          tick();
          flush();
          report();
          tickAt(loops, atMs + TICK_MS);
        });
  }

  private void report() {
    if (!calls.build().equals(Calls.getDefaultInstance())) {
      share.record(Event.newBuilder().setCalls(calls.setTraffic(share.index())));
      calls.clear();
    }
  }

  private double gapMs() {
    return Seeds.nextGapMs(share.random(), share.traffic().perMs() / share.shares());
  }
}
