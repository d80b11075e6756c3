package squall.core.state;

import com.google.protobuf.ByteString;
import squall.api.Action;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.Footprints;
import squall.core.model.Store;
import squall.core.proto.BatchHeader;
import squall.core.proto.Commands;
import squall.core.proto.Image;
import squall.core.replay.Watches;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.batch.CommandCache;
import squall.core.state.batch.DeleteMarks;
import squall.core.state.batch.DoubtfulPasses;
import squall.core.state.batch.KeysOfDeletedJobs;
import squall.core.state.batch.LengthIndex;
import squall.core.state.batch.OpenBatches;
import squall.core.state.batch.OrderKeys;
import squall.core.state.batch.RowGroupIndex;
import squall.core.state.batch.Rows;
import squall.core.state.batch.SingleJobs;
import squall.core.state.batch.Tallies;
import squall.core.state.dependencies.Dependants;
import squall.core.state.dependencies.Prerequisites;
import squall.core.state.dependencies.Questions;
import squall.core.state.failures.LastWords;
import squall.core.state.failures.ProvisionalResults;
import squall.core.state.failures.ReviewTable;
import squall.core.state.failures.WithheldSaves;
import squall.core.state.files.CancelledFiles;
import squall.core.state.files.ObjectRecords;
import squall.core.state.files.StoredFiles;
import squall.core.state.queue.PendingQueueActions;
import squall.core.state.queue.Policies;
import squall.core.state.queue.Queues;
import squall.core.state.queue.SetupLanes;
import squall.core.state.queue.StartOrder;
import squall.core.state.queue.WholeQueues;
import squall.core.state.results.CompletionLog;
import squall.core.state.results.CompletionLogPruner;
import squall.core.state.results.Records;
import squall.core.state.results.WebhookEvents;
import squall.core.state.running.Attempts;
import squall.core.state.running.Checkpoints;
import squall.core.state.running.EndOrders;
import squall.core.state.running.StartedImage;
import squall.core.state.running.Timers;
import squall.core.state.sweep.FailureLimits;
import squall.core.state.sweep.Families;
import squall.core.state.sweep.SweepActs;
import squall.core.state.sweep.SweepLists;
import squall.core.state.sweep.SweepLosses;
import squall.core.state.usage.SlotMeter;

/**
 * The parts of one partition, put together from its store and saved back to it. What is in memory
 * is written at each save, as an image: all of the active queues, and what started jobs have done.
 */
public final class State {
  /**
   * Data of the earlier formats is valid in this one too, but for the lists of sweeps and reruns.
   */
  private static final int FORMAT = 13;

  /** A save is due when this much is unsaved, or if more, twice what the last image took. */
  private static final long MIN_UNSAVED_BYTES = 2 << 20;

  public final Store store;
  public final ApplyContext now;
  final Tallies tallies;
  final DeleteMarks deleteMarks;
  public final PendingQueueActions queueActions;
  public final Batches batches;
  public final OpenBatches openBatches;
  public final CommandCache commands = new CommandCache();
  public final SingleJobs singles;
  public final LastWords lastWords;
  public final Families families;
  public final Queues queues;
  public final Timers timers;
  public final SlotMeter meter;
  public final Records records;
  public final CompletionLog completions;
  public final CompletionLogPruner pruner;
  public final Checkpoints checkpoints;
  public final JobTransitions transitions;
  public final LaneRecounts recounts;
  public final WholeQueues wholeQueues;
  public final Rows rows;
  final LengthIndex lengths;
  public final StoredFiles files;
  public final ObjectRecords objects;
  public final CancelledFiles cancelledFiles;
  public final OrderKeys keys;
  public final KeysOfDeletedJobs deletedKeys;
  public final Watches watches;
  public final NoticeOutbox outbox;
  public final SweepLosses losses;
  public final SweepActs sweepActs;
  public final Prerequisites prerequisites;
  public final Dependants dependants;
  public final WebhookEvents webhookEvents;
  final SetupLanes setupLanes;
  public final FailureLimits failureLimits;
  public final Policies policies;
  public final Repairs repairs;
  final Attempts attempts;
  final ProvisionalResults provisionalResults;
  public final ReviewTable reviews;
  public final EndOrders endOrders;
  public final WithheldSaves withheldSaves;
  public final StartedImage started;

  /** The serial number of the last batch at home here. */
  long lastBatch;

  /** The length of the record of actions. */
  long actions;

  /** How many of those came in entries of formats up to 3. */
  long oldActions;

  /** The length of partition 0's record, up to the last action on a queue that has reached here. */
  private long actionsReached;

  private int imageBytes;

  public State(int partition, int partitions, Store store) {
    this.store = store;
    Image image = readImage(partition, store);
    now = new ApplyContext(partition, partitions);
    now.index = image.getAppliedIndex();
    now.clockMs = image.getClockMs();
    now.stoodClockMs = image.getStoodClockMs();
    lastBatch = image.getLastBatch();
    actions = image.getActions();
    oldActions = image.getFormat() < 5 ? actions : image.getOldActions();
    actionsReached = image.getActionsReached();
    now.branch = image.getBranch();
    tallies = new Tallies(store, Tallies.areCompleteIn(image));
    deleteMarks = new DeleteMarks(image.getDeleteMarksMap());
    queueActions = new PendingQueueActions(now, image.getDecreesList());
    batches = new Batches(store, tallies, queueActions, Footprints.cacheBytes(partitions));
    openBatches = new OpenBatches(store, batches);
    singles = new SingleJobs(store, commands);
    records = new Records(store);
    lastWords = new LastWords(image.getAwaitedWordsList());
    families = new Families(now, batches, records, lastWords);
    queues = new Queues(store, now, image);
    timers = new Timers(batches.started(), now);
    meter = new SlotMeter(store, now, queues, batches, image);
    completions =
        new CompletionLog(
            store,
            batches,
            image.getTotals().getEnded() - image.getUnlisted(),
            Footprints.cacheBytes(partitions));
    pruner = new CompletionLogPruner(store, completions, image.getPruning());
    checkpoints = new Checkpoints(store, now, batches.started());
    attempts = new Attempts(store, now);
    provisionalResults = new ProvisionalResults(store);
    reviews = new ReviewTable(store);
    endOrders = new EndOrders(store);
    withheldSaves = new WithheldSaves(provisionalResults, reviews, checkpoints);
    outbox = new NoticeOutbox(store, now, queues, batches, image.getOutbox());
    sweepActs = new SweepActs(store, now, outbox);
    losses = new SweepLosses(store, now);
    prerequisites = new Prerequisites(store, now, batches, families, outbox, losses, lastWords);
    lengths = new LengthIndex(store);
    RowGroupIndex rowGroups = new RowGroupIndex(store);
    objects = new ObjectRecords(store, now);
    cancelledFiles = new CancelledFiles(store, now, objects);
    rows = new Rows(store, now, commands, singles, lengths, rowGroups);
    setupLanes = new SetupLanes(now, singles, rows, queues, attempts);
    transitions =
        new JobTransitions(
            now,
            batches,
            singles,
            setupLanes,
            queues,
            timers,
            records,
            completions,
            checkpoints,
            attempts,
            provisionalResults,
            endOrders,
            reviews,
            prerequisites,
            new StartOrder(lengths),
            rowGroups,
            objects,
            meter);
    recounts = new LaneRecounts(now, batches, queues, transitions, image.getPastOldAvoidances());
    Questions questions = new Questions(store, now, outbox);
    webhookEvents = new WebhookEvents(store, now, queues);
    dependants =
        new Dependants(
            store,
            now,
            batches,
            families,
            queues,
            transitions,
            questions,
            webhookEvents,
            image.getDueList());
    failureLimits = new FailureLimits(store, now, batches, transitions, outbox);
    wholeQueues =
        new WholeQueues(batches, queues, tallies, completions, queueActions, prerequisites);
    files = new StoredFiles(store);
    keys = new OrderKeys(store, now, batches);
    deletedKeys = new KeysOfDeletedJobs(store, keys);
    watches = new Watches(store, now, queues);

    policies = new Policies(now, queues, outbox, meter, image.getLastSetting());
    repairs =
        new Repairs(now, batches, sweepActs, outbox, policies, dependants, image.getRepairs());
    started = new StartedImage(store, batches.started(), checkpoints, image);
    started.restore(batches::pin, transitions::restore);
    reviews.restore(batches.started());
    if (image.getFormat() > 0 && image.getFormat() < 4) {
      SweepLists.complete(store, batches);
      families.complete(store);
    }
    if (image.getFormat() > 0 && image.getFormat() < 13) {
      DoubtfulPasses.complete(store, batches);
    }
  }

  public void beginEntry(long index, ByteString bytes, int format, Commands first) {
    now.beginEntry(index, bytes, format, first);
    recounts.beginEntry();
  }

  /** The commands that follow are of this shipment of the entry. */
  public void turnTo(Commands shipment) {
    now.turnTo(shipment);
  }

  /** Takes the ID of a new batch at home here. */
  public long nextBatchId(boolean sweep, boolean spread) {
    return BatchIds.of(++lastBatch, now.partition, sweep, spread);
  }

  public long nextSinglesId() {
    return BatchIds.ofSingles(++lastBatch, now.partition);
  }

  /** Some or all of a batch's jobs are being deleted. */
  public void noteDelete(Batch batch) {
    if (now.format >= 10) {
      deleteMarks.note(batch.queue());
    }
  }

  public void record(Action action) {
    store.put(TableKeys.action(actions++), action.toByteArray());
    oldActions = now.format < 4 ? actions : oldActions;
  }

  /** The length of the record once it has the action in hand, or 0 in an entry of an old format. */
  public long actionsWithNext() {
    return now.format < 4 ? 0 : actions + 1;
  }

  /**
   * An action on a queue has got here, and with {@code whole} is done here. One that is overtaken,
   * or whose number is used again after a loss, is noted apart, since batches count it as earlier.
   *
   * @param count the length of partition 0's record with it, or 0 if it is in none
   */
  public void noteAction(long count, boolean whole) {
    openBatches.closeThrough(lastBatch);
    if (count > actionsReached) {
      actionsReached = whole ? count : actionsReached;
    } else if (count > 0 && now.format >= 5) {
      long nextBatch = BatchIds.of(lastBatch + 1, 0, false, false);
      store.put(TableKeys.lateAction(nextBatch, count - 1), new byte[0]);
    }
  }

  /**
   * A part of another partition's sweep arrives. The actions that its header counts as earlier are
   * out of turn if they come here after it.
   */
  public BatchHeader noteArrival(BatchHeader header) {
    actionsReached = Math.max(actionsReached, header.getActionsBefore());
    return header.toBuilder().setArrival(nextBatchId(false, false)).build();
  }

  public long actionsReached() {
    return actionsReached;
  }

  public boolean wantsSave() {
    long unsaved = records.unsavedBytes() + batches.unsavedBytes();
    return unsaved > Math.max(MIN_UNSAVED_BYTES, 2 * imageBytes());
  }

  public long imageBytes() {
    return imageBytes + started.bytes();
  }

  /**
   * After an entry: gives the store what has waited longest for a save, so that the save finds
   * little left to do. It lasts only from that save, like all that the store is given.
   */
  public void endEntry() {
    now.endEntry();
    records.writeOldest();
    batches.writeOldest();
  }

  public void save(long releaseThrough) {
    records.save();
    completions.save();
    batches.save();
    started.save(releaseThrough);
    Image.Builder image =
        Image.newBuilder()
            .setFormat(FORMAT)
            .addAllDecrees(queueActions.pending())
            .addAllDue(dependants.due())
            .addAllAwaitedWords(lastWords.encode())
            .setUnlisted(queues.totals().getEnded() - completions.end())
            .setPruning(pruner.encode())
            .setRepairs(repairs.encode())
            .setMeter(meter.encode())
            .setAppliedIndex(now.index)
            .setClockMs(now.clockMs)
            .setStoodClockMs(now.stoodClockMs)
            .setLastBatch(lastBatch)
            .setActions(actions)
            .setOldActions(oldActions)
            .setActionsReached(actionsReached)
            .addAllStartedParts(started.partCounts())
            .setBranch(now.branch)
            .putAllDeleteMarks(deleteMarks.encode())
            .setLastSetting(policies.lastSetting())
            .setPastOldAvoidances(recounts.isPastOldAvoidances())
            .setTallied(tallies.areComplete())
            .setOutbox(outbox.encode());
    queues.save(image);
    byte[] bytes = image.build().toByteArray();
    imageBytes = bytes.length;
    store.put(TableKeys.IMAGE, bytes);
  }

  private static Image readImage(int partition, Store store) {
    byte[] stored = store.get(TableKeys.IMAGE);
    if (stored == null) {
      return Image.getDefaultInstance();
    }
    Image image = Codecs.parse(Image.parser(), stored);
    if (image.getFormat() < 1 || image.getFormat() > FORMAT) {
      throw new IllegalStateException(
          "Partition %d is stored in format %d, but this version reads %d. Upgrade this server."
              .formatted(partition, image.getFormat(), FORMAT));
    }
    return image;
  }
}
