package squall.server.jobs.submit;

import static java.util.Comparator.naturalOrder;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import squall.core.Codecs;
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

  private static final int HAND_OVER_MS = 1_500;

  private final FrontParts parts;
  private final BacklogLimit limit;
  private final Turnstile turnstile;

  /** Jobs that this server took on its own word, and that others may not have seen. */
  private long unseen;

  Backlog(FrontParts parts) {
    this.parts = parts;
    limit = new BacklogLimit(parts);
    turnstile = new Turnstile(parts, limit);
    parts.cluster().serve(SERVICE, parts.loop(), this::takeOver);
  }

  CompletableFuture<OrderReply> submit(int partition, Order order, Load load) {
    long ifAllDidLikewise = (unseen + load.jobs()) * parts.cluster().members().size();
    if (ifAllDidLikewise <= limit.jobs() * SLACK
        && limit.fits(load, ifAllDidLikewise)
        && parts.board().hasHeardAll()) {
      unseen += load.jobs();
      return parts
          .partitions()
          .order(partition, order)
          .whenComplete((_, _) -> parts.loop().schedule(SEEN_MS, () -> unseen -= load.jobs()));
    }
    HandOver submission = HandOver.newBuilder().setPartition(partition).setOrder(order).build();
    // A flood is refused where it arrives, and never reaches the one server.
    CompletableFuture<Boolean> mayFit =
        limit.fits(load, 0)
            ? completedFuture(true)
            : limit.refresh().thenApply(_ -> limit.fits(load, 0));
    return mayFit
        .thenCompose(fits -> fits ? handOver(submission) : completedFuture(Optional.empty()))
        .thenApply(reply -> reply.orElseThrow(limit::full));
  }

  /** The order has a key, so if the other server fails it is safe to send it from here. */
  private CompletableFuture<Optional<OrderReply>> handOver(HandOver submission) {
    Cluster cluster = parts.cluster();
    String keeper =
        cluster.members().stream()
            .filter(Cluster.Member::reachable)
            .map(Cluster.Member::name)
            .min(naturalOrder())
            .orElse(cluster.self());
    if (keeper.equals(cluster.self())) {
      return turnstile.pass(submission);
    }
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    cluster.call(
        keeper, SERVICE, submission.toByteString(), HAND_OVER_MS, parts.loop(), answer::complete);
    return answer.thenCompose(
        heard -> {
          HandOverReply reply =
              heard instanceof Answer.Value(var bytes)
                  ? Codecs.parse(HandOverReply.parser(), bytes)
                  : HandOverReply.getDefaultInstance();
          if (reply.getFull()) {
            return completedFuture(Optional.empty());
          }
          return reply.hasReply()
              ? completedFuture(Optional.of(reply.getReply()))
              : turnstile.pass(submission);
        });
  }

  private void takeOver(ByteString request, Consumer<ByteString> answer) {
    Calls.whenDone(
        turnstile.pass(Codecs.parse(HandOver.parser(), request)),
        outcome -> {
          HandOverReply.Builder reply = HandOverReply.newBuilder().setFull(outcome.isEmpty());
          outcome.ifPresent(reply::setReply);
          answer.accept(reply.build().toByteString());
        },
        _ -> answer.accept(ByteString.EMPTY));
  }
}
