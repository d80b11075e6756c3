package squall.server.chores;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import squall.core.proto.Delivered;
import squall.core.proto.Notice;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.OutboxQuery;
import squall.core.proto.OutboxState;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.SharedRead;
import squall.server.route.Partitions;

/**
 * Carries notices from a partition's outbox to their addressees, one at a time. Every step is
 * harmless to repeat, so any server may do it: the one whose caller is waiting, and in case that
 * one dies, the partition's leader. The front's loop owns it.
 */
public final class Courier {
  /** The leader leaves a notice this long to the server that asked for it. */
  private static final int GRACE_MS = 250;

  private final FrontParts parts;
  private final Partitions partitions;

  /** By partition: delivers its first notice, and gives the outbox as it was before. */
  private final List<SharedRead<OutboxState>> trips;

  private final boolean[] planned;

  public Courier(FrontParts parts) {
    this.parts = parts;
    partitions = parts.partitions();
    trips =
        IntStream.range(0, partitions.count())
            .mapToObj(home -> new SharedRead<>(() -> outbox(home, 0).thenCompose(this::carry)))
            .toList();
    planned = new boolean[partitions.count()];
    parts.board().onHints(home -> plan(home, GRACE_MS));
  }

  /**
   * Completes once a notice has reached every addressee, with the number of jobs that it changed
   * there. Notice 0 is none.
   */
  public CompletableFuture<Long> delivered(int home, long notice) {
    if (notice == 0) {
      return completedFuture(0L);
    }
    return Calls.afterSaving(deliverThrough(home, notice).thenCompose(_ -> outbox(home, notice)))
        .thenApply(OutboxState::getChanged);
  }

  /** Completes once all that a partition had committed at this call has been delivered. */
  public CompletableFuture<?> flush(int home) {
    return outbox(home, 0)
        .thenCompose(
            outbox ->
                outbox.hasFirst() ? deliverThrough(home, outbox.getLast()) : completedFuture(true));
  }

  /** Has the partition's outbox emptied after a delay, if it is led here and has notices. */
  void plan(int home, long delayMs) {
    boolean mine = parts.cluster().leadsHere(home) && parts.board().totals(home).getOutbox() > 0;
    if (mine && !planned[home]) {
      planned[home] = true;
      parts
          .loop()
          .schedule(
              delayMs,
              () -> Calls.whenDone(flush(home), _ -> replan(home, 0), _ -> replan(home, GRACE_MS)));
    }
  }

  private void replan(int home, long delayMs) {
    planned[home] = false;
    plan(home, Math.max(1, delayMs));
  }

  private CompletableFuture<Boolean> deliverThrough(int home, long notice) {
    return trips
        .get(home)
        .get()
        .thenCompose(
            before ->
                !before.hasFirst() || before.getFirst().getSequence() >= notice
                    ? completedFuture(true)
                    : deliverThrough(home, notice));
  }

  private CompletableFuture<OutboxState> outbox(int home, long notice) {
    Query query =
        Query.newBuilder().setOutbox(OutboxQuery.newBuilder().setSequence(notice)).build();
    return partitions.query(home, query).thenApply(QueryReply::getOutbox);
  }

  private CompletableFuture<OutboxState> carry(OutboxState outbox) {
    if (!outbox.hasFirst()) {
      return completedFuture(outbox);
    }
    Notice notice = outbox.getFirst();
    Order deliver = Order.newBuilder().setDeliver(notice).build();
    List<CompletableFuture<OrderReply>> deliveries =
        IntStream.range(0, partitions.count())
            .filter(to -> notice.hasTo() ? to == notice.getTo() : to != notice.getFrom())
            .mapToObj(to -> partitions.order(to, deliver))
            .toList();
    return Calls.all(deliveries)
        .thenCompose(
            replies -> {
              Delivered.Builder delivered =
                  Delivered.newBuilder()
                      .setSequence(notice.getSequence())
                      .setChanged(replies.stream().mapToLong(OrderReply::getChanged).sum());
              return partitions.order(
                  notice.getFrom(), Order.newBuilder().setDelivered(delivered).build());
            })
        .thenApply(_ -> outbox);
  }
}
