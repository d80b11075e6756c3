package squall.server.lease;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import squall.api.Tail;
import squall.platform.Loop;

/** Questions to workers about a running job's output, until they are answered. */
public final class Tails {
  public static final Tail ABSENT = Tail.newBuilder().setAbsent(true).build();

  private static final int TIMEOUT_MS = 1_500;

  private final Loop loop;
  private final Map<Long, CompletableFuture<Tail>> asked = new HashMap<>();
  private long lastId;

  Tails(Loop loop) {
    this.loop = loop;
  }

  public CompletableFuture<Tail> ask(Session session, String jobId) {
    long id = ++lastId;
    CompletableFuture<Tail> answer = new CompletableFuture<>();
    asked.put(id, answer);
    session.askTail(Tail.newBuilder().setId(id).setJobId(jobId).build());
    loop.schedule(TIMEOUT_MS, () -> answer(ABSENT.toBuilder().setId(id).build()));
    return answer;
  }

  void answer(Tail tail) {
    CompletableFuture<Tail> answer = asked.remove(tail.getId());
    if (answer != null) {
      answer.complete(tail);
    }
  }
}
