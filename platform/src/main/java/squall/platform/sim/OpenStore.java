package squall.platform.sim;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore;
import squall.platform.StoreException;

/** A simulated disk's store, as one run of a process sees it. */
final class OpenStore implements KeyValueStore {
  private final ProcessLife run;
  private final SimDisk disk;
  private boolean closed;

  /** After a flush has met a full disk, nothing is written until there is room. */
  private boolean stopped;

  OpenStore(ProcessLife run, SimDisk disk) {
    disk.store().checkOpenable();
    this.run = run;
    this.disk = disk;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readable().get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    try (Snapshot view = readable().snapshot()) {
      view.scan(from, to, visitor);
    }
  }

  @Override
  public void write(List<Change> changes) {
    run.beforeDiskChange();
    long needed = 0;
    for (Change change : changes) {
      if (change instanceof Put put) {
        needed += StoreContents.size(put.key(), put.value());
      }
    }
    stopped &= disk.freeBytes() == 0;
    if (stopped || needed > disk.freeBytes()) {
      throw diskFull();
    }
    contents().write(changes);
  }

  @Override
  public void flush() {
    run.beforeSync();
    stopped = disk.freeBytes() == 0;
    if (stopped) {
      throw diskFull();
    }
    contents().flush();
  }

  @Override
  public long bytesIn(byte[] from, byte[] to) {
    return contents().bytesIn(from, to) * disk.overestimate();
  }

  @Override
  public void reclaim(Runnable done) {
    done.run();
  }

  @Override
  public Snapshot snapshot() {
    return new View(contents().snapshot());
  }

  @Override
  public void close() {
    if (!closed && !run.ended()) {
      disk.store().loseMemory();
    }
    closed = true;
  }

  private StoreContents readable() {
    StoreContents contents = contents();
    if (disk.failsRead()) {
      throw StoreContents.unreadable();
    }
    return contents;
  }

  private StoreContents contents() {
    run.checkAlive();
    checkState(!closed, "the store is closed");
    return disk.store();
  }

  private static StoreException diskFull() {
    return new StoreException(StoreException.Kind.DISK_FULL, "No space left on device", null);
  }

  /** Refuses use after closing, as the real one does. */
  private final class View implements Snapshot {
    private final Snapshot version;
    private boolean released;

    View(Snapshot version) {
      this.version = version;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return open().get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      open().scan(from, to, visitor);
    }

    @Override
    public void close() {
      if (!released) {
        released = true;
        version.close();
      }
    }

    private Snapshot open() {
      run.checkAlive();
      checkState(!closed && !released, "the snapshot is closed");
      return version;
    }
  }
}
