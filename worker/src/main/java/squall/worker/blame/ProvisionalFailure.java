package squall.worker.blame;

import squall.api.CaseReports;
import squall.api.Finding;
import squall.api.Finding.Stage;
import squall.api.Inquiry;
import squall.api.Inquiry.Step;
import squall.api.Outcome;
import squall.worker.AttemptResult;
import squall.worker.lease.HeldLease;

/** An attempt that failed here, from its end until the servers know whether it counts. */
final class ProvisionalFailure {
  /** A failure that took longer costs too much to run again, unless it is one of several. */
  static final long QUICK_MS = 60_000;

  /** An inquiry that goes unanswered for longer has met an outage. */
  private static final long OUTAGE_MS = 2_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  final HeldLease lease;
  final long ranMs;
  final long endedAtMs;

  final boolean mayComeOfMachine;

  /** Its job has saved, and its next attempt carries on from there. */
  final boolean goesOn;

  /** Only the end of its output is kept once it is referred. */
  AttemptResult ending;

  /** Its lease was handed back, for another machine to run the job. */
  boolean referred;

  /** It may call for a second run. */
  boolean doubtful;

  /** The servers were sent it, so that it outlives this machine. */
  boolean posted;

  /** How often the job has failed here and passed elsewhere, and then come back. */
  int rounds;

  /** When the first of those failures ended. */
  long firstEndedAtMs;

  /** In this round or an earlier one, the machine has passed a job that began no earlier. */
  boolean otherWorkPassed;

  Step step = Step.STEP_UNSPECIFIED;
  Finding finding = Finding.getDefaultInstance();
  long askAtMs;

  /** Since when no machine has been found to run it. */
  long waitsSinceMs = Long.MAX_VALUE;

  /** Since when no other machine has fitted it, and whether one may only be reconnecting. */
  long aloneSinceMs = Long.MAX_VALUE;

  boolean mayHaveOthers;

  private long unansweredSinceMs = Long.MAX_VALUE;
  private long sawLikeWorkAtMs = LONG_AGO;

  ProvisionalFailure(HeldLease lease, AttemptResult ending, long nowMs) {
    this.lease = lease;
    this.ending = ending;
    ranMs = lease.ranMs(nowMs);
    endedAtMs = nowMs;
    firstEndedAtMs = nowMs;
    mayComeOfMachine = mayComeOfMachine(lease, ending);
    goesOn =
        lease.madeProgress() && (lease.hasRetryLeft || lease.retryOn.contains(ending.exitCode()));
  }

  static boolean mayComeOfMachine(HeldLease lease, AttemptResult ending) {
    return ending.outcome() == Outcome.OUTCOME_LAUNCH_FAILED
        || (ending.outcome() == Outcome.OUTCOME_TIMEOUT
            && !(lease.madeProgress() && lease.hasRetryLeft))
        || (ending.outcome() == Outcome.OUTCOME_FAILED
            && CaseReports.fails(ending.stored().getReport())
            && !ending.stored().getReport().getEarlierFailureStands())
        || (ending.outcome() == Outcome.OUTCOME_UNSPECIFIED
            && !lease.skipOn.contains(ending.exitCode())
            && !lease.retryOn.contains(ending.exitCode()));
  }

  /** Then it is open only until a finding has told of the other machines. */
  boolean getsNoSecondRun() {
    return lease.atMostOnce || !mayComeOfMachine;
  }

  /** The job has come back, and failed again. */
  void follow(ProvisionalFailure before) {
    rounds = before.refutations();
    firstEndedAtMs = rounds > 0 ? before.firstEndedAtMs : endedAtMs;
    otherWorkPassed = before.otherWorkPassed;
  }

  void onAsked(long nowMs) {
    unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
  }

  void hear(Finding news, long nowMs) {
    boolean same =
        news.getStage() == finding.getStage() && news.getFailedOn() == finding.getFailedOn();
    // No machine could take the job while the servers were away, so that time is no wait for one.
    long awayMs = nowMs - unansweredSinceMs > OUTAGE_MS ? nowMs - unansweredSinceMs : 0;
    unansweredSinceMs = Long.MAX_VALUE;
    waitsSinceMs = same ? Math.min(waitsSinceMs, nowMs - awayMs) + awayMs : nowMs;
    // A machine that was late, and is no longer, may be on its way to another server.
    if (finding.getMayMissOthers() && !news.getMayMissOthers()) {
      aloneSinceMs = Long.MAX_VALUE;
      mayHaveOthers = true;
    }
    finding = news;
    boolean isAlone = isWaiting() && news.getOthers() == 0;
    aloneSinceMs = isAlone ? Math.min(aloneSinceMs, nowMs - awayMs) + awayMs : Long.MAX_VALUE;
    mayHaveOthers |= news.getOthers() > 0 || awayMs > 0;
    sawLikeWorkAtMs = news.getLikeWorkGetsOn() ? nowMs : sawLikeWorkAtMs;
  }

  /** Only then does a finding tell of other machines and like work. */
  boolean isWaiting() {
    return finding.getStage() == Stage.STAGE_HELD || finding.getStage() == Stage.STAGE_WAITING;
  }

  /** It has waited long for a second run, with no sign that others do better. */
  boolean onlyAwaitsRoom(long nowMs) {
    return referred && nowMs - Math.max(waitsSinceMs, sawLikeWorkAtMs) >= SecondRuns.PATIENT_MS;
  }

  boolean holdsSaveForRetry() {
    return !referred && mayComeOfMachine && lease.hasRetryLeft && lease.saves.withholdsOne();
  }

  void notePass(HeldLease other) {
    otherWorkPassed |= precedes(other);
  }

  /** Whether that job began no earlier than this one. */
  boolean precedes(HeldLease other) {
    return other.command.beganAtMs() >= lease.command.beganAtMs();
  }

  /** It neither stands nor is erased yet. */
  boolean isOpen() {
    return step != Step.STEP_STAND && step != Step.STEP_ERASE;
  }

  /** A user holds its job, so no evidence is on its way. */
  boolean isPaused() {
    return isOpen() && finding.getStage() == Stage.STAGE_PAUSED;
  }

  int refutations() {
    return rounds + (finding.getRefuted() ? 1 : 0);
  }

  /** The partition also sends a refuted job back unasked, after another machine's relapse. */
  boolean mayReturn() {
    return (step == Step.STEP_RETURN || finding.getStage() == Stage.STAGE_RETURNING) && !isPaused();
  }

  /** Then it is worth a second run even as its machine's first failure. */
  boolean isCheapToRepeat() {
    boolean isQuick = ranMs < QUICK_MS && ending.outcome() != Outcome.OUTCOME_TIMEOUT;
    return !getsNoSecondRun() && (isQuick || lease.isSecondRun);
  }

  boolean isLike(HeldLease other) {
    return other.kind.equals(lease.kind);
  }

  /** Whether a pass of that attempt shows that the machine could have passed this one. */
  boolean isVouchedForBy(HeldLease other) {
    return isLike(other) && other.command.beganAtMs() >= lease.command.beganAtMs();
  }

  /** Like work that has run for this long has got past the point at which this failed. */
  long outlastMs() {
    return outlastMs(ranMs);
  }

  static long outlastMs(long failedAfterMs) {
    return 2_000 + failedAfterMs * 3 / 2;
  }

  /** Like work that has run for this long is as good as a pass, even on a machine in doubt. */
  long surelyOutlastMs() {
    return QUICK_MS + 2 * ranMs;
  }

  Inquiry inquiry(boolean suspected) {
    return Inquiry.newBuilder()
        .setJobId(lease.jobId())
        .setEpoch(lease.ref.getEpoch())
        .setStep(step)
        .setSuspected(suspected)
        .setOutlastMs(outlastMs())
        .setProgram(lease.kind.program())
        .build();
  }
}
