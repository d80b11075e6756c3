package squall.client;

import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.Set;
import squall.api.Methods;

/** Puts gRPC's failures into words for the user. */
final class Failures {
  private static final Set<String> VISITS = Set.of("OpenFile", "ReadVisit", "WriteVisit");
  private static final Set<String> ADMINS_READS = Set.of("ListTokens", "Backup");
  private static final Set<String> ON_JOBS = Set.of("Act", "CancelJob", "Rerun");
  private static final Set<String> CONFLICT_ONLY_BY_KEY =
      Set.of(
          "Submit",
          "SubmitSweep",
          "Rerun",
          "SetFleet",
          "SetQueue",
          "SetPool",
          "SetTeam",
          "RemoveTeam");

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
   * Whether a refusal shows that no other attempt at the call changes anything either. Bad input
   * and missing rights are refused at any time, and a job that is gone does not return. But a rerun
   * that finds nothing to do may find something later.
   */
  static boolean holdsForEveryAttempt(MethodDescriptor<?, ?> method, SquallException refusal) {
    String name = String.valueOf(method.getBareMethodName());
    return Methods.isRead(method)
        || ADMINS_READS.contains(name)
        || VISITS.contains(name)
        || switch (refusal.code()) {
          case PERMISSION_DENIED -> true;
          case INVALID_ARGUMENT -> !name.equals("Rerun");
          case NOT_FOUND -> ON_JOBS.contains(name);
          case FAILED_PRECONDITION -> CONFLICT_ONLY_BY_KEY.contains(name);
          default -> false;
        };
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
