package squall.client.files;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.client.SquallException;

/**
 * Follows some uploads or downloads: how far they are, what they wait for, and for how long they
 * may. Any thread may read it or cancel it.
 */
public final class Transfer {
  public static final Duration FOR_EVER = Duration.ofMillis(Long.MAX_VALUE);

  static final long TICK_MS = 100;

  private static final Duration SILENCE = Duration.ofSeconds(5);
  private static final long FIRST_PAUSE_MS = 50;
  private static final long LONGEST_PAUSE_MS = 4_000;

  /** A try at all that is left to do. */
  public interface Round {
    void run() throws IOException;
  }

  private final Duration patience;
  private final Supplier<Duration> cutOffPatience;
  private final Consumer<Transfer> listener;
  private final AtomicLong total = new AtomicLong();
  private final AtomicLong done = new AtomicLong();
  private final AtomicLong successes = new AtomicLong();

  /** The ways to the shared folders that it has used, by their markers. */
  private final Map<Path, Route> mounts = new ConcurrentHashMap<>();

  private volatile @Nullable Consumer<CutOffException> insistence;
  private volatile long watchedAtNanos = System.nanoTime();
  private volatile String waitsFor = "";
  private volatile long movedAtNanos;
  private volatile boolean cancelled;

  /**
   * Makes one that has moved nothing yet.
   *
   * @param patience it gives up once the store has been unavailable for this long
   * @param listener told of progress several times a second, on the thread that asked for it
   */
  public Transfer(Duration patience, Consumer<Transfer> listener) {
    this(patience, () -> FOR_EVER, listener);
  }

  /** The same, but after {@code cutOffPatience} it may throw {@link CutOffException}. */
  public Transfer(
      Duration patience, Supplier<Duration> cutOffPatience, Consumer<Transfer> listener) {
    this.patience = patience;
    this.cutOffPatience = cutOffPatience;
    this.listener = listener;
  }

  /** Has it tell a listener that the machine is cut off, and then wait on. */
  public void insist(Consumer<CutOffException> onCutOff) {
    insistence = onCutOff;
  }

  /** Undoes {@link #insist}. */
  public void relent() {
    insistence = null;
  }

  /** Of the files that it has been given so far. */
  public long totalBytes() {
    return total.get();
  }

  public long doneBytes() {
    return done.get();
  }

  /** Why the store is unavailable, or "" while bytes move. */
  public String waitsFor() {
    boolean silent = System.nanoTime() - movedAtNanos > SILENCE.toNanos();
    return waitsFor.isEmpty() && silent && done.get() < total.get() ? "no byte moves" : waitsFor;
  }

  /** Soon makes it throw {@link InterruptedIOException}. */
  public void cancel() {
    cancelled = true;
  }

  void expect(long bytes) {
    total.addAndGet(bytes);
    movedAtNanos = System.nanoTime();
  }

  /** Nothing that it has moved counts. */
  void restart() {
    total.set(0);
    done.set(0);
  }

  /** A part that has failed takes its bytes back. */
  void advance(long bytes) {
    done.addAndGet(bytes);
    movedAtNanos = System.nanoTime();
  }

  void onSuccess() {
    successes.incrementAndGet();
    waitsFor = "";
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** Throws if it has been cancelled. */
  public void requireWanted() throws InterruptedIOException {
    if (cancelled) {
      throw new InterruptedIOException("The transfer was cancelled.");
    }
  }

  void watch(Path marker, Route route) {
    mounts.put(marker, route);
  }

  /** Throws once it is to wait no longer for calls to a mount that hangs. It may block. */
  void requireNotHung() throws IOException {
    if (!hasPassed(SILENCE, movedAtNanos) || !hasPassed(SILENCE, watchedAtNanos)) {
      return;
    }
    watchedAtNanos = System.nanoTime();
    for (var mount : mounts.entrySet()) {
      if ((cancelled
              || hasPassed(patience, movedAtNanos)
              || hasPassed(cutOffPatience.get(), movedAtNanos))
          && !Mounts.answers(mount.getKey())) {
        throw Mounts.hung(mount.getKey()).on(mount.getValue());
      }
    }
  }

  void report() {
    listener.accept(this);
  }

  private void tick() throws InterruptedIOException {
    requireWanted();
    report();
  }

  /** Repeats a round while the store is unavailable. Each must keep what earlier ones did. */
  public void persist(Round round) throws IOException {
    long pauseMs = FIRST_PAUSE_MS;
    long sinceNanos = System.nanoTime();
    while (true) {
      tick();
      long before = successes.get();
      try {
        round.run();
        waitsFor = "";
        return;
      } catch (StoreUnavailableException e) {
        waitsFor = String.valueOf(e.getMessage());
        if (e.route != null
            && successes.get() == before
            && hasPassed(cutOffPatience.get(), sinceNanos)) {
          requireNotCutOff(e.route, e);
        }
      } catch (SquallException e) {
        if (!e.isTemporary()) {
          throw e;
        }
        waitsFor = String.valueOf(e.getMessage()).strip();
      }
      if (successes.get() > before) {
        pauseMs = FIRST_PAUSE_MS;
        sinceNanos = System.nanoTime();
      } else if (hasPassed(patience, sinceNanos)) {
        throw new StoreUnavailableException("The store is unavailable: " + waitsFor);
      }
      pause(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs));
      pauseMs = Math.min(LONGEST_PAUSE_MS, 2 * pauseMs);
    }
  }

  private void requireNotCutOff(Route route, StoreUnavailableException failure)
      throws CutOffException {
    try {
      route.requireNotCutOff(failure);
    } catch (CutOffException e) {
      Consumer<CutOffException> told = insistence;
      if (told == null) {
        throw e;
      }
      told.accept(e);
    }
  }

  private static boolean hasPassed(Duration time, long sinceNanos) {
    return Duration.ofNanos(System.nanoTime() - sinceNanos).compareTo(time) >= 0;
  }

  private void pause(long ms) throws InterruptedIOException {
    try {
      for (long left = ms; left > 0; left -= TICK_MS) {
        Thread.sleep(Math.min(left, TICK_MS));
        tick();
      }
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  InterruptedIOException interrupted() {
    cancel();
    Thread.currentThread().interrupt();
    return new InterruptedIOException("The transfer was interrupted.");
  }
}
