package squall.client.files;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one round side by side. All of a process's transfers take turns at the same few
 * streams, each with one buffer, and that bounds their memory.
 */
final class Streams {
  static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("squall-transfer").setDaemon(true).build());

  private static final int STREAMS = 16;
  private static final Semaphore FREE = new Semaphore(STREAMS, true);
  private static final int BUFFER_BYTES = 128 << 10;
  private static final Queue<byte[]> BUFFERS = new ConcurrentLinkedQueue<>();

  /** So many failures in a row end a round: the store is down, or the addresses have lapsed. */
  private static final int ENOUGH_FAILURES = 4;

  /** One request to the store, or one pass over files. */
  interface Step {
    void run(Stream stream) throws IOException;
  }

  private final Transfer transfer;
  private final Semaphore ended = new Semaphore(0);
  private final AtomicInteger failedInARow = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> fatal = new AtomicReference<>();
  private final Set<Stream> running = ConcurrentHashMap.newKeySet();
  private volatile @Nullable StoreUnavailableException unavailable;

  private Streams(Transfer transfer) {
    this.transfer = transfer;
  }

  /**
   * Returns once all have succeeded. Unless it is interrupted or a mount hangs, none still runs
   * when it throws.
   */
  static void run(List<Step> steps, Transfer transfer) throws IOException {
    try {
      new Streams(transfer).runAll(steps);
    } catch (InterruptedException e) {
      throw transfer.interrupted();
    }
  }

  private void runAll(List<Step> steps) throws IOException, InterruptedException {
    int begun = 0;
    while (begun < steps.size() && mayGoOn()) {
      watch();
      if (FREE.tryAcquire(Transfer.TICK_MS, MILLISECONDS)) {
        begin(steps.get(begun++));
      }
    }
    while (!ended.tryAcquire(begun, Transfer.TICK_MS, MILLISECONDS)) {
      watch();
    }
    transfer.requireWanted();
    Throwable failure = fatal.get() != null ? fatal.get() : unavailable;
    if (failure != null) {
      Throwables.throwIfInstanceOf(failure, IOException.class);
      Throwables.throwIfUnchecked(failure);
    }
  }

  /** A step that hangs cannot be stopped, but it gives its stream back. */
  private void watch() throws IOException {
    transfer.report();
    try {
      transfer.requireNotHung();
    } catch (IOException e) {
      running.forEach(Stream::abandon);
      throw e;
    }
  }

  private boolean mayGoOn() {
    return fatal.get() == null && failedInARow.get() < ENOUGH_FAILURES && !transfer.isCancelled();
  }

  private void begin(Step step) {
    Stream stream = new Stream();
    running.add(stream);
    try {
      THREADS.execute(() -> runOne(step, stream));
    } catch (OutOfMemoryError e) {
      unavailable = new StoreUnavailableException("this machine has no room for a thread");
      failedInARow.set(ENOUGH_FAILURES);
      end(stream);
    }
  }

  private void runOne(Step step, Stream stream) {
    try {
      step.run(stream);
      // After a failure, a thread that was given up may still use it.
      BUFFERS.add(stream.buffer);
      failedInARow.set(0);
    } catch (StoreUnavailableException e) {
      stream.takeBack();
      failedInARow.incrementAndGet();
      unavailable = e;
    } catch (IOException | RuntimeException | Error e) {
      fatal.compareAndSet(null, e);
    } finally {
      end(stream);
    }
  }

  private void end(Stream stream) {
    if (running.remove(stream)) {
      FREE.release();
      ended.release();
    }
  }

  /** What a step works with. */
  final class Stream {
    private final byte[] buffer =
        Objects.requireNonNullElseGet(BUFFERS.poll(), () -> new byte[BUFFER_BYTES]);
    private long moved;

    byte[] buffer() {
      return buffer;
    }

    /** Counts bytes, and throws if the step should stop. */
    synchronized void onMoved(long bytes) throws IOException {
      transfer.requireWanted();
      if (!running.contains(this)) {
        throw new InterruptedIOException("This step was given up.");
      }
      moved += bytes;
      transfer.advance(bytes);
    }

    private synchronized void takeBack() {
      transfer.advance(-moved);
      moved = 0;
    }

    private synchronized void abandon() {
      takeBack();
      end(this);
    }

    /** The store has done what the step asked of it. */
    synchronized void onSuccess() {
      moved = 0;
      transfer.onSuccess();
    }
  }
}
