package squall.client;

import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Set;
import squall.api.Methods;
import squall.api.SilentWorkers;

/** Puts gRPC's failures into words for the user. */
final class Failures {
  /** Besides the reads that any user may make. */
  private static final Set<String> CHANGE_NOTHING =
      Set.of(
          "OpenFile",
          "ReadVisit",
          "WriteVisit",
          "ListTokens",
          "Backup",
          "ListWebhooks",
          "GetSso",
          "CheckScripts",
          "ResolveInput");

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

  static SquallException silentWorker(String worker) {
    return new SquallException(
        Status.Code.DEADLINE_EXCEEDED,
        SilentWorkers.refusal(worker)
            + " Its machine may be frozen or cut off. If so, its jobs lose their leases soon.");
  }

  static SquallException neverSent(ServerUrl server) {
    return new SquallException(
        Status.Code.RESOURCE_EXHAUSTED,
        server + " has yet to answer this client's earlier calls. Make fewer at once.");
  }

  static SquallException inDoubt(SquallException refusal) {
    return new SquallException(
        Status.Code.UNAVAILABLE,
        "This call may have taken effect, or may yet: one attempt at it got no answer. Check before"
            + " you go on. Another attempt was told:\n  "
            + refusal.getMessage(),
        null,
        refusal);
  }

  static SquallException closed() {
    return new SquallException(Status.Code.CANCELLED, "The client is closed.");
  }

  static boolean isUntrusted(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(CertificateException.class::isInstance);
  }

  /**
   * Whether a refusal shows that no other attempt at the call changes anything either. No code says
   * so of a change: input that is bad now, such as an unknown webhook, may be sound a moment later.
   */
  static boolean holdsForEveryAttempt(MethodDescriptor<?, ?> method) {
    return Methods.isRead(method)
        || CHANGE_NOTHING.contains(String.valueOf(method.getBareMethodName()));
  }

  /** What a server said, also if that has left the call {@link #inDoubt}. */
  static SquallException refusalIn(SquallException failure) {
    return failure.code() == Status.Code.UNAVAILABLE
            && failure.getCause() instanceof SquallException refusal
        ? refusal
        : failure;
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
