package squall.worker.blame;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * A {@link TrackRecord} for each kind of work that this machine has run lately, and one for all
 * work. A machine that lacks one sweep's library shows only in the first, and one that fails jobs
 * of many kinds only in the second.
 */
final class TrackRecords {
  /** With so many more failures than chance explains, a machine is in doubt. */
  private static final int IN_DOUBT = 5;

  /** With so many, it leaves that work to others, unless second runs are going to stop it. */
  private static final int TOO_MANY = 2 * Evidence.ENOUGH;

  private static final int MOST_KINDS = 256;

  final TrackRecord allWork = new TrackRecord();
  private final SequencedMap<WorkKind, TrackRecord> byKind = new LinkedHashMap<>(16, 0.75f, true);

  TrackRecord of(WorkKind kind) {
    TrackRecord record = byKind.computeIfAbsent(kind, _ -> new TrackRecord());
    if (byKind.size() > MOST_KINDS) {
      byKind.pollFirstEntry();
    }
    return record;
  }

  /** Whether its failures of that work began with a pass, and the fleet's rate explains them. */
  boolean isWithinChance(WorkKind kind) {
    TrackRecord record = of(kind);
    return record.beganWithAPass()
        && Math.max(1, Math.max(record.failures, allWork.failures)) <= record.explained();
  }

  /** Whether it has failed several jobs in a row, whatever the fleet's rate. */
  boolean hasFailedSeveral(WorkKind kind) {
    return Math.max(of(kind).failedRuns, allWork.failedRuns) >= IN_DOUBT;
  }

  /** Whether it fails that work far more often than the fleet does. */
  boolean isInDoubt(WorkKind kind) {
    TrackRecord record = of(kind);
    return Math.max(record.failedRuns, allWork.failedRuns) - record.explained() >= IN_DOUBT;
  }

  /** Then no pass is worth waiting for. */
  boolean hasFailedTooMany(WorkKind kind) {
    return isTooMany(of(kind), kind) || isTooMany(allWork, kind);
  }

  private boolean isTooMany(TrackRecord record, WorkKind kind) {
    return record.failures - of(kind).explained() >= TOO_MANY;
  }

  /** For that kind's record, or that of all work. */
  boolean callsForAStop(TrackRecord record, WorkKind kind) {
    return isTooMany(record, kind) && record.stood >= Evidence.ENOUGH;
  }

  long waitedInVainMs(WorkKind kind) {
    return Math.max(allWork.waitedInVainMs, of(kind).waitedInVainMs);
  }

  void onWaitInVain(WorkKind kind, long ms) {
    allWork.waitedInVainMs = Math.max(allWork.waitedInVainMs, ms);
    of(kind).waitedInVainMs = waitedInVainMs(kind);
  }
}
