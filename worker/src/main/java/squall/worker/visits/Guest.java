package squall.worker.visits;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import squall.api.Piece;

/**
 * A command that runs beside a job, or an open file of a job. Its futures may complete on any
 * thread. Nothing is read ahead, so a slow reader holds up only its own guest.
 */
public interface Guest {
  /** Completes once there are bytes, or an exit code. It is not called again before then. */
  CompletableFuture<Piece> read();

  /**
   * Completes once all of the bytes are passed on, or can never be. It is not called again before
   * then. A guest that takes no input drops them.
   */
  default CompletableFuture<?> write(ByteString input) {
    return CompletableFuture.completedFuture(true);
  }

  default void endInput() {}

  /** Ends it at once, and frees all that it holds. */
  void close();
}
