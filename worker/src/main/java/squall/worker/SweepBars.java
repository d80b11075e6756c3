package squall.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import squall.api.Finding;
import squall.api.Inquiry;
import squall.api.Limits;

/**
 * The sweeps that this machine leaves to others, but for a trial job ever more seldom. It goes on
 * with other work.
 */
final class SweepBars {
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
    Reason reason = Reason.AWAITS_ROOM;
    final long sinceMs = scheduler.nowMs();
    long triedAtMs = sinceMs;
    long waitMs = MachineQuarantine.FIRST_WAIT_MS;
    long trialAtMs = sinceMs + waitMs;
    long askAtMs = sinceMs;
    boolean wantsTrial;
    boolean missedTrial;

    /** Until the sweep has lanes of its own, the servers cannot leave it out. */
    boolean confirmed;

    Bar(ProvisionalFailure cause) {
      this.cause = cause;
    }

    void putOffTrial() {
      wantsTrial = false;
      waitMs = Math.min(2 * waitMs, MachineQuarantine.LONGEST_WAIT_MS);
      trialAtMs = scheduler.nowMs() + waitMs;
    }
  }

  SweepBars(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isEmpty() {
    return bars.isEmpty();
  }

  /** Whether one of them is still known to fail here. */
  boolean anyIsFailing() {
    return !isEmpty() && bars.values().stream().anyMatch(it -> !it.missedTrial);
  }

  boolean has(WorkKind kind) {
    return bars.containsKey(kind);
  }

  boolean hasRoomFor(WorkKind kind) {
    return has(kind) || (kind.isSweep() && bars.size() < Limits.BARRED_SWEEPS);
  }

  boolean hasLasted(WorkKind kind, long ms) {
    Bar bar = bars.get(kind);
    return bar != null && scheduler.nowMs() - bar.sinceMs >= ms;
  }

  long trialWaitMs(WorkKind kind) {
    Bar bar = bars.get(kind);
    return bar == null ? MachineQuarantine.FIRST_WAIT_MS : bar.waitMs;
  }

  /** Returns whether that job's sweep is now barred. */
  boolean add(ProvisionalFailure cause, Reason reason) {
    WorkKind kind = cause.lease.kind;
    if (hasRoomFor(kind)) {
      bars.putIfAbsent(kind, new Bar(cause));
    }
    Bar bar = bars.get(kind);
    if (bar != null && reason == Reason.FAILS_HERE) {
      bar.reason = reason;
    }
    return bar != null;
  }

  void lift(WorkKind kind) {
    bars.remove(kind);
  }

  /** The test is of the failure that led to each. */
  void liftIf(Reason reason, Predicate<ProvisionalFailure> test) {
    bars.values().removeIf(it -> it.reason == reason && test.test(it.cause));
  }

  /** Those of which it wants no job just now. */
  List<String> sweeps() {
    return isEmpty() ? List.of() : inForce().map(it -> it.cause.lease.kind.sweep()).toList();
  }

  boolean awaitServers() {
    return !isEmpty() && inForce().anyMatch(it -> !it.confirmed);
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
    Bar bar = bars.get(lease.kind);
    if (bar != null && bar.wantsTrial) {
      bar.triedAtMs = scheduler.nowMs();
      bar.missedTrial = false;
      bar.putOffTrial();
    }
  }

  void onFinding(Finding finding) {
    if (finding.getBarred()) {
      Predicate<Bar> asked = it -> it.cause.lease.jobId().equals(finding.getJobId());
      bars.values().stream().filter(asked).forEach(it -> it.confirmed = true);
      bars.values().removeIf(asked.and(_ -> finding.getStage() == Finding.Stage.STAGE_CLOSED));
    }
  }

  /** A sweep that gives no trial may have ended. */
  void review(Consumer<Inquiry> ask) {
    long nowMs = scheduler.nowMs();
    bars.values().removeIf(it -> nowMs - it.triedAtMs > SecondRuns.LONGEST_MS);
    for (Bar bar : bars.values()) {
      bar.wantsTrial = nowMs >= bar.trialAtMs;
      boolean missesTrial = nowMs >= bar.trialAtMs + ASK_FOR_TRIAL_MS;
      if (missesTrial) {
        bar.missedTrial = true;
        bar.putOffTrial();
      }
      if (missesTrial || (!bar.confirmed && nowMs >= bar.askAtMs)) {
        bar.askAtMs = nowMs + ASK_AGAIN_MS;
        ask.accept(Inquiry.newBuilder().setJobId(bar.cause.lease.jobId()).setBarred(true).build());
      }
    }
  }

  private Stream<Bar> inForce() {
    return bars.values().stream().filter(it -> !it.wantsTrial);
  }
}
