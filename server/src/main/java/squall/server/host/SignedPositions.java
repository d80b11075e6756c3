package squall.server.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Frames;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.CommitPositions;
import squall.server.call.Positions;
import squall.server.call.Ration;

/**
 * Signs positions with the cluster's secret. One that comes back is thus proof of what was
 * committed, while a forged or garbled one, or another cluster's, is nothing.
 */
public final class SignedPositions implements Positions {
  private static final int SIGNATURE_BYTES = 16;

  /** As text it stays under 1 KiB, past which servers of any release drop a connection. */
  static final int FOR_CALLERS_BYTES = 700;

  /** So many groups' positions fit in one part, however large their numbers. */
  private static final int RANGE = 16;

  private static final String AFTER_RANGE = ":";

  private final HashFunction signer;
  private final long signerId;
  private final int maxBodyBytes;
  private final LongSupplier clockMs;
  private final Supplier<List<CommitPosition>> seen;
  private final Consumer<CommitPosition> required;

  /** However busy the server, it issues 500 a second beyond its callers' own rations. */
  private final Ration shared = new Ration(500, 2);

  private final AtomicLong turns = new AtomicLong();

  /** The last that fitted in one part. All the answers of one wake-up usually share it. */
  private volatile @Nullable Signed last;

  private record Signed(List<CommitPosition> all, String text) {}

  SignedPositions(
      String secret,
      int maxBodyBytes,
      LongSupplier clockMs,
      Supplier<List<CommitPosition>> seen,
      Consumer<CommitPosition> required) {
    this.signer = Hashing.hmacSha256(("positions " + secret).getBytes(UTF_8));
    // A position is never this text, so its signature is not given away.
    this.signerId = signer.hashString("\0signer", UTF_8).asLong();
    this.maxBodyBytes = maxBodyBytes;
    this.clockMs = clockMs;
    this.seen = seen;
    this.required = required;
  }

  @Override
  public Optional<String> issue(int mostParts) {
    return draw(mostParts, shared);
  }

  @Override
  public Optional<String> issue(int mostParts, Ration own) {
    return draw(mostParts, own).or(() -> issue(mostParts));
  }

  @SuppressWarnings("ReferenceEquality") // An equal list would only be signed again.
  private Optional<String> draw(int mostParts, Ration ration) {
    if (!ration.take(clockMs.getAsLong())) {
      return Optional.empty();
    }
    List<CommitPosition> all = seen.get();
    Signed known = last;
    if (known != null && known.all == all) {
      return Optional.of(known.text);
    }
    PeekingIterator<CommitPosition> rest = Iterators.peekingIterator(all.iterator());
    List<String> parts = new ArrayList<>(List.of(take(rest)));
    if (!rest.hasNext()) {
      last = new Signed(all, parts.getFirst());
    }
    while (rest.hasNext() && parts.size() < mostParts) {
      parts.add(take(rest));
      ration.takeMore(1);
    }
    if (rest.hasNext() && mostParts > 1) {
      parts.set(mostParts - 1, takeRange(all));
    }
    return Optional.of(String.join(Frames.BETWEEN_POSITIONS, parts));
  }

  /**
   * A part for some consecutive groups, after the number of their range. A caller that keeps the
   * last of each number comes to have every group's.
   */
  private String takeRange(List<CommitPosition> all) {
    int ranges = all.stream().mapToInt(CommitPosition::getGroup).max().orElse(0) / RANGE + 1;
    // In no fixed round, or callers that take turns would each get the same few.
    int range =
        Hashing.consistentHash(Hashing.murmur3_128().hashLong(turns.getAndIncrement()), ranges);
    Stream<CommitPosition> some = all.stream().filter(it -> it.getGroup() / RANGE == range);
    return range + AFTER_RANGE + take(Iterators.peekingIterator(some.iterator()));
  }

  /** Signs as many as fit. */
  private String take(PeekingIterator<CommitPosition> positions) {
    CommitPositions.Builder some = CommitPositions.newBuilder().setSigner(signerId);
    int bytes = 1 + Long.BYTES;
    while (positions.hasNext()
        && (bytes += 2 + positions.peek().getSerializedSize()) <= maxBodyBytes) {
      some.addPositions(positions.next());
    }
    byte[] body = some.build().toByteArray();
    return Base64.getEncoder().encodeToString(Bytes.concat(sign(body), body));
  }

  @Override
  public void require(String position) {
    Splitter.on(Frames.BETWEEN_POSITIONS)
        .split(position)
        .forEach(part -> read(part.substring(part.indexOf(AFTER_RANGE) + 1)).forEach(required));
  }

  /** What a position says, for a caller that cannot check it. Empty if it is none. */
  public static Optional<CommitPositions> unchecked(String text) {
    try {
      byte[] bytes = Base64.getDecoder().decode(text);
      return Optional.of(CommitPositions.parseFrom(body(bytes)));
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }

  private static byte[] body(byte[] signed) {
    return Arrays.copyOfRange(signed, Math.min(SIGNATURE_BYTES, signed.length), signed.length);
  }

  @Override
  public List<CommitPosition> read(String text) {
    try {
      byte[] bytes = Base64.getDecoder().decode(text);
      byte[] body = body(bytes);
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
