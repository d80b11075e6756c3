package squall.worker.blame;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Finding;
import squall.api.Inquiry;
import squall.api.WorkerStatus;
import squall.worker.Scheduler;
import squall.worker.blame.Bars.Reason;
import squall.worker.capacity.WorkerCapacity;
import squall.worker.lease.HeldLease;

/**
 * Limits the harm that this machine can do while its failures are judged, and afterwards, by
 * keeping new work from it. That costs at most time. Only {@link Blame} decides on a failure.
 */
public final class Restraint {
  private static final int MOST_OPEN = 512;
  private static final String TRIAL_PASSED = "A trial job got on well";

  private final Scheduler scheduler;
  private final WorkerCapacity capacity;
  private final RunningJobs running;
  private final TrackRecords records;
  private final Collection<ProvisionalFailure> failures;
  private final Consumer<Inquiry> ask;
  private final Bars bars;
  public final MachineQuarantine quarantine;

  /** The work that passes elsewhere, for which it is quarantined though it was not convicted. */
  private @Nullable WorkKind suspectedFor;

  /** For so long it counts as in doubt for work that leaves no failure open. */
  private long inDoubtUntilMs = Long.MIN_VALUE;

  Restraint(
      WorkerCapacity capacity,
      RunningJobs running,
      TrackRecords records,
      Collection<ProvisionalFailure> failures,
      MachineQuarantine quarantine,
      Consumer<Inquiry> ask) {
    this.capacity = capacity;
    this.running = running;
    this.records = records;
    this.failures = failures;
    this.quarantine = quarantine;
    this.ask = ask;
    scheduler = running.scheduler();
    bars = new Bars(scheduler);
  }

  /** Tells the servers which work it is not to get. */
  public void describe(WorkerStatus.Builder status) {
    status.setInDoubt(isInDoubt()).setOnlySecondRuns(takesOnlySecondRuns());
    if (!quarantine.isOn() && !bars.isEmpty()) {
      status.addAllBarredSweeps(bars.sweeps()).addAllBarredQueues(bars.queues());
    }
  }

  private boolean isInDoubt() {
    return bars.anyIsFailing()
        || scheduler.nowMs() < inDoubtUntilMs
        || (!failures.isEmpty()
            && failures.stream()
                .anyMatch(it -> it.isOpen() && (it.referred || records.isInDoubt(it.lease.kind))));
  }

  boolean takesOnlySecondRuns() {
    return hasFailedEnough()
        || bars.keepOutAllWork()
        || (quarantine.isOn() && returningSlots() > 0);
  }

  /** To be judged by. Failures that stand earn it more, unless they have led to a bar. */
  private boolean hasFailedEnough() {
    int earned = bars.isEmpty() ? Math.min(records.allWork.stood, MOST_OPEN) : 0;
    int enough = Evidence.ENOUGH + capacity.busySlots() + earned;
    return failures.size() >= enough
        && failures.stream().filter(it -> !it.isPaused() && !bars.cover(it.lease)).count()
            >= enough;
  }

  private int returningSlots() {
    return failures.stream()
        .filter(it -> it.isOpen() && it.mayReturn() && it.refutations() > 0)
        .mapToInt(it -> it.lease.slots)
        .max()
        .orElse(0);
  }

  /** How many of so many slots the machine may use. */
  public int allowed(int slots) {
    if (!quarantine.isOn()) {
      return bars.allowed(slots, capacity.busySlots());
    }
    return returningSlots() > 0
        ? Math.min(slots, capacity.busySlots() + returningSlots())
        : quarantine.allowed(slots, capacity.busySlots());
  }

  boolean hasBars() {
    return !bars.isEmpty();
  }

  /** The servers are then to name the failures that have stood. */
  boolean isSuspected() {
    return suspectedFor != null && quarantine.isOn();
  }

  void onFirstRun(HeldLease lease) {
    quarantine.onStart();
    bars.onFirstRun(lease);
  }

  void onPass(HeldLease lease) {
    bars.lift(lease);
    if (quarantine.isTrial(lease)) {
      quarantine.end(TRIAL_PASSED);
    }
  }

  void onFailure(ProvisionalFailure failure) {
    if (failure.getsNoSecondRun() && records.isInDoubt(failure.lease.kind)) {
      inDoubtUntilMs = scheduler.nowMs() + failure.surelyOutlastMs();
    }
  }

  void onFinding(Finding finding) {
    bars.onFinding(finding);
  }

  /** Other work need not wait with failures that only lack room for their second runs. */
  void onLongWait(ProvisionalFailure failure) {
    if (hasFailedEnough()) {
      bars.add(failure, Reason.AWAITS_ROOM);
    }
  }

  /**
   * A job that gets no second run can convict no machine. Nor can one that has saved a false
   * finding, and so fails its second runs too. Such a machine shows only by its track record.
   */
  void compareWithOthers(ProvisionalFailure failure) {
    HeldLease lease = failure.lease;
    Finding found = failure.finding;
    TrackRecord record = records.of(lease.kind);
    boolean othersPass = record.gotOnElsewhereSince(scheduler.nowMs() - failure.surelyOutlastMs());
    if (!othersPass && failure.getsNoSecondRun() && bars.hasLasted(lease, SecondRuns.LONGEST_MS)) {
      records.onWaitInVain(lease.kind, SecondRuns.LONGEST_MS);
    }
    boolean othersMayPass = isLeftToOthers(failure);
    if (!othersPass && !othersMayPass) {
      bars.liftIf(Reason.FAILS_HERE, cause -> cause.isLike(lease));
    }
    if (!othersPass && isSuspected() && lease.kind.equals(suspectedFor) && !quarantine.isProven()) {
      records.allWork.stood = 0;
      quarantine.end("That work does not pass elsewhere");
    }
    boolean othersDoBetter = othersPass && 2L * found.getOthersInDoubt() < found.getOthers();
    if (!(othersMayPass || othersDoBetter) || quarantine.isOn() || running.outlast(failure)) {
      return;
    }
    boolean failsAllWork = records.callsForAStop(records.allWork, lease.kind);
    if (failsAllWork || records.callsForAStop(record, lease.kind)) {
      bars.add(failure, Reason.FAILS_HERE);
    }
    // Other ways to fail are mostly a job's own mistake, and so say nothing of other work.
    if (failsAllWork && othersPass && failure.mayComeOfMachine) {
      beginQuarantine(
          records.allWork.failures + " jobs in a row failed here, while like work passed elsewhere",
          failure);
      suspectedFor = lease.kind;
      ask.accept(failure.inquiry(true));
    }
  }

  /**
   * Such a failure is never erased, so it is enough that other machines have yet to fail theirs.
   */
  private boolean isLeftToOthers(ProvisionalFailure failure) {
    return failure.getsNoSecondRun()
        && !failure.goesOn
        && failure.finding.getOthers() > 0
        && !SecondRuns.allFail(failure.finding)
        && records.waitedInVainMs(failure.lease.kind) < SecondRuns.LONGEST_MS;
  }

  void beginQuarantine(String why, ProvisionalFailure last) {
    suspectedFor = null;
    List<ProvisionalFailure> open = failures.stream().filter(ProvisionalFailure::isOpen).toList();
    quarantine.begin(why, last, open, bars.trialWaitMs(last.lease.kind));
  }

  /** Returns whether it needs another review soon. */
  boolean review() {
    if (running.anyHasRun(quarantine.trialMs(), quarantine::isTrial)) {
      quarantine.end(TRIAL_PASSED);
      records.allWork.clear(0);
    }
    bars.liftIf(
        Reason.AWAITS_ROOM,
        cause ->
            failures.stream()
                .noneMatch(it -> it.isOpen() && it.isWaiting() && cause.isLike(it.lease)));
    bars.review(running, ask);
    return !bars.isEmpty() || (quarantine.isOn() && capacity.busySlots() > 0);
  }
}
