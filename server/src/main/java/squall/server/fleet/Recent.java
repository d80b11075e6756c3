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
  private final Function<Q, A> walk;
  private final Map<Q, A> answers = new HashMap<>();

  public Recent(Loop loop, Sessions sessions, Function<Q, A> walk) {
    this.loop = loop;
    this.sessions = sessions;
    this.walk = walk;
  }

  @Override
  public CompletableFuture<A> apply(Q question) {
    if (!sessions.areMany()) {
      return CompletableFuture.completedFuture(walk.apply(question));
    }
    if (answers.isEmpty()) {
      loop.schedule(KEEP_MS, answers::clear);
    }
    return CompletableFuture.completedFuture(answers.computeIfAbsent(question, walk));
  }
}
