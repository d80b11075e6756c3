package squall.server.jobs.find;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import squall.server.call.SharedRead;

/** A {@link SharedRead} for each question, kept while anybody waits for it. One loop owns it. */
public final class SharedReads<Q, A> {
  private final Function<Q, CompletableFuture<A>> read;
  private final Map<Q, SharedRead<A>> running = new HashMap<>();

  public SharedReads(Function<Q, CompletableFuture<A>> read) {
    this.read = read;
  }

  /** The answer of a read that starts no earlier than this call. */
  public CompletableFuture<A> get(Q question) {
    SharedRead<A> shared =
        running.computeIfAbsent(question, q -> new SharedRead<>(() -> read.apply(q)));
    return shared
        .get()
        .whenComplete(
            (_, _) -> {
              if (shared.isIdle()) {
                running.remove(question, shared);
              }
            });
  }
}
