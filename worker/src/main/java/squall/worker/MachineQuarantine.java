package squall.worker;

/**
 * Keeps a machine that was found broken, or seems to be, to one trial job at a time, ever more
 * seldom.
 */
final class MachineQuarantine {
  static final long FIRST_WAIT_MS = 10_000;
  static final long LONGEST_WAIT_MS = 600_000;

  private final Scheduler scheduler;
  private final Observer observer;
  private final Alarm nextTrial;
  private String reason = "";
  private long sinceMs;
  private long waitMs;

  MachineQuarantine(Scheduler scheduler, Observer observer, Runnable onChange) {
    this.scheduler = scheduler;
    this.observer = observer;
    nextTrial = new Alarm(scheduler, onChange);
  }

  boolean isOn() {
    return !reason.isEmpty();
  }

  String reason() {
    return reason;
  }

  boolean hasLasted(long ms) {
    return isOn() && scheduler.nowMs() - sinceMs >= ms;
  }

  void begin(String why, long firstWaitMs) {
    reason = why;
    sinceMs = scheduler.nowMs();
    waitMs = firstWaitMs;
    nextTrial.setIn(waitMs);
    observer.onNote("Quarantined until a trial job passes. " + why);
  }

  /** How many of so many slots the machine may use. */
  int allowed(int slots, int busySlots, int trialSlots) {
    if (!isOn()) {
      return slots;
    }
    return nextTrial.leftMs() > 0 ? 0 : Math.min(slots, busySlots + trialSlots);
  }

  void onStart() {
    if (isOn() && nextTrial.leftMs() <= 0) {
      waitMs = Math.min(2 * waitMs, LONGEST_WAIT_MS);
      nextTrial.setIn(waitMs);
    }
  }

  boolean isTrial(HeldLease lease) {
    return isOn() && lease.command.beganAtMs() > sinceMs;
  }

  void end(String why) {
    reason = "";
    nextTrial.clear();
    observer.onNote(why + ", so the quarantine is over.");
  }
}
