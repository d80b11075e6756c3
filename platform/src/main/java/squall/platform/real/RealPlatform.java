package squall.platform.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Disk;
import squall.platform.KeyValueStore;
import squall.platform.Loop;
import squall.platform.Platform;

/** Threads, sockets and one data folder, which it locks against other servers. */
public final class RealPlatform implements Platform, AutoCloseable {
  /** The exit code of a server that halted itself. */
  public static final int HALTED = 70;

  private static final int WRONG_SETTINGS = 2;
  private static final String LOCK = ".lock";
  private static final long COARSEST_FILE_TIME_MS = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(RealPlatform.class);

  private final PinnedFolder folder;
  private final FileDisk disk;
  private final FileChannel lock;
  private final BootMemory bootMemory;
  private final PeerNetwork network;
  private final List<ThreadLoop> loops = new CopyOnWriteArrayList<>();

  /** The new process gets this thread's priority, and not that of a background loop. */
  private final Loop restarter;

  private volatile @Nullable RocksStore store;
  private volatile long reserveBytes;
  private volatile boolean closed;

  /** Creates and locks the folder, and binds the peer port. */
  public RealPlatform(Path data, PeerSettings peers) throws IOException {
    // Unpacking the library takes a good part of the start-up, so it overlaps with the rest.
    Thread.ofPlatform().name("store-loader").daemon().start(RocksSettings::loadLibrary);
    FileDisk.createLasting(data.toAbsolutePath());
    folder = new PinnedFolder(data);
    disk = new FileDisk(folder);
    bootMemory = new BootMemory(data, peers.clusterId());
    try {
      lock = lock(folder);
    } catch (IOException e) {
      folder.close();
      throw e;
    }
    try {
      network =
          new PeerNetwork(
              peers, Math.clamp(cores() / 3, 1, 4), bug -> halt("The peer network failed", bug));
    } catch (IOException e) {
      lock.close();
      folder.close();
      throw e;
    }
    restarter = newLoop("restart");
    Loop heap = newLoop("heap");
    heap.execute(() -> HeapPages.provideOn(heap));
  }

  /** Opens the store of a data folder that no server is using. */
  public static KeyValueStore openStoreIn(Path folder) {
    return RocksStore.open(folder.resolve(STORE));
  }

  @Override
  public Loop newLoop(String name) {
    return keep(new ThreadLoop(name, halting(name)));
  }

  @Override
  public Loop newBusyLoop(String name) {
    return keep(ThreadLoop.busy(name, halting(name)));
  }

  private Loop keep(ThreadLoop loop) {
    loops.add(loop);
    return loop;
  }

  private Consumer<Throwable> halting(String loop) {
    return failure -> halt("A task of " + loop + " failed", failure);
  }

  @Override
  public Loop newDiskLoop(String name) {
    return newLoop(name);
  }

  @Override
  public Loop newBackgroundLoop(String name) {
    Loop loop = newLoop(name);
    loop.execute(Niceness::lowerThisThread);
    return loop;
  }

  @Override
  public int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public PeerNetwork network() {
    return network;
  }

  @Override
  public ByteBuffer bootMemory(String name, int bytes) {
    return bootMemory.map(name, bytes);
  }

  @Override
  public String bootPlace() {
    return bootMemory.place().text();
  }

  @Override
  public boolean bootMemoryMayRemainAt(String place) {
    return bootMemory.place().mayCoexistWith(place);
  }

  @Override
  public String home() throws IOException {
    // It is never written, so its time is steady even where Java can give only the last change's.
    Path file = folder.path().resolve(LOCK).toRealPath();
    Map<String, Object> traits = new TreeMap<>(Files.readAttributes(file, "unix:ino,creationTime"));
    String volume = new Volumes(Path.of("/")).locate(file);
    return bootMemory.place().machine() + " " + file + " " + traits.values() + " " + volume;
  }

  @Override
  public boolean isOwnBootPlace(String place) throws IOException {
    // A copy's lock is younger than the traces of the last run, or than the time that it has kept.
    Path file = folder.path().resolve(LOCK);
    FileTime made = (FileTime) Files.getAttribute(file, "creationTime");
    return bootMemory.isOwn(place, made)
        && wasWrittenSince(made)
        && made.toMillis() <= Files.getLastModifiedTime(file).toMillis() + COARSEST_FILE_TIME_MS;
  }

  private boolean wasWrittenSince(FileTime time) throws IOException {
    for (String name : disk.list()) {
      if (!name.equals(LOCK)
          && Files.getLastModifiedTime(folder.path().resolve(name)).compareTo(time) >= 0) {
        return true;
      }
    }
    return false;
  }

  @Override
  public KeyValueStore openStore() {
    RocksStore opened =
        RocksStore.open(folder.path().resolve(STORE), folder::explain, () -> reserveBytes);
    store = opened;
    return opened;
  }

  @Override
  public List<String> stores() throws IOException {
    return disk.folders(STORE);
  }

  @Override
  public void putStoreAside(String name) throws IOException {
    store = null;
    disk.rename(STORE, name);
    disk.syncNames();
  }

  @Override
  public void deleteStore(String name) throws IOException {
    disk.deleteFolder(name);
  }

  @Override
  public void halt(String reason, Throwable cause) {
    if (closed) {
      LOG.debug("{}, during the stop", reason, cause);
      return;
    }
    try {
      LOG.error("{}. Stopping, since the state in memory is in doubt.", reason, cause);
    } finally {
      Runtime.getRuntime().halt(HALTED);
    }
  }

  @Override
  public void refuseSettings(String reason) {
    try {
      LOG.error("{}", reason);
    } finally {
      Runtime.getRuntime().halt(WRONG_SETTINGS);
    }
  }

  @Override
  public void restart(String reason, @Nullable Throwable cause) {
    if (!closed) {
      LOG.error("{}. Starting again.", reason, cause);
      CompletableFuture.runAsync(this::exec, restarter).join();
    }
  }

  /** With less free space than this, the store works harder to give space back. */
  public void setDiskReserve(long bytes) {
    reserveBytes = bytes;
  }

  public List<ThreadLoop> loops() {
    return List.copyOf(loops);
  }

  /** The store that was last opened. */
  public Optional<RocksStore> store() {
    return Optional.ofNullable(store);
  }

  /** Stops the loops without waiting for their queues, and lets go of the port and the folder. */
  @Override
  public void close() throws IOException {
    closed = true;
    network.close();
    loops.forEach(ThreadLoop::close);
    store().ifPresent(RocksStore::close);
    bootMemory.close();
    lock.close();
    folder.close();
  }

  private void exec() {
    try {
      Rebirth.exec();
    } catch (IOException e) {
      halt("It must be started again from outside", e);
    }
  }

  private static FileChannel lock(PinnedFolder folder) throws IOException {
    Path path = folder.path().resolve(LOCK);
    FileChannel file;
    try {
      file = FileChannel.open(path, CREATE, WRITE);
    } catch (IOException e) {
      throw folder.explain(e);
    }
    try {
      if (file.tryLock() != null) {
        return file;
      }
    } catch (OverlappingFileLockException _) {
      // The other server is in this process.
    }
    file.close();
    throw new IOException("another server is using " + folder + ". Stop that one first.");
  }
}
