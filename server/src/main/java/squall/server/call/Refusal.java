package squall.server.call;

import com.google.protobuf.Any;
import com.google.protobuf.Duration;
import com.google.rpc.RetryInfo;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.StatusProto;
import java.util.random.RandomGenerator;

/** A call that is answered with an error. It is cheap to make: it has no stack trace. */
public final class Refusal extends RuntimeException {
  /** In the trailers of every refusal: the HTTP status for the same call made as JSON. */
  public static final Metadata.Key<String> HTTP_STATUS =
      Metadata.Key.of("squall-http-status", Metadata.ASCII_STRING_MARSHALLER);

  /** In the trailers of a refusal with a hint: how many milliseconds to wait. */
  public static final Metadata.Key<String> PUSHBACK_MS =
      Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER);

  /** The cases of the public interface. */
  public enum Kind {
    INVALID(Status.Code.INVALID_ARGUMENT, 400),
    TOO_LARGE(Status.Code.INVALID_ARGUMENT, 413),
    UNAUTHENTICATED(Status.Code.UNAUTHENTICATED, 401),
    FORBIDDEN(Status.Code.PERMISSION_DENIED, 403),
    NOT_FOUND(Status.Code.NOT_FOUND, 404),
    CONFLICT(Status.Code.FAILED_PRECONDITION, 409),
    OVERLOADED(Status.Code.RESOURCE_EXHAUSTED, 429),
    /** There is no leader, or the outcome is not known. */
    UNAVAILABLE(Status.Code.UNAVAILABLE, 503);

    private final Status.Code code;
    private final int httpStatus;

    Kind(Status.Code code, int httpStatus) {
      this.code = code;
      this.httpStatus = httpStatus;
    }

    public Refusal because(String message) {
      return new Refusal(this, message, 0);
    }

    /** Whether a future's failure is a refusal of this kind. */
    public boolean explains(Throwable failure) {
      return Calls.cause(failure) instanceof Refusal refusal && refusal.kind == this;
    }
  }

  private static final String NOT_SAVED = "This call was not saved";
  private static final String MAYBE_SAVED = "This call may or may not have been saved";

  private final Kind kind;
  private final String text;
  private final int retryAfterMs;

  private Refusal(Kind kind, String text, int retryAfterMs) {
    super(text, null, false, false);
    this.kind = kind;
    this.text = text;
    this.retryAfterMs = retryAfterMs;
  }

  /** The hint is drawn from half to one and a half times the mean, so that clients spread out. */
  public static Refusal overloaded(String cause, int meanWaitMs, RandomGenerator random) {
    return hinted(Kind.OVERLOADED, cause + " This call saved nothing.", meanWaitMs, random);
  }

  /** For a call in doubt, when the cause is known and will not pass at once. */
  public static Refusal unavailable(String cause, int meanWaitMs, RandomGenerator random) {
    return hinted(
        Kind.UNAVAILABLE, cause + " This call may or may not be saved.", meanWaitMs, random);
  }

  /** For a server that has no room for a caller, whom another may have room for. */
  public static Refusal busy(String cause, int meanWaitMs, RandomGenerator random) {
    return hinted(Kind.UNAVAILABLE, cause, meanWaitMs, random);
  }

  private static Refusal hinted(Kind kind, String text, int meanWaitMs, RandomGenerator random) {
    int waitMs = meanWaitMs / 2 + random.nextInt(meanWaitMs) + 1;
    return new Refusal(kind, text + " Repeat it in " + waitMs + " ms.", waitMs);
  }

  public static Refusal noSuchJob(String id) {
    return Kind.NOT_FOUND.because(
        "There is no job or sweep with the ID '" + shorten(id) + "'. `squall list` shows them.");
  }

  /** Enough of a user's text to recognise it in a message. */
  public static String shorten(String text) {
    return text.length() <= 80 ? text : text.substring(0, text.offsetByCodePoints(0, 40)) + "...";
  }

  /** For a step that a partition has not answered. */
  public static Refusal unanswered(String reason, boolean maybeSaved) {
    return Kind.UNAVAILABLE.because(
        "A partition did not answer (%s). %s; repeat it."
            .formatted(reason, maybeSaved ? MAYBE_SAVED : NOT_SAVED));
  }

  /** The same refusal, of a call whose earlier steps may have saved something. */
  Refusal afterSaving() {
    return kind == Kind.OVERLOADED
        ? Kind.UNAVAILABLE.because(
            "The cluster is too busy to finish this call, which may have been saved. Repeat it.")
        : new Refusal(kind, text.replace(NOT_SAVED, MAYBE_SAVED), retryAfterMs);
  }

  public Kind kind() {
    return kind;
  }

  /** 0 without a hint. */
  public int retryAfterMs() {
    return retryAfterMs;
  }

  @Override
  public String getMessage() {
    return text;
  }

  public StatusRuntimeException toStatus() {
    Metadata trailers = new Metadata();
    trailers.put(HTTP_STATUS, Integer.toString(kind.httpStatus));
    if (retryAfterMs == 0) {
      return kind.code.toStatus().withDescription(text).asRuntimeException(trailers);
    }
    trailers.put(PUSHBACK_MS, Integer.toString(retryAfterMs));
    Duration delay =
        Duration.newBuilder()
            .setSeconds(retryAfterMs / 1000)
            .setNanos(retryAfterMs % 1000 * 1_000_000)
            .build();
    com.google.rpc.Status status =
        com.google.rpc.Status.newBuilder()
            .setCode(kind.code.value())
            .setMessage(text)
            .addDetails(Any.pack(RetryInfo.newBuilder().setRetryDelay(delay).build()))
            .build();
    return StatusProto.toStatusRuntimeException(status, trailers);
  }
}
