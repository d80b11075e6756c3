package squall.server.jobs.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.server.call.Refusal.Kind.CONFLICT;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import squall.api.Token;
import squall.platform.Loop;
import squall.server.call.Refusal;

/** The keys that make a repeat harmless, as partitions store them. The hash is a stored format. */
public final class IdempotencyKeys {
  private static final int BYTES = 16;

  private IdempotencyKeys() {}

  /** Keys of different scopes never meet. Empty for no key. */
  public static ByteString hash(String scope, String key) {
    Checks.name("the key", key);
    if (key.isEmpty()) {
      return ByteString.EMPTY;
    }
    byte[] hash = Hashing.sha256().hashString(scope + '\0' + key, UTF_8).asBytes();
    return ByteString.copyFrom(hash, 0, BYTES);
  }

  /**
   * The same, but a token that has keys of its own meets nobody else's. The first bytes stay, since
   * clients work a key's partition out from them.
   */
  public static ByteString hash(String scope, String key, Token caller) {
    ByteString shared = hash(scope, key);
    String owner = Rights.ownerOfKeys(caller);
    if (owner.isEmpty() || shared.isEmpty()) {
      return shared;
    }
    ByteString own = hash(scope + '\0' + owner, key);
    return ByteString.copyFrom(
        shared.substring(0, Integer.BYTES).concat(own.substring(Integer.BYTES)).toByteArray());
  }

  /** What a partition keeps of a request's {@code call_id}. 0 for none. */
  public static long call(String id) {
    Checks.name("`call_id`", id);
    return id.isEmpty() ? 0 : Hashing.sha256().hashString(id, UTF_8).asLong();
  }

  /**
   * The key, or a new one if it is empty, so that an order can be sent again when a leader changes.
   * Call it on the loop.
   */
  public static ByteString orDraw(ByteString key, Loop loop) {
    if (!key.isEmpty()) {
      return key;
    }
    ByteBuffer drawn = ByteBuffer.allocate(BYTES);
    drawn.putLong(loop.random().nextLong()).putLong(loop.random().nextLong() ^ loop.machineMs());
    return ByteString.copyFrom(drawn.flip());
  }

  /** The partition that a key's submission goes to. */
  public static int home(ByteString key, int partitions) {
    return Math.floorMod(key.asReadOnlyByteBuffer().getInt(), partitions);
  }

  public static Refusal conflict() {
    return CONFLICT.because(
        "This key was used before, for something else. Nothing was saved. Repeat that call exactly"
            + " to get its answer, or choose a new key.");
  }
}
