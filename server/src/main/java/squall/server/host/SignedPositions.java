package squall.server.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.CommitPositions;
import squall.server.host.transport.Positions;

/**
 * Signs positions with the cluster's secret. One that comes back is thus proof of what was
 * committed, while a forged or garbled one, or another cluster's, is nothing.
 */
final class SignedPositions implements Positions {
  private static final int SIGNATURE_BYTES = 16;

  /** As text it stays under 1 KiB, past which servers of any release drop a connection. */
  static final int FOR_CALLERS_BYTES = 700;

  /** However busy the server, it issues 500 a second. One holder is enough to show a loss. */
  private static final long GAP_MS = 2;

  private static final long BURST_MS = 1_000;

  private final HashFunction signer;
  private final int maxBodyBytes;
  private final LongSupplier clockMs;
  private final Supplier<List<CommitPosition>> seen;
  private final Consumer<CommitPosition> required;
  private final AtomicLong nextMs = new AtomicLong(Long.MIN_VALUE);

  SignedPositions(
      String secret,
      int maxBodyBytes,
      LongSupplier clockMs,
      Supplier<List<CommitPosition>> seen,
      Consumer<CommitPosition> required) {
    this.signer = Hashing.hmacSha256(("positions " + secret).getBytes(UTF_8));
    this.maxBodyBytes = maxBodyBytes;
    this.clockMs = clockMs;
    this.seen = seen;
    this.required = required;
  }

  @Override
  public Optional<String> issue() {
    long nowMs = clockMs.getAsLong();
    long dueMs = nextMs.get();
    if (nowMs < dueMs || !nextMs.compareAndSet(dueMs, Math.max(dueMs, nowMs - BURST_MS) + GAP_MS)) {
      return Optional.empty();
    }
    CommitPositions.Builder some = CommitPositions.newBuilder();
    int bytes = 0;
    for (CommitPosition position : seen.get()) {
      bytes += 2 + position.getSerializedSize();
      if (bytes > maxBodyBytes) {
        break;
      }
      some.addPositions(position);
    }
    byte[] body = some.build().toByteArray();
    return Optional.of(Base64.getEncoder().encodeToString(Bytes.concat(sign(body), body)));
  }

  @Override
  public void require(String position) {
    read(position).forEach(required);
  }

  private List<CommitPosition> read(String text) {
    try {
      byte[] bytes = Base64.getDecoder().decode(text);
      byte[] body =
          Arrays.copyOfRange(bytes, Math.min(SIGNATURE_BYTES, bytes.length), bytes.length);
      return MessageDigest.isEqual(sign(body), Arrays.copyOf(bytes, SIGNATURE_BYTES))
          ? CommitPositions.parseFrom(body).getPositionsList()
          : List.of();
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      return List.of();
    }
  }

  private byte[] sign(byte[] body) {
    return Arrays.copyOf(signer.hashBytes(body).asBytes(), SIGNATURE_BYTES);
  }
}
