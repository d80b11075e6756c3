package squall.client;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import squall.api.JobsGrpc;
import squall.api.StageRowsRequest;
import squall.api.SubmitSweepRequest;

/** Stages a sweep's rows, a few chunks at a time. */
final class RowUpload {
  private static final int CHUNKS_AT_ONCE = 4;

  private record Sent(CompletableFuture<?> answer, int rowsThrough) {}

  private RowUpload() {}

  /** Returns once all are stored. {@code progress} is told how many are so far. */
  static void stage(SquallClient client, SubmitSweepRequest sweep, Rows rows, IntConsumer progress)
      throws IOException {
    Queue<Sent> unanswered = new ArrayDeque<>();
    int next = 0;
    try {
      while (next < rows.chunks() || !unanswered.isEmpty()) {
        if (next < rows.chunks() && unanswered.size() < CHUNKS_AT_ONCE) {
          unanswered.add(send(client, sweep, rows.chunk(next++)));
        } else {
          Sent oldest = unanswered.remove();
          SquallClient.await(oldest.answer());
          progress.accept(oldest.rowsThrough());
        }
      }
    } finally {
      unanswered.forEach(sent -> sent.answer().cancel(false));
    }
  }

  private static Sent send(SquallClient client, SubmitSweepRequest sweep, StageRowsRequest chunk) {
    StageRowsRequest request =
        chunk.toBuilder()
            .setKey(sweep.getKey())
            .setRowSet(sweep.getRows())
            .setOptions(sweep.getOptions())
            .build();
    return new Sent(
        client.callAsync(JobsGrpc.getStageRowsMethod(), request),
        chunk.getOffset() + chunk.getRowsCount());
  }
}
