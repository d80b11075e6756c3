package squall.server.call;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets many callers share one costly read without any of them getting a stale answer: those who
 * come while it runs share the next run. One loop owns it.
 */
public final class SharedRead<T> {
  private final Supplier<CompletableFuture<T>> read;
  private boolean running;
  private @Nullable CompletableFuture<T> next;

  public SharedRead(Supplier<CompletableFuture<T>> read) {
    this.read = read;
  }

  /** The result of a read that starts no earlier than this call. */
  public CompletableFuture<T> get() {
    CompletableFuture<T> result = next == null ? new CompletableFuture<>() : next;
    next = result;
    if (!running) {
      start();
    }
    return result;
  }

  public boolean isIdle() {
    return !running;
  }

  private void start() {
    CompletableFuture<T> result = next;
    next = null;
    running = result != null;
    if (result != null) {
      Calls.whenDone(
          read.get(),
          value -> {
            start();
            result.complete(value);
          },
          failure -> {
            start();
            result.completeExceptionally(failure);
          });
    }
  }
}
