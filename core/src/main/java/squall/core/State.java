package squall.core;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import squall.core.proto.Filter;
import squall.core.proto.Image;
import squall.core.proto.StartedChunk;
import squall.core.proto.StoredStarted;

/**
 * The parts of one partition, put together from its store and saved back to it. What is in memory
 * is written whole at each save, as an image: its size follows the started jobs and active queues.
 */
final class State {
  private static final int FORMAT = 1;
  private static final int JOBS_IN_CHUNK = 2_048;

  /** A save is due when this much is unsaved, or if more, twice what the last image took. */
  private static final long MIN_UNSAVED_BYTES = 2 << 20;

  private static final int DIRTY_BATCH_BYTES = 512;

  final Store store;
  final Now now;
  final Batches batches;
  final Queues queues;
  final Timers timers;
  final Records records;
  final Journal journal;
  final Checkpoints checkpoints;
  final Ledger ledger;
  final Rows rows;
  final ShippedFiles files;
  final OrderKeys keys;
  final Watches watches;
  final Outbox outbox;
  final Policies policies;
  final JobViews views;

  /** The serial number of the last batch at home here. */
  long lastBatch;

  /** The length of the record of actions. */
  long actions;

  private int chunks;
  private long imageBytes;

  State(int partition, int partitions, Store store) {
    this.store = store;
    Image image = readImage(partition, store);
    now = new Now(partition, partitions);
    now.index = image.getAppliedIndex();
    now.clockMs = image.getClockMs();
    lastBatch = image.getLastBatch();
    actions = image.getActions();
    chunks = image.getChunks();
    batches = new Batches(store);
    queues = new Queues(store, now, image);
    timers = new Timers(batches, now);
    records = new Records(store);
    journal = new Journal(store, image.getTotals().getEnded());
    checkpoints = new Checkpoints(store, now);
    ledger = new Ledger(now, batches, queues, timers, records, journal, checkpoints);
    rows = new Rows(store, now);
    files = new ShippedFiles(store);
    keys = new OrderKeys(store);
    watches = new Watches(store, queues);
    outbox = new Outbox(store, now, queues, image.getOutbox());
    policies = new Policies(now, queues, outbox);
    views = new JobViews(now, queues, rows, records, checkpoints);
    restoreStarted();
  }

  Selection selection(Filter filter) {
    return new Selection(queues, rows, filter);
  }

  boolean wantsSave() {
    long unsaved = records.unsavedBytes() + (long) DIRTY_BATCH_BYTES * batches.dirtyCount();
    return unsaved > Math.max(MIN_UNSAVED_BYTES, 2 * imageBytes);
  }

  void save(long releaseThrough) {
    records.save();
    journal.save();
    batches.save();
    saveStarted(releaseThrough);
    Image.Builder image =
        Image.newBuilder()
            .setFormat(FORMAT)
            .setAppliedIndex(now.index)
            .setClockMs(now.clockMs)
            .setLastBatch(lastBatch)
            .setActions(actions)
            .setChunks(chunks)
            .setOutbox(outbox.encode());
    queues.save(image);
    putImagePart(Keys.IMAGE, image.build().toByteArray());
  }

  private void saveStarted(long releaseThrough) {
    int chunksBefore = chunks;
    chunks = 0;
    imageBytes = 0;
    StartedChunk.Builder chunk = StartedChunk.newBuilder();
    batches.forEachStarted(
        job -> {
          checkpoints.moveToStore(job, releaseThrough);
          if (chunk.addJobs(job.encode()).getJobsCount() == JOBS_IN_CHUNK) {
            putChunk(chunk);
          }
        });
    if (chunk.getJobsCount() > 0) {
      putChunk(chunk);
    }
    for (int unused = chunks; unused < chunksBefore; unused++) {
      store.delete(Keys.startedChunk(unused));
    }
  }

  private void putChunk(StartedChunk.Builder chunk) {
    putImagePart(Keys.startedChunk(chunks++), chunk.build().toByteArray());
    chunk.clear();
  }

  private void putImagePart(byte[] key, byte[] value) {
    imageBytes += value.length;
    store.put(key, value);
  }

  private void restoreStarted() {
    Map<String, String> workers = new HashMap<>();
    for (int number = 0; number < chunks; number++) {
      byte[] chunk = Objects.requireNonNull(store.get(Keys.startedChunk(number)));
      imageBytes += chunk.length;
      for (StoredStarted job : Codecs.parse(StartedChunk.parser(), chunk).getJobsList()) {
        String worker = workers.computeIfAbsent(job.getWorker(), name -> name);
        ledger.restore(new Started(batches.pin(job.getBatch()), job, worker));
      }
    }
  }

  private static Image readImage(int partition, Store store) {
    byte[] stored = store.get(Keys.IMAGE);
    if (stored == null) {
      return Image.getDefaultInstance();
    }
    Image image = Codecs.parse(Image.parser(), stored);
    if (image.getFormat() != FORMAT) {
      throw new IllegalStateException(
          "Partition %d is stored in format %d, but this version reads %d. Upgrade this server."
              .formatted(partition, image.getFormat(), FORMAT));
    }
    return image;
  }
}
