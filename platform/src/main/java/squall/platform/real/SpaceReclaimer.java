package squall.platform.real;

import static org.rocksdb.SizeApproximationFlag.INCLUDE_BLOB_FILES;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.KeyValueStore.DeleteRange;

/**
 * Gives back the disk space of deleted data, on a thread of its own.
 *
 * <p>RocksDB's own collection of blob garbage copies the oldest quarter of the values at every
 * compaction, whether or not any has died. Ours are mostly written once, so it is switched on only
 * while a good share of them is dead, or a smaller one if the disk is below its reserve or the room
 * is asked for.
 */
final class SpaceReclaimer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final long SMALL_BYTES = 1 << 20;
  private static final long LARGE_BYTES = 16 << 20;
  private static final double MAX_SHARE_IN_ONE_PASS = 0.25;
  private static final long BLOB_FILE_BYTES = 64 << 20;

  /** RocksDB's default, which is 25 files. */
  private static final long LARGEST_STEP_BYTES = 800 << 20;

  private static final Pattern BLOB_FILE =
      Pattern.compile("total_blob_bytes: (\\d+) .* garbage_blob_bytes: (\\d+)");

  private final RocksDB db;
  private final Path folder;
  private final BooleanSupplier noSnapshots;
  private final LongSupplier reserveBytes;
  private final BlockingQueue<DeleteRange> deleted = new ArrayBlockingQueue<>(16_384);

  /** About what has been deleted since all keys were last compacted. */
  private final AtomicLong deletedBytes = new AtomicLong();

  /** The disk has been below its reserve since there was last too little to collect. */
  private boolean pressed;

  private long stepBytes = LARGEST_STEP_BYTES;

  /** Who waits for room. Each asks again only once it is answered. */
  private final BlockingQueue<Runnable> urges = new LinkedBlockingQueue<>();

  private volatile boolean closed;
  private final Thread thread;

  SpaceReclaimer(RocksDB db, Path folder, BooleanSupplier noSnapshots, LongSupplier reserveBytes) {
    this.db = db;
    this.folder = folder;
    this.noSnapshots = noSnapshots;
    this.reserveBytes = reserveBytes;
    this.thread = Thread.ofPlatform().name("store-reclaimer").daemon().start(this::run);
  }

  /** Ranges that do not fit in the queue are left to ordinary compaction. */
  void deleted(DeleteRange range) {
    if (Arrays.compareUnsigned(range.from(), range.to()) < 0) {
      boolean _ = deleted.offer(range);
    }
  }

  void deleted(long bytes) {
    deletedBytes.addAndGet(bytes);
  }

  synchronized void reclaim() throws RocksDBException {
    boolean roomy = fitStepsToTheDisk();
    // An open snapshot would keep the dead data alive through the compaction.
    if (noSnapshots.getAsBoolean()) {
      if (roomy) {
        compactLargeDeletedRanges();
        compactAfterManyDeletions();
      }
      collectDeadValues(false);
    }
  }

  /** Has it do all that it can with no pause, and then run a task. */
  void urge(Runnable done) {
    urges.add(done);
  }

  @Override
  public void close() {
    closed = true;
    urge(() -> {});
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void run() {
    for (Runnable urge = nextUrge(); !closed; urge = nextUrge()) {
      try {
        reclaim();
        if (urge != null) {
          collectAllDeadValues();
        }
      } catch (RocksDBException e) {
        // A full or damaged disk also fails the next write, whose caller can act on it.
        LOG.debug("Could not reclaim disk space", e);
      }
      if (urge != null && !closed) {
        urge.run();
      }
    }
  }

  private @Nullable Runnable nextUrge() {
    try {
      return closed ? null : urges.poll(PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      return null;
    }
  }

  /** It goes through the files at most once, since values go on dying. */
  private synchronized void collectAllDeadValues() throws RocksDBException {
    int left = blobFiles().size();
    while (left > 0 && !closed && noSnapshots.getAsBoolean()) {
      int taken = collectDeadValues(true);
      left = taken == 0 ? 0 : left - taken;
    }
  }

  /**
   * A compaction copies the live keys of its files before it frees them. So its steps, and those of
   * RocksDB's own, are kept to half the free space. The first cannot be cut: it takes the newest
   * files, and all of the level below them. Says whether that fits. If not, the deletions wait for
   * room.
   */
  private boolean fitStepsToTheDisk() throws RocksDBException {
    long free = folder.toFile().getUsableSpace();
    long step = Math.clamp(Long.highestOneBit(free / 2), SMALL_BYTES, LARGEST_STEP_BYTES);
    if (step != stepBytes) {
      db.setOptions(MutableColumnFamilyOptions.builder().setMaxCompactionBytes(step).build());
      stepBytes = step;
    }
    return db.getColumnFamilyMetaData().levels().stream()
            .filter(level -> level.level() == 0 || level.size() > 0)
            .limit(2)
            .mapToLong(
                level ->
                    level.level() == 0
                        ? level.size()
                        : Math.min(level.size(), RocksSettings.BASE_LEVEL_BYTES))
            .sum()
        < free;
  }

  private void compactLargeDeletedRanges() throws RocksDBException {
    List<DeleteRange> ranges = new ArrayList<>();
    deleted.drainTo(ranges);
    // One deleted sweep is a range or two in every partition, so their sizes count together.
    ranges.removeIf(range -> bytesIn(range) < SMALL_BYTES);
    if (ranges.stream().mapToLong(this::bytesIn).sum() >= LARGE_BYTES) {
      for (DeleteRange range : ranges) {
        compact(range.from(), range.to(), BottommostLevelCompaction.kIfHaveCompactionFilter);
      }
    }
  }

  long bytesIn(DeleteRange range) {
    try (Slice from = new Slice(range.from());
        Slice to = new Slice(range.to())) {
      return db.getApproximateSizes(
              List.of(new Range(from, to)), INCLUDE_FILES, INCLUDE_BLOB_FILES)[0];
    }
  }

  /** Only this shows which values of keys that were deleted here and there are dead. */
  private void compactAfterManyDeletions() throws RocksDBException {
    long dead = deletedBytes.get();
    if (dead >= LARGE_BYTES && dead >= db.getLongProperty("rocksdb.live-sst-files-size") / 2) {
      compactAll();
      deletedBytes.addAndGet(-dead);
    }
  }

  /**
   * A pass rewrites the whole tree of keys, so it must stand to gain more than that. Returns how
   * many files it took.
   */
  private int collectDeadValues(boolean urged) throws RocksDBException {
    long values = db.getLongProperty("rocksdb.live-blob-file-size");
    long dead = db.getLongProperty("rocksdb.live-blob-file-garbage-size");
    long tree = db.getLongProperty("rocksdb.live-sst-files-size");
    long free = folder.toFile().getUsableSpace();
    // Copying much for a small gain must not take the last room that running jobs have.
    pressed = (pressed || free < reserveBytes.getAsLong()) && free >= 2 * BLOB_FILE_BYTES + tree;
    if (dead < LARGE_BYTES || dead < values / (pressed || urged ? 32 : 3) || dead < tree) {
      pressed = false;
      return 0;
    }
    List<BlobFile> files = blobFiles();
    int taken = filesInAPass(files, free);
    if (taken > 0) {
      collectOldest(Math.min(1, (taken + 0.01) / files.size()));
    }
    return taken;
  }

  record BlobFile(long bytes, long liveBytes) {}

  /**
   * The copies need room until the old files go. RocksDB counts anew at each step of a pass, so the
   * files that move up as those go must fit too.
   */
  static int filesInAPass(List<BlobFile> files, long freeBytes) {
    long[] oldest = new long[files.size() + 1];
    for (int i = 0; i < files.size(); i++) {
      oldest[i + 1] = oldest[i] + files.get(i).bytes();
    }
    double most = Math.max(BLOB_FILE_BYTES, MAX_SHARE_IN_ONE_PASS * oldest[files.size()]);
    int taken = files.size();
    while (taken > 1
        && (oldest[taken] > most || oldest[Math.min(2 * taken, files.size())] > freeBytes / 2)) {
      taken--;
    }
    return taken == 1 && !hasRoomForOne(files, freeBytes) ? 0 : taken;
  }

  /** Only what lives is copied. A file that is all dead needs no room, even on a full disk. */
  private static boolean hasRoomForOne(List<BlobFile> files, long freeBytes) {
    BlobFile first = files.getFirst();
    long next = files.size() > 1 ? files.get(1).liveBytes() : 0;
    long needed = first.liveBytes() + Math.max(0, next - first.bytes());
    return needed <= freeBytes - freeBytes / 4;
  }

  /** Oldest first. The Java binding shows a file's dead bytes only in this text. */
  List<BlobFile> blobFiles() throws RocksDBException {
    return BLOB_FILE
        .matcher(db.getProperty("rocksdb.sstables"))
        .results()
        .map(
            file -> {
              long bytes = Long.parseLong(file.group(1));
              return new BlobFile(bytes, bytes - Long.parseLong(file.group(2)));
            })
        .toList();
  }

  /** The share is of the number of files, and RocksDB rounds that number down. */
  private void collectOldest(double share) throws RocksDBException {
    db.setOptions(
        MutableColumnFamilyOptions.builder()
            .setEnableBlobGarbageCollection(true)
            .setBlobGarbageCollectionAgeCutoff(share)
            .build());
    try {
      compactAll();
    } finally {
      db.setOptions(
          MutableColumnFamilyOptions.builder().setEnableBlobGarbageCollection(false).build());
    }
  }

  private void compactAll() throws RocksDBException {
    compact(null, null, BottommostLevelCompaction.kForceOptimized);
  }

  /** It starts again if {@link CompactionThreads} cuts it short. */
  private void compact(
      byte @Nullable [] from, byte @Nullable [] to, BottommostLevelCompaction lastLevel)
      throws RocksDBException {
    while (true) {
      try (CompactRangeOptions options =
          new CompactRangeOptions()
              .setExclusiveManualCompaction(false)
              .setBottommostLevelCompaction(lastLevel)) {
        db.compactRange(db.getDefaultColumnFamily(), from, to, options);
        return;
      } catch (RocksDBException e) {
        if (closed || e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
          throw e;
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY);
    }
  }
}
