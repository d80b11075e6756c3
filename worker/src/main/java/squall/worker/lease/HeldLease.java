package squall.worker.lease;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.Report;
import squall.api.Retries;
import squall.api.Strikes;
import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.blame.WorkKind;
import squall.worker.capacity.WorkerCapacity;
import squall.worker.connection.Sending;
import squall.worker.lease.LeaseState.Copy;
import squall.worker.lease.LeaseState.Course;
import squall.worker.lease.LeaseState.OwnEnd;
import squall.worker.lease.LeaseState.Standing;

/**
 * One lease, from its grant until the servers have its last report and its job is gone. Its fields
 * are the terms of the grant, and only its methods move its {@link LeaseState}.
 */
public final class HeldLease {
  private static final long UNKNOWN = Long.MIN_VALUE;

  public final LeaseRef ref;
  public final String queue;
  public final WorkKind kind;
  public final int slots;
  public final int memoryMib;
  public final Map<String, Integer> use;
  final int saveTimeMs;
  final boolean hasFinally;
  final boolean hasReports;
  public final List<Integer> skipOn;
  public final List<Integer> retryOn;

  /** An update may give it one while it runs. */
  public boolean hasRetryLeft;

  /** See {@link Strikes}. */
  public final int strikes;

  /** Its job has a provisional failure, so a pass is no verdict. */
  public final boolean isSecondRun;

  /** No earlier attempt of its job has failed. */
  public final boolean isFirstTry;

  /** It began with a checkpoint. */
  public final boolean resumed;

  /** It can save on request, and carry on elsewhere. */
  public final boolean signalled;

  public final boolean atMostOnce;

  final Signals signals;
  public final Saves saves;
  public final CommandClock command = new CommandClock();
  public final Sending sending = new Sending();

  /** A user may change it while the job runs. */
  public int priority;

  /** When its lease arrived, or if it waited for room, when it got that. */
  long admittedAtMs;

  /** An earlier lease on the same job, whose copy must be gone before this one starts. */
  @Nullable HeldLease predecessor;

  /** Its reports have shown a crash, which counts only if the servers then hear of a failure. */
  boolean hasShownCrash;

  /** It is lost, and its failure is to be told once the servers have all that its reports show. */
  boolean owesWordOfFailure;

  /** Only {@link WorkerCapacity} changes it. */
  public WorkerCapacity.Seat seat = WorkerCapacity.Seat.NONE;

  private OptionalLong newTimeoutMs = OptionalLong.empty();
  private Copy copy;
  private Course course = new Course.Undisturbed();
  private OwnEnd ownEnd = new OwnEnd.NotYet();
  private Standing standing = new Standing.Held();

  public HeldLease(Lease lease) {
    ref = LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch()).build();
    slots = Math.max(1, lease.getSpec().getSlots());
    memoryMib = lease.getSpec().getMemoryMib();
    use = Map.copyOf(lease.getSpec().getUseMap());
    strikes = lease.getLosses();
    resumed = lease.getCheckpoint().getSequence() > 0;
    queue = lease.getSpec().getQueue();
    kind = WorkKind.of(lease);
    retryOn = List.copyOf(lease.getSpec().getRetryOnList());
    hasRetryLeft = Retries.anyLeft(lease);
    isSecondRun = lease.getSecondRun();
    isFirstTry = Retries.isFirstTry(lease);
    saveTimeMs = Limits.saveTimeMs(lease.getSpec());
    hasFinally = !lease.getSpec().getFinallyScript().isEmpty();
    hasReports = lease.getSpec().getReportsCount() > 0;
    skipOn = List.copyOf(lease.getSpec().getSkipOnList());
    atMostOnce = lease.getSpec().getAtMostOnce();
    signalled = !atMostOnce && !lease.getSpec().getCheckpointSignal().isEmpty();
    priority = lease.getSpec().getPriority();
    saves = new Saves(ref, lease);
    signals = new Signals(lease);
    copy = new Copy.Waiting(lease, 0);
  }

  /** A stand-in for this lease that has no job, and only sends a report once the lease is over. */
  HeldLease epilogue(Report report) {
    HeldLease epilogue =
        new HeldLease(Lease.newBuilder().setJobId(jobId()).setEpoch(ref.getEpoch()).build());
    epilogue.withdraw();
    epilogue.endWith(report);
    return epilogue;
  }

  public String jobId() {
    return ref.getJobId();
  }

  public boolean isSuspect() {
    return strikes >= Strikes.TO_SUSPECT;
  }

  // Its copy.

  Copy copy() {
    return copy;
  }

  public boolean isWaiting() {
    return copy instanceof Copy.Waiting;
  }

  /** 0 unless a renewal must be confirmed before its job starts. */
  long awaitedRenewal() {
    return copy instanceof Copy.Waiting waiting ? waiting.awaitedRenewal() : 0;
  }

  void awaitRenewal(long id) {
    if (copy instanceof Copy.Waiting waiting) {
      copy = new Copy.Waiting(waiting.lease(), id);
    }
  }

  /** Sees to it that a job which waits never starts. */
  public void withdraw() {
    if (isWaiting()) {
      copy = new Copy.Withdrawn();
    }
  }

  void onStart(Runner.Run run) {
    copy = new Copy.Running(run);
    newTimeoutMs.ifPresent(run::extendTimeout);
  }

  /** A user has updated its timeout, which counts only if it is longer. */
  void extendTimeout(long timeoutMs) {
    if (!newTimeoutMs.equals(OptionalLong.of(timeoutMs))) {
      newTimeoutMs = OptionalLong.of(timeoutMs);
      if (copy instanceof Copy.Running(Runner.Run run)) {
        run.extendTimeout(timeoutMs);
      }
    }
  }

  void onGone(long nowMs, AttemptResult ending) {
    copy = new Copy.Gone(nowMs, ending);
  }

  public boolean isRunning() {
    return copy instanceof Copy.Running;
  }

  Runner.@Nullable Run run() {
    return copy instanceof Copy.Running(Runner.Run run) ? run : null;
  }

  /** When its slots were freed if its job has gone, and otherwise the time given. */
  long endedAtMs(long nowMs) {
    return copy instanceof Copy.Gone gone ? gone.atMs() : nowMs;
  }

  boolean mayNotRunAgain() {
    return atMostOnce && !command.wasGivenUp();
  }

  public boolean madeProgress() {
    return saves.made() > 0;
  }

  // Its course.

  Course course() {
    return course;
  }

  /** It has been asked to save, or stopped. */
  public boolean isDisturbed() {
    return !(course instanceof Course.Undisturbed);
  }

  boolean isStopped() {
    return course instanceof Course.Stopped;
  }

  /** Whether its job runs, and has come to no end by itself. */
  public boolean isInterruptible() {
    return isRunning() && !isStopped() && verdict() == null;
  }

  /** Whether its job runs, and is not on its way out. */
  public boolean isStaying() {
    return isInterruptible() && !(course instanceof Course.MustGo);
  }

  /** Whether its command runs, or has passed and is being tidied up. */
  public boolean isUnfailed() {
    return isRunning() && !isStopped() && command.hasBegun() && (verdict() == null || hasPassed());
  }

  /** Its job must be staying. */
  void onAskedToSave(HandBackReason why, long dueAtMs) {
    course = new Course.AskedToSave(why, dueAtMs);
  }

  /** Its job must be staying. */
  void onMustGo(HandBackReason why) {
    course = new Course.MustGo(why);
  }

  /** Stops its job, unless that has come to its own end. */
  public void interrupt(HandBackReason why) {
    if (isInterruptible()) {
      stop(Outcome.OUTCOME_RELEASED, why);
    }
  }

  /** The same, for the reason that it was asked to save. */
  void interrupt() {
    interrupt(reason());
  }

  void withholdGrace() {
    if (copy instanceof Copy.Running(Runner.Run run)) {
      run.withholdGrace();
    }
  }

  /** Stops its job even if that has come to its own end. The runner hears of it once. */
  void stop(Outcome how, HandBackReason why) {
    boolean first = !isStopped();
    course = new Course.Stopped(why);
    if (first && copy instanceof Copy.Running(Runner.Run run)) {
      run.stop(how);
    }
  }

  /**
   * What a release is to say. A job that this worker did not disturb was cut short by a shutdown.
   */
  HandBackReason reason() {
    return switch (course) {
      case Course.Undisturbed _ -> new HandBackReason.Leaving();
      case Course.AskedToSave asked -> asked.why();
      case Course.MustGo(HandBackReason why) -> why;
      case Course.Stopped(HandBackReason why) -> why;
    };
  }

  // Its own end.

  public @Nullable AttemptResult verdict() {
    return ownEnd instanceof OwnEnd.Decided decided ? decided.verdict() : null;
  }

  public boolean hasPassed() {
    return ownEnd instanceof OwnEnd.Decided decided && decided.verdict().succeeded();
  }

  boolean isVoided() {
    return ownEnd instanceof OwnEnd.Voided;
  }

  /** Its job's processes have come to an end, or more is known of that. */
  void decide(AttemptResult soFar, long nowMs) {
    ownEnd =
        switch (ownEnd) {
          case OwnEnd.NotYet _ -> new OwnEnd.Decided(soFar, nowMs);
          case OwnEnd.Decided before -> new OwnEnd.Decided(soFar, before.atMs());
          case OwnEnd.Voided voided -> voided;
        };
  }

  /** The same where no process has just ended, so no shutdown can have caused it. */
  void decide(AttemptResult verdict) {
    decide(verdict, UNKNOWN);
  }

  void voidExit(AttemptResult exit) {
    ownEnd = new OwnEnd.Voided(decidedAtMs());
    stop(Outcome.OUTCOME_RELEASED, new HandBackReason.VoidExit(exit.exitCode()));
  }

  /** Until then a shutdown voids the verdict, which is therefore not reported. */
  public long verdictStandsAtMs() {
    AttemptResult verdict = verdict();
    boolean voidable = verdict != null && verdict.mayComeOfASignal();
    return decidedAtMs() + (voidable ? Runner.SHUTDOWN_RACE_MS : 0);
  }

  /** How long its command ran, or has run. */
  public long ranMs(long nowMs) {
    return command.ranMs(decidedAtMs() == UNKNOWN ? nowMs : decidedAtMs());
  }

  private long decidedAtMs() {
    return switch (ownEnd) {
      case OwnEnd.NotYet _ -> UNKNOWN;
      case OwnEnd.Decided decided -> decided.atMs();
      case OwnEnd.Voided(long atMs) -> atMs;
    };
  }

  // Its standing.

  /** It is not over, and has no last report yet. */
  public boolean isHeld() {
    return standing instanceof Standing.Held;
  }

  /** The lease is over as far as the servers go. */
  public boolean isOver() {
    return standing instanceof Standing.Over || isCancelled();
  }

  boolean isCancelled() {
    return standing instanceof Standing.Cancelled;
  }

  /** The report that ends it, until that is answered. */
  public @Nullable Report last() {
    return standing instanceof Standing.Ending(Report last) ? last : null;
  }

  public void endWith(Report last) {
    if (!isOver()) {
      standing = new Standing.Ending(last);
    }
  }

  /** Stops its job too. {@code how} is cancelled, lost or released. */
  void close(Outcome how) {
    boolean cancelled = how == Outcome.OUTCOME_CANCELLED || isCancelled();
    standing = cancelled ? new Standing.Cancelled() : new Standing.Over();
    saves.dropAll();
    stop(how, reason());
  }
}
