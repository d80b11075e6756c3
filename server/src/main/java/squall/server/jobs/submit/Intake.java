package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static squall.server.call.Refusal.Kind.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.SubmitSweepReply;
import squall.api.UsedKeys;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Ruling;
import squall.core.proto.Submit;
import squall.server.FrontParts;
import squall.server.call.Refusal;
import squall.server.chores.OutboxRelay;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Repeats;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.jobs.input.SubmittedFiles;
import squall.server.objects.OpenUploads;
import squall.server.webhooks.WebhookTable;

/** The way into a partition that every kind of submission takes. The front's loop owns it. */
final class Intake {
  private final FrontParts parts;
  private final Finder finder;
  private final OutboxRelay relay;
  private final Admission admission;

  Intake(FrontParts parts, Finder finder, OutboxRelay relay, Admission admission) {
    this.parts = parts;
    this.finder = finder;
    this.relay = relay;
    this.admission = admission;
  }

  /** Where a submission with this key goes. One with no key avoids a partition in trouble. */
  int home(ByteString key) {
    int count = parts.partitions().count();
    if (!key.isEmpty()) {
      return IdempotencyKeys.home(key, count);
    }
    int first = parts.loop().random().nextInt(count);
    for (int i = 0; i < count; i++) {
      int partition = (first + i) % count;
      if (!parts.board().isStalled(partition) && !parts.board().isStoppedForDisks(partition)) {
        return partition;
      }
    }
    return first;
  }

  /**
   * Saves a submission, or finds that it was saved before.
   *
   * @param order has the digest, and the caller's key if there is one
   * @param contents works out what to submit, and may refuse
   */
  CompletableFuture<OrderReply> save(
      int home, Order order, Supplier<CompletableFuture<Submit>> contents) {
    return settle(home, order, attempt(home, order, contents));
  }

  /** What the caller is told of an attempt to save a submission. */
  CompletableFuture<OrderReply> settle(
      int home, Order order, CompletableFuture<OrderReply> attempt) {
    var reply = Repeats.orFirstReply(attempt, finder, home, order);
    return admission.blamingDisks(home, reply).thenApply(Intake::accepted);
  }

  /** The same for a sweep, whose answer waits until every partition has its share. */
  CompletableFuture<SubmitSweepReply> saveSweep(
      int home, Order order, Supplier<CompletableFuture<Submit>> contents) {
    return save(home, order, contents)
        .thenCompose(
            reply ->
                relay
                    .delivered(home, reply.getNotice())
                    .thenApply(
                        _ ->
                            SubmitSweepReply.newBuilder()
                                .setId(BatchIds.sweepText(reply.getBatches(0)))
                                .setTotal((int) reply.getChanged())
                                .build()));
  }

  private CompletableFuture<OrderReply> attempt(
      int home, Order order, Supplier<CompletableFuture<Submit>> contents) {
    try {
      admission.checkDisks(home);
    } catch (Refusal full) {
      return failedFuture(full);
    }
    return contents
        .get()
        .thenCompose(new Dependencies(finder)::check)
        .thenCompose(new WebhookTable(parts)::check)
        .thenApply(SubmittedFiles::withTimedDigest)
        .thenCompose(
            submit -> {
              ByteString key = IdempotencyKeys.orDraw(order.getKey(), parts.loop());
              return new OpenUploads(parts)
                  .around(
                      submit,
                      order.getBy(),
                      () ->
                          admission.submit(
                              home, order.toBuilder().setKey(key).setSubmit(submit).build()));
            });
  }

  private static String firstId(OrderReply reply) {
    long batch = reply.getBatches(0);
    return BatchIds.isSweep(batch)
        ? BatchIds.sweepText(batch)
        : new JobId(batch, reply.getFirstIndexesCount() > 0 ? reply.getFirstIndexes(0) : 0)
            .toString();
  }

  static OrderReply accepted(OrderReply reply) {
    if (reply.getRuling() == Ruling.RULING_KEY_CONFLICT) {
      throw Refusal.Kind.CONFLICT.because(UsedKeys.refusal(firstId(reply)));
    }
    if (reply.getRuling() == Ruling.RULING_ROWS_CHANGED) {
      throw Refusal.Kind.UNAVAILABLE.because(
          "A sweep of the same rows was deleted during this call, which saved nothing. Repeat it.");
    }
    if (reply.getRuling() != Ruling.RULING_ACCEPTED) {
      throw NOT_FOUND.because("The sweep to rerun has been deleted, or has lost its files.");
    }
    return reply;
  }
}
