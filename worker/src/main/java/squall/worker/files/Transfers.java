package squall.worker.files;

import com.google.common.collect.Sets;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import squall.api.Lease;
import squall.api.Uploader;
import squall.client.SquallException;
import squall.client.files.Calls;
import squall.client.files.CutOffException;
import squall.client.files.Downloads;
import squall.client.files.StoreReplacedException;
import squall.client.files.Transfer;
import squall.client.files.Uploads;
import squall.worker.linux.EventLoop;

/**
 * Runs a worker's transfers off the event loop. They wait out any outage of the store or of the
 * servers, and end early only if the lease has, or if this machine alone cannot reach the store.
 */
public final class Transfers {
  private static final long RETRY_MS = 500;

  /** A mount or a route that is gone for less than this costs no run. */
  private static final Duration CUT_OFF = Duration.ofSeconds(30);

  /** Until one is measured: what a small rented machine sustains to its cloud's store. */
  private static final double ASSUMED_BYTES_PER_MS = 40_000;

  /** A shorter upload says more of the store's delay than of its speed. */
  private static final long LEAST_MEASURED_BYTES = 16 << 20;

  private static final long MOVING_MS = 5_000;

  private static final Set<Status.Code> FINAL =
      Set.of(Status.Code.INVALID_ARGUMENT, Status.Code.NOT_FOUND, Status.Code.PERMISSION_DENIED);

  /** What a transfer's thread does. */
  public interface Work<T> {
    T run(Transfer transfer) throws IOException;
  }

  /** The servers say that the lease is over. */
  public static final class LeaseEnded extends IOException {
    LeaseEnded(String message) {
      super(message);
    }
  }

  /** The servers will never serve this, as when the cluster has no store. */
  public static final class Refused extends IOException {
    Refused(String message) {
      super(message);
    }
  }

  private final EventLoop loop;
  private final int secret;
  private final Calls uploadCalls;
  private final Calls downloadCalls;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("squall-files").daemon().factory());
  private final StoreReach reach = new StoreReach(threads);
  private volatile double uploadBytesPerMs = ASSUMED_BYTES_PER_MS;
  private volatile long uploadMovedAtMs = Long.MIN_VALUE / 2;

  /** {@code secret} is that of the worker's streams. */
  public Transfers(EventLoop loop, Calls servers, int secret) {
    this.secret = secret;
    this.loop = loop;
    uploadCalls = repeating(servers, Sets.union(FINAL, Set.of(Status.Code.FAILED_PRECONDITION)));
    // A job that has not started is stopped as soon as its worker hears that its lease is over.
    downloadCalls = repeating(servers, FINAL);
  }

  /** Makes every other failure look like one that passes. */
  private static Calls repeating(Calls servers, Set<Status.Code> finalCodes) {
    return new Calls() {
      @Override
      public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
        try {
          return servers.call(method, request);
        } catch (SquallException e) {
          throw finalCodes.contains(e.code())
              ? e
              : new SquallException(Status.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
      }
    };
  }

  Calls calls() {
    return downloadCalls;
  }

  public Uploads uploads(Lease lease) {
    return new Uploads(
        uploadCalls,
        Uploader.newBuilder()
            .setJobId(lease.getJobId())
            .setEpoch(lease.getEpoch())
            .setSecret(secret)
            .build());
  }

  public Downloads downloads(Lease lease) {
    return new Downloads(downloadCalls, lease.getJobId(), lease.getEpoch());
  }

  /** Starts work. One of the callbacks is run on the loop, also after a cancel. */
  public <T> Transfer download(Work<T> work, Consumer<T> onDone, Consumer<IOException> onFailed) {
    // Jobs that share an input fetch it in turn, and must not each wait anew.
    Transfer transfer =
        new Transfer(Transfer.FOR_EVER, () -> reach.lacksAny() ? Duration.ZERO : CUT_OFF, _ -> {});
    start(() -> work.run(transfer), onDone, onFailed);
    return transfer;
  }

  /**
   * The same, and it is measured.
   *
   * @param irreplaceable no other machine could make these files, so it waits even if this one is
   *     cut off
   */
  public <T> Transfer upload(
      boolean irreplaceable, Work<T> work, Consumer<T> onDone, Consumer<IOException> onFailed) {
    Meter meter = new Meter();
    Duration patience = reach.lacksCurrentStore() ? Duration.ZERO : CUT_OFF;
    Transfer transfer = new Transfer(Transfer.FOR_EVER, () -> patience, meter);
    if (irreplaceable) {
      transfer.insist(reach::onCutOff);
    }
    start(
        () -> {
          while (true) {
            try {
              T result = work.run(transfer);
              meter.onDone(transfer);
              return result;
            } catch (StoreReplacedException _) {
              // The job's files are all still here.
            }
          }
        },
        onDone,
        onFailed);
    return transfer;
  }

  /** Whether this machine cannot reach the store, though the servers can. Any thread may ask. */
  public boolean isCutOff() {
    return reach.lacksCurrentStore();
  }

  /** The earlier stores of which the same holds. */
  public List<String> lackedStores() {
    return reach.lackedEarlierStores();
  }

  /** As a server has just described it. */
  public void onStoreAt(long whereabouts) {
    reach.onStoreAt(whereabouts);
  }

  /** How long an upload should take. Any thread may ask, like the next. */
  public long uploadMs(long bytes) {
    return (long) (bytes / uploadBytesPerMs);
  }

  /** Whether any upload has just made progress. */
  public boolean isUploading() {
    return nowMs() - uploadMovedAtMs < MOVING_MS;
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  /** Work that may block. */
  public interface Task<T> {
    T run() throws IOException;
  }

  /** Starts work that moves nothing. One of the callbacks is run on the loop. */
  public <T> void start(Task<T> task, Consumer<T> onDone, Consumer<IOException> onFailed) {
    try {
      threads.execute(() -> loop.execute(outcome(task, onDone, onFailed)));
    } catch (OutOfMemoryError _) {
      // The machine has no room for a thread just now.
      loop.schedule(RETRY_MS, () -> start(task, onDone, onFailed));
    }
  }

  private <T> Runnable outcome(Task<T> task, Consumer<T> onDone, Consumer<IOException> onFailed) {
    try {
      T result = task.run();
      return () -> onDone.accept(result);
    } catch (IOException | RuntimeException | StackOverflowError e) {
      if (e instanceof CutOffException cutOff) {
        reach.onCutOff(cutOff);
      }
      return () -> onFailed.accept(explained(e));
    }
  }

  private static IOException explained(Throwable thrown) {
    String message = String.valueOf(thrown.getMessage()).strip().replaceFirst("\\.$", "");
    return switch (thrown) {
      case IOException e -> e;
      case UncheckedIOException _, DirectoryIteratorException _ when thrown.getCause() != null ->
          explained(thrown.getCause());
      case SquallException e when e.code() == Status.Code.FAILED_PRECONDITION ->
          new LeaseEnded(message);
      case SquallException _ -> new Refused(message);
      default -> new IOException(thrown.toString(), thrown);
    };
  }

  /** Follows one upload. Time in which it waits for the store is left out of its speed. */
  private final class Meter implements Consumer<Transfer> {
    private long lookedAtMs = nowMs();
    private long busyMs;
    private final SentBytes sent = new SentBytes();

    @Override
    public void accept(Transfer transfer) {
      long nowMs = nowMs();
      busyMs += transfer.waitsFor().isEmpty() ? nowMs - lookedAtMs : 0;
      lookedAtMs = nowMs;
      if (sent.note(transfer.doneBytes(), transfer.totalBytes())) {
        uploadMovedAtMs = nowMs;
      }
    }

    void onDone(Transfer transfer) {
      accept(transfer);
      if (transfer.totalBytes() >= LEAST_MEASURED_BYTES) {
        uploadBytesPerMs = (double) transfer.totalBytes() / Math.max(1, busyMs);
      }
    }
  }
}
