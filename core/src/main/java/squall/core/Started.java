package squall.core;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Attempt;
import squall.api.CheckpointInfo;
import squall.api.Limits;
import squall.core.proto.Phase;
import squall.core.proto.StoredStarted;

/** A job from its first grant until it ends. Only these take memory of their own. */
final class Started implements Cloneable {
  /** An order that is the same on every replica. */
  static final Comparator<Started> BY_ID =
      Comparator.comparingLong((Started job) -> job.batch.id).thenComparingInt(job -> job.index);

  /** Keeps one copy of a name for all the jobs of that worker. */
  static final Interner<String> WORKERS = Interners.newWeakInterner();

  final Batch batch;
  final int index;
  Phase phase = Phase.PHASE_WAITING;
  int epoch;
  int priority;
  boolean held;

  // Of its last grant, and of all so far. See Branches.
  int branch;
  int skippedEpochs;

  /** On the lease clock: when its lease runs out, or its pause before a retry ends. */
  long deadlineMs;

  // The attempt in hand.
  String worker = "";
  long startedWallMs;
  long startedClockMs;

  /** Its holder has been heard from, so the grant did arrive. */
  boolean confirmed;

  /** The shipment that granted it, until its holder has been heard from. */
  long shipment;

  boolean progressed;

  // The attempts before it, which Attempts reads and writes. They are null here if stored.
  byte attemptCount;
  byte @Nullable [] attempts;
  long heldBeforeMs;

  /** Leases lost in a row with no checkpoint between. */
  int losses;

  /** Failures that used up one of its retries. */
  int failures;

  /** Failures that `retry_on` excused. */
  int excuses;

  // Its latest checkpoint, if the sequence is not 0. Where the bytes are differs between replicas.
  long checkpointSequence;
  int checkpointSize;
  long checkpointWallMs;
  int checkpointCrc;
  long checkpointEntry;
  int checkpointOffset;
  boolean checkpointStored;

  Started(Batch batch, int index) {
    this.batch = batch;
    this.index = index;
  }

  Started(Batch batch, StoredStarted stored) {
    this(batch, stored.getIndex());
    worker = WORKERS.intern(stored.getWorker());
    phase = stored.getPhase();
    epoch = stored.getEpoch();
    branch = stored.getBranch();
    skippedEpochs = stored.getSkippedEpochs();
    priority = stored.getPriority();
    held = stored.getHeld();
    deadlineMs = stored.getDeadlineMs();
    startedWallMs = stored.getStartedWallMs();
    startedClockMs = stored.getStartedClockMs();
    confirmed = stored.getConfirmed();
    shipment = stored.getShipment();
    progressed = stored.getProgressed();
    attemptCount = (byte) (stored.getEarlierCount() + stored.getStoredAttempts());
    attempts = stored.getEarlierCount() == 0 ? null : Attempts.encode(stored.getEarlierList());
    heldBeforeMs = stored.getHeldBeforeMs();
    losses = stored.getLosses();
    failures = stored.getFailures();
    excuses = stored.getExcuses();
    checkpointSequence = stored.getCheckpointSequence();
    checkpointSize = stored.getCheckpointSize();
    checkpointWallMs = stored.getCheckpointWallMs();
    checkpointCrc = stored.getCheckpointCrc32C();
    checkpointEntry = stored.getCheckpointEntry();
    checkpointOffset = stored.getCheckpointOffset();
    checkpointStored = stored.getCheckpointStored();
  }

  /** Any thread may {@link #encode} a copy. */
  Started copy() {
    try {
      return (Started) clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  StoredStarted encode() {
    return StoredStarted.newBuilder()
        .setBatch(batch.id)
        .setIndex(index)
        .setWorker(worker)
        .setPhase(phase)
        .setEpoch(epoch)
        .setBranch(branch)
        .setSkippedEpochs(skippedEpochs)
        .setPriority(priority)
        .setHeld(held)
        .setDeadlineMs(deadlineMs)
        .setStartedWallMs(startedWallMs)
        .setStartedClockMs(startedClockMs)
        .setConfirmed(confirmed)
        .setShipment(shipment)
        .setProgressed(progressed)
        .addAllEarlier(attempts == null ? List.of() : Attempts.decode(attempts))
        .setStoredAttempts(attempts == null ? attemptCount : 0)
        .setHeldBeforeMs(heldBeforeMs)
        .setLosses(losses)
        .setFailures(failures)
        .setExcuses(excuses)
        .setCheckpointSequence(checkpointSequence)
        .setCheckpointSize(checkpointSize)
        .setCheckpointWallMs(checkpointWallMs)
        .setCheckpointCrc32C(checkpointCrc)
        .setCheckpointEntry(checkpointEntry)
        .setCheckpointOffset(checkpointOffset)
        .setCheckpointStored(checkpointStored)
        .build();
  }

  boolean isRunning() {
    return phase == Phase.PHASE_RUNNING;
  }

  boolean isSuspect() {
    return losses >= Limits.LOSSES_TO_SUSPECT;
  }

  Pool.Kind poolKind() {
    return new Pool.Kind(priority, held, isSuspect());
  }

  /** The time for which it has held a lease, over all attempts. */
  long heldMs(long clockMs) {
    return heldBeforeMs + (isRunning() ? clockMs - startedClockMs : 0);
  }

  /** The attempt in hand, so far. */
  Attempt.Builder attempt() {
    return Attempt.newBuilder().setEpoch(epoch).setWorker(worker).setStartedMs(startedWallMs);
  }

  CheckpointInfo checkpointInfo() {
    return CheckpointInfo.newBuilder()
        .setSequence(checkpointSequence)
        .setSize(checkpointSize)
        .setSavedMs(checkpointWallMs)
        .build();
  }
}
