package squall.core.state;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Attempt;
import squall.api.Cause;
import squall.api.Durations;
import squall.api.JobChanges;
import squall.api.Outcome;
import squall.api.RunTime;
import squall.api.Strikes;
import squall.core.model.Changes;
import squall.core.model.FlatCheckpoints;
import squall.core.model.LostLeases;
import squall.core.proto.EarlierRead;
import squall.core.proto.Ended;
import squall.core.proto.Grant;
import squall.core.proto.LaneEntry;
import squall.core.proto.LostLease;
import squall.core.proto.OpenFailure;
import squall.core.proto.Phase;
import squall.core.proto.Review;
import squall.core.proto.Shape;
import squall.core.proto.Totals;
import squall.core.proto.Verdict;
import squall.core.replay.OldAvoidances;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.batch.RowGroupIndex;
import squall.core.state.batch.SingleJob;
import squall.core.state.batch.SingleJobs;
import squall.core.state.dependencies.Prerequisites;
import squall.core.state.failures.HeardFailures;
import squall.core.state.failures.OwedLists;
import squall.core.state.failures.ProvisionalResults;
import squall.core.state.failures.ReviewTable;
import squall.core.state.files.CancelledFiles;
import squall.core.state.files.EarlierStores;
import squall.core.state.files.ObjectRecords;
import squall.core.state.queue.Bucket;
import squall.core.state.queue.Lane;
import squall.core.state.queue.Lane.Place;
import squall.core.state.queue.QueueState;
import squall.core.state.queue.Queues;
import squall.core.state.queue.SetupLanes;
import squall.core.state.queue.StartOrder;
import squall.core.state.queue.WholeQueues;
import squall.core.state.results.CompletionLog;
import squall.core.state.results.Exits;
import squall.core.state.results.Records;
import squall.core.state.running.AttemptClock;
import squall.core.state.running.Attempts;
import squall.core.state.running.Checkpoints;
import squall.core.state.running.Column;
import squall.core.state.running.EndOrders;
import squall.core.state.running.Started;
import squall.core.state.running.Timers;
import squall.core.state.usage.SlotMeter;

/**
 * Every move that a job can make, but for those that {@link WholeQueues} makes in bulk. Each keeps
 * batches, lanes, queues and totals in step. Whether a move is allowed is for its callers to
 * decide.
 */
public final class JobTransitions {
  private static final Verdict CANCELLED =
      Verdict.newBuilder().setOutcome(Outcome.OUTCOME_CANCELLED).build();

  /** For how long a verdict waits to be recorded by the machine that came to it. */
  private static final long RECORDER_MS = 5_000;

  /** Jobs that avoid a machine wait in a lane of their own, unless their queue has so many. */
  private static final int MOST_LANES_TO_AVOID = 128;

  private final ApplyContext now;
  private final AttemptClock clock;
  private final Batches batches;
  private final SingleJobs singles;
  private final SetupLanes setupLanes;
  private final Queues queues;
  private final Timers timers;
  private final Records records;
  private final CompletionLog completions;
  private final Checkpoints checkpoints;
  private final Attempts attempts;
  private final ProvisionalResults provisionalResults;
  private final EndOrders endOrders;
  private final HeardFailures failures;
  private final ReviewTable reviews;
  private final Prerequisites prerequisites;
  private final StartOrder order;
  private final RowGroupIndex rowGroups;
  private final ObjectRecords objects;
  private final SlotMeter meter;

  /** Jobs that are running or backing off. */
  private int timed;

  /** The sum of the hashes of the jobs that were granted, renewed or halted since it was taken. */
  private long moves;

  private int running;

  JobTransitions(
      ApplyContext now,
      Batches batches,
      SingleJobs singles,
      SetupLanes setupLanes,
      Queues queues,
      Timers timers,
      Records records,
      CompletionLog completions,
      Checkpoints checkpoints,
      Attempts attempts,
      ProvisionalResults provisionalResults,
      EndOrders endOrders,
      ReviewTable reviews,
      Prerequisites prerequisites,
      StartOrder order,
      RowGroupIndex rowGroups,
      ObjectRecords objects,
      SlotMeter meter) {
    this.meter = meter;
    this.objects = objects;
    this.order = order;
    this.rowGroups = rowGroups;
    this.now = now;
    clock = new AttemptClock(now);
    this.batches = batches;
    this.singles = singles;
    this.setupLanes = setupLanes;
    this.queues = queues;
    this.timers = timers;
    this.records = records;
    this.completions = completions;
    this.checkpoints = checkpoints;
    this.attempts = attempts;
    this.provisionalResults = provisionalResults;
    this.endOrders = endOrders;
    failures = new HeardFailures(now, attempts, provisionalResults, checkpoints, records.owed);
    this.reviews = reviews;
    this.prerequisites = prerequisites;
  }

  public boolean hasTimers() {
    return timed > 0 || !reviews.isEmpty();
  }

  public int started() {
    return batches.started().size();
  }

  long takeMoves() {
    long taken = moves;
    moves = 0;
    return taken;
  }

  public int running() {
    return running;
  }

  /** Puts back a job that was saved with the partition. */
  void restore(Started job) {
    timed += job.phase() == Phase.PHASE_WAITING ? 0 : 1;
    if (job.isRunning()) {
      countRunning(job, 1, /* restored= */ true);
    }
  }

  /** New jobs join the back of their lane. */
  public void admit(Batch batch, RoaringBitmap jobs) {
    if (batch.total > 0) {
      countSubmitted(batch, batch.total);
      boolean awaiting = !batch.spec().getAfterEach().isEmpty();
      Map<Bucket.Kind, RoaringBitmap> byKind =
          batch.hasRowSettings()
              ? rowGroups.split(batch, jobs)
              : Map.of(new Bucket.Kind(batch.spec().getPriority(), false, false, 0, 0), jobs);
      byKind.forEach(
          (kind, alike) -> addToBucket(batch, kind.withAwaiting(awaiting), alike, Place.BACK));
      batches.recount(batch);
    }
  }

  /** The same for the next job of a batch of single jobs, whose record must be stored. */
  public void admit(Batch batch, SingleJob job) {
    batches.grow(batch);
    countSubmitted(batch, 1);
    Bucket.Kind kind = new Bucket.Kind(batch.spec().getPriority(), false, false, 0, 0);
    kind = setupLanes.untried(batch, job.index, kind);
    addToBucket(batch, kind, RoaringBitmap.bitmapOf(job.index), Place.BACK);
  }

  private void countSubmitted(Batch batch, int jobs) {
    queues.changeQueueOf(batch).unfinished += jobs;
    Totals.Builder totals = queues.changeTotals();
    totals.setSubmitted(totals.getSubmitted() + jobs);
  }

  /** What a job needs of any machine. */
  public Shape shape(Started job) {
    Bucket.Kind kind = job.bucketKind().withPlacement(null);
    return job.batch.laneKey(setupLanes.withOwnKey(job.batch, job.index, kind)).getShape();
  }

  /** Moves a sweep to lanes of its own. */
  public void keepApart(Batch sweep) {
    if (sweep.hasOwnLanes()) {
      return;
    }
    for (Bucket bucket : sweep.buckets) {
      joinLane(sweep, bucket.kind(), -bucket.jobs().getCardinality(), null, Place.BACK);
    }
    sweep.keptApart = true;
    for (Bucket bucket : sweep.buckets) {
      joinLane(sweep, bucket.kind(), bucket.jobs().getCardinality(), Lane.entry(sweep), Place.BACK);
    }
    batches.changed(sweep);
  }

  /** Moves those of a batch's jobs that may read from that store to the lanes of such jobs. */
  public void noteEarlierRead(Batch batch, EarlierRead read) {
    EarlierStores before = batch.earlierStores;
    EarlierStores after = before.with(read);
    if (after.equals(before)) {
      return;
    }
    List<Bucket> moving = new ArrayList<>(batch.buckets);
    moving.removeIf(
        bucket -> {
          boolean saved = bucket.kind().storedCheckpoint();
          return after.neededBy(saved).equals(before.neededBy(saved));
        });
    for (Bucket bucket : moving) {
      joinLane(batch, bucket.kind(), -bucket.jobs().getCardinality(), null, Place.BACK);
    }
    batch.earlierStores = after;
    for (Bucket bucket : moving) {
      joinLane(
          batch, bucket.kind(), bucket.jobs().getCardinality(), Lane.entry(batch), Place.BY_AGE);
      updateLength(batch, bucket);
    }
    batches.changed(batch);
  }

  public void unblock(Batch batch) {
    if (batch.blocked) {
      batch.blocked = false;
      batches.changed(batch);
      for (Bucket bucket : batch.buckets) {
        joinLane(
            batch, bucket.kind(), bucket.jobs().getCardinality(), Lane.entry(batch), Place.BY_AGE);
        updateLength(batch, bucket);
      }
      queues.noteSetAside(batch, batch.hasSetAside());
    }
  }

  /** For lanes that count none of its jobs. */
  void countIntoLanes(Batch batch) {
    for (Bucket bucket : batch.buckets) {
      joinLane(batch, bucket.kind(), bucket.jobs().getCardinality(), Lane.entry(batch), Place.BACK);
      updateLength(batch, bucket);
    }
  }

  /** Says which job of a bucket is to start. The bucket is at the head of the lane. */
  public StartOrder.Pick pick(Lane lane, Batch batch, Bucket bucket, boolean probe) {
    return order.pick(lane, batch, bucket, probe);
  }

  /** Leases that job. */
  public Started start(Lane lane, Batch batch, Bucket bucket, int index, Grant grant) {
    bucket.jobs().remove(index);
    if (batch.sliceMs() != 0) {
      StartOrder.left(bucket, RoaringBitmap.bitmapOf(index));
    }
    if (bucket.jobs().isEmpty()) {
      batch.removeBucket(bucket);
    }
    if (!lane.firstStandsForAny(bucket)) {
      lane.removeFirst();
    }
    Started job = batch.started(index);
    lane.noteGranted(job != null);
    queues.dropIfEmpty(lane);
    batches.changed(batch);
    if (job == null) {
      job = batches.started().add(batch, index);
    }
    boolean isFirst = job.epoch() == 0;
    Branches.raiseEpoch(job, now.branch);
    job.setPriority(bucket.kind().priority());
    Bucket.Kind kind = bucket.kind();
    job.setSize(kind.needs().hasSlots() ? kind.needs().getSlots() : kind.slots(), kind.memoryMib());
    job.beginAttempt(grant, now);
    timed++;
    extendLease(job);
    countRunning(job, 1, /* restored= */ false);
    if (isFirst) {
      meter.countJob(job);
    }
    updateRoom(batch);
    updateLength(batch, bucket);
    return job;
  }

  public void advanceClock(int elapsedMs) {
    now.advance(elapsedMs);
  }

  /** One that is late counts from that much earlier, and never shortens the lease. */
  public void renew(Started job, int lateMs) {
    job.confirm();
    if (lateMs == 0) {
      extendLease(job);
    } else {
      moves += StateHashes.ofMove(job);
      timers.set(job, Math.max(job.deadlineMs(), fullLeaseEndsMs() - lateMs));
    }
  }

  /** The data is at this offset of the entry that is being applied. */
  public void acceptCheckpoint(Started job, FlatCheckpoints saves, int place, int offset) {
    Preconditions.checkState(job.isRunning() && saves.sequence(place) > job.checkpointSequence());
    if (!job.progressed()
        && (now.format <= 10 || !checkpoints.hasSame(job, saves, place, offset))) {
      job.noteProgress();
    }
    job.acceptCheckpoint(saves, place, now, offset);
    if (now.format <= 10) {
      job.setLosses(0);
    }
  }

  /** For a job whose attempt is ending. See {@link squall.api.Strikes}. */
  public void setStrikes(Started job, int strikes) {
    job.setLosses(strikes);
  }

  /** For a job whose attempt is ending: other machines are to have the first chance at its next. */
  public void avoidWorker(Started job) {
    job.set(Column.AVOIDS_WORKER, true);
  }

  /** The same, but its machine is to have it only if no other could run it. */
  public void avoidWorkerFirmly(Started job) {
    avoidWorker(job);
    job.set(Column.AVOIDS_FIRMLY, true);
  }

  public void noteTouched(Started job) {
    job.noteTouched();
  }

  /** The worker of a lost attempt has lived on. If so told, that attempt is then no strike. */
  public void noteOutlived(Started job, int epoch, boolean forgive) {
    if (!attempts.noteOutlived(job, epoch, forgive) || job.losses() == 0) {
      return;
    }
    Runnable strikeOff = () -> job.setLosses(job.losses() - 1);
    if (job.losses() == Strikes.TO_SUSPECT) {
      reroute(job, strikeOff);
    } else {
      strikeOff.run();
    }
  }

  public List<Attempt> earlierAttempts(Started job) {
    return attempts.of(job);
  }

  /** For a job whose attempt has just ended without its holder's word. */
  public void noteLeaseLost(Started job, LostLease lease) {
    attempts.addLostLease(job, lease);
  }

  public LostLeases lostLeases(Started job) {
    return new LostLeases(attempts.lostLeases(job), attempts.of(job));
  }

  public boolean hasFailedBefore(Started job) {
    return failures.inEarlierAttempts(job);
  }

  /** An attempt failed, and the job is to run again. */
  public void countRetry(Started job, boolean excused) {
    if (excused) {
      job.setExcuses(job.excuses() + 1);
    } else {
      job.setFailures(job.failures() + 1);
      job.keepRetry(false);
    }
    job.setLosses(0);
  }

  void extendLease(Started job) {
    moves += StateHashes.ofMove(job);
    timers.set(job, fullLeaseEndsMs());
  }

  /** The clock may be a tick behind the world, so a lease gets one more. */
  private long fullLeaseEndsMs() {
    return now.clockMs + now.leaseMs + ApplyContext.TICK_MS;
  }

  public void keepProvisionalResult(Started job, Verdict verdict) {
    provisionalResults.put(job, verdict);
  }

  /** For its next attempts. It must still be running. */
  public void growMemory(Started job, int memoryMib) {
    job.growTo(memoryMib);
  }

  /** Its holder has freed its slots after so long, though it keeps the lease. */
  public void noteRan(Started job, long ranMs) {
    if (now.format >= 10 && ranMs > 0 && ranMs <= Integer.MAX_VALUE) {
      job.set(Column.RAN_MS, ranMs);
    }
  }

  /** The job must have one. */
  public Verdict provisionalResult(Started job) {
    return provisionalResults.of(job);
  }

  public void dropProvisionalResult(Started job) {
    provisionalResults.drop(job);
  }

  /** Null ends it. If the job waits, this may change where only within {@link #reroute}. */
  public void setReview(Started job, @Nullable Review review) {
    if (!Objects.equals(review, job.review())) {
      reviews.put(job, review);
      updateStop(job.batch);
    }
  }

  /** Makes a change to a job's review, and moves the job to where it is then to wait. */
  public void reroute(Started job, Runnable change) {
    boolean waits = !job.isRunning();
    if (job.phase() == Phase.PHASE_WAITING) {
      Bucket bucket = Objects.requireNonNull(job.batch.bucketOf(job.index));
      var _ = takeFromBucket(job.batch, bucket, RoaringBitmap.bitmapOf(job.index));
    }
    change.run();
    if (waits) {
      resume(job);
    }
  }

  /** Sets the deadline of a job that has a review and does not run. */
  public void timeReview(Started job) {
    timers.set(
        job,
        Objects.requireNonNull(job.review()).getFailuresList().stream()
            .mapToLong(OpenFailure::getStandsAtMs)
            .min()
            .orElse(now.clockMs + RECORDER_MS));
  }

  public void confirmFailedAttempt(Started job, int epoch, Outcome outcome) {
    attempts.confirm(job, epoch, outcome);
  }

  public void noteUnheardFailure(Started job, int epoch, int exitCode, String output) {
    attempts.noteUnheardFailure(job, epoch, exitCode, output);
  }

  public void eraseFailedAttempts(Started job, String worker, IntPredicate epochs) {
    attempts.erase(job, worker, epochs);
    failures.erase(job, worker);
  }

  /** For the machine of the attempt in hand. */
  public void eraseOwedCases(Started job) {
    failures.erase(job, job.worker());
  }

  /** As {@link OwedLists#record}, for a job with reports. */
  public void recordFailure(Started job, Verdict failure, boolean countsCrash) {
    failures.record(job, failure, countsCrash);
  }

  /** A cancelled job's worker may tell of its failure only afterwards. */
  public void noteFailureBeforeCancel(Batch batch, int index) {
    if (!batch.cancelledAfterFailure().contains(index)) {
      batch.addCancelledAfterFailure(index);
      batches.changed(batch);
      prerequisites.cancelledAfterFailure(batch, index);
    }
  }

  /** Word of a failure has come after this job succeeded. Its result stays as it is. */
  public void noteFailureAfterPass(Batch batch, int index, boolean isAnswered) {
    batch.addLateFailure(index, isAnswered);
    batches.changed(batch);
    if (!isAnswered) {
      batches.noteDoubt(batch);
    }
  }

  /** Ends a running job's attempt. After a pause, if any, it goes to the head of its lane. */
  public void requeue(Started job, Attempt.Builder attempt, long pauseMs) {
    if (attempt.getEndedMs() == 0) {
      stopClock(job, attempt, null);
    }
    endAttempt(job, attempt);
    if (pauseMs > 0) {
      job.setPhase(Phase.PHASE_BACKING_OFF);
      timed++;
      timers.set(job, now.clockMs + pauseMs);
    } else {
      Totals.Builder totals = queues.changeTotals();
      totals.setRequeued(totals.getRequeued() + 1);
      resume(job);
    }
  }

  /** The same for one whose command never began, as when it was leased ahead. It is no requeue. */
  public void putBack(Started job, Attempt.Builder attempt) {
    endAttempt(job, attempt);
    resume(job);
  }

  /** The same at the end of a slice, but it goes behind the jobs that have run less. */
  public void endSlice(Started job, Attempt.Builder attempt) {
    job.noteSliced();
    endAttempt(job, attempt);
    resume(job);
  }

  /** Puts a job that is not running at the head of its lane. */
  public void resume(Started job) {
    halt(job);
    if (job.isParked()) {
      job.setPhase(Phase.PHASE_BACKING_OFF);
      timed++;
    } else {
      if (job.avoidsWorker() && queues.countLanes(job.batch.queue()) >= MOST_LANES_TO_AVOID) {
        job.set(Column.AVOIDS_WORKER, false);
      }
      SetupLanes.Return to = setupLanes.after(job);
      Bucket.Kind kind = OldAvoidances.kindOf(job, to.kind(), now.format);
      addToBucket(job.batch, kind, RoaringBitmap.bitmapOf(job.index), to.place());
      if (to.place() == Place.HEAD
          && !job.sliced()
          && job.batch.isStartable(to.kind())
          && now.format() >= 11) {
        queues.change(job.batch.laneKey(to.kind())).noteRequeued();
      }
    }
    if (job.review() != null) {
      timeReview(job);
    }
  }

  /** Records a running job's one result. A success with an exit code is a skip. */
  public void finish(Started job, Verdict verdict) {
    Batch batch = job.batch;
    boolean succeeded = verdict.getOutcome() == Outcome.OUTCOME_SUCCEEDED;
    if (succeeded) {
      boolean flaky =
          hasFailedBefore(job) || Iterables.any(attempts.of(job), Attempt::getFailedUnheard);
      batch.addSucceeded(job.index, flaky, Exits.testedNothing(verdict));
      if (Exits.testedNothing(verdict)) {
        batches.noteSkip(batch);
      }
    } else {
      batch.addFailed(job.index);
    }
    if (now.format >= 8 && verdict.getFinallyFailed()) {
      batch.addFinallyFailed(job.index);
    }
    if (batch.usage != null) {
      batch.usage.add(job, clock.heldMs(job, verdict), clock.isTimed(verdict), verdict, now);
    }
    retire(job, verdict, !succeeded && batch.spec().getKeepCheckpoint());
    completions.add(batch.id, job.index);
    prerequisites.ended(batch, job.index);
    countEnded(batch, 1);
    updateStop(batch);
  }

  /** Cancels those of the jobs that have not ended, and returns how many. */
  public int cancel(Batch batch, RoaringBitmap chosen, String reason) {
    boolean endedSlices = StartOrder.endsSlices(batch);
    List<RoaringBitmap> taken = new ArrayList<>();
    for (Bucket bucket : batch.buckets()) {
      taken.add(takeFromBucket(batch, bucket, chosen));
    }
    RoaringBitmap cancelled = RoaringBitmap.or(taken.iterator());
    for (Started job : batch.startedAmong(chosen)) {
      cancelled.add(job.index);
      if (job.isRunning() && failures.keepsList(job)) {
        prerequisites.awaitLastWords(batch, job.index, job.deadlineMs());
      }
      retire(job, job.isRunning() ? CANCELLED : null, false);
    }
    int count = cancelled.getCardinality();
    if (count > 0) {
      batch.addCancelled(reason, cancelled);
      completions.addAll(batch.id, cancelled);
      prerequisites.ended(batch, cancelled);
      countEnded(batch, count);
    }
    updateSliceTakers(batch, endedSlices);
    return count;
  }

  /** Cancels a sweep's jobs, but for those that a user has failed, whose verdict is fixed. */
  public int cancelAtFailureLimit(Batch sweep, String reason) {
    RoaringBitmap jobs = sweep.all().clone();
    if (now.format >= 12) {
      sweep.started().stream().filter(endOrders::isToFail).forEach(job -> jobs.remove(job.index));
    }
    return cancel(sweep, jobs, reason);
  }

  /** Gives new settings to jobs that have not ended. Running attempts keep their room. */
  public void update(
      Batch batch, RoaringBitmap jobs, RoaringBitmap ended, JobChanges changes, boolean whole) {
    List<Started> started = batch.startedAmong(jobs);
    for (Started job : started) {
      if (changes.hasRetries() && (job.isRunning() || job.review() != null)) {
        job.keepRetry(job.failures() < job.retries());
      }
      if (changes.hasMemoryMib()) {
        job.forgetGrowth();
      }
      if ((changes.hasTimeoutMs() || (changes.hasRetries() && now.format >= 12))
          && job.isRunning()) {
        job.noteNewLimits();
      }
    }
    List<Started> relabelled =
        changes.getRequireCount() == 0
            ? List.of()
            : started.stream().filter(Started::isRunning).toList();
    countThings(relabelled, -1);
    batch.addUpdate(changes, jobs, ended, whole, now.clockMs());
    countThings(relabelled, 1);
    batches.changed(batch);
    if (!Changes.needs(changes).equals(Changes.NONE)) {
      moveBuckets(batch, jobs, kind -> kind.updated(changes));
    }
  }

  private void countThings(List<Started> jobs, int change) {
    for (Started job : jobs) {
      queues
          .change(job.batch.queue())
          .countThings(job.batch.things(job.index), job.slots(), change);
    }
  }

  /** Returns how many of the jobs it moved to another bucket. */
  private int moveBuckets(Batch batch, RoaringBitmap chosen, UnaryOperator<Bucket.Kind> change) {
    int changed = 0;
    for (Bucket bucket : batch.buckets()) {
      Bucket.Kind kind = change.apply(bucket.kind());
      if (!kind.equals(bucket.kind())) {
        RoaringBitmap moved = takeFromBucket(batch, bucket, chosen);
        changed += moved.getCardinality();
        addToBucket(batch, kind, moved, Place.BY_AGE);
      }
    }
    return changed;
  }

  /** Changes the priority or the hold of unfinished jobs, and returns how many it changed. */
  public int reclassify(Batch batch, RoaringBitmap chosen, UnaryOperator<Bucket.Kind> change) {
    boolean endedSlices = StartOrder.endsSlices(batch);
    int changed = moveBuckets(batch, chosen, change);
    // Only for such a job does its priority matter while it runs.
    boolean signalled = batch.running > 0 && !batch.spec().getCheckpointSignal().isEmpty();
    for (Started job : batch.startedAmong(chosen)) {
      Bucket.Kind kind = change.apply(job.bucketKind());
      changed += job.phase() != Phase.PHASE_WAITING && !kind.equals(job.bucketKind()) ? 1 : 0;
      if (signalled && job.isRunning() && job.priority() != kind.priority()) {
        job.noteNews();
      }
      job.setPriority(kind.priority());
      job.setHeld(kind.held());
    }
    updateSliceTakers(batch, endedSlices);
    return changed;
  }

  /** Stops its timer, and if it is running, its lease. From here on its epoch is stale. */
  private void halt(Started job) {
    moves += StateHashes.ofMove(job);
    timed -= job.phase() == Phase.PHASE_WAITING ? 0 : 1;
    if (job.isRunning()) {
      job.setHeldBeforeMs(job.heldMs(now.clockMs));
      countRunning(job, -1, /* restored= */ false);
      updateRoom(job.batch);
    }
    job.setPhase(Phase.PHASE_WAITING);
  }

  /** Turns a started job into its record. Only a running one has a verdict. */
  private void retire(Started job, @Nullable Verdict verdict, boolean keepCheckpoint) {
    Ended.Builder record =
        Ended.newBuilder().setIndex(job.index).setEpoch(job.epoch()).setPriority(job.priority());
    if (now.format >= 10
        && (verdict == null || verdict.getOutcome() == Outcome.OUTCOME_CANCELLED)) {
      failures.last(job).ifPresent(record::setFailureBeforeCancel);
      record.setHolder(verdict == null ? 0 : job.holder());
    }
    if (record.hasFailureBeforeCancel()) {
      job.batch.addCancelledAfterFailure(job.index);
      prerequisites.cancelledAfterFailure(job.batch, job.index);
    }
    failures.onRetire(job, verdict);
    attempts.of(job).forEach(record::addEarlier);
    record.addAllLost(attempts.lostLeases(job));
    attempts.drop(job);
    if (record.getEarlierCount() > 0
        || (verdict != null && verdict.getOutcome() == Outcome.OUTCOME_CANCELLED)) {
      objects.abandoned(job);
    }
    endOrders.drop(job);
    provisionalResults.drop(job);
    setReview(job, null);
    if (verdict != null) {
      if (verdict.getOutcome() == Outcome.OUTCOME_CANCELLED) {
        CancelledFiles.expect(job, now, record);
      }
      AttemptClock.Reading end =
          clock.end(job, verdict.getOutcome() == Outcome.OUTCOME_CANCELLED ? null : verdict);
      end.leastRunMs().ifPresent(record::setLeastRunMs);
      meter.charge(job, end.runTime(job), verdict.getOutcome());
      Verdict kept = objects.keepFiles(job, verdict);
      record
          .setVerdict(kept.getRanMs() == 0 ? kept : kept.toBuilder().clearRanMs().build())
          .setWorker(job.worker())
          .setStartedMs(job.startedWallMs())
          .setTookMs(end.endedMs() - job.startedWallMs());
    }
    if (keepCheckpoint && job.checkpointSequence() != 0) {
      record.setCheckpoint(checkpoints.keep(job));
    } else {
      checkpoints.drop(job);
    }
    records.add(job.batch.id, record.build());
    halt(job);
    batches.started().remove(job);
  }

  /** Gives a running job's attempt its end, by its worker's report if there is one. */
  public Attempt.Builder stopClock(Started job, Attempt.Builder attempt, @Nullable Verdict report) {
    AttemptClock.Reading end = clock.end(job, report);
    end.leastRunMs().ifPresent(attempt::setLeastRunMs);
    return attempt.setEndedMs(end.endedMs());
  }

  /** For how long a running job's attempt is known to have run, if it ends now. */
  public long ranMs(Started job, @Nullable Verdict report) {
    return clock.end(job, report).runTime(job).ms();
  }

  private void countMissedSave(Started job, Cause cause) {
    if (now.format >= 8
        && job.batch.usage != null
        && (cause == Cause.CAUSE_SIGNAL_UNANSWERED || cause == Cause.CAUSE_SIGNAL_UNDECLARED)) {
      job.batch.usage.addMissedSave(job.index);
      batches.changed(job.batch);
    }
  }

  /** Adds an attempt that gave no result to the job's history, and ends its lease. */
  private void endAttempt(Started job, Attempt.Builder attempt) {
    countMissedSave(job, attempt.getCause());
    long heldMs = job.heldBeforeMs() + RunTime.of(attempt).ms();
    meter.charge(job, RunTime.of(attempt), attempt.getOutcome());
    attempts.add(job, attempt.build());
    endOrders.onAttemptEnd(job);
    objects.abandoned(job);
    halt(job);
    if (now.format >= 8 && !attempt.hasLeastRunMs()) {
      job.setHeldBeforeMs(Math.min(heldMs, Durations.LONGEST.toMillis()));
    }
  }

  private void countEnded(Batch batch, int jobs) {
    batch.ended += jobs;
    batches.changed(batch);
    if (batch.hasEnded()) {
      batches.allEnded(batch);
    }
    QueueState queue = queues.changeQueueOf(batch);
    queue.unfinished -= jobs;
    queues.dropIfIdle(queue);
    Totals.Builder totals = queues.changeTotals();
    totals.setEnded(totals.getEnded() + jobs);
  }

  /**
   * Counts a job in or out of its queue, its team and its pool, and uses the permits of each that
   * has any.
   */
  private void countRunning(Started job, int change, boolean restored) {
    running += change;
    job.batch.running += change;
    long slots = (long) change * job.slots();
    QueueState queue = queues.changeQueueOf(job.batch);
    queue.countRunning(change, slots, restored);
    queue.countThings(job.batch.things(job.index), job.slots(), change);
    meter.countRunning(job, queue, change);
    queues.countInTeam(queue, change, slots, restored);
    if (!job.batch.poolKey().isEmpty()) {
      QueueState counted = queues.change(job.batch.poolKey());
      counted.countRunning(change, slots, restored);
      queues.dropIfIdle(counted);
    }
  }

  /** Takes a sweep's new jobs out of their lanes, or puts them back, as its failure limit asks. */
  private void updateStop(Batch batch) {
    if (batch.stopped == batch.mayHaveReachedFailureLimit()) {
      return;
    }
    boolean stops = !batch.stopped;
    batch.stopped = false;
    for (Bucket bucket : batch.buckets) {
      if (bucket.kind().placement() == null) {
        int jobs = bucket.jobs().getCardinality();
        joinLane(
            batch,
            bucket.kind(),
            stops ? -jobs : jobs,
            stops ? null : Lane.entry(batch),
            Place.HEAD);
        if (!stops) {
          updateLength(batch, bucket);
        }
      }
    }
    batch.stopped = stops;
    queues.noteSetAside(batch, batch.hasSetAside());
  }

  private void updateRoom(Batch batch) {
    if (batch.cap() != 0) {
      batch.buckets.forEach(bucket -> joinLane(batch, bucket.kind(), 0, null, Place.BACK));
    }
  }

  /**
   * Dispatchers compare a sweep's lanes by their next jobs, with each other and with running jobs.
   */
  private void updateLength(Batch batch, Bucket bucket) {
    if (batch.showsLength() && batch.isStartable(bucket.kind()) && !bucket.jobs().isEmpty()) {
      Lane lane = queues.change(batch.laneKey(bucket.kind()));
      lane.length = order.nextLength(batch, bucket);
      lane.sliceTakers = order.sliceTakers(batch, bucket);
    }
  }

  /** An act may bring a sweep near its end, or take it back, with no grant to tell its lanes. */
  private void updateSliceTakers(Batch batch, boolean endedSlices) {
    if (StartOrder.endsSlices(batch) != endedSlices) {
      batch.buckets.forEach(bucket -> updateLength(batch, bucket));
    }
  }

  private void addToBucket(Batch batch, Bucket.Kind kind, RoaringBitmap jobs, Place place) {
    if (jobs.isEmpty()) {
      return;
    }
    Bucket bucket = OldAvoidances.bucket(batch, kind, now.format);
    if (now.format >= 10
        && batch.holdsSingles()
        && place == Place.BY_AGE
        && batch.isStartable(kind)) {
      for (SingleJob job : singles.getAll(batch, jobs)) {
        joinLane(batch, kind, 1, Lane.entry(batch.id, job.submittedMs(), job.index + 1), place);
      }
    } else {
      joinLane(
          batch, kind, jobs.getCardinality(), entryFor(batch, jobs, bucket == null, place), place);
    }
    if (bucket == null) {
      bucket = new Bucket(kind, jobs);
      batch.addBucket(bucket);
    } else if (jobs.cardinalityExceeds(1)) {
      bucket.jobs().or(jobs);
    } else {
      bucket.jobs().add(jobs.first());
    }
    StartOrder.joined(batch, bucket, jobs, place == Place.HEAD);
    updateLength(batch, bucket);
    batches.changed(batch);
  }

  private RoaringBitmap takeFromBucket(Batch batch, Bucket bucket, RoaringBitmap chosen) {
    RoaringBitmap taken = RoaringBitmap.and(bucket.jobs(), chosen);
    if (!taken.isEmpty()) {
      bucket.jobs().andNot(taken);
      StartOrder.left(bucket, taken);
      if (bucket.jobs().isEmpty()) {
        batch.removeBucket(bucket);
      }
      joinLane(batch, bucket.kind(), -taken.getCardinality(), null, Place.BACK);
      updateLength(batch, bucket);
      batches.changed(batch);
    }
    return taken;
  }

  /** Null for jobs that join a bucket whose entry stands for them too. */
  private @Nullable LaneEntry entryFor(
      Batch batch, RoaringBitmap jobs, boolean inNewBucket, Place place) {
    if (!batch.holdsSingles() && !inNewBucket) {
      return null;
    }
    int before = batch.holdsSingles() ? jobs.last() + 1 : 0;
    if (place == Place.AS_NEW) {
      return Lane.entry(batch.id, now.wallMs, before);
    }
    // At the head it may seem older than it is. Reading each would triple a mass expiry's cost.
    long submittedMs =
        batch.holdsSingles() && place != Place.HEAD
            ? singles.get(batch, jobs.first()).submittedMs()
            : batch.header().getSubmittedMs();
    return Lane.entry(batch.id, submittedMs, before);
  }

  /** Counts jobs into their lane, or out of it. */
  private void joinLane(
      Batch batch, Bucket.Kind kind, int jobs, @Nullable LaneEntry entry, Place place) {
    if (!batch.isStartable(kind)) {
      queues.noteSetAside(batch, jobs > 0 || batch.hasSetAside());
      return;
    }
    Lane lane = queues.changeLaneOf(batch, kind);
    lane.waiting += jobs;
    lane.room = batch.cap() == 0 ? Integer.MAX_VALUE : Math.max(0, batch.cap() - batch.running);
    if (entry != null) {
      lane.add(entry, place);
    }
    queues.dropIfEmpty(lane);
  }
}
