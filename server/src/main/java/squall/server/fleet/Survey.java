package squall.server.fleet;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.core.model.Codecs;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.server.FrontParts;
import squall.server.call.Calls;

/** A question that every server answers about its own machines. */
public final class Survey<Q extends Message, A extends Message> {
  private static final Logger LOG = LoggerFactory.getLogger(Survey.class);
  private static final int TIMEOUT_MS = 2_000;

  private final FrontParts parts;
  private final String name;
  private final Parser<A> answers;

  /** The answers by server, and the servers that gave none. */
  public record Results<A>(Map<String, A> answers, List<String> silent) {}

  public Survey(
      FrontParts parts,
      String name,
      Parser<Q> questions,
      Parser<A> answers,
      Function<Q, CompletableFuture<A>> respond) {
    this.parts = parts;
    this.name = name;
    this.answers = answers;
    parts
        .cluster()
        .serve(
            name,
            parts.loop(),
            (question, reply) -> {
              Calls.whenDone(
                  CompletableFuture.completedFuture(question)
                      .thenCompose(bytes -> respond.apply(Codecs.parse(questions, bytes))),
                  answer -> reply.accept(answer.toByteString()),
                  failure -> LOG.error("The survey {} got no answer here", name, failure));
            });
  }

  public CompletableFuture<Results<A>> ask(Q question) {
    return ask(question, TIMEOUT_MS);
  }

  public CompletableFuture<Results<A>> ask(Q question, int timeoutMs) {
    ByteString bytes = question.toByteString();
    List<Cluster.Member> members = parts.cluster().members();
    return Calls.all(members.stream().map(member -> ask(member, bytes, timeoutMs)).toList())
        .thenApply(
            heard -> {
              Map<String, A> byServer = new LinkedHashMap<>();
              for (int i = 0; i < heard.size(); i++) {
                String server = members.get(i).name();
                heard.get(i).ifPresent(answer -> byServer.put(server, answer));
              }
              var names = members.stream().map(Cluster.Member::name);
              return new Results<>(byServer, names.filter(n -> !byServer.containsKey(n)).toList());
            });
  }

  /** The first such answer, which waits for no other server. */
  CompletableFuture<Optional<A>> askUntil(Q question, Predicate<A> wanted) {
    ByteString bytes = question.toByteString();
    return first(
            parts.cluster().members().stream().map(it -> ask(it, bytes, TIMEOUT_MS)).toList(),
            answer -> answer.filter(wanted).isPresent())
        .thenApply(first -> first.flatMap(answer -> answer));
  }

  /** The first such value as soon as it is there, or else nothing once all futures are done. */
  static <T> CompletableFuture<Optional<T>> first(
      List<CompletableFuture<T>> futures, Predicate<T> wanted) {
    CompletableFuture<Optional<T>> first = new CompletableFuture<>();
    Calls.whenDone(
        Calls.all(
            futures.stream()
                .map(
                    it -> it.thenApply(one -> wanted.test(one) && first.complete(Optional.of(one))))
                .toList()),
        _ -> first.complete(Optional.empty()),
        first::completeExceptionally);
    return first;
  }

  private CompletableFuture<Optional<A>> ask(
      Cluster.Member member, ByteString question, int timeoutMs) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    if (member.reachable()) {
      parts
          .cluster()
          .call(member.name(), name, question, timeoutMs, parts.loop(), answer::complete);
    } else {
      answer.complete(new Answer.Refused("unreachable"));
    }
    return answer.thenApply(
        heard ->
            heard instanceof Answer.Value(var bytes)
                ? Optional.of(Codecs.parse(answers, bytes))
                : Optional.empty());
  }
}
