package squall.platform.sim;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.random.RandomGenerator;

/** A host's disk as a test sees it: its files, its store, and all that can go wrong with them. */
public final class SimDisk {
  /** The whole disk at one moment, as a killed process would have left it. */
  public static final class Backup {
    private final Folder files;
    private final StoreContents store;

    private Backup(Folder files, StoreContents store) {
      this.files = files;
      this.store = store;
    }
  }

  private final Host host;
  private final RandomGenerator random;
  private Folder files;
  private StoreContents store;
  private long capacity = 1L << 40;
  private long minLatencyMicros = 200;
  private long maxLatencyMicros = 3_000;
  private boolean stalled;
  private boolean failsSyncs;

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
    Run run = host.run();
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

  /** Writes that would take files and store together past this many bytes fail. */
  public void setCapacity(long bytes) {
    capacity = bytes;
  }

  public long capacity() {
    return capacity;
  }

  public long usedBytes() {
    return files.bytes() + store.bytes();
  }

  /** May be taken while the host is up. */
  public Backup backup() {
    StoreContents left = store.copy();
    left.loseMemory();
    return new Backup(files.copy(), left);
  }

  /** Puts an old disk back. The host must be down. */
  public void restore(Backup backup) {
    checkState(!host.isUp(), "%s is up", host);
    files = backup.files.copy();
    store = backup.store.copy();
  }

  /** Puts an empty disk in. The host must be down. */
  public void wipe() {
    restore(new Backup(new Folder(random), new StoreContents(random)));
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

  /** The store refuses to open until it is discarded. */
  public void ruinStore() {
    store.ruin();
  }

  /** Reads of one random stored value fail until it is replaced. False if the store is empty. */
  public boolean damageStoredValue() {
    return store.damageValue();
  }

  long freeBytes() {
    return Math.max(0, capacity - usedBytes());
  }

  long drawLatencyMicros() {
    return random.nextLong(minLatencyMicros, maxLatencyMicros + 1);
  }

  Folder files() {
    return files;
  }

  StoreContents store() {
    return store;
  }
}
