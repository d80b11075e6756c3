package squall.server.jobs.find;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Query;
import squall.core.proto.Ruling;
import squall.server.call.Calls;
import squall.server.call.Refusal;

/** Gives a repeated call its first answer, even if the same call would now be refused. */
public final class Repeats {
  private Repeats() {}

  /**
   * The outcome of an attempt, unless that is a refusal and the partition knows the key.
   *
   * @param keyed has the caller's key, which may be empty, and the digest
   */
  public static CompletableFuture<OrderReply> orFirstReply(
      CompletableFuture<OrderReply> attempt, Finder finder, int partition, Order keyed) {
    if (keyed.getKey().isEmpty()) {
      return attempt;
    }
    return attempt.exceptionallyCompose(
        failure -> {
          if (!(Calls.cause(failure) instanceof Refusal refusal)
              || refusal.kind() == Refusal.Kind.UNAVAILABLE) {
            return failedFuture(failure);
          }
          Order.Builder key =
              Order.newBuilder()
                  .setKey(keyed.getKey())
                  .setDigest(keyed.getDigest())
                  .setCall(keyed.getCall());
          return finder
              .partitions()
              .query(partition, Query.newBuilder().setKey(key).build())
              .thenCompose(
                  reply -> {
                    if (!reply.hasOrder()) {
                      throw refusal;
                    }
                    return reply.getNewCall()
                        ? note(finder, partition, key, refusal)
                        : completedFuture(reply.getOrder());
                  });
        });
  }

  /** A late copy of a call that only a read had answered would make deleted jobs again. */
  private static CompletableFuture<OrderReply> note(
      Finder finder, int partition, Order.Builder key, Refusal refusal) {
    return finder
        .partitions()
        .order(partition, key.setRepeat(true).build())
        .thenApply(
            reply -> {
              if (reply.getRuling() == Ruling.RULING_NO_SUCH_JOB) {
                throw refusal;
              }
              return reply;
            });
  }
}
