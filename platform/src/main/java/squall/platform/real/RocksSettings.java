package squall.platform.real;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;

/** How RocksDB is set up. Memory is at most three write buffers and the cache: 448 MiB. */
final class RocksSettings {
  private static final long MIB = 1 << 20;
  private static final long WRITE_BUFFER_BYTES = 64 * MIB;
  private static final long CACHE_BYTES = 256 * MIB;
  private static final long BLOCK_BYTES = 8 << 10;

  /** What the level below the newest files holds at most. */
  static final long BASE_LEVEL_BYTES = 256 * MIB;

  /**
   * Each compaction of the newest files rewrites the whole level below. Waiting for this many saves
   * a third of all compacting, for a tenth more on a look-up. See journal/idle-compactions.md.
   */
  private static final int FLUSHES_FOR_A_COMPACTION = 8;

  private static final Supplier<Boolean> LIBRARY = Suppliers.memoize(RocksSettings::unpackAndLoad);

  private RocksSettings() {}

  /** Loads the native library, the first time. */
  static boolean loadLibrary() {
    return LIBRARY.get();
  }

  static Options options() {
    loadLibrary();
    Options options = new Options();
    boundMemory(options);
    keepLargeValuesOutOfTheTree(options);
    shareTheDisk(options);
    return options
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setMaxOpenFiles(RocksStore.MAX_OPEN_FILES)
        // Each shard has its own part of that limit, and 64 of them would close files too soon.
        .setTableCacheNumshardbits(2)
        .setMaxFileOpeningThreads(4)
        .setAvoidFlushDuringShutdown(true)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(4 * MIB)
        .setKeepLogFileNum(2)
        .setMaxManifestFileSize(16 * MIB)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0);
  }

  /** Indexes and filters are cut into pages that live in the cache, so they cannot outgrow it. */
  private static void boundMemory(Options options) {
    // The options keep their own references to both. This cache has no lock, which a compaction
    // could hold while it waits for an idle core.
    try (Cache cache = new HyperClockCache(CACHE_BYTES, BLOCK_BYTES, 4, false);
        BloomFilter filter = new BloomFilter(10)) {
      options.setTableFormatConfig(
          new BlockBasedTableConfig()
              .setBlockCache(cache)
              // A look-up in a large store unpacks a whole block.
              .setBlockSize(BLOCK_BYTES)
              .setIndexBlockRestartInterval(16)
              .setFilterPolicy(filter)
              .setIndexType(IndexType.kTwoLevelIndexSearch)
              .setPartitionFilters(true)
              // Every new key is looked up in each level, and small pages are slow to find.
              .setMetadataBlockSize(64 << 10)
              .setCacheIndexAndFilterBlocks(true)
              .setCacheIndexAndFilterBlocksWithHighPriority(true)
              .setPinTopLevelIndexAndFilter(true)
              .setPinL0FilterAndIndexBlocksInCache(true));
    }
    options
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setMaxWriteBufferNumber(3)
        .setLevel0FileNumCompactionTrigger(FLUSHES_FOR_A_COMPACTION)
        // Files pile up for some seconds before starved compactions are given their share.
        .setLevel0SlowdownWritesTrigger(40)
        .setLevel0StopWritesTrigger(60)
        .setArenaBlockSize(MIB)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        // Each new range tombstone in a write buffer makes the next read sort them all.
        .setMemtableMaxRangeDeletions(2_000);
  }

  /** Compaction then moves only keys. {@link SpaceReclaimer} decides when values move. */
  private static void keepLargeValuesOutOfTheTree(Options options) {
    options
        .setEnableBlobFiles(true)
        .setMinBlobSize(1024)
        .setBlobFileSize(64 * MIB)
        .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)
        .setBlobCompactionReadaheadSize(MIB)
        .setTargetFileSizeBase(32 * MIB)
        .setMaxBytesForLevelBase(BASE_LEVEL_BYTES);
  }

  /** The log's fsync waits behind whatever the disk has queued, so we queue a megabyte at most. */
  private static void shareTheDisk(Options options) {
    options
        .setBytesPerSync(MIB)
        .setStrictBytesPerSync(true)
        .setMaxBackgroundJobs(1 + CompactionThreads.COUNT)
        .setAllowFAllocate(false)
        .setAvoidUnnecessaryBlockingIO(true);
  }

  /** They inherit this thread's priority. Writes wait for flushes, so those are never idle work. */
  private static void startThreads() {
    Niceness.lowerThisThread();
    Env.getDefault().setBackgroundThreads(1, Priority.HIGH);
    CompactionThreads.start();
  }

  /** Left to itself, RocksDB deletes its copy only at a clean exit, so each crash would leak it. */
  private static boolean unpackAndLoad() {
    try {
      Path folder = Files.createTempDirectory(LibraryFolder.current(), "squall-rocksdb");
      try {
        NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      } finally {
        OwnFolders.delete(folder);
      }
      Uninterruptibles.joinUninterruptibly(Thread.ofPlatform().start(RocksSettings::startThreads));
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException("could not unpack RocksDB into " + LibraryFolder.current(), e);
    }
  }
}
