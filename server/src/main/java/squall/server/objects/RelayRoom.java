package squall.server.objects;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.platform.Loop;
import squall.server.call.Refusal;

/**
 * Bounds the bytes that a server is reading from the store for its callers. The budget for replies
 * sees those only once they are read. The front's loop owns it.
 */
final class RelayRoom {
  /** Parsed, a list of files takes about four times its bytes. */
  private static final long BYTES = 8 << 20;

  /** As for any read. */
  private static final int LONGEST_WAIT_MS = 750;

  private record Turn(long bytes, CompletableFuture<Boolean> come) {}

  private final Loop loop;
  private final SequencedSet<Turn> waiting = new LinkedHashSet<>();
  private long taken;

  RelayRoom(Loop loop) {
    this.loop = loop;
  }

  /** Starts a read of so many bytes once they fit, or refuses it with a hint. */
  <T> CompletableFuture<T> read(long bytes, Supplier<CompletableFuture<T>> read) {
    Turn turn = new Turn(bytes, new CompletableFuture<>());
    waiting.add(turn);
    admit();
    if (!turn.come.isDone()) {
      loop.schedule(LONGEST_WAIT_MS, () -> refuse(turn));
    }
    return turn.come.thenCompose(
        _ -> turn.come.thenCompose(_ -> read.get()).whenComplete((_, _) -> release(bytes)));
  }

  private void release(long bytes) {
    taken -= bytes;
    loop.execute(this::admit);
  }

  private void admit() {
    while (!waiting.isEmpty() && (taken == 0 || taken + waiting.getFirst().bytes <= BYTES)) {
      Turn next = waiting.removeFirst();
      taken += next.bytes;
      next.come.complete(true);
    }
  }

  private void refuse(Turn turn) {
    if (waiting.remove(turn)) {
      turn.come.completeExceptionally(
          Refusal.overloaded(
              "This server is reading as much from the store as it can.",
              LONGEST_WAIT_MS,
              loop.random()));
    }
  }
}
