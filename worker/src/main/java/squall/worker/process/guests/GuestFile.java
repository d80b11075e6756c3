package squall.worker.process.guests;

import static squall.api.Answer.Refusal.REFUSAL_INVALID;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import squall.api.Limits;
import squall.api.OpenFileRequest;
import squall.api.Piece;
import squall.worker.linux.ProcessFolder;
import squall.worker.linux.SeenFiles;
import squall.worker.process.JobSite;
import squall.worker.process.outputs.Secrets;
import squall.worker.process.tree.Supervisor;
import squall.worker.visits.Guest;
import squall.worker.visits.Refused;

/**
 * A file of a running job that a user reads. It stays open when the job's folder is removed, so a
 * follower gets its last lines. Storage may hang, so all work on it is left to other threads.
 */
final class GuestFile implements Guest {
  private static final long LOOK_MS = 200;

  private final Supervisor supervisor;
  private final FileChannel file;
  private final Secrets secrets;
  private final Future<?> jobGone;
  private volatile boolean closed;
  private long position;

  /** Where reading stops. For a follower, that is known once the job is gone. */
  private long end;

  private GuestFile(JobSite site, FileChannel file, OpenFileRequest request, Future<?> jobGone)
      throws IOException {
    this.file = file;
    this.jobGone = jobGone;
    supervisor = site.context.supervisor();
    secrets = site.newSecrets();
    long size = file.size();
    end = request.getFollow() ? Long.MAX_VALUE : size;
    if (request.getLastBytes() > 0 && request.getLastBytes() < size) {
      long cut = size - request.getLastBytes();
      long from = Math.max(0, cut - secrets.longestBytes());
      byte[] around = bytesAt(from, (int) (cut - from) + secrets.longestBytes());
      position = from + secrets.cutOutside(around, (int) (cut - from));
    }
  }

  /** Call it on the event loop. */
  static CompletableFuture<Guest> open(
      JobSite site, ProcessFolder job, OpenFileRequest request, Future<?> jobGone) {
    CompletableFuture<Guest> opened = new CompletableFuture<>();
    site.context
        .supervisor()
        .runBlocking(
            () -> {
              try {
                FileChannel file =
                    SeenFiles.open(
                        job,
                        site.context.settings().user().account(),
                        site.workingFolder(),
                        /* mayBeLink= */ !site.spec.getCwd().isEmpty(),
                        Path.of(request.getPath()));
                opened.complete(new GuestFile(site, file, request, jobGone));
              } catch (IOException | InvalidPathException e) {
                String why =
                    e instanceof AccessDeniedException ? "Permission denied" : e.getMessage();
                opened.completeExceptionally(
                    new Refused(
                        REFUSAL_INVALID,
                        "Cannot read '%s': %s.".formatted(request.getPath(), why)));
              }
            });
    return opened;
  }

  @Override
  public CompletableFuture<Piece> read() {
    CompletableFuture<Piece> piece = new CompletableFuture<>();
    supervisor.loop.execute(() -> look(piece));
    return piece;
  }

  private void look(CompletableFuture<Piece> wanted) {
    if (!closed) {
      supervisor.runBlocking(
          () ->
              next()
                  .ifPresentOrElse(
                      wanted::complete,
                      () ->
                          supervisor.loop.execute(
                              () -> supervisor.loop.schedule(LOOK_MS, () -> look(wanted)))));
    }
  }

  private Optional<Piece> next() {
    try {
      boolean isFinal = jobGone.isDone() || end != Long.MAX_VALUE;
      long size = file.size();
      end = isFinal ? Math.min(end, size) : end;
      if (size < position && !isFinal) {
        position = 0;
        return Optional.of(note("the file was cut, and is read again from its start").build());
      }
      byte[] bytes = bytesAt(position, Math.clamp(end - position, 0, Limits.PIECE_BYTES));
      position += bytes.length;
      boolean last = isFinal && (position >= end || bytes.length == 0);
      Piece.Builder piece =
          Piece.newBuilder()
              .setOutput(ByteString.copyFrom(secrets.mask(bytes, bytes.length, last)));
      if (last) {
        return Optional.of(piece.setExitCode(0).build());
      }
      return bytes.length == 0 ? Optional.empty() : Optional.of(piece.build());
    } catch (IOException e) {
      return Optional.of(note("the file could not be read: " + e).setExitCode(1).build());
    }
  }

  private static Piece.Builder note(String what) {
    return Piece.newBuilder().setErrors(ByteString.copyFromUtf8("squall: " + what + ".\n"));
  }

  private byte[] bytesAt(long from, int most) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(most);
    return Arrays.copyOf(buffer.array(), Math.max(0, file.read(buffer, from)));
  }

  @Override
  public void close() {
    closed = true;
    supervisor.loop.execute(() -> supervisor.runBlocking(this::closeFile));
  }

  private void closeFile() {
    try {
      file.close();
    } catch (IOException _) {
      // It was only read.
    }
  }
}
