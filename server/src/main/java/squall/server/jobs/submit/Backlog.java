package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static squall.server.call.Refusal.Kind.OVERLOADED;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import squall.core.model.Codecs;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.proto.HandOver;
import squall.server.proto.HandOverReply;

/**
 * Holds all servers together to the backlog limit. A board lags, and shows nothing of what is in
 * flight, so a server takes on its own word only a small slice of the limit at a time. Anything
 * more goes through one server's {@link Turnstile}. The front's loop owns it.
 */
final class Backlog {
  private static final String SERVICE = "backlog";

  /** The part of the limit that all servers together may take unseen by each other. */
  private static final double SLACK = 0.02;

  /** By this long after its answer, a submission is on every server's board. */
  private static final int SEEN_MS = 100;

  private static final int HAND_OVER_MS = Turnstile.PATIENCE_MS + 500;

  private final FrontParts parts;
  private final BacklogLimit limit;
  private final SettingsSender sender;
  private final Turnstile turnstile;

  /** Jobs that this server took on its own word, and that others may not have seen. */
  private long unseen;

  Backlog(FrontParts parts, SettingsSender sender) {
    this.sender = sender;
    this.parts = parts;
    limit = new BacklogLimit(parts);
    turnstile = new Turnstile(parts, limit, sender);
    parts.cluster().serve(SERVICE, parts.loop(), this::takeOver);
  }

  CompletableFuture<OrderReply> submit(int partition, Order order, SubmissionLoad load) {
    long ifAllDidLikewise = (unseen + load.jobs()) * parts.cluster().members().size();
    if (ifAllDidLikewise <= limit.jobs() * SLACK
        && limit.fits(load, ifAllDidLikewise)
        && parts.board().hasHeardAll()) {
      unseen += load.jobs();
      return sender
          .send(partition, order)
          .whenComplete((_, _) -> parts.loop().schedule(SEEN_MS, () -> unseen -= load.jobs()));
    }
    HandOver submission = HandOver.newBuilder().setPartition(partition).setOrder(order).build();
    // A flood is refused where it arrives, and never reaches the one server.
    CompletableFuture<Boolean> mayFit =
        limit.fits(load, 0)
            ? completedFuture(true)
            : limit.refresh().thenApply(_ -> limit.fits(load, 0));
    return mayFit.thenCompose(fits -> fits ? handOver(submission) : failedFuture(limit.full()));
  }

  /** All servers try the same ones in the same order, so that they mostly agree on who counts. */
  private CompletableFuture<OrderReply> handOver(HandOver submission) {
    Cluster cluster = parts.cluster();
    return handOver(
        submission,
        cluster.members().stream()
            .filter(Cluster.Member::reachable)
            .map(Cluster.Member::name)
            .sorted()
            .takeWhile(name -> !name.equals(cluster.self()))
            .toList());
  }

  private CompletableFuture<OrderReply> handOver(HandOver submission, List<String> keepers) {
    if (keepers.isEmpty()) {
      return turnstile.pass(submission);
    }
    List<String> others = keepers.subList(1, keepers.size());
    String keeper = keepers.getFirst();
    ByteString request = submission.toByteString();
    Cluster cluster = parts.cluster();
    CompletableFuture<Answer> answer =
        Calls.ask(done -> cluster.call(keeper, SERVICE, request, HAND_OVER_MS, parts.loop(), done));
    return answer.thenCompose(
        heard ->
            switch (heard) {
              case Answer.Value(var bytes) ->
                  heed(Codecs.parse(HandOverReply.parser(), bytes), submission, others);
              case Answer.Refused _ -> handOver(submission, others);
              case Answer.Unknown _ -> sendAgain(submission, others);
            });
  }

  private CompletableFuture<OrderReply> heed(
      HandOverReply reply, HandOver submission, List<String> others) {
    if (reply.getFull()) {
      return failedFuture(limit.fullOrBusy());
    }
    return reply.hasReply() ? completedFuture(reply.getReply()) : sendAgain(submission, others);
  }

  /** Its key makes this safe. But the other server may yet save it, so it cannot be refused. */
  private CompletableFuture<OrderReply> sendAgain(HandOver submission, List<String> others) {
    return Calls.afterSaving(handOver(submission, others));
  }

  private void takeOver(ByteString request, Consumer<ByteString> answer) {
    HandOverReply.Builder reply = HandOverReply.newBuilder();
    Calls.whenDone(
        turnstile.pass(Codecs.parse(HandOver.parser(), request)),
        saved -> answer.accept(reply.setReply(saved).build().toByteString()),
        failure ->
            answer.accept(reply.setFull(OVERLOADED.explains(failure)).build().toByteString()));
  }
}
