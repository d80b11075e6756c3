package squall.core.state;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Attempt;
import squall.api.Checkpoint;
import squall.api.CheckpointInfo;
import squall.api.Counts;
import squall.api.EndOrder;
import squall.api.OwedCase;
import squall.api.SavedFailures;
import squall.api.Stored;
import squall.api.Waiver;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.LostLeases;
import squall.core.proto.BatchHeader;
import squall.core.proto.Ended;
import squall.core.proto.Hints;
import squall.core.proto.JobRef;
import squall.core.proto.ListedSweep;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.OutboxQuery;
import squall.core.proto.OutboxState;
import squall.core.proto.PlacedRun;
import squall.core.proto.Scope;
import squall.core.proto.Spending;
import squall.core.proto.Staged;
import squall.core.proto.SweepsQuery;
import squall.core.proto.UsageEntry;
import squall.core.proto.UsageQuery;
import squall.core.proto.Verdict;
import squall.core.proto.WebhookEvent;
import squall.core.proto.WithheldSave;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.batch.DoubtfulPasses;
import squall.core.state.batch.LengthIndex;
import squall.core.state.batch.SingleJob;
import squall.core.state.files.CancelledFiles;
import squall.core.state.files.ObjectRecords;
import squall.core.state.queue.QueueState;
import squall.core.state.running.AttemptClock;
import squall.core.state.running.Started;
import squall.core.state.sweep.SweepLists;

/** All that a query may ask of a partition. Nothing here changes what it would do next. */
public final class PartitionView {
  private final State state;

  /** Of this replica's last term as the leader, which answers before its roll call is applied. */
  private long lossTerm;

  public PartitionView(State state) {
    this.state = state;
  }

  public void setLossTerm(long lossTerm) {
    this.lossTerm = lossTerm;
  }

  public boolean mayLackRuns(Batch sweep) {
    return Branches.isNewLoss(lossTerm, state.now.branch) || state.losses.mayLackRuns(sweep);
  }

  /** The members of a sweep's family whose job at an index has failed, oldest first. */
  public List<Batch> failedAt(Batch sweep, int index) {
    return state.families.failedAt(sweep, index);
  }

  /** Those in which the job with this index has ended, in any way. */
  public List<Batch> endedAt(Batch sweep, int index) {
    return state.families.endedAt(sweep, index);
  }

  /** A job's own list, without those of its other runs. */
  public List<OwedCase> owed(long batch, int index) {
    return state.records.owed.of(batch, index);
  }

  /** What a job's checkpoint, if it has one, says of its cases. */
  public SavedFailures savedFailures(Started job) {
    return state.checkpoints.failures(job);
  }

  /** Those of some jobs that had failed when they were cancelled, as their other runs see it. */
  public RoaringBitmap cancelledAfterFailure(Batch batch, RoaringBitmap among) {
    return state.families.cancelledAfterFailure(batch, among);
  }

  /**
   * Its cancelled jobs that may yet turn out to have failed. Callers must not change the result.
   */
  public RoaringBitmap unsettled(Batch batch) {
    return state.families.unsettled(batch);
  }

  /** The indexes at which a pass of one member waits for another's last words. */
  public RoaringBitmap unsettled(List<Batch> members) {
    return state.families.unsettled(members);
  }

  /** The members of a sweep's family that run the same tests as a sweep with this header. */
  public List<Batch> relatives(Batch sweep) {
    return state.families.relatives(sweep);
  }

  /** A batch, its reruns and theirs. */
  public List<Batch> members(Batch first) {
    return state.families.members(first);
  }

  /** Rises with each delete in a queue, or with an empty name in any. */
  public long deleteMark(String queue) {
    return state.deleteMarks.of(queue);
  }

  /** Whether an order has a call that its key's record lacks. */
  public boolean isNewCall(Order order) {
    return state.keys.isNewCall(order);
  }

  public boolean wasDeleted(long batch) {
    return state.prerequisites.wasDeleted(batch);
  }

  public RoaringBitmap notPassedWhenDeleted(long batch) {
    return state.prerequisites.notPassedWhenDeleted(batch);
  }

  public boolean awaitsWaiver(Batch sweep) {
    return state.prerequisites.awaitsWaiver(sweep);
  }

  public List<WebhookEvent> webhookEvents(String webhook) {
    return state.webhookEvents.next(webhook);
  }

  public ApplyContext now() {
    return state.now;
  }

  /** Do not keep it while finding others: it may be read anew. */
  public @Nullable Batch batch(long id) {
    return state.batches.find(id);
  }

  /** Null unless the batch is here and has that job. */
  public @Nullable Batch holding(JobRef job) {
    return state.batches.holding(job);
  }

  /** A slice of a queue's batches, or with an empty name of all. */
  public Batches.Slice slice(String queue, long from, int limit, boolean openOnly) {
    return state.batches.slice(queue, from, limit, openOnly);
  }

  /** The IDs of the batches that are in memory, which include all with started jobs. */
  public LongList activeBatches() {
    return state.batches.activeIds();
  }

  /** Whether a batch has running jobs here. It reads nothing from the store. */
  public boolean runsAny(long batch) {
    return state.batches.runsAny(batch);
  }

  public void scanSweeps(SweepsQuery query, long before, BiPredicate<Long, ListedSweep> visitor) {
    SweepLists.scan(state.store, query, before, visitor);
  }

  public @Nullable Started started(long batch, int index) {
    return state.batches.started(batch, index);
  }

  /** A running job's attempt, so far. */
  public Attempt.Builder attemptInHand(Started job) {
    return job.attempt().setLeastRunMs(new AttemptClock(state.now).leastSoFarMs(job));
  }

  /**
   * A job of the batch that has held its lease for so long, has no provisional result, and then
   * passes a test.
   */
  public @Nullable Started runningFor(Batch batch, long ms, Predicate<Started> test) {
    long sinceMs = state.now.clockMs - ms;
    return state
        .batches
        .started()
        .anyOf(
            batch,
            job ->
                job.isRunning()
                    && job.startedClockMs() <= sinceMs
                    && !job.hasProvisionalResult()
                    && test.test(job));
  }

  public List<Attempt> attempts(Started job) {
    return state.attempts.of(job);
  }

  public @Nullable Ended record(long batch, int index) {
    return state.records.find(batch, index);
  }

  /**
   * The same for a job that has ended, and may well be asked for again. A sweep's ID may come back
   * after its home has lost work, so its records are not kept.
   */
  public @Nullable Ended cachedRecord(long batch, int index) {
    if (BatchIds.isSweep(batch)) {
      return record(batch, index);
    }
    byte[] bytes =
        state.commands.getResult(
            batch,
            index,
            () ->
                requireNonNullElse(record(batch, index), Ended.getDefaultInstance()).toByteArray());
    return bytes.length == 0 ? null : Codecs.parse(Ended.parser(), bytes);
  }

  /** What the attempt in which a job was cancelled has stored, or null. */
  public @Nullable Stored leftAtCancel(long batch, Ended record) {
    return state.cancelledFiles.of(batch, record);
  }

  public int countWithLateWords(Batch batch) {
    return state.records.countWithLateWords(batch, batch.all());
  }

  /** See {@link CancelledFiles#areAwaited}. */
  public boolean awaitsFilesAfterCancel(long batch, int index, int epoch) {
    return batch(batch) != null
        && state.cancelledFiles.areAwaited(batch, record(batch, index), epoch);
  }

  /** The end of the output of the attempt in which the job was cancelled, or "". */
  public String lastWords(long batch, int index) {
    return state.records.lastWords(batch, index);
  }

  public LostLeases lostLeases(Started job) {
    return state.transitions.lostLeases(job);
  }

  public boolean takesOrder(EndOrder.KindCase kind, Started job) {
    return state.endOrders.applies(kind, job);
  }

  /** The job must have one. */
  public Map<String, Long> brokenMachines() {
    return state.reviews.brokenAtMs();
  }

  public List<WithheldSave> withheldSaves(Started job) {
    return state.withheldSaves.of(job, _ -> true);
  }

  public Verdict provisionalResult(Started job) {
    return state.provisionalResults.of(job);
  }

  public @Nullable Waiver waiver(Batch batch, int index) {
    return batch.waivers != null && batch.waived().contains(index)
        ? batch.waivers.of(state.store, batch.id, index)
        : null;
  }

  public Checkpoint checkpoint(Started job) {
    return state.checkpoints.read(job);
  }

  public CheckpointInfo checkpointInfo(Started job) {
    return state.checkpoints.info(job);
  }

  public ObjectRecords.Reader objects() {
    return state.objects.reader();
  }

  /** The hours or days that a query covers, and that may have usage. */
  public List<Long> usagePeriods(UsageQuery query) {
    return state.meter.periods(query);
  }

  public double unchargedCost() {
    return state.meter.unchargedCost();
  }

  public Spending spending(Batch sweep) {
    return state.meter.spending(sweep);
  }

  public Iterable<UsageEntry> usage(UsageQuery query, long period) {
    return state.meter.read(query, period);
  }

  public Checkpoint storedCheckpoint(long batch, int index, long sequence) {
    return state.checkpoints.readStored(batch, index, sequence);
  }

  public List<ByteString> command(Batch batch, int index) {
    return state.rows.command(batch, index);
  }

  /** The batch must hold single jobs, and have that one. */
  public SingleJob single(Batch batch, int index) {
    return state.singles.get(batch, index);
  }

  /** For its lease. */
  public String setupKey(Started job) {
    return state.setupLanes.keyInLease(job);
  }

  /** The records of single jobs, in order. */
  public List<SingleJob> singles(Batch batch, RoaringBitmap indexes) {
    return state.singles.getAll(batch, indexes);
  }

  public List<String> row(Batch sweep, int index) {
    return state.rows.of(sweep, index);
  }

  /** With the values of even a long product, which may take some milliseconds. */
  public BatchHeader wholeHeader(Batch batch) {
    return state.rows.products.whole(batch);
  }

  public byte[] rowPage(Batch sweep, int number) {
    return state.rows.page(sweep, number);
  }

  public Staged staged(ByteString id) {
    return state.rows.staged(id);
  }

  public ByteString files(Batch batch) {
    return state.files.of(batch);
  }

  public void scanLengths(Batch sweep, int from, Predicate<LengthIndex.Block> visitor) {
    state.lengths.scan(sweep, from, visitor);
  }

  public boolean isHeld(String queue) {
    return state.queues.isHeld(queue);
  }

  /** Some or all of its batches that have held or blocked jobs. */
  public Set<Long> setAside(String queue) {
    QueueState found = state.queues.find(queue);
    return found == null ? Set.of() : LongSets.unmodifiable(found.setAside);
  }

  public Hints hints(long since) {
    return state.queues.hints(since);
  }

  public boolean areTalliesComplete() {
    return state.tallies.areComplete();
  }

  public Counts tally(String queue) {
    return state.tallies.count(queue, state.batches, state.queues);
  }

  public Batches.Slice withDoubtfulPasses(String queue, long from, int most) {
    return DoubtfulPasses.slice(state.store, queue, from, most);
  }

  public LongStream pendingCancels(String queue) {
    return state.queueActions.cancels(queue);
  }

  public List<String> cancelledQueues() {
    return state.queueActions.cancelledQueues();
  }

  public long journalEnd() {
    return state.completions.end();
  }

  public Iterator<PlacedRun> journalRuns(long position) {
    return journalRuns(position, Scope.getDefaultInstance());
  }

  /** Runs outside the scope may be left out. */
  public Iterator<PlacedRun> journalRuns(long position, Scope scope) {
    return state.completions.runs(position, scope);
  }

  public Iterator<Integer> journalIndexes(PlacedRun run, long position) {
    return state.completions.indexes(run, position);
  }

  public @Nullable OrderReply earlierReply(Order order) {
    return state.keys.earlierReply(order, state.keys.find(order.getKey()));
  }

  public OutboxState outbox(OutboxQuery query) {
    return state.outbox.state(query);
  }

  public long actionCount() {
    return state.actions;
  }

  public long oldActionCount() {
    return state.oldActions;
  }

  public void scanActions(long from, BiPredicate<byte[], byte[]> visitor) {
    state.store.scan(TableKeys.action(from), TableKeys.after(TableKeys.ACTIONS), visitor);
  }

  /**
   * Visits the positions of the actions that came out of turn after a batch, while that is true.
   */
  public void scanLateActions(long batch, LongPredicate visitor) {
    state.store.scan(
        TableKeys.lateAction(batch + 1, 0),
        TableKeys.after(TableKeys.LATE_ACTIONS),
        (key, _) -> visitor.test(TableKeys.lastNumber(key)));
  }

  /** Brings a slice's batches into the cache, with one scan of the store. */
  public void readAhead(Batches.Slice slice) {
    var _ = state.batches.visit(slice, _ -> true);
  }
}
