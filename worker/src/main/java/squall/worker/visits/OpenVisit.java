package squall.worker.visits;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import squall.api.Answer;
import squall.api.Piece;
import squall.api.WriteVisitRequest;

/**
 * Numbers a guest's output and input, so that any call may be repeated, through any server. It
 * holds one piece of each at most. Lives on the worker's scheduler.
 */
final class OpenVisit {
  private final Guest guest;
  private final Executor scheduler;

  /** The number of {@link #piece}. */
  private long number;

  private @Nullable CompletableFuture<Piece> piece;
  private CompletableFuture<?> writing = completedFuture(true);
  private long taken;

  OpenVisit(Guest guest, Executor scheduler) {
    this.guest = guest;
    this.scheduler = scheduler;
  }

  /** Asking for a piece shows that the one before it has arrived. */
  CompletableFuture<Piece> read(long wanted) {
    if (wanted == number + 1 && piece != null && piece.isDone() && !piece.join().hasExitCode()) {
      number++;
      piece = null;
    }
    if (wanted != number) {
      throw new Refused(
          Answer.Refusal.REFUSAL_INVALID,
          "The visit is at piece %d, and has no piece %s."
              .formatted(number, Long.toUnsignedString(wanted)));
    }
    if (piece == null) {
      piece =
          guest.read().thenApplyAsync(it -> it.toBuilder().setNext(wanted + 1).build(), scheduler);
    }
    return piece;
  }

  /** Its last piece has been asked for, so all that is left is to repeat that. */
  boolean isOver() {
    return piece != null && piece.state() == Future.State.SUCCESS && piece.join().hasExitCode();
  }

  /** Completes when {@link #write} may take more. */
  CompletableFuture<?> whenWritable() {
    return writing;
  }

  /** Takes what is new in a request, unless the guest still has earlier input to read. */
  void write(WriteVisitRequest request) {
    ByteString input = request.getInput();
    long repeated = taken - request.getOffset();
    if (writing.isDone() && repeated >= 0 && repeated < input.size()) {
      taken += input.size() - repeated;
      writing = guest.write(input.substring((int) repeated)).thenApplyAsync(_ -> true, scheduler);
    }
    if (request.getEndInput() && taken == request.getOffset() + input.size()) {
      writing = writing.thenRun(guest::endInput);
    }
  }

  long taken() {
    return taken;
  }

  void close() {
    guest.close();
  }
}
