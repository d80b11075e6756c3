package squall.server.objects;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.platform.Loop;
import squall.server.call.Calls;

/** Loops of steps that end in futures. However many there are, they take no stack and no heap. */
final class Repeat {
  private Repeat() {}

  /** Until a step gives false, or fails. */
  static CompletableFuture<Boolean> whileTrue(
      Loop loop, Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    next(loop, step, done);
    return done;
  }

  private static void next(
      Loop loop, Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Boolean> done) {
    Calls.whenDone(
        CompletableFuture.completedFuture(true).thenComposeAsync(_ -> step.get(), loop),
        more -> {
          if (more) {
            next(loop, step, done);
          } else {
            done.complete(true);
          }
        },
        done::completeExceptionally);
  }
}
