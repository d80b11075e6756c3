package squall.platform.real;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import squall.platform.KeyValueStore;
import squall.platform.StoreException;

/**
 * The store on RocksDB, without its write-ahead log. One column family keeps the writes in order:
 * write buffers reach the disk whole, oldest first. After a full disk, RocksDB watches for room and
 * carries on by itself, with nothing lost.
 */
public final class RocksStore implements KeyValueStore {
  /** The share of the process's open-file limit that the store may take. */
  public static final int MAX_OPEN_FILES = 512;

  private static final int BYTES_FOR_A_KEY = 64;
  private static final int DELETIONS_IN_SAMPLE = 32;
  private static final int SAMPLED_KEYS_OF_RANGE = 256;
  private static final long SAMPLED_BYTES_OF_RANGE = 16 << 20;

  private final UnaryOperator<String> explain;
  private final Options options;
  private final RocksDB db;
  private final FlushMark mark;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final Set<View> views = ConcurrentHashMap.newKeySet();
  private final SpaceReclaimer reclaimer;

  /** Every call holds the read lock, since native memory used after closing would crash the JVM. */
  private final ReadWriteLock use = new ReentrantReadWriteLock();

  private boolean closed;

  private RocksStore(
      Path folder,
      UnaryOperator<String> explain,
      Options options,
      RocksDB db,
      FlushMark mark,
      LongSupplier reserveBytes) {
    this.explain = explain;
    this.options = options;
    this.db = db;
    this.mark = mark;
    this.reclaimer = new SpaceReclaimer(db, folder, views::isEmpty, reserveBytes);
    CompactionThreads.add(db);
  }

  /** Opens the store in a folder, or makes one if the folder does not exist. */
  public static RocksStore open(Path folder) {
    return open(folder, UnaryOperator.identity(), () -> 0);
  }

  /** {@code explain} rewords each failure's message. */
  static RocksStore open(Path folder, UnaryOperator<String> explain, LongSupplier reserveBytes) {
    Options options = RocksSettings.options();
    try {
      if (FileDisk.examine(folder).isEmpty()) {
        create(folder);
      }
      // A killed process may have left a name that is visible but not yet lasting.
      FileDisk.sync(folder.toAbsolutePath().resolveSibling(""));
      FlushMark mark = new FlushMark(folder);
      mark.check(options);
      RocksDB db = RocksDB.open(options, folder.toString());
      mark.advance(db);
      return new RocksStore(folder, explain, options, db, mark, reserveBytes);
    } catch (RocksDBException | IOException e) {
      options.close();
      throw failure("open " + folder, e, explain);
    }
  }

  /** It gets its name only once it is whole, so one that lacks a file is always damaged. */
  private static void create(Path folder) throws IOException, RocksDBException {
    Path unfinished = folder.resolveSibling("next-" + folder.getFileName());
    OwnFolders.delete(unfinished);
    try (Options options = RocksSettings.options().setCreateIfMissing(true)) {
      RocksDB.open(options, unfinished.toString()).closeE();
    }
    FileDisk.sync(unfinished);
    Files.move(unfinished, folder, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return call("read", () -> db.get(key));
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    run("read", () -> scanAt(null, from, to, visitor));
  }

  @Override
  public void write(List<Change> changes) {
    run("write", () -> writeBatch(changes));
  }

  @Override
  public void flush() {
    // This fails at once after a full disk. A flush would queue work that takes a second to fail,
    // and RocksDB resumes only when none is queued.
    write(List.of());
    try (FlushOptions now = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      run("flush", () -> db.flush(now));
    }
    run("flush", () -> mark.advance(db));
  }

  @Override
  public Snapshot snapshot() {
    return call(
        "read",
        () -> {
          View view = new View(db.getSnapshot());
          views.add(view);
          return view;
        });
  }

  @Override
  public long bytesIn(byte[] from, byte[] to) {
    return call("read", () -> reclaimer.bytesIn(new DeleteRange(from, to)));
  }

  @Override
  public void reclaim(Runnable done) {
    reclaimer.urge(done);
  }

  /** The size of the files that hold keys and values. */
  public long diskBytes() {
    return call(
        "read",
        () ->
            db.getLongProperty("rocksdb.total-sst-files-size")
                + db.getLongProperty("rocksdb.total-blob-file-size"));
  }

  /** Write buffers and cache. */
  public long memoryBytes() {
    return call(
        "read",
        () ->
            db.getLongProperty("rocksdb.size-all-mem-tables")
                + db.getLongProperty("rocksdb.block-cache-usage"));
  }

  /** Does now what is otherwise done every few seconds. */
  void reclaimSpace() {
    run("compact", reclaimer::reclaim);
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    CompactionThreads.remove(db);
    db.cancelAllBackgroundWork(false);
    reclaimer.close();
    use.writeLock().lock();
    try {
      closed = true;
      views.forEach(View::release);
      db.close();
      unlogged.close();
      options.close();
    } finally {
      use.writeLock().unlock();
    }
  }

  private void writeBatch(List<Change> changes) throws RocksDBException {
    long deletedBytes = bytesDeletedBy(changes);
    try (WriteBatch batch = new WriteBatch(roomFor(changes))) {
      for (Change change : changes) {
        switch (change) {
          case Put(byte[] key, var value) when value == null -> batch.delete(key);
          case Put(byte[] key, var value) -> batch.put(key, value);
          case DeleteRange range -> {
            // RocksDB takes a backward range for damage, and refuses all later writes.
            if (Arrays.compareUnsigned(range.from(), range.to()) < 0) {
              batch.deleteRange(range.from(), range.to());
            }
          }
        }
      }
      db.write(unlogged, batch);
    }
    for (Change change : changes) {
      if (change instanceof DeleteRange range) {
        reclaimer.deleted(range);
      }
    }
    reclaimer.deleted(deletedBytes);
  }

  /**
   * From a sample, since RocksDB learns what a deletion frees only by compacting. Of a range only
   * the start is counted, which matters if it has few keys and large values.
   */
  private long bytesDeletedBy(List<Change> changes) throws RocksDBException {
    List<Change> deletions =
        changes.stream()
            .filter(change -> !(change instanceof Put put) || put.value() == null)
            .toList();
    int stride = Math.ceilDiv(deletions.size(), DELETIONS_IN_SAMPLE);
    long bytes = 0;
    for (int i = stride / 2; i < deletions.size(); i += stride) {
      bytes +=
          switch (deletions.get(i)) {
            case Put(byte[] key, _) -> storedBytes(key);
            case DeleteRange range -> storedBytesAtStart(range);
          };
    }
    return bytes * stride;
  }

  private long storedBytes(byte[] key) throws RocksDBException {
    int length = db.get(key, new byte[0]);
    return length == RocksDB.NOT_FOUND ? 0 : (long) key.length + length;
  }

  private long storedBytesAtStart(DeleteRange range) throws RocksDBException {
    LongSummaryStatistics seen = new LongSummaryStatistics();
    scanAt(
        null,
        range.from(),
        range.to(),
        (key, value) -> {
          seen.accept((long) key.length + value.length);
          return seen.getCount() < SAMPLED_KEYS_OF_RANGE && seen.getSum() < SAMPLED_BYTES_OF_RANGE;
        });
    return seen.getSum();
  }

  /** A batch that has to grow copies all that it holds, each time to memory not yet touched. */
  private static int roomFor(List<Change> changes) {
    long bytes = 0;
    for (Change change : changes) {
      bytes += BYTES_FOR_A_KEY;
      if (change instanceof Put(_, var value) && value != null) {
        bytes += value.length;
      }
    }
    return Ints.saturatedCast(bytes);
  }

  private void scanAt(
      org.rocksdb.@Nullable Snapshot moment,
      byte[] from,
      byte[] to,
      BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    // Without the bound, a scan of an empty range would walk its neighbours' tombstones.
    try (Slice bound = new Slice(to);
        ReadOptions bounded = new ReadOptions().setSnapshot(moment).setIterateUpperBound(bound);
        // A snapshot is read through once, and must not push out what the replicas use.
        RocksIterator keys = db.newIterator(bounded.setFillCache(moment == null))) {
      keys.seek(from);
      while (keys.isValid() && visitor.test(keys.key(), keys.value())) {
        keys.next();
      }
      keys.status();
    }
  }

  private <T extends @Nullable Object> T call(String verb, Call<T> call) {
    use.readLock().lock();
    try {
      checkState(!closed, "the store is closed");
      return call.make();
    } catch (RocksDBException e) {
      throw failure(verb, e, explain);
    } finally {
      use.readLock().unlock();
    }
  }

  private void run(String verb, Action action) {
    call(
        verb,
        () -> {
          action.run();
          return true;
        });
  }

  private static StoreException failure(String verb, Exception e, UnaryOperator<String> explain) {
    StoreException.Kind kind =
        e instanceof RocksDBException own ? kindOf(own) : StoreException.Kind.OTHER;
    String message = "the store could not " + verb + ": " + e.getMessage();
    return new StoreException(kind, explain.apply(message), e);
  }

  private static StoreException.Kind kindOf(RocksDBException e) {
    Status status = e.getStatus();
    String text = String.valueOf(e.getMessage());
    if (status != null && status.getSubCode() == Status.SubCode.NoSpace) {
      return StoreException.Kind.DISK_FULL;
    }
    // A missing file has no code of its own, nor has a failed read.
    if ((status != null && status.getCode() == Status.Code.Corruption)
        || text.contains("No such file")
        || text.contains("does not exist")) {
      return StoreException.Kind.DAMAGED;
    }
    return text.contains("While pread") || text.contains("While reading")
        ? StoreException.Kind.UNREADABLE
        : StoreException.Kind.OTHER;
  }

  private interface Call<T extends @Nullable Object> {
    T make() throws RocksDBException;
  }

  private interface Action {
    void run() throws RocksDBException;
  }

  /** Its monitor, always taken after the store's lock, keeps a read apart from the release. */
  private final class View implements Snapshot {
    private final org.rocksdb.Snapshot moment;

    View(org.rocksdb.Snapshot moment) {
      this.moment = moment;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return call("read", () -> getIfOpen(key));
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      run("read", () -> scanIfOpen(from, to, visitor));
    }

    @Override
    public void close() {
      use.readLock().lock();
      try {
        release();
      } finally {
        use.readLock().unlock();
      }
    }

    private synchronized byte @Nullable [] getIfOpen(byte[] key) throws RocksDBException {
      checkState(views.contains(this), "the snapshot is closed");
      try (ReadOptions then = new ReadOptions().setSnapshot(moment)) {
        return db.get(then, key);
      }
    }

    private synchronized void scanIfOpen(
        byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) throws RocksDBException {
      checkState(views.contains(this), "the snapshot is closed");
      scanAt(moment, from, to, visitor);
    }

    private synchronized void release() {
      if (views.remove(this)) {
        db.releaseSnapshot(moment);
      }
    }
  }
}
