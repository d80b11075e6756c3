package squall.worker;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Checkpoint;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.Outputs;
import squall.api.ReleaseRequest;
import squall.api.Report;
import squall.api.Retries;
import squall.api.Stored;

/** One lease, from its grant until the servers have its last report and its job is gone. */
final class HeldLease {
  /** A save is light if it has at most this many bytes for each second since the last. */
  private static final int LIGHT_BYTES_PER_S = 256;

  private static final int LARGEST_LIGHT_BYTES = 16 << 10;

  static final Consumer<ReleaseRequest.Builder> LEAVING =
      release -> release.setDetail("its machine was leaving");

  /** A provisional result, and what waits for the servers' answer to it. */
  record Provisional(Report report, Runnable onAnswer) {}

  final LeaseRef ref;
  final String queue;
  final WorkKind kind;
  final int slots;
  final int memoryMib;
  final Map<String, Integer> use;
  final int saveTimeMs;
  final boolean hasFinally;
  final List<Integer> skipOn;
  final TermLimits signals;
  final List<Integer> retryOn;
  final boolean hasRetryLeft;

  /** Its job has a provisional failure, so a pass is no verdict. */
  final boolean isSecondRun;

  /** No earlier attempt of its job has failed. */
  final boolean isFirstTry;

  /** It began with a checkpoint. */
  final boolean resumed;

  /** It can save on request, and carry on elsewhere. */
  final boolean signalled;

  final boolean atMostOnce;

  /** It takes the machine's one place for a job that may kill machines. */
  boolean suspect;

  int priority;

  final SpentTime spent;

  /** Kept only until the job starts, since its command and checkpoint may be large. */
  @Nullable Lease unstarted;

  /** It is one of the {@link WaitingLeases}. */
  boolean lacksRoom;

  Runner.@Nullable Run run;

  /** The ID of a renewal that must be confirmed before the job starts, or 0. */
  long awaitedRenewal;

  /** An earlier lease on the same job, whose copy must be gone before this one starts. */
  @Nullable HeldLease predecessor;

  /** How its job ended by itself, which may be known long before the attempt is tidied up. */
  @Nullable AttemptResult verdict;

  /** When its command began, which is after its setup. */
  long commandAtMs = Long.MAX_VALUE;

  /** The same, without the wait for its process to start. */
  long runsFromMs = Long.MAX_VALUE;

  /** Its runner has given it up before its command. */
  boolean neverRan;

  /** Its job's exit was put down to the machine's leaving. */
  boolean voided;

  /** Its machine is being shut down with no notice, and its job may have asked for that. */
  boolean metShutdown;

  /** When its job's processes came to that end, if it has any. */
  long decidedAtMs = Long.MIN_VALUE;

  /** When its lease arrived, or if it waited for room, when it got that. */
  long admittedAtMs;

  /** When its slots were freed, if its job ran. */
  long endedAtMs = Long.MAX_VALUE;

  /** It only waits for the store, and has given up its slots and its memory. */
  boolean vacated;

  /** This attempt has made a save. */
  boolean madeProgress;

  boolean askedToSave;

  /** When the time for the save that it was last asked for is over. */
  long saveDueAtMs = Long.MIN_VALUE;

  /** It is to be handed back whether or not it saves. */
  boolean mustGo;

  /** Says why, in the release of a job that was interrupted. */
  Consumer<ReleaseRequest.Builder> releaseMark = LEAVING;

  boolean stopping;

  /** The lease is over as far as the servers go: lost, or ended by an answered report. */
  boolean closed;

  boolean cancelled;

  /** The end of its job's output, once that has ended. */
  String lastWords = "";

  /** The newest save that the servers have not accepted. */
  @Nullable CheckpointRequest checkpoint;

  /** A newer one, which only a retry may have if this attempt is handed back in doubt. */
  @Nullable Checkpoint withheldSave;

  /** When it made the oldest save that has not been sent, if there is one. */
  long unsentSinceMs = Long.MAX_VALUE;

  /** It goes after the checkpoint, unless the last report is ready by then. */
  @Nullable Provisional provisional;

  /** The report that ends the lease. It goes after the checkpoint. */
  @Nullable Report last;

  /** How many additions to its job's owed cases are unanswered. Its other reports wait for them. */
  int unansweredOwes;

  /** Where it waits in the outbox, if it does. */
  @Nullable ReportQueue waitsIn;

  /** It has a report that is unanswered, or that waits to be tried again. */
  boolean reporting;

  /** That one may still be on its way, though a newer save has taken its place. */
  private boolean hasStoredASave;

  private long sequence;

  /** When it sent the last save that was taken. One that must be sent again is no more frequent. */
  long savedMs = Long.MIN_VALUE / 2;

  HeldLease(Lease lease) {
    ref = LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch()).build();
    slots = Math.max(1, lease.getSpec().getSlots());
    memoryMib = lease.getSpec().getMemoryMib();
    use = Map.copyOf(lease.getSpec().getUseMap());
    suspect = lease.getLosses() >= Limits.LOSSES_TO_SUSPECT;
    sequence = lease.getCheckpoint().getSequence();
    resumed = sequence > 0;
    queue = lease.getSpec().getQueue();
    kind = WorkKind.of(lease);
    retryOn = List.copyOf(lease.getSpec().getRetryOnList());
    hasRetryLeft = Retries.anyLeft(lease);
    isSecondRun = lease.getSecondRun();
    isFirstTry = Retries.isFirstTry(lease);
    saveTimeMs = Limits.saveTimeMs(lease.getSpec());
    hasFinally = !lease.getSpec().getFinallyScript().isEmpty();
    skipOn = List.copyOf(lease.getSpec().getSkipOnList());
    atMostOnce = lease.getSpec().getAtMostOnce();
    signalled = !atMostOnce && !lease.getSpec().getCheckpointSignal().isEmpty();
    priority = lease.getSpec().getPriority();
    spent = new SpentTime(lease);
    signals = new TermLimits(lease);
    unstarted = lease;
  }

  String jobId() {
    return ref.getJobId();
  }

  /** Whether its job runs, and has come to no end by itself. */
  boolean isInterruptible() {
    return run != null && !stopping && verdict == null;
  }

  /** Whether its command runs, or has passed and is being tidied up. */
  boolean isUnfailed() {
    return run != null
        && !stopping
        && commandAtMs != Long.MAX_VALUE
        && (verdict == null || verdict.succeeded());
  }

  /** Whether its job runs, and is not on its way out. */
  boolean isStaying() {
    return isInterruptible() && !mustGo;
  }

  /** The failure that it is to report, if a checkpoint that needs the store must go first. */
  @Nullable CompleteRequest failureBehindStoredSave() {
    Report next = last != null || provisional == null ? last : provisional.report();
    if (closed || unansweredOwes > 0 || next == null || checkpoint == null || !hasStoredASave) {
      return null;
    }
    CompleteRequest result =
        switch (next.getKindCase()) {
          case COMPLETE -> next.getComplete();
          case PROVISIONAL -> next.getProvisional();
          default -> next.getRelease().getProvisional();
        };
    return AttemptResult.of(result.getOutcome(), result.getExitCode(), "").passed(skipOn)
        ? null
        : result;
  }

  boolean mayNotRunAgain() {
    return atMostOnce && !neverRan;
  }

  void stop(Outcome reason) {
    if (run != null && !stopping) {
      stopping = true;
      run.stop(reason);
    }
  }

  void stopForRelease() {
    if (isInterruptible()) {
      stop(Outcome.OUTCOME_RELEASED);
    }
  }

  /** Until then a shutdown voids the verdict, which is therefore not reported. */
  long verdictStandsAtMs() {
    boolean voidable = verdict != null && verdict.mayComeOfASignal();
    return decidedAtMs + (voidable ? Runner.SHUTDOWN_RACE_MS : 0);
  }

  /** Such an exit is no verdict, whatever is learnt of it later. The job's history keeps it. */
  void voidExit(AttemptResult exit) {
    verdict = null;
    voided = true;
    String detail = signals.detail(exit);
    releaseMark = release -> release.setDetail(detail);
    stop(Outcome.OUTCOME_RELEASED);
  }

  /** How long its command ran, or has run. */
  long ranMs(long nowMs) {
    long endMs = decidedAtMs == Long.MIN_VALUE ? nowMs : decidedAtMs;
    return endMs - Math.min(endMs, runsFromMs);
  }

  boolean hasSaved() {
    return sequence > 0;
  }

  boolean hasReport() {
    return !closed
        && unansweredOwes == 0
        && (checkpoint != null || provisional != null || last != null);
  }

  int saveBytes() {
    return checkpoint == null ? 0 : checkpoint.getSerializedSize();
  }

  boolean hasHeavySave(long nowMs) {
    int bytes =
        checkpoint == null
            ? 0
            : checkpoint.getData().size() + checkpoint.getFailures().getSerializedSize();
    return bytes > LARGEST_LIGHT_BYTES || bytes * 1000L / LIGHT_BYTES_PER_S > nowMs - savedMs;
  }

  /** Whether what it has to report should wait for nothing. */
  boolean isUrgent() {
    return last != null || provisional != null || stopping || askedToSave;
  }

  void save(Checkpoint saved) {
    checkpoint = nextCheckpoint(saved);
    sequence = checkpoint.getSequence();
    spent.onSaveSent();
    hasStoredASave |= checkpoint.hasObject();
  }

  /** Only one in the store comes with a sequence. */
  private CheckpointRequest nextCheckpoint(Checkpoint saved) {
    CheckpointRequest.Builder request =
        CheckpointRequest.newBuilder()
            .setId(jobId())
            .setEpoch(ref.getEpoch())
            .setSequence(Math.max(sequence + 1, saved.getSequence()));
    if (saved.hasFailures()) {
      request.setFailures(saved.getFailures());
    }
    return (saved.hasObject()
            ? request.setObject(saved.getObject())
            : request.setData(saved.getData()))
        .build();
  }

  /** A result that is no verdict yet. A failure carries the save that its retry would need. */
  CompleteRequest provisionalResult(AttemptResult ending) {
    CompleteRequest.Builder result = completion(ending).getComplete().toBuilder();
    if (endedAtMs != Long.MAX_VALUE) {
      result.setRanMs(Math.max(1, endedAtMs - admittedAtMs));
    }
    if (withheldSave != null && hasRetryLeft && !ending.passed(skipOn)) {
      result.setWithheldSave(nextCheckpoint(withheldSave));
    }
    return result.build();
  }

  Report completion(AttemptResult ending) {
    CompleteRequest.Builder complete =
        CompleteRequest.newBuilder()
            .setId(jobId())
            .setEpoch(ref.getEpoch())
            .setOutcome(ending.outcome())
            .setExitCode(ending.exitCode())
            .setFinallyFailed(ending.finallyFailed())
            .addAllKilledProcesses(ending.killedProcesses())
            .setOutputOffset(ending.outputOffset())
            .setCpuMs(ending.cpuMs())
            .setPeakMemoryMib(ending.peakMemoryMib());
    Outputs.put(complete, ending.output());
    if (!ending.stored().equals(Stored.getDefaultInstance())) {
      complete.setStored(ending.stored());
    }
    if (ending.data().getFieldsCount() > 0) {
      complete.setData(ending.data());
    }
    return Report.newBuilder().setComplete(complete).build();
  }

  /** Records how the command ended under an earlier lease. */
  Report completion(CompleteRequest earlier) {
    CompleteRequest.Builder complete = earlier.toBuilder().setId(jobId()).setEpoch(ref.getEpoch());
    return Report.newBuilder().setComplete(complete).build();
  }

  /** A claim on the same lease that has no job, and only reports the output of a cancelled one. */
  HeldLease epilogue() {
    return epilogue(lastWords, release -> release.setCancelled(true));
  }

  private HeldLease epilogue(String output, Consumer<ReleaseRequest.Builder> mark) {
    HeldLease epilogue =
        new HeldLease(Lease.newBuilder().setJobId(jobId()).setEpoch(ref.getEpoch()).build());
    Report.Builder report =
        release(Outcome.OUTCOME_RELEASED, output, AttemptResult.exited(0, "")).toBuilder();
    mark.accept(report.getReleaseBuilder());
    epilogue.unstarted = null;
    epilogue.last = report.build();
    return epilogue;
  }

  /** The same for a lost lease, if its command had failed through no fault of the machine. */
  Optional<HeldLease> unheardFailure() {
    return Optional.ofNullable(verdict)
        .filter(it -> !neverRan && !it.passed(skipOn) && it.trouble() == null)
        .filter(it -> !retryOn.contains(it.exitCode()))
        .map(
            it ->
                epilogue(
                    it.output(),
                    release -> release.setFailedUnheard(true).setExitCode(it.exitCode())));
  }

  Report release(Outcome outcome, String detail, AttemptResult usage) {
    ReleaseRequest.Builder release =
        ReleaseRequest.newBuilder()
            .setId(jobId())
            .setEpoch(ref.getEpoch())
            .setOutcome(outcome)
            .setCause(usage.cause())
            .setDetail(Texts.detail(detail))
            .setUnstarted(commandAtMs == Long.MAX_VALUE || neverRan)
            .setNeverRun(atMostOnce && (neverRan || (commandAtMs == Long.MAX_VALUE && run == null)))
            .setShutDown(metShutdown && outcome == Outcome.OUTCOME_RELEASED)
            .setCpuMs(usage.cpuMs())
            .setPeakMemoryMib(usage.peakMemoryMib());
    if (outcome == Outcome.OUTCOME_MACHINE_IN_DOUBT) {
      if (usage.outcome() == Outcome.OUTCOME_UNSPECIFIED) {
        release.setExitCode(usage.exitCode());
      } else if (neverRan
          || (usage.outcome() == Outcome.OUTCOME_LAUNCH_FAILED && usage.trouble() == null)) {
        release.setExitCode(0); // A test that never ran has not failed.
      }
    }
    return Report.newBuilder().setRelease(release).build();
  }
}
