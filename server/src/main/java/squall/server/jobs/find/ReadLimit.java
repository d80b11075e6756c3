package squall.server.jobs.find;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;
import squall.server.call.Refusal;

/** Lets only so many costly reads be in progress. The rest wait in order. One loop owns it. */
public final class ReadLimit {
  private static final int PATIENCE_MS = 10_000;

  private final Loop loop;
  private final SequencedSet<Waiter> waiting = new LinkedHashSet<>();
  private int free;

  private static final class Waiter {
    final int weight;
    final CompletableFuture<Boolean> admitted = new CompletableFuture<>();
    Loop.@Nullable Timer timer;

    Waiter(int weight) {
      this.weight = weight;
    }
  }

  /** The weights of the reads in progress add up to no more than the capacity. */
  public ReadLimit(Loop loop, int capacity) {
    this.loop = loop;
    free = capacity;
  }

  public boolean hasWaiters() {
    return !waiting.isEmpty();
  }

  /** Runs a read of weight 1, or refuses it if it has to wait too long. */
  public <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> read) {
    return run(
        1,
        PATIENCE_MS,
        read,
        () -> {
          throw Refusal.overloaded(
              "This server has too many searches waiting.", 2_000, loop.random());
        });
  }

  /** Runs a read in its turn, or gives {@code instead} if that has not come in time. */
  public <T> CompletableFuture<T> run(
      int weight, long patienceMs, Supplier<CompletableFuture<T>> read, Supplier<T> instead) {
    Waiter waiter = new Waiter(weight);
    waiting.add(waiter);
    admit();
    if (waiting.contains(waiter)) {
      waiter.timer =
          loop.schedule(
              patienceMs,
              () -> {
                waiting.remove(waiter);
                waiter.admitted.complete(false);
                admit();
              });
    }
    return waiter.admitted.thenCompose(
        admitted ->
            admitted ? hold(weight, read) : CompletableFuture.completedFuture(instead.get()));
  }

  private <T> CompletableFuture<T> hold(int weight, Supplier<CompletableFuture<T>> read) {
    return CompletableFuture.completedFuture(read)
        .thenCompose(Supplier::get)
        .whenComplete(
            (_, _) -> {
              free += weight;
              // Not from here, as a line of reads that end at once would overflow the stack.
              loop.execute(this::admit);
            });
  }

  private void admit() {
    while (!waiting.isEmpty() && waiting.getFirst().weight <= free) {
      Waiter first = waiting.removeFirst();
      free -= first.weight;
      if (first.timer != null) {
        first.timer.cancel();
      }
      first.admitted.complete(true);
    }
  }
}
