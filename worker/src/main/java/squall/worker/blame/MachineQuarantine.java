package squall.worker.blame;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.worker.Alarm;
import squall.worker.Observer;
import squall.worker.Scheduler;
import squall.worker.Texts;
import squall.worker.lease.HeldLease;

/**
 * Keeps a machine that was found broken, or seems to be, to one trial job at a time, ever more
 * seldom.
 */
public final class MachineQuarantine {
  static final long FIRST_WAIT_MS = 10_000;
  static final long LONGEST_WAIT_MS = 600_000;

  private final Scheduler scheduler;
  private final Observer observer;
  private final Alarm nextTrial;

  /** The kinds of work that the machine was found to be broken for. */
  private final Set<WorkKind> broken = new HashSet<>();

  private String reason = "";
  private long sinceMs;
  private long waitMs;

  // What a trial must match: the widest and the longest of the failures that led to it.
  private int trialSlots;
  private long trialMs;

  MachineQuarantine(Scheduler scheduler, Observer observer, Runnable onChange) {
    this.scheduler = scheduler;
    this.observer = observer;
    nextTrial = new Alarm(scheduler, onChange);
  }

  boolean isOn() {
    return !reason.isEmpty();
  }

  public String reason() {
    return reason;
  }

  /** Whether second runs have shown the machine to be broken, for some work. */
  boolean isProven() {
    return !broken.isEmpty();
  }

  boolean isBrokenFor(WorkKind kind) {
    return broken.contains(kind);
  }

  void addBroken(WorkKind kind) {
    broken.add(kind);
  }

  /** A trial that has run for so long is as good as a pass. */
  long trialMs() {
    return trialMs;
  }

  void begin(String why, ProvisionalFailure last, List<ProvisionalFailure> open, long firstWaitMs) {
    String said = Texts.lastLine(last.ending.output());
    reason =
        "%s. The last exited with %d%s"
            .formatted(why, last.ending.exitCode(), said.isEmpty() ? "." : ": " + said);
    trialSlots = open.stream().mapToInt(it -> it.lease.slots).max().orElse(last.lease.slots);
    trialMs =
        open.stream()
            .mapToLong(ProvisionalFailure::surelyOutlastMs)
            .max()
            .orElse(last.surelyOutlastMs());
    sinceMs = scheduler.nowMs();
    waitMs = firstWaitMs;
    nextTrial.setIn(waitMs);
    observer.onNote("Quarantined until a trial job passes. " + reason);
  }

  /** How many of so many slots the machine may use. */
  int allowed(int slots, int busySlots) {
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
    broken.clear();
    nextTrial.clear();
    observer.onNote(why + ", so the quarantine is over.");
  }
}
