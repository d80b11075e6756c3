package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import squall.core.proto.NewBatch;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Ruling;
import squall.core.proto.Submit;
import squall.server.call.Calls;
import squall.server.route.Partitions;

/**
 * Sends submissions without the settings of single jobs that their partition has had. One that
 * turns out to lack them says so, and is sent them. The front's loop owns it.
 */
final class SettingsSender {
  private static final int REMEMBERED = 10_000;

  private final Partitions partitions;

  /** By the ID of settings: the partitions that they were sent to. */
  private final LinkedHashMap<ByteString, BitSet> sent = new LinkedHashMap<>(16, 0.75f, true);

  SettingsSender(Partitions partitions) {
    this.partitions = partitions;
  }

  /** Every batch of the order must have its header. */
  CompletableFuture<OrderReply> send(int partition, Order order) {
    return partitions
        .order(partition, withoutKnown(partition, order))
        .thenCompose(
            reply ->
                reply.getRuling() == Ruling.RULING_SETTINGS_UNKNOWN
                    // A copy of the first order may still be on its way.
                    ? Calls.afterSaving(partitions.order(partition, order))
                    : completedFuture(reply));
  }

  private Order withoutKnown(int partition, Order order) {
    Submit whole = order.getSubmit();
    Submit.Builder brief = whole.toBuilder();
    for (int i = 0; i < whole.getBatchesCount(); i++) {
      NewBatch batch = whole.getBatches(i);
      if (!batch.getSettingsId().isEmpty() && !noteSent(batch.getSettingsId(), partition)) {
        brief.setBatches(i, batch.toBuilder().clearHeader());
      }
    }
    return order.toBuilder().setSubmit(brief).build();
  }

  /** Returns whether that is new. */
  private boolean noteSent(ByteString id, int partition) {
    BitSet partitions = sent.computeIfAbsent(id, _ -> new BitSet());
    boolean isNew = !partitions.get(partition);
    partitions.set(partition);
    if (sent.size() > REMEMBERED) {
      sent.pollFirstEntry();
    }
    return isNew;
  }
}
