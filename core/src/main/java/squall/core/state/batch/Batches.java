package squall.core.state.batch;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.Limits;
import squall.api.Waiver;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.BatchHeader;
import squall.core.proto.BatchProgress;
import squall.core.proto.JobRef;
import squall.core.state.TableKeys;
import squall.core.state.queue.PendingQueueActions;
import squall.core.state.running.Started;
import squall.core.state.running.StartedJobs;
import squall.core.state.sweep.SweepLists;

/**
 * A partition's batches. Those with started jobs or unsaved changes are in memory, and the rest are
 * read from the store when wanted. Which are in memory differs between replicas and decides
 * nothing.
 */
public final class Batches {
  /** Status reads fall on all batches alike, and a busy harness fills one every few seconds. */
  private static final int RECENT = 2_048;

  /** Past this many changed batches, the first to have changed is written ahead of the save. */
  private static final int MAX_DIRTY = 2_048;

  /** As many as a save may write at once, or a step toward one. */
  private static final int DIRTY_IN_SLICE = 256;

  /** One that takes more memory is too slow to write so often, and waits for the save. */
  private static final int LARGE_BATCH_BYTES = 16 << 10;

  private static final int DIRTY_BATCH_BYTES = 512;
  private static final byte[] OPEN = {0};
  private static final byte[] ENDED = {1};

  /** Up to this size a header is rewritten with its progress, so that one look-up finds both. */
  private static final int SMALL_HEADER_BYTES = 512;

  /** Deleting a range is cheap to ask for, but a store slows down under many of them. */
  private static final int KEYS_DELETED_ONE_BY_ONE = 256;

  /** Finding those keys reads their values too. */
  private static final int BYTES_DELETED_ONE_BY_ONE = 2 << 20;

  /** A deleted job's disk is freed only after a save, which an idle partition would never make. */
  private static final int DELETED_JOB_BYTES = 4_096;

  private final Store store;
  private final Tallies tallies;
  private final PendingQueueActions queueActions;
  private final Long2ObjectMap<Batch> active = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectLinkedOpenHashMap<Batch> recent = new Long2ObjectLinkedOpenHashMap<>();
  private final Queue<Batch> dirty = new ArrayDeque<>();
  private final List<Batch> dirtyAndLarge = new ArrayList<>();
  private final StartedJobs started = new StartedJobs();
  private final Batch.Home home;
  private final long cacheBytes;
  private int mostDirty = MAX_DIRTY;
  private long activeBytes;
  private long recentBytes;
  private long pinnedSinceSaveBytes;
  private long deletedSinceSaveBytes;

  /** Recent batches may take {@code cacheBytes}, and their settings as much again. */
  public Batches(Store store, Tallies tallies, PendingQueueActions queueActions, long cacheBytes) {
    this.cacheBytes = cacheBytes;
    this.store = store;
    home = new Batch.Home(new SettingsCache(store, cacheBytes), started);
    this.tallies = tallies;
    this.queueActions = queueActions;
  }

  public @Nullable Started started(long batch, int index) {
    return started.find(batch, index);
  }

  public StartedJobs started() {
    return started;
  }

  /** Do not keep a batch that is not {@link #changed} while finding others: it may be read anew. */
  public @Nullable Batch find(long id) {
    Batch batch = inMemory(id);
    return batch != null ? batch : load(id, store.get(TableKeys.progress(id)), this::storedHeader);
  }

  /** Null unless the batch is here and has that job. */
  public @Nullable Batch holding(JobRef job) {
    Batch batch = find(job.getBatch());
    return batch != null && batch.all().contains(job.getIndex()) ? batch : null;
  }

  /**
   * Finds each of a slice's batches in turn, until the visitor says false. Returns the ID to go on
   * from, or 0 at the end.
   */
  public long visit(Slice slice, Predicate<Batch> visitor) {
    if (slice.ids().isEmpty()) {
      return slice.next();
    }
    ReadAhead headers = new ReadAhead(store, TableKeys::header, slice.ids());
    ReadAhead progress = new ReadAhead(store, TableKeys::progress, slice.ids());
    boolean goesOn = true;
    for (long id : slice.ids().toLongArray()) {
      if (!goesOn) {
        return id;
      }
      Batch batch = inMemory(id);
      batch = batch != null ? batch : load(id, progress.get(id), headers::get);
      goesOn = batch == null || visitor.test(batch);
    }
    return slice.next();
  }

  /** Keeps a batch in memory until it is written with no started jobs. */
  public Batch pin(long id) {
    Batch batch = Objects.requireNonNull(find(id), "A started job's batch is missing");
    pin(batch);
    return batch;
  }

  public void changed(Batch batch) {
    if (!batch.dirty) {
      batch.dirty = true;
      dirty.add(batch);
      pin(batch);
    }
  }

  public Batch create(long id, BatchHeader header, BatchProgress progress) {
    boolean small = header.getSerializedSize() <= SMALL_HEADER_BYTES;
    BatchProgress first = small ? progress.toBuilder().setHeader(header).build() : progress;
    Batch batch = new Batch(id, header, first, home);
    if (!small) {
      store.put(TableKeys.header(id), header.toByteArray());
    }
    // A slice must find its key at once, and the cache its header.
    store.put(TableKeys.progress(id), first.toByteArray());
    store.put(inQueue(batch), batch.hasEnded() ? ENDED : OPEN);
    changed(batch);
    return batch;
  }

  /** Keeps the bitmap of a spread sweep's indexes, for a partition that may lose its part. */
  public void keepIndexes(long sweep, ByteString bitmap) {
    store.put(TableKeys.sweepIndexes(sweep), bitmap.toByteArray());
  }

  public void dropIndexes(long sweep) {
    store.delete(TableKeys.sweepIndexes(sweep));
  }

  public Optional<ByteString> keptIndexes(long sweep) {
    return Optional.ofNullable(store.get(TableKeys.sweepIndexes(sweep))).map(ByteString::copyFrom);
  }

  /** Counts the memory of a batch that is {@link #changed}, after its sets have grown. */
  public void recount(Batch batch) {
    int more = batch.footprint() - batch.countedBytes;
    batch.countedBytes += more;
    activeBytes += more;
    pinnedSinceSaveBytes += more;
  }

  /**
   * Waives those of some jobs that are in doubt, or failed with no waiver, and returns how many.
   */
  public int waive(long id, RoaringBitmap chosen, Waiver waiver) {
    Batch batch = Objects.requireNonNull(find(id));
    RoaringBitmap jobs = RoaringBitmap.and(chosen, batch.failed);
    jobs.andNot(batch.waived());
    if (!jobs.isEmpty()) {
      changed(batch);
      batch.changeWaivers().add(store, id, jobs, waiver);
      recount(batch);
    }
    RoaringBitmap doubted = RoaringBitmap.and(chosen, batch.inDoubt());
    if (!doubted.isEmpty()) {
      changed(batch);
      DoubtfulPasses.remove(store, batch);
      batch.dropDoubt(doubted);
      DoubtfulPasses.add(store, batch);
      recount(batch);
    }
    return jobs.getCardinality() + doubted.getCardinality();
  }

  public void allEnded(Batch batch) {
    store.put(inQueue(batch), ENDED);
    SweepLists.ended(store, batch);
  }

  /** A job of the batch has come to be in doubt. */
  public void noteDoubt(Batch batch) {
    DoubtfulPasses.add(store, batch);
  }

  /** A job of the batch has skipped itself. */
  public void noteSkip(Batch batch) {
    if (batch.skipped().getCardinality() == 1) {
      DoubtfulPasses.add(store, batch);
    }
  }

  /** Counts the next job into a batch of single jobs. */
  public void grow(Batch batch) {
    if (batch.hasEnded()) {
      store.put(inQueue(batch), OPEN);
    }
    batch.grow();
    changed(batch);
  }

  /** Deletes some of a batch's single jobs, which must have ended. Others stay. */
  public void deleteSome(Batch batch, RoaringBitmap jobs) {
    changed(batch);
    for (int index : jobs) {
      store.delete(TableKeys.commands(batch.id, index));
      store.delete(TableKeys.ended(batch.id, index));
      if (batch.cancelReason(index) != null) {
        store.delete(TableKeys.lastWords(batch.id, index));
        store.delete(TableKeys.leftAtCancel(batch.id, index));
      } else if (batch.mayHaveLateFailure(index)) {
        store.delete(TableKeys.lastWords(batch.id, index));
      }
      if (batch.settings().shape().getReports()) {
        store.delete(TableKeys.owed(batch.id, index));
      }
    }
    if (batch.waivers != null) {
      batch.waivers.forget(store, batch.id, jobs);
    }
    DoubtfulPasses.remove(store, batch);
    batch.forget(jobs);
    DoubtfulPasses.add(store, batch);
    deletedSinceSaveBytes += (long) DELETED_JOB_BYTES * jobs.getCardinality();
  }

  public void delete(Batch batch) {
    tallies.update(batch, Counts.getDefaultInstance());
    var _ = batch.settings(); // Its callers may still ask for them.
    batch.dirty = false;
    unpin(batch);
    removeRecent(batch.id);
    if (!batch.holdsHeader()) {
      store.delete(TableKeys.header(batch.id));
    }
    store.delete(TableKeys.progress(batch.id));
    store.delete(inQueue(batch));
    DoubtfulPasses.remove(store, batch);
    if (BatchIds.isSpread(batch.id)) {
      dropIndexes(batch.id);
    }
    deleteCommands(batch);
    deletedSinceSaveBytes += (long) DELETED_JOB_BYTES * batch.total;
    deleteAll(TableKeys.allEnded(batch.id));
    if (batch.waivers != null) {
      batch.waivers.delete(store, batch.id);
    }
    if (batch.spec().getKeepCheckpoint()) {
      deleteAll(TableKeys.allCheckpoints(batch.id));
    }
  }

  /** A scan costs more than all the rest, and a queue may have a million batches to delete. */
  private void deleteCommands(Batch batch) {
    if (batch.holdsSingles() && batch.total > KEYS_DELETED_ONE_BY_ONE) {
      byte[] prefix = TableKeys.allCommands(batch.id);
      store.deleteRange(prefix, TableKeys.after(prefix));
    } else if (batch.holdsSingles()) {
      batch.all().forEach((int index) -> store.delete(TableKeys.commands(batch.id, index)));
    } else if (!batch.header().hasSweep()) {
      for (int page = 0; page < Math.ceilDiv(batch.total, Limits.ROWS_IN_PAGE); page++) {
        store.delete(TableKeys.commands(batch.id, page));
      }
    }
  }

  private void deleteAll(byte[] prefix) {
    List<byte[]> keys = new ArrayList<>();
    long enoughBytes = deletedSinceSaveBytes + BYTES_DELETED_ONE_BY_ONE;
    BooleanSupplier few =
        () -> keys.size() < KEYS_DELETED_ONE_BY_ONE && deletedSinceSaveBytes < enoughBytes;
    store.scan(
        prefix,
        TableKeys.after(prefix),
        (key, value) -> {
          keys.add(key);
          deletedSinceSaveBytes += value.length;
          return few.getAsBoolean();
        });
    if (few.getAsBoolean()) {
      keys.forEach(store::delete);
    } else {
      store.deleteRange(prefix, TableKeys.after(prefix));
    }
  }

  /** Some batches' IDs in order, and the ID to go on from, or 0 at the end. */
  public record Slice(LongList ids, long next) {}

  /** A slice of a queue's batches, or with an empty name of all. */
  public Slice slice(String queue, long from, int limit, boolean openOnly) {
    ByteString name = ByteString.copyFromUtf8(queue);
    byte[] first = queue.isEmpty() ? TableKeys.progress(from) : TableKeys.inQueue(name, from);
    byte[] end = TableKeys.after(queue.isEmpty() ? TableKeys.BATCHES : TableKeys.queue(name));
    LongList ids = new LongArrayList();
    var scan =
        new Object() {
          long next;
          int passedOver;
        };
    store.scan(
        first,
        end,
        (key, value) -> {
          if (ids.size() + scan.passedOver / 16 >= limit) {
            scan.next = TableKeys.lastNumber(key);
          } else if (openOnly && !queue.isEmpty() && value[0] == ENDED[0]) {
            scan.passedOver++;
          } else {
            ids.add(TableKeys.lastNumber(key));
          }
          return scan.next == 0;
        });
    return new Slice(ids, scan.next);
  }

  public boolean runsAny(long id) {
    Batch batch = active.get(id);
    return batch != null && batch.running > 0;
  }

  /** Those that may have started jobs, in no particular order. */
  public Collection<Batch> active() {
    return active.values();
  }

  /** Those whose stored progress is out of date. */
  List<Batch> unwritten() {
    return Stream.concat(dirty.stream(), dirtyAndLarge.stream())
        .filter(batch -> batch.dirty)
        .distinct()
        .toList();
  }

  /** A copy of the {@link #active} ones' IDs. */
  public LongList activeIds() {
    return LongList.of(active.keySet().toLongArray());
  }

  /** Leaves only the {@link #active} ones in memory. */
  public void forgetRecent() {
    recent.clear();
    recentBytes = 0;
  }

  /** About the memory and the disk that a save could free. */
  public long unsavedBytes() {
    long batches = (long) dirty.size() + dirtyAndLarge.size();
    return Math.max(DIRTY_BATCH_BYTES * batches, pinnedSinceSaveBytes) + deletedSinceSaveBytes;
  }

  /** About the heap that the {@link #active} ones take, without their started jobs. */
  public long activeBytes() {
    return activeBytes;
  }

  /** Only between entries, since batches may leave memory. */
  public void writeOldest() {
    while (dirty.size() > mostDirty) {
      Batch batch = dirty.remove();
      if (batch.countedBytes >= LARGE_BATCH_BYTES) {
        dirtyAndLarge.add(batch);
      } else {
        write(batch);
        pinnedSinceSaveBytes = Math.max(0, pinnedSinceSaveBytes - batch.countedBytes);
      }
    }
  }

  /** A step toward a save, between entries. Returns whether no more than a slice is left for it. */
  public boolean writeAhead() {
    mostDirty = Math.max(DIRTY_IN_SLICE, Math.min(mostDirty, dirty.size()) - DIRTY_IN_SLICE);
    writeOldest();
    return mostDirty == DIRTY_IN_SLICE;
  }

  public void save() {
    mostDirty = MAX_DIRTY;
    dirtyAndLarge.forEach(this::write);
    dirtyAndLarge.clear();
    dirty.forEach(this::write);
    dirty.clear();
    pinnedSinceSaveBytes = 0;
    deletedSinceSaveBytes = 0;
    tallies.save();
  }

  /** Unless it has been deleted since it changed. */
  private void write(Batch batch) {
    if (batch.dirty) {
      batch.dirty = false;
      queueActions.stamp(batch);
      store.put(TableKeys.progress(batch.id), batch.encodeProgress());
      tallies.update(batch, batch.storedCounts());
      if (batch.hasStarted()) {
        recount(batch);
      } else {
        unpin(batch);
        if (batch.holdsSingles()) {
          addRecent(batch); // Its next job is likely to come soon.
        }
      }
    }
  }

  private void pin(Batch batch) {
    if (active.put(batch.id, batch) == null) {
      removeRecent(batch.id);
      batch.countedBytes = 0;
      recount(batch);
    }
  }

  private void unpin(Batch batch) {
    if (active.remove(batch.id) != null) {
      activeBytes -= batch.countedBytes;
    }
  }

  private void removeRecent(long id) {
    Batch batch = recent.remove(id);
    recentBytes -= batch == null ? 0 : batch.countedBytes;
  }

  private @Nullable Batch inMemory(long id) {
    Batch batch = active.get(id);
    return batch != null ? batch : recent.getAndMoveToLast(id);
  }

  private byte @Nullable [] storedHeader(long id) {
    return store.get(TableKeys.header(id));
  }

  private @Nullable Batch load(
      long id, byte @Nullable [] stored, LongFunction<byte @Nullable []> headers) {
    if (stored == null) {
      return null;
    }
    BatchProgress progress = Codecs.parse(BatchProgress.parser(), stored);
    BatchHeader header =
        progress.hasHeader()
            ? progress.getHeader()
            : Codecs.parse(
                BatchHeader.parser(),
                Objects.requireNonNull(headers.apply(id), "A batch's header is missing"));
    Batch batch = new Batch(id, header, progress, home);
    queueActions.catchUp(batch);
    addRecent(batch);
    return batch;
  }

  private void addRecent(Batch batch) {
    batch.tallied = batch.storedCounts();
    batch.countedBytes = batch.footprint();
    recentBytes += batch.countedBytes;
    while (!recent.isEmpty() && (recent.size() >= RECENT || recentBytes > cacheBytes)) {
      removeRecent(recent.firstLongKey());
    }
    recent.put(batch.id, batch);
  }

  private static byte[] inQueue(Batch batch) {
    return TableKeys.inQueue(ByteString.copyFromUtf8(batch.queue()), batch.id);
  }
}
