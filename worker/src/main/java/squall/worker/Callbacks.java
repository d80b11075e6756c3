package squall.worker;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Callbacks of futures. A future's own would hide what they throw, and the worker would go on with
 * a lease that nothing ever ends.
 */
public final class Callbacks {
  private Callbacks() {}

  /** Runs it as a task of that thread, like any other, once the future has its value. */
  public static <T> void then(CompletableFuture<T> future, Executor thread, Consumer<T> task) {
    var _ = future.thenAccept(value -> thread.execute(() -> task.accept(value)));
  }
}
