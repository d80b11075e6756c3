package squall.worker.blame;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import squall.api.Finding;
import squall.api.Inquiry;
import squall.api.Limits;
import squall.worker.Scheduler;
import squall.worker.lease.HeldLease;

/**
 * The work that this machine leaves to others, but for a trial job ever more seldom. It goes on
 * with other work. The servers can leave out a few sweeps for it. For any other work it is barred
 * from the whole queue, and they can leave out as many of those.
 */
final class Bars {
  /** While it asks for a trial it offers room for only one job, which keeps out wider ones. */
  private static final long ASK_FOR_TRIAL_MS = 5_000;

  private static final long ASK_AGAIN_MS = 3_000;

  private final Scheduler scheduler;
  private final Map<WorkKind, Bar> bars = new LinkedHashMap<>();

  enum Reason {
    /** The machine has enough failures of it that wait for a second run. */
    AWAITS_ROOM,
    /** Too many of its failures here have stood. */
    FAILS_HERE
  }

  private final class Bar {
    final ProvisionalFailure cause;
    final boolean coversQueue;
    final long sinceMs = scheduler.nowMs();
    Reason reason = Reason.AWAITS_ROOM;
    long triedAtMs = sinceMs;
    long waitMs = MachineQuarantine.FIRST_WAIT_MS;
    long trialAtMs = sinceMs + waitMs;
    long askAtMs = sinceMs;
    boolean wantsTrial;
    boolean missedTrial;

    /** Until a sweep has lanes of its own, the servers cannot leave it out. */
    boolean confirmed;

    Bar(ProvisionalFailure cause, boolean coversQueue) {
      this.cause = cause;
      this.coversQueue = coversQueue;
      confirmed = coversQueue;
    }

    boolean covers(HeldLease lease) {
      return coversQueue ? lease.queue.equals(cause.lease.queue) : cause.isLike(lease);
    }

    void putOffTrial() {
      wantsTrial = false;
      waitMs = Math.min(2 * waitMs, MachineQuarantine.LONGEST_WAIT_MS);
      trialAtMs = scheduler.nowMs() + waitMs;
    }
  }

  Bars(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isEmpty() {
    return bars.isEmpty();
  }

  /** Whether some of that work is still known to fail here. */
  boolean anyIsFailing() {
    return !isEmpty() && bars.values().stream().anyMatch(it -> !it.missedTrial);
  }

  boolean cover(HeldLease lease) {
    return bars.values().stream().anyMatch(it -> it.covers(lease));
  }

  boolean hasLasted(HeldLease lease, long ms) {
    return bars.values().stream()
        .anyMatch(it -> it.covers(lease) && scheduler.nowMs() - it.sinceMs >= ms);
  }

  long trialWaitMs(WorkKind kind) {
    Bar bar = bars.get(kind);
    return bar == null ? MachineQuarantine.FIRST_WAIT_MS : bar.waitMs;
  }

  void add(ProvisionalFailure cause, Reason reason) {
    if (!cover(cause.lease)) {
      long sweeps = bars.values().stream().filter(it -> !it.coversQueue).count();
      boolean coversQueue = !cause.lease.kind.isSweep() || sweeps >= Limits.BARRED_SWEEPS;
      bars.put(cause.lease.kind, new Bar(cause, coversQueue));
    }
    if (reason == Reason.FAILS_HERE) {
      bars.values().stream().filter(it -> it.covers(cause.lease)).forEach(it -> it.reason = reason);
    }
  }

  /** That job has passed here. */
  void lift(HeldLease passed) {
    if (!isEmpty()) {
      bars.values()
          .removeIf(it -> it.cause.isLike(passed) || (it.covers(passed) && isTrial(it, passed)));
    }
  }

  /** The test is of the failure that led to each. */
  void liftIf(Reason reason, Predicate<ProvisionalFailure> test) {
    bars.values().removeIf(it -> it.reason == reason && test.test(it.cause));
  }

  private static boolean isTrial(Bar bar, HeldLease lease) {
    return lease.command.beganAtMs() >= bar.sinceMs;
  }

  /** Those of which it wants no job just now. */
  List<String> sweeps() {
    return isEmpty()
        ? List.of()
        : inForce().filter(it -> !it.coversQueue).map(it -> it.cause.lease.kind.sweep()).toList();
  }

  List<String> queues() {
    return isEmpty()
        ? List.of()
        : inForce().filter(it -> it.coversQueue).map(it -> it.cause.lease.queue).toList();
  }

  /** The servers cannot leave all of that work out, as yet or because there is too much. */
  boolean keepOutAllWork() {
    return !isEmpty()
        && (inForce().anyMatch(it -> !it.confirmed) || queues().size() > Limits.BARRED_SWEEPS);
  }

  /** How many of so many slots the machine may use. */
  int allowed(int slots, int busySlots) {
    int allowed = slots;
    for (Bar bar : bars.values()) {
      allowed = bar.wantsTrial ? Math.min(allowed, busySlots + bar.cause.lease.slots) : allowed;
    }
    return allowed;
  }

  void onFirstRun(HeldLease lease) {
    for (Bar bar : bars.values()) {
      if (bar.wantsTrial && bar.covers(lease)) {
        bar.triedAtMs = scheduler.nowMs();
        bar.missedTrial = false;
        bar.putOffTrial();
      }
    }
  }

  void onFinding(Finding finding) {
    if (finding.getBarred()) {
      Predicate<Bar> asked = it -> it.cause.lease.jobId().equals(finding.getJobId());
      bars.values().stream().filter(asked).forEach(it -> it.confirmed = true);
      bars.values().removeIf(asked.and(_ -> finding.getStage() == Finding.Stage.STAGE_CLOSED));
    }
  }

  /**
   * A trial that gets on well lifts its bar before it ends. A sweep that gives no trial may have
   * ended, and a queue that gives none has nothing left to bar.
   */
  void review(RunningJobs running, Consumer<Inquiry> ask) {
    long nowMs = scheduler.nowMs();
    bars.values()
        .removeIf(
            bar ->
                nowMs - bar.triedAtMs > SecondRuns.LONGEST_MS
                    || (bar.coversQueue && bar.missedTrial)
                    || running.anyHasRun(
                        bar.cause.surelyOutlastMs(), it -> bar.covers(it) && isTrial(bar, it)));
    for (Bar bar : bars.values()) {
      bar.wantsTrial = nowMs >= bar.trialAtMs;
      boolean missesTrial = nowMs >= bar.trialAtMs + ASK_FOR_TRIAL_MS;
      if (missesTrial) {
        bar.missedTrial = true;
        bar.putOffTrial();
      }
      if (!bar.coversQueue && (missesTrial || (!bar.confirmed && nowMs >= bar.askAtMs))) {
        bar.askAtMs = nowMs + ASK_AGAIN_MS;
        ask.accept(Inquiry.newBuilder().setJobId(bar.cause.lease.jobId()).setBarred(true).build());
      }
    }
  }

  private Stream<Bar> inForce() {
    return bars.values().stream().filter(it -> !it.wantsTrial);
  }
}
