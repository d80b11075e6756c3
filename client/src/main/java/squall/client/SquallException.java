package squall.client;

import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A call that a server refused, or that no server answered. */
public final class SquallException extends RuntimeException {
  private final Status.Code code;
  private final @Nullable Duration retryAfter;

  SquallException(
      Status.Code code, String message, @Nullable Duration retryAfter, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
    this.retryAfter = retryAfter;
  }

  public SquallException(Status.Code code, String message) {
    this(code, message, null, null);
  }

  public Status.Code code() {
    return code;
  }

  /** How long the server asked to be left alone. */
  public Optional<Duration> retryAfter() {
    return Optional.ofNullable(retryAfter);
  }

  /** Whether the same call may succeed later. Repeat it with the same key. */
  public boolean isTemporary() {
    return code == Status.Code.RESOURCE_EXHAUSTED
        || code == Status.Code.UNAVAILABLE
        || code == Status.Code.DEADLINE_EXCEEDED;
  }
}
