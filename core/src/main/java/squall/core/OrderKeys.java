package squall.core;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import squall.core.proto.KeyRecord;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Ruling;

/** Remembers what each keyed order was answered, so that a repeat changes nothing. */
final class OrderKeys {
  private final Store store;

  OrderKeys(Store store) {
    this.store = store;
  }

  /** What a repeat gets, or null if the order is new. */
  @Nullable OrderReply earlierReply(Order order) {
    KeyRecord record = find(order.getKey());
    if (record == null) {
      return null;
    }
    return record.getDigest().equals(order.getDigest())
        ? record.getReply()
        : OrderReply.newBuilder().setRuling(Ruling.RULING_KEY_CONFLICT).build();
  }

  void remember(Order order, OrderReply reply) {
    if (!order.getKey().isEmpty() && !order.getProvisional()) {
      KeyRecord record =
          KeyRecord.newBuilder().setDigest(order.getDigest()).setReply(reply).build();
      store.put(Keys.orderKey(order.getKey()), record.toByteArray());
    }
  }

  /** A submission's key is free again once all its batches are deleted. */
  void batchDeleted(ByteString key) {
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
