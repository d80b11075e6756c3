package squall.server.jobs.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import squall.core.proto.Order;
import squall.replication.Cluster;
import squall.replication.Receipt;

/**
 * Tells a repeat of a call that changes a setting from a new call.
 *
 * @param key a hash of the caller's key, or empty if it gave none
 */
public record Stamp(ByteString key, ByteString digest) {
  public static final Stamp NONE = new Stamp(ByteString.EMPTY, ByteString.EMPTY);

  /** Keys of different scopes never meet. */
  public static Stamp of(String scope, String key, MessageLite request) {
    return key.isEmpty()
        ? NONE
        : new Stamp(IdempotencyKeys.hash(scope, key), new Digest().add(request).finish());
  }

  /** For one of a call's several steps, each of which a repeat must skip. */
  public Stamp step(String name) {
    return key.isEmpty()
        ? NONE
        : new Stamp(new Digest().add(key.toByteArray()).add(name).finish(), digest);
  }

  /** The start of an order that a partition carries out once. */
  public Order.Builder order() {
    return Order.newBuilder().setKey(key).setDigest(digest);
  }

  /** For a change that the directory makes once. */
  public Receipt receipt() {
    return key.isEmpty()
        ? Receipt.NONE
        : new Receipt(
            key.asReadOnlyByteBuffer().getLong(), digest.asReadOnlyByteBuffer().getLong());
  }

  /**
   * Whether the directory, as last heard, has made this change. Refuses a key that was used for
   * another.
   */
  public boolean isDoneIn(Cluster cluster) {
    Receipt own = receipt();
    var kept = cluster.receipt(own.key());
    if (kept.isPresent() && !kept.get().equals(own)) {
      throw IdempotencyKeys.conflict();
    }
    return kept.isPresent();
  }
}
