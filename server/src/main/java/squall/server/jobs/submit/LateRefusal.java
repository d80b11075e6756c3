package squall.server.jobs.submit;

import static squall.server.call.Refusal.Kind.INVALID;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Submit;
import squall.server.jobs.input.Checks;

/**
 * Holds back a submission's refusal until its key has been looked up. It is for the checks that an
 * earlier release lacked, since a repeat of what that accepted must still get its first IDs.
 */
final class LateRefusal {
  private @Nullable String why;

  /** The check throws IllegalArgumentException. After the first that does, none is run. */
  void check(Runnable check) {
    try {
      if (why == null) {
        check.run();
      }
    } catch (IllegalArgumentException e) {
      refuse(Checks.abridge(String.valueOf(e.getMessage())));
    }
  }

  void refuse(String reason) {
    why = reason;
  }

  @Nullable String reason() {
    return why;
  }

  /** Contents for {@link Intake}, which looks up the key if they are refused. */
  Supplier<CompletableFuture<Submit>> or(Supplier<CompletableFuture<Submit>> contents) {
    String reason = why;
    return reason == null
        ? contents
        : () -> CompletableFuture.failedFuture(INVALID.because(reason));
  }
}
