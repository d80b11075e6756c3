package squall.server.fleet;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import squall.platform.Loop;
import squall.server.lease.Sessions;

/**
 * Reuses for a moment an answer that takes a walk over many sessions, however many are watching.
 */
public final class Recent<Q, A> implements Function<Q, CompletableFuture<A>> {
  private static final int KEEP_MS = 1_000;

  private final Loop loop;
  private final Sessions sessions;
  private final Function<Q, CompletableFuture<A>> walk;
  private final Map<Q, CompletableFuture<A>> answers = new HashMap<>();

  public Recent(Loop loop, Sessions sessions, Function<Q, A> walk) {
    this(walk.andThen(CompletableFuture::completedFuture), loop, sessions);
  }

  /** For a walk that may take several turns of the loop. */
  public static <Q, A> Recent<Q, A> sliced(
      Loop loop, Sessions sessions, Function<Q, CompletableFuture<A>> walk) {
    return new Recent<>(walk, loop, sessions);
  }

  private Recent(Function<Q, CompletableFuture<A>> walk, Loop loop, Sessions sessions) {
    this.loop = loop;
    this.sessions = sessions;
    this.walk = walk;
  }

  @Override
  public CompletableFuture<A> apply(Q question) {
    if (!sessions.areMany()) {
      return walk.apply(question);
    }
    if (answers.isEmpty()) {
      loop.schedule(KEEP_MS, answers::clear);
    }
    return answers.computeIfAbsent(question, walk).copy();
  }
}
