package squall.client;

import com.google.common.primitives.Ints;
import com.google.protobuf.Any;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.rpc.RetryInfo;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads how long a server asked its caller to wait before trying again. */
public final class RetryHints {
  private static final Metadata.Key<String> PUSHBACK =
      Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<byte[]> DETAILS =
      Metadata.Key.of("grpc-status-details-bin", Metadata.BINARY_BYTE_MARSHALLER);

  private RetryHints() {}

  /** The hint in a failure of a gRPC call. */
  public static Optional<Duration> of(Throwable failure) {
    return of(Status.trailersFromThrowable(failure));
  }

  /** The hint in a call's trailers: gRPC's pushback, or else a RetryInfo. */
  public static Optional<Duration> of(@Nullable Metadata trailers) {
    if (trailers == null) {
      return Optional.empty();
    }
    return Optional.ofNullable(trailers.get(PUSHBACK))
        .map(Ints::tryParse)
        .map(Duration::ofMillis)
        .or(() -> Optional.ofNullable(trailers.get(DETAILS)).flatMap(RetryHints::retryInfo))
        .filter(hint -> !hint.isNegative());
  }

  /** Trailers that carry a hint, or none for 0. */
  static Metadata trailers(int hintMs) {
    Metadata trailers = new Metadata();
    if (hintMs > 0) {
      trailers.put(PUSHBACK, Integer.toString(hintMs));
    }
    return trailers;
  }

  private static Optional<Duration> retryInfo(byte[] details) {
    try {
      for (Any detail : com.google.rpc.Status.parseFrom(details).getDetailsList()) {
        if (detail.is(RetryInfo.class)) {
          var delay = detail.unpack(RetryInfo.class).getRetryDelay();
          return Optional.of(Duration.ofSeconds(delay.getSeconds(), delay.getNanos()));
        }
      }
      return Optional.empty();
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty(); // The caller's own backoff applies.
    }
  }
}
