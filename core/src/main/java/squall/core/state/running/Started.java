package squall.core.state.running;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import squall.api.Attempt;
import squall.api.CheckpointInfo;
import squall.api.JobChanges;
import squall.api.Strikes;
import squall.core.model.FlatCheckpoints;
import squall.core.proto.Avoidance;
import squall.core.proto.Grant;
import squall.core.proto.OpenFailure;
import squall.core.proto.Phase;
import squall.core.proto.Placement;
import squall.core.proto.Review;
import squall.core.state.ApplyContext;
import squall.core.state.Branches;
import squall.core.state.batch.Batch;
import squall.core.state.queue.Bucket;

/**
 * A job from its first grant until it ends. Only these take memory of their own, as a row in {@link
 * StartedJobs}. This is a view of that row: once the job has ended, only its batch and index hold.
 */
public final class Started {
  /** An order that is the same on every replica. */
  public static final Comparator<Started> BY_ID =
      Comparator.comparingLong(Started::batchId).thenComparingInt(job -> job.index);

  public final Batch batch;
  public final int index;
  private final StartedPage page;
  private final int row;

  Started(StartedPage page, int row, Batch batch, int index) {
    this.page = page;
    this.row = row;
    this.batch = batch;
    this.index = index;
  }

  /** Quicker than asking the batch, which a renewal need not touch. */
  public long batchId() {
    return get(Column.BATCH);
  }

  public Phase phase() {
    return Phase.forNumber((int) get(Column.PHASE));
  }

  public void setPhase(Phase phase) {
    set(Column.PHASE, phase.getNumber());
  }

  /** On the lease clock: when its lease runs out, or its pause before a retry ends. */
  public long deadlineMs() {
    return page.deadlineMs(row);
  }

  public void setDeadlineMs(long deadlineMs) {
    page.setDeadlineMs(row, deadlineMs);
  }

  /** It keeps its shipment until its holder has been heard from. */
  public void beginAttempt(Grant grant, ApplyContext now) {
    setPhase(Phase.PHASE_RUNNING);
    setWorker(grant.getWorker());
    set(Column.HOLDER, grant.getHolder());
    set(Column.UPLOADS_WITH_SECRET, grant.getUploadsWithSecret());
    set(Column.SLOT_PRICE, now.format >= 11 ? grant.getSlotPrice() : 0);
    set(Column.STARTED_WALL_MS, now.wallMs);
    set(Column.STARTED_CLOCK_MS, now.clockMs);
    set(Column.SHIPMENT, now.shipment);
    set(Column.CONFIRMED, false);
    set(Column.PROGRESSED, false);
    set(Column.SLICED, false);
    set(Column.HAS_NEWS, get(Column.END_ORDER));
    set(Column.ONLY_LIMITS_NEWS, false);
    if (now.format < 12 || review() == null) {
      // A second run comes before the failure has used the retry.
      set(Column.KEEPS_RETRY, false);
    }
    set(Column.RAN_MS, 0);
    set(Column.AVOIDS_WORKER, false);
    set(Column.AVOIDS_FIRMLY, false);
  }

  public void confirm() {
    set(Column.CONFIRMED, true);
    set(Column.SHIPMENT, 0);
  }

  public String worker() {
    return page.worker(row);
  }

  /** Its holder has said that it will show its secret for those too. */
  public boolean uploadsWithSecret() {
    return get(Column.UPLOADS_WITH_SECRET) != 0;
  }

  /** A lease that was taken with no secret is anyone's who knows its epoch. */
  public boolean isHeldBy(int secret) {
    return holder() == 0 || holder() == secret;
  }

  /** Of the attempt in hand, as in {@link squall.api.Prices}. */
  public long slotPrice() {
    return get(Column.SLOT_PRICE);
  }

  public int holder() {
    return (int) get(Column.HOLDER);
  }

  public void setWorker(String worker) {
    page.setWorker(row, worker);
  }

  /** Those before the one in hand, as {@link Attempts} encodes them. Null if they are stored. */
  byte @Nullable [] attempts() {
    return page.attempts(row);
  }

  public void setAttempts(int count, byte @Nullable [] encoded) {
    set(Column.ATTEMPT_COUNT, Math.min(count, Column.ATTEMPT_COUNT.mask()));
    page.setAttempts(row, encoded);
  }

  /** The data is at this offset of the entry that is being applied. */
  public void acceptCheckpoint(FlatCheckpoints saves, int place, ApplyContext now, int offset) {
    acceptCheckpoint(
        saves.sequence(place),
        saves.size(place),
        saves.crc32c(place),
        saves.byReference(place),
        saves.wrapped(place),
        now);
    set(Column.CHECKPOINT_ENTRY, now.index);
    set(Column.CHECKPOINT_OFFSET, offset);
  }

  public void noteProgress() {
    set(Column.PROGRESSED, true);
  }

  void acceptCheckpoint(
      long sequence, int size, int crc, boolean byReference, boolean wrapped, ApplyContext now) {
    set(Column.CHECKPOINT_SEQUENCE, sequence);
    set(Column.CHECKPOINT_SIZE, size);
    set(Column.CHECKPOINT_CRC, crc);
    set(Column.CHECKPOINT_BY_REFERENCE, byReference);
    set(Column.CHECKPOINT_WRAPPED, wrapped);
    set(Column.CHECKPOINT_WALL_MS, now.wallMs);
  }

  void noteCheckpointStored() {
    set(Column.CHECKPOINT_ENTRY, 0);
    set(Column.CHECKPOINT_OFFSET, 0);
    set(Column.CHECKPOINT_STORED, true);
  }

  public int epoch() {
    return (int) get(Column.EPOCH);
  }

  public void setEpoch(int epoch) {
    set(Column.EPOCH, epoch);
  }

  public int priority() {
    return (int) get(Column.PRIORITY);
  }

  public void setPriority(int priority) {
    set(Column.PRIORITY, priority);
  }

  public boolean held() {
    return get(Column.HELD) != 0;
  }

  public void setHeld(boolean held) {
    set(Column.HELD, held);
  }

  /** Its holder is to hear of a new priority, or of an order to end it. */
  public boolean hasNews() {
    return get(Column.HAS_NEWS) != 0;
  }

  public void noteNews() {
    set(Column.HAS_NEWS, true);
    set(Column.ONLY_LIMITS_NEWS, false);
  }

  public void noteNewLimits() {
    if (!hasNews()) {
      set(Column.HAS_NEWS, true);
      set(Column.ONLY_LIMITS_NEWS, true);
    }
  }

  /** Such news is told only for a while, since a million jobs may have it. */
  public boolean hasOnlyNewLimits() {
    return get(Column.ONLY_LIMITS_NEWS) != 0;
  }

  /** A user has run a command beside one of its attempts. */
  public boolean touched() {
    return get(Column.TOUCHED) != 0;
  }

  public void noteTouched() {
    set(Column.TOUCHED, true);
  }

  /** It waits because its slice is over. */
  public boolean sliced() {
    return get(Column.SLICED) != 0;
  }

  public void noteSliced() {
    set(Column.SLICED, true);
  }

  /** Of its last grant. See {@link Branches}. */
  public int branch() {
    return (int) get(Column.BRANCH);
  }

  public void setBranch(int branch) {
    set(Column.BRANCH, branch);
  }

  /** By all its grants so far. */
  public int skippedEpochs() {
    return (int) get(Column.SKIPPED_EPOCHS);
  }

  public void setSkippedEpochs(int skippedEpochs) {
    set(Column.SKIPPED_EPOCHS, skippedEpochs);
  }

  public long startedWallMs() {
    return get(Column.STARTED_WALL_MS);
  }

  public long startedClockMs() {
    return get(Column.STARTED_CLOCK_MS);
  }

  /** For how long the attempt in hand held its slots, or 0 if it may still hold them. */
  public long ranMs() {
    return get(Column.RAN_MS);
  }

  /** Its holder has been heard from, so the grant did arrive. */
  public boolean confirmed() {
    return get(Column.CONFIRMED) != 0;
  }

  /** The attempt in hand has saved something other than what it resumed from. */
  public boolean progressed() {
    return get(Column.PROGRESSED) != 0;
  }

  public long heldBeforeMs() {
    return get(Column.HELD_BEFORE_MS);
  }

  public void setHeldBeforeMs(long heldBeforeMs) {
    set(Column.HELD_BEFORE_MS, heldBeforeMs);
  }

  /** Leases lost in a row with no checkpoint between. */
  public int losses() {
    return (int) get(Column.LOSSES);
  }

  public void setLosses(int losses) {
    set(Column.LOSSES, losses);
  }

  /** Failures that used up one of its retries. */
  public int failures() {
    return (int) get(Column.FAILURES);
  }

  public void setFailures(int failures) {
    set(Column.FAILURES, failures);
  }

  /** Failures that `retry_on` excused. */
  public int excuses() {
    return (int) get(Column.EXCUSES);
  }

  public void setExcuses(int excuses) {
    set(Column.EXCUSES, excuses);
  }

  /** Of the attempts before the one in hand. Past its column's range, it is an upper bound. */
  public int attemptCount() {
    long count = get(Column.ATTEMPT_COUNT);
    return count == Column.ATTEMPT_COUNT.mask() ? Attempts.MOST_KEPT : (int) count;
  }

  /** Of its latest checkpoint, or 0 if it has none. */
  public long checkpointSequence() {
    return get(Column.CHECKPOINT_SEQUENCE);
  }

  public int checkpointSize() {
    return (int) get(Column.CHECKPOINT_SIZE);
  }

  /** Its checkpoint is an object in the cluster's store. */
  public boolean checkpointByReference() {
    return get(Column.CHECKPOINT_BY_REFERENCE) != 0;
  }

  /** Its checkpoint's bytes are a serialized Checkpoint. */
  public boolean checkpointWrapped() {
    return get(Column.CHECKPOINT_WRAPPED) != 0;
  }

  public int checkpointCrc() {
    return (int) get(Column.CHECKPOINT_CRC);
  }

  /** Where the bytes are in the log, or 0 if in the store. It differs between replicas. */
  long checkpointEntry() {
    return get(Column.CHECKPOINT_ENTRY);
  }

  int checkpointOffset() {
    return (int) get(Column.CHECKPOINT_OFFSET);
  }

  /** The store holds this checkpoint or an older one. */
  boolean checkpointStored() {
    return get(Column.CHECKPOINT_STORED) != 0;
  }

  public boolean hasProvisionalResult() {
    return get(Column.PROVISIONAL_RESULT) != 0;
  }

  public void setHasProvisionalResult(boolean has) {
    set(Column.PROVISIONAL_RESULT, has);
  }

  public boolean isRunning() {
    return get(Column.PHASE) == Phase.PHASE_RUNNING_VALUE;
  }

  public boolean isSuspect() {
    return losses() >= Strikes.TO_SUSPECT;
  }

  public Bucket.Kind bucketKind() {
    int slots = batch.hasRowSettings() ? slots() : 0;
    int memoryMib = batch.hasRowSettings() ? (int) get(Column.MEMORY_MIB) : 0;
    Bucket.Kind kind = new Bucket.Kind(priority(), held(), isSuspect(), slots, memoryMib);
    return (batch.mayHaveChanges() ? kind.updated(batch.changes(index)) : kind)
        .withPlacement(placement())
        .withAvoids(
            avoidsWorker() && !worker().isEmpty() ? avoidance() : Avoidance.getDefaultInstance())
        .withStoredCheckpoint(checkpointByReference());
  }

  /** It waits after an attempt that went wrong, and would rather run on another machine. */
  public boolean avoidsWorker() {
    return get(Column.AVOIDS_WORKER) != 0;
  }

  /** A retry has no strikes, and trouble is one. A review yields only to a user's order. */
  public Avoidance avoidance() {
    return avoidsWorker() && (review() == null || get(Column.AVOIDS_FIRMLY) != 0)
        ? Avoidance.newBuilder()
            .setWorker(worker())
            .setAfterTrouble(losses() > 0)
            .setFirm(get(Column.AVOIDS_FIRMLY) != 0)
            .build()
        : Avoidance.getDefaultInstance();
  }

  /** Null unless it has a provisional failure. */
  public @Nullable Review review() {
    return batch.review(index);
  }

  /**
   * It has passed since all its provisional failures, and waits in no lane to hear what that means.
   */
  public boolean isParked() {
    Review review = review();
    return review != null
        && !isRunning()
        && !hasProvisionalResult()
        && review.getNextOn().isEmpty()
        && (review.getSkippedUntilMs() != 0
            || review.getFailuresList().stream().allMatch(OpenFailure::getRefuted));
  }

  /** Whether its deadline is its review's, and not that of a lease or of a pause before a retry. */
  public boolean waitsOnReview() {
    return phase() == Phase.PHASE_WAITING || isParked();
  }

  /** A job that waits has one only if that wait depends on some machine's staying alive. */
  boolean hasDeadline() {
    Review review = phase() == Phase.PHASE_WAITING ? review() : null;
    return review == null
        ? phase() != Phase.PHASE_WAITING
        : !hasProvisionalResult() || (review.getDecided() && !review.getNextOn().isEmpty());
  }

  private @Nullable Placement placement() {
    Review review = review();
    if (review == null) {
      return null;
    }
    Placement.Builder placement = Placement.newBuilder().setRecords(hasProvisionalResult());
    if (!hasProvisionalResult() && review.getNextOn().isEmpty()) {
      review.getFailuresList().stream()
          .map(OpenFailure::getWorker)
          .filter(worker -> !worker.isEmpty())
          .sorted()
          .forEach(placement::addNotOn);
    } else if (!hasProvisionalResult() || review.getDecided()) {
      placement.setOnlyOn(review.getNextOn());
    }
    return placement.setAnyWorker(review.getInterrupted()).build();
  }

  public void setSize(int slots, int memoryMib) {
    set(Column.SLOTS, slots);
    if (get(Column.GROWN) == 0) {
      set(Column.MEMORY_MIB, memoryMib);
    }
  }

  /** The memory that it was given after outgrowing what it had, or 0. */
  public int grownMib() {
    return get(Column.GROWN) == 0 ? 0 : (int) get(Column.MEMORY_MIB);
  }

  /** It must be in no bucket. */
  public void growTo(int memoryMib) {
    set(Column.GROWN, true);
    set(Column.MEMORY_MIB, memoryMib);
  }

  /** An update has set its memory. */
  public void forgetGrowth() {
    set(Column.GROWN, false);
  }

  public int slots() {
    int own = batch.hasRowSettings() || batch.hasUpdates() ? (int) get(Column.SLOTS) : 0;
    return own != 0 ? own : batch.slots();
  }

  /** How many it has in all. A lower number does not take away one that an attempt counts on. */
  public int retries() {
    JobChanges changes = batch.changes(index);
    return changes.hasRetries() ? changes.getRetries() : batch.spec().getRetries();
  }

  /** The retries that it has whatever an update says. */
  public int keptRetries() {
    return get(Column.KEEPS_RETRY) != 0 ? failures() + 1 : 0;
  }

  public void keepRetry(boolean keeps) {
    set(Column.KEEPS_RETRY, keeps);
  }

  /** The time for which it has held() a lease, over all attempts. */
  public long heldMs(long clockMs) {
    return heldBeforeMs() + (isRunning() ? clockMs - startedClockMs() : 0);
  }

  /**
   * How long its command is known to have been at its present work, or 0 if that does not run. Its
   * machine may have died since its last renewal. Earlier attempts count only if it goes on from a
   * checkpoint.
   */
  public long runningMs(ApplyContext now) {
    if (!isRunning() || ranMs() != 0) {
      return 0;
    }
    return new AttemptClock(now).renewedMs(this) + (checkpointSequence() == 0 ? 0 : heldBeforeMs());
  }

  /** The attempt in hand, so far. */
  public Attempt.Builder attempt() {
    return Attempt.newBuilder().setEpoch(epoch()).setWorker(worker()).setStartedMs(startedWallMs());
  }

  CheckpointInfo checkpointInfo() {
    return CheckpointInfo.newBuilder()
        .setSequence(checkpointSequence())
        .setSize(checkpointSize())
        .setSavedMs(get(Column.CHECKPOINT_WALL_MS))
        .build();
  }

  long get(Column column) {
    return page.get(row, column);
  }

  public void set(Column column, long value) {
    page.set(row, column, value);
  }

  public void set(Column column, boolean value) {
    set(column, value ? 1 : 0);
  }
}
