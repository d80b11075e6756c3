package squall.client;

import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.Status;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.util.Objects;

/** Puts gRPC's failures into words for the user. */
final class Failures {
  private Failures() {}

  static SquallException of(ServerUrl server, Status status, Metadata trailers) {
    Throwable cause = status.getCause();
    String description =
        Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
    if (cause == null && isVerdict(status.getCode())) {
      return new SquallException(
          status.getCode(), description, RetryHints.of(trailers).orElse(null), null);
    }
    // A dying server shows up under many codes. They all mean that the outcome is unknown.
    String reason = cause == null ? description : reason(cause);
    return new SquallException(
        Status.Code.UNAVAILABLE,
        server + ": " + reason,
        RetryHints.of(trailers).orElse(null),
        cause);
  }

  static SquallException silence(ServerUrl server) {
    return new SquallException(Status.Code.DEADLINE_EXCEEDED, server + ": no answer");
  }

  static SquallException closed() {
    return new SquallException(Status.Code.CANCELLED, "The client is closed.");
  }

  static boolean isUntrusted(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(CertificateException.class::isInstance);
  }

  /** Whether the attempt certainly never reached its server. */
  static boolean isUnsent(Throwable failure) {
    return Throwables.getRootCause(failure) instanceof ConnectException;
  }

  private static boolean isVerdict(Status.Code code) {
    return switch (code) {
      case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, UNKNOWN, INTERNAL, ABORTED -> false;
      default -> true;
    };
  }

  private static String reason(Throwable cause) {
    Throwable root = Throwables.getRootCause(cause);
    String text = Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
    return isUntrusted(cause) ? "its certificate is not trusted: " + text : text;
  }
}
