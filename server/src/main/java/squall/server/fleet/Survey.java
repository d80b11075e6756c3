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
