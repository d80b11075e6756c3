package squall.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import squall.api.JobsGrpc;
import squall.api.Limits;
import squall.api.Piece;
import squall.api.ReadVisitRequest;
import squall.api.Visit;
import squall.api.WriteVisitReply;
import squall.api.WriteVisitRequest;

/**
 * A command that runs beside a job, or an open file of a job. It goes on when a server dies, and no
 * byte is lost or doubled. One thread may read it while another writes.
 */
public final class JobVisit implements AutoCloseable {
  /** Its worker ends it after a minute with no call, and a pager may keep its reader waiting. */
  private static final Duration KEEP_ALIVE = Duration.ofSeconds(15);

  private static final Duration LEAVING = Duration.ofSeconds(2);

  private final SquallClient client;
  private final String id;
  private final Thread keeper;
  private long next;
  private long written;

  JobVisit(SquallClient client, Visit visit) {
    this.client = client;
    id = visit.getVisit();
    keeper = new Thread(this::keepAlive, "squall-visit");
    keeper.setDaemon(true);
    keeper.start();
  }

  /** Waits up to a second for output. The last piece has an exit code. */
  public Piece read() {
    Piece piece =
        client.call(
            JobsGrpc.getReadVisitMethod(),
            ReadVisitRequest.newBuilder().setVisit(id).setPiece(next).build());
    next = piece.getNext();
    return piece;
  }

  /** Passes all its output on as it comes, and returns its exit code. */
  public int copyTo(OutputStream output, OutputStream errors) throws IOException {
    while (true) {
      Piece piece = read();
      piece.getOutput().writeTo(output);
      output.flush();
      piece.getErrors().writeTo(errors);
      errors.flush();
      if (piece.hasExitCode()) {
        return piece.getExitCode();
      }
    }
  }

  /**
   * Gives a command all of this as its input, and then ends that. It waits while that is unread.
   */
  public void copyFrom(InputStream input) throws IOException {
    byte[] buffer = new byte[Limits.PIECE_BYTES];
    for (int count; (count = input.read(buffer)) >= 0; ) {
      WriteVisitRequest.Builder request =
          request().setOffset(written).setInput(ByteString.copyFrom(buffer, 0, count));
      written += count;
      long taken;
      do {
        taken = SquallClient.await(send(request)).getTaken();
      } while (taken < written);
    }
    SquallClient.await(send(request().setOffset(written).setEndInput(true)));
  }

  private void keepAlive() {
    try {
      while (true) {
        Thread.sleep(KEEP_ALIVE.toMillis());
        var unused = send(request());
      }
    } catch (InterruptedException e) {
      // It was closed.
    }
  }

  /** Kills a command that still runs. If no server answers, its worker does so within a minute. */
  @Override
  public void close() {
    keeper.interrupt();
    var unused =
        send(request().setLeave(true))
            .handle((reply, failure) -> true)
            .completeOnTimeout(false, LEAVING.toMillis(), TimeUnit.MILLISECONDS)
            .join();
  }

  private WriteVisitRequest.Builder request() {
    return WriteVisitRequest.newBuilder().setVisit(id);
  }

  private CompletableFuture<WriteVisitReply> send(WriteVisitRequest.Builder request) {
    return client.callAsync(JobsGrpc.getWriteVisitMethod(), request.build());
  }
}
