package squall.server.jobs.find;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.route.Partitions;

/**
 * Small questions of one kind. Those that are asked of one partition before the same beat share a
 * query, and equal ones share their answer. None joins a query that has left, so each is answered
 * as of some time after it was asked. The loop of its {@link Partitions} owns it.
 *
 * @param <Q> a question
 * @param <A> its answer
 */
public final class SharedQueries<Q, A> {
  private final Partitions partitions;
  private final int mostInQuery;
  private final Function<List<Q>, Query> query;
  private final Function<QueryReply, List<A>> answers;

  /** By partition. */
  private final List<Waiting> waiting = new ArrayList<>();

  /**
   * Makes one that has asked nothing yet.
   *
   * @param answers in the order of the questions. They may end early, but not before the first
   */
  public SharedQueries(
      Partitions partitions,
      int mostInQuery,
      Function<List<Q>, Query> query,
      Function<QueryReply, List<A>> answers) {
    this.partitions = partitions;
    this.mostInQuery = mostInQuery;
    this.query = query;
    this.answers = answers;
    for (int partition = 0; partition < partitions.count(); partition++) {
      waiting.add(new Waiting(partition));
    }
  }

  public CompletableFuture<A> ask(int partition, Q question) {
    return waiting.get(partition).add(question);
  }

  private record Asked<Q, A>(Q question, CompletableFuture<A> answer) {}

  /** One partition's questions that have yet to leave. */
  private final class Waiting {
    private final int partition;
    private final OpenQuestions open;
    private final Map<Q, Asked<Q, A>> all = new HashMap<>();

    /** Those of the last query, which may have room for more. */
    private List<Asked<Q, A>> last = List.of();

    Waiting(int partition) {
      this.partition = partition;
      open = new OpenQuestions(partitions.loop(), partition);
    }

    CompletableFuture<A> add(Q question) {
      if (open.areTooMany()) {
        return CompletableFuture.failedFuture(open.refusal());
      }
      Asked<Q, A> asked = new Asked<>(question, new CompletableFuture<>());
      Asked<Q, A> same = all.putIfAbsent(question, asked);
      if (same != null) {
        return same.answer;
      }
      open.add();
      if (last.isEmpty() || last.size() == mostInQuery) {
        last = new ArrayList<>();
        last.add(asked);
        send(last);
      } else {
        last.add(asked);
      }
      return asked.answer;
    }

    private void send(List<Asked<Q, A>> together) {
      long askedMs = partitions.loop().nowMs();
      Calls.whenDone(
          partitions.query(partition, () -> query.apply(close(together))),
          reply -> answer(together, answers.apply(reply), askedMs),
          failure -> fail(together, failure, askedMs));
    }

    @SuppressWarnings("ReferenceEquality") // A later list may hold the same questions.
    private List<Q> close(List<Asked<Q, A>> together) {
      last = last == together ? List.of() : last;
      List<Q> questions = new ArrayList<>(together.size());
      for (Asked<Q, A> asked : together) {
        all.remove(asked.question, asked);
        questions.add(asked.question);
      }
      return questions;
    }

    private void answer(List<Asked<Q, A>> together, List<A> given, long askedMs) {
      open.remove(given.size(), askedMs);
      for (int i = 0; i < given.size(); i++) {
        together.get(i).answer.complete(given.get(i));
      }
      sendEachAlone(together.subList(given.size(), together.size()));
    }

    /** A job that cannot be described must fail no other caller's read. */
    private void fail(List<Asked<Q, A>> together, Throwable failure, long askedMs) {
      var _ = close(together);
      if (failure instanceof Refusal || together.size() == 1) {
        open.remove(together.size(), askedMs);
        together.forEach(asked -> asked.answer.completeExceptionally(failure));
      } else {
        sendEachAlone(together);
      }
    }

    private void sendEachAlone(List<Asked<Q, A>> questions) {
      questions.forEach(asked -> send(List.of(asked)));
    }
  }
}
