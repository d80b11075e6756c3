package squall.server.route;

import java.util.concurrent.CompletableFuture;
import squall.server.call.Refusal;

/** Takes the answer to one command: exactly one of these is called, on the front's loop. */
public interface Reply<T> {
  void answered(T value);

  void failed(Refusal refusal);

  static <T> Reply<T> ignored() {
    return completing(new CompletableFuture<>());
  }

  static <T> Reply<T> completing(CompletableFuture<T> future) {
    return new Reply<>() {
      @Override
      public void answered(T value) {
        future.complete(value);
      }

      @Override
      public void failed(Refusal refusal) {
        future.completeExceptionally(refusal);
      }
    };
  }
}
