package squall.core.state;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.KeyRecord;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Ruling;

/** Remembers what each keyed order was answered, so that a repeat changes nothing. */
public final class OrderKeys {
  private final Store store;

  OrderKeys(Store store) {
    this.store = store;
  }

  /** What a repeat gets, or null if the order is new. */
  public @Nullable OrderReply earlierReply(Order order) {
    KeyRecord record = find(order.getKey());
    if (record == null) {
      return null;
    }
    if (!record.getDigest().equals(order.getDigest())) {
      return OrderReply.newBuilder().setRuling(Ruling.RULING_KEY_CONFLICT).build();
    }
    return record.getProvisionallyChanged() == 0 ? record.getReply() : null;
  }

  /** Returns the reply, with the jobs added that provisional orders changed under its key. */
  public OrderReply remember(Order order, OrderReply reply) {
    if (order.getKey().isEmpty()) {
      return reply;
    }
    // Only actions on queues are ever provisional, so submissions are spared this read.
    KeyRecord earlier = order.hasActOnQueue() ? find(order.getKey()) : null;
    OrderReply total =
        earlier == null
            ? reply
            : reply.toBuilder()
                .setChanged(reply.getChanged() + earlier.getProvisionallyChanged())
                .build();
    KeyRecord.Builder record = KeyRecord.newBuilder().setDigest(order.getDigest());
    if (!order.getProvisional()) {
      record.setReply(total);
    } else if (reply.getChanged() > 0) {
      record.setProvisionallyChanged(total.getChanged());
    } else {
      return total;
    }
    store.put(Keys.orderKey(order.getKey()), record.build().toByteArray());
    return total;
  }

  /** A submission's key is free again once all its batches are deleted. */
  public void batchDeleted(ByteString key) {
    KeyRecord record = find(key);
    if (record != null && record.getDeleted() + 1 < record.getReply().getBatchesCount()) {
      KeyRecord fewer = record.toBuilder().setDeleted(record.getDeleted() + 1).build();
      store.put(Keys.orderKey(key), fewer.toByteArray());
    } else if (record != null) {
      store.delete(Keys.orderKey(key));
    }
  }

  private @Nullable KeyRecord find(ByteString key) {
    byte[] stored = key.isEmpty() ? null : store.get(Keys.orderKey(key));
    return stored == null ? null : Codecs.parse(KeyRecord.parser(), stored);
  }
}
