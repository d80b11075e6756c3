package squall.replication.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.KeyValueStore;
import squall.platform.KeyValueStore.Change;
import squall.platform.Loop;
import squall.platform.OrderedReads;
import squall.platform.StoreException;
import squall.platform.UnreadableException;
import squall.replication.log.DamageException;

/**
 * The store that all groups share. Any loop may read it. Writes and flushes are made on a disk loop
 * in the order asked for, and wait there while the disk is full.
 */
public final class SharedStore implements OrderedReads {
  private static final Logger LOG = LoggerFactory.getLogger(SharedStore.class);
  private static final long RETRY_MS = 500;

  private record Step(Runnable action, long queuedAtMs) {}

  /** For the buffers of its groups' writes. */
  public final BlockPool blocks = new BlockPool();

  private final KeyValueStore store;
  private final Loop loop;
  private final Function<IOException, RuntimeException> readFailed;
  private final Queue<Step> steps = new ConcurrentLinkedQueue<>();
  private volatile long stepEndedAtMs = Long.MIN_VALUE;
  private volatile boolean full;

  /** {@code readFailed} stops the server. */
  public SharedStore(
      KeyValueStore store, Loop diskLoop, Function<IOException, RuntimeException> readFailed) {
    this.store = store;
    this.loop = diskLoop;
    this.readFailed = readFailed;
  }

  public boolean full() {
    return full;
  }

  /** For how long the write or flush whose turn it is has not ended. */
  public long stalledMs() {
    Step step = steps.peek();
    return step == null ? 0 : loop.nowMs() - Math.max(step.queuedAtMs(), stepEndedAtMs);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return store.get(key);
    } catch (StoreException e) {
      throw failure(e);
    }
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    scan(store, from, to, visitor);
  }

  /** Scans the store or a snapshot of it. */
  public void scan(OrderedReads view, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    try {
      view.scan(from, to, visitor);
    } catch (StoreException e) {
      throw failure(e);
    }
  }

  /** About how much of the disk a group's keys take. It blocks. */
  public long bytesOf(int group) {
    return store.bytesIn(new StoreKeys(group, 0).first(), new StoreKeys(group + 1, 0).first());
  }

  /** The changes are listed on the disk loop, perhaps more than once. */
  public void write(Supplier<List<Change>> changes) {
    enqueue(() -> store.write(changes.get()));
  }

  public void flush() {
    enqueue(store::flush);
  }

  /** See {@link KeyValueStore#reclaim}. It covers the writes asked for so far. */
  public void reclaim(Runnable done) {
    enqueue(() -> store.reclaim(() -> loop.execute(done)));
  }

  /** Runs a task once the writes and flushes asked for so far are made. */
  public void then(Executor on, Runnable task) {
    enqueue(() -> on.execute(task));
  }

  /** Gives a view that holds the writes asked for so far, and no later ones. */
  public void snapshot(Executor on, Consumer<KeyValueStore.Snapshot> callback) {
    enqueue(
        () -> {
          KeyValueStore.Snapshot snapshot = store.snapshot();
          on.execute(() -> callback.accept(snapshot));
        });
  }

  private void enqueue(Runnable step) {
    steps.add(new Step(step, loop.nowMs()));
    loop.execute(
        () -> {
          if (!full) {
            drain();
          }
        });
  }

  private void drain() {
    try {
      for (; !steps.isEmpty(); steps.remove()) {
        steps.element().action().run();
        stepEndedAtMs = loop.nowMs();
      }
      full = false;
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.DISK_FULL) {
        throw failure(e);
      }
      if (!full) {
        LOG.warn("The store cannot be written ({}). Trying again until it can.", e.getMessage());
      }
      full = true;
      loop.schedule(RETRY_MS, this::drain);
    }
  }

  private RuntimeException failure(StoreException e) {
    return failedRead(e).map(readFailed).orElse(e);
  }

  /** A failure to read the store, as the same failure of a file would be reported. */
  static Optional<IOException> failedRead(StoreException e) {
    return switch (e.kind()) {
      case DAMAGED -> Optional.of(new DamageException("the store reports: " + e.getMessage()));
      case UNREADABLE -> Optional.of(new UnreadableException(String.valueOf(e.getMessage()), e));
      case DISK_FULL, OTHER -> Optional.empty();
    };
  }
}
