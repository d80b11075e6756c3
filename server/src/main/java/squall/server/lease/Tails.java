package squall.server.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import squall.api.Tail;
import squall.platform.Loop;

/**
 * The questions to one worker about its running jobs, until they are answered. They share a stream
 * with its renewals, so few may be open at once: about a megabyte of input and output. The front's
 * loop owns it.
 */
public final class Tails {
  public static final Tail ABSENT = Tail.newBuilder().setAbsent(true).build();

  private static final int TIMEOUT_MS = 1_500;

  /** A question for live figures weighs 1, and one that may carry bytes this much. */
  private static final int HEAVY = 32;

  private static final int MOST_WEIGHT = 32 * HEAVY;

  private record Open(CompletableFuture<Tail> answer, int weight) {}

  private final Loop loop;
  private final Answers worker;
  private final long instance;
  private final Map<Long, Open> open = new HashMap<>();
  private long lastId;
  private int weight;

  Tails(Loop loop, Answers worker, long instance) {
    this.loop = loop;
    this.worker = worker;
    this.instance = instance;
  }

  /** One that is given up still counts until it is answered, as its bytes may be on their way. */
  public CompletableFuture<Tail> ask(Tail.Builder question) {
    Open asked = new Open(new CompletableFuture<>(), question.getQuestion().hasLive() ? 1 : HEAVY);
    if (weight + asked.weight > MOST_WEIGHT) {
      return completedFuture(ABSENT);
    }
    weight += asked.weight;
    open.put(++lastId, asked);
    worker.soon().addTails(question.setId(lastId));
    loop.schedule(TIMEOUT_MS, () -> asked.answer.complete(ABSENT));
    return asked.answer;
  }

  void answer(Tail tail) {
    Open asked = open.remove(tail.getId());
    if (asked != null) {
      weight -= asked.weight;
      Tail.Builder answer = tail.toBuilder();
      if (tail.hasAnswer()) {
        answer.getAnswerBuilder().setInstance(instance);
      }
      asked.answer.complete(answer.build());
    }
  }
}
