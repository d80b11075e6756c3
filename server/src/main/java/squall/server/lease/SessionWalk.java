package squall.server.lease;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import squall.platform.Loop;

/**
 * One walk over a server's live sessions, between whose slices the front's loop does other work.
 */
final class SessionWalk {
  /** About a millisecond. With smaller ones, a busy loop would answer its survey too late. */
  static final int IN_SLICE = 2_000;

  private final Loop loop;
  private final ReadingMark reading;
  private final List<Session> sessions;
  private final Consumer<Session> visitor;
  private final CompletableFuture<Integer> done = new CompletableFuture<>();
  private int next;
  private int late;

  SessionWalk(Loop loop, ReadingMark reading, List<Session> sessions, Consumer<Session> visitor) {
    this.loop = loop;
    this.reading = reading;
    this.sessions = sessions;
    this.visitor = visitor;
  }

  /** Gives how many were late, or had left when their turn came. */
  CompletableFuture<Integer> start() {
    visitSlice();
    return done;
  }

  private void visitSlice() {
    long heardUntilMs = reading.heardUntilMs();
    try {
      for (int until = Math.min(sessions.size(), next + IN_SLICE); next < until; next++) {
        Session session = sessions.get(next);
        if (!session.isClosed() && session.isAlive(heardUntilMs)) {
          visitor.accept(session);
        } else {
          late++;
        }
      }
    } catch (RuntimeException e) {
      done.completeExceptionally(e);
      return;
    }
    if (next == sessions.size()) {
      done.complete(late);
    } else {
      loop.execute(this::visitSlice);
    }
  }
}
