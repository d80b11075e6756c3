package squall.platform.sim;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.platform.Platform;

/** A host's disk as a test sees it: its files, its store, and all that can go wrong with them. */
public final class SimDisk {
  /** The whole disk at one moment, as a killed process would have left it. */
  public static final class Backup {
    private final Folder files;
    private final StoreContents store;
    private final Map<String, StoreContents> aside;

    private Backup(Folder files, StoreContents store, Map<String, StoreContents> aside) {
      this.aside = new TreeMap<>(aside);
      this.files = files;
      this.store = store;
    }
  }

  private final Host host;
  private final RandomGenerator random;
  private Folder files;
  private StoreContents store;

  /** Nothing changes these, so backups share them. */
  private Map<String, StoreContents> aside = new TreeMap<>();

  private long capacity = 1L << 40;
  private int overestimate = 1;
  private long minLatencyMicros = 200;
  private long maxLatencyMicros = 3_000;
  private boolean stalled;
  private @Nullable String hungLoop;
  private boolean failsSyncs;
  private int failingReads;

  SimDisk(Host host, RandomGenerator random) {
    this.host = host;
    this.random = random;
    this.files = new Folder(random);
    this.store = new StoreContents(random);
  }

  /** How long disk loops take for each sync. The default is 0.2 to 3 ms. */
  public void setLatency(double minMs, double maxMs) {
    minLatencyMicros = (long) (minMs * 1000);
    maxLatencyMicros = (long) (maxMs * 1000);
  }

  /** While a disk is stalled, its disk loops run nothing. Other loops can still read. */
  public void setStalled(boolean stalled) {
    this.stalled = stalled;
    wakeLoops();
  }

  /** The loop of this name runs nothing, as if one of its calls had hung. Null lets it go on. */
  public void setHungLoop(@Nullable String name) {
    hungLoop = name;
    wakeLoops();
  }

  boolean hangs(String loop) {
    return loop.equals(hungLoop);
  }

  private void wakeLoops() {
    ProcessLife run = host.run();
    if (run != null) {
      run.wakeLoops();
    }
  }

  public boolean isStalled() {
    return stalled;
  }

  /** A file's sync throws, and what it was to save is lost at the next loss of power. */
  public void setFailsSyncs(boolean failsSyncs) {
    this.failsSyncs = failsSyncs;
  }

  boolean failsSyncs() {
    return failsSyncs;
  }

  /** The store takes each range of keys for so many times its size. */
  public void setOverestimate(int times) {
    overestimate = times;
  }

  /** Writes that would take files and store together past this many bytes fail. */
  public void setCapacity(long bytes) {
    capacity = bytes;
  }

  public long capacity() {
    return capacity;
  }

  public long usedBytes() {
    return files.bytes()
        + store.bytes()
        + aside.values().stream().mapToLong(StoreContents::bytes).sum();
  }

  /** May be taken while the host is up. */
  public Backup backup() {
    StoreContents left = store.copy();
    left.loseMemory();
    return new Backup(files.copy(), left, aside);
  }

  /** Puts an old disk back. The host must be down. */
  public void restore(Backup backup) {
    checkState(!host.isUp(), "%s is up", host);
    files = backup.files.copy();
    store = backup.store.copy();
    aside = new TreeMap<>(backup.aside);
  }

  /** Puts an empty disk in. The host must be down. */
  public void wipe() {
    restore(new Backup(new Folder(random), new StoreContents(random), Map.of()));
  }

  /** Sorted. */
  public List<String> fileNames() {
    return files.names();
  }

  /** A copy of a file's bytes. */
  public byte[] read(String name) {
    return files.existing(name).toArray();
  }

  public long size(String name) {
    return files.existing(name).size();
  }

  /** Flips a random bit of the byte at a position. */
  public void flipBit(String name, long position) {
    int mask = 1 << random.nextInt(Byte.SIZE);
    files.existing(name).damage(position, 1, old -> old ^ mask);
  }

  /** Zeroes part of a file, without changing its size. */
  public void zero(String name, long position, int length) {
    files.existing(name).damage(position, length, _ -> 0);
  }

  /** Loses one file for good. */
  public void delete(String name) {
    files.lose(name);
  }

  /** The next reads of files or of the store fail, though the data is whole. */
  public void failReads(int count) {
    failingReads = count;
  }

  /** Whether this read is one of those. */
  boolean failsRead() {
    boolean fails = failingReads > 0;
    failingReads -= fails ? 1 : 0;
    return fails;
  }

  /** Every read of this file fails from now on, under any name. */
  public void makeUnreadable(String name) {
    files.existing(name).makeUnreadable();
  }

  /** Reads of one random stored value fail, until it is replaced. False if the store is empty. */
  public boolean makeStoredValueUnreadable() {
    return store.makeValueUnreadable();
  }

  /** The store in use, if there is one, and those put aside. Sorted. */
  public List<String> storeNames() {
    Stream<String> inUse = store.exists() ? Stream.of(Platform.STORE) : Stream.empty();
    return Stream.concat(inUse, aside.keySet().stream()).sorted().toList();
  }

  /** Loses a store for good. */
  public void deleteStore(String name) {
    if (name.equals(Platform.STORE)) {
      store = new StoreContents(random);
    }
    aside.remove(name);
  }

  void putStoreAside(String name) {
    checkState(aside.putIfAbsent(name, store) == null, "%s exists", name);
    store = new StoreContents(random);
  }

  /** The store refuses to open from now on. */
  public void ruinStore() {
    store.ruin();
  }

  /**
   * One random stored value fails its checksum until it is replaced. False if the store is empty.
   */
  public boolean damageStoredValue() {
    return store.damageValue();
  }

  public long freeBytes() {
    return Math.max(0, capacity - usedBytes());
  }

  long drawLatencyMicros() {
    return random.nextLong(minLatencyMicros, maxLatencyMicros + 1);
  }

  Folder files() {
    return files;
  }

  int overestimate() {
    return overestimate;
  }

  StoreContents store() {
    return store;
  }
}
