package squall.rig.check;

import java.util.ArrayList;
import java.util.List;

/** What is known of one machine: the leases that it holds, and when it was not well. */
final class MachineHistory {
  /** Receives a stretch of time. */
  interface Stretch {
    void accept(long fromMs, long untilMs);
  }

  /** The state from one moment until the next change. */
  private record Change(long atMs, boolean paused, boolean well) {}

  final List<Attempt> held = new ArrayList<>();
  final int slots;
  final long joinedMs;
  boolean gone;
  boolean hadWork;
  boolean wasFull;
  int busySlots;

  private final List<Change> changes = new ArrayList<>(0);
  private int pauses;
  private int cuts;

  MachineHistory(int slots, long joinedMs) {
    this.slots = slots;
    this.joinedMs = joinedMs;
  }

  boolean isLive() {
    return !gone && pauses == 0 && cuts == 0;
  }

  void change(long atMs, int morePauses, int moreCuts) {
    pauses += morePauses;
    cuts += moreCuts;
    changes.add(new Change(atMs, pauses > 0, pauses == 0 && cuts == 0));
  }

  boolean wellSince(long ms) {
    return isLive() && (changes.isEmpty() || changes.getLast().atMs() < ms);
  }

  /**
   * Follows a job on this machine until it has done some work or a moment comes, and passes on the
   * stretches of that in which the machine was well.
   *
   * @return the work that it did
   */
  long follow(long startMs, long workMs, long untilMs, Stretch well) {
    Change state = new Change(startMs, false, true);
    long nowMs = startMs;
    long leftMs = workMs;
    for (int i = 0; i <= changes.size(); i++) {
      long endMs = i < changes.size() ? Math.min(untilMs, changes.get(i).atMs()) : untilMs;
      if (endMs > nowMs) {
        long workedMs = state.paused() ? 0 : Math.min(leftMs, endMs - nowMs);
        if (state.well() && workedMs > 0) {
          well.accept(nowMs, nowMs + workedMs);
        }
        leftMs -= workedMs;
        nowMs = endMs;
      }
      state = i < changes.size() ? changes.get(i) : state;
    }
    return workMs - leftMs;
  }
}
