package squall.simulation.cluster;

import static com.google.common.base.Preconditions.checkState;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import org.jspecify.annotations.Nullable;
import squall.server.call.Refusal;

/** How one call ended, and when it was sent. It has a value if its status is OK. */
public record Reply<T>(@Nullable T content, StatusRuntimeException end, long sentMs) {
  public Status.Code code() {
    return end.getStatus().getCode();
  }

  public boolean isOk() {
    return content != null;
  }

  public T value() {
    checkState(content != null, "the call failed: %s", end.getStatus());
    return content;
  }

  /** The call may or may not have taken effect. */
  public boolean isInDoubt() {
    return code() == Status.Code.UNAVAILABLE || code() == Status.Code.DEADLINE_EXCEEDED;
  }

  public boolean isOverloaded() {
    return code() == Status.Code.RESOURCE_EXHAUSTED;
  }

  public boolean hasHint() {
    return end.getTrailers() != null && end.getTrailers().containsKey(Refusal.PUSHBACK_MS);
  }

  @Override
  public String toString() {
    return String.valueOf(content == null ? end.getMessage() : content);
  }

  /** Unlike the memory of running jobs, that of waiting ones may never be freed by itself. */
  public boolean isShortOfMemoryForWaitingJobs() {
    String text = String.valueOf(end.getStatus().getDescription());
    return isOverloaded() && text.contains("short of memory for jobs that wait");
  }
}
