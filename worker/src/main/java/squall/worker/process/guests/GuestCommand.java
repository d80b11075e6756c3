package squall.worker.process.guests;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.api.Piece;
import squall.worker.linux.Child;
import squall.worker.linux.Descriptor;
import squall.worker.linux.EventLoop;
import squall.worker.linux.SpawnRequest;
import squall.worker.linux.Spawner;
import squall.worker.process.outputs.Secrets;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.Supervisor;
import squall.worker.visits.Guest;

/**
 * The three pipes of a command that a user runs beside a job. They are read only while someone
 * waits for them, so a command that prints much waits for its reader. Lives on the event loop, and
 * the methods of its interfaces are for other threads.
 */
final class GuestCommand implements Guest, Supervisor.Wiring {
  private static final long LOOK_MS = 10;

  /** As in a shell. */
  private static final int NOT_STARTED = 127;

  /** One of the command's outputs. */
  private static final class Source {
    final Secrets secrets;
    @Nullable Descriptor pipe;

    Source(Secrets secrets) {
      this.secrets = secrets;
    }

    /** {@code last} says that no writer is left, or only a stranger. */
    ByteString read(int mostBytes, boolean last) {
      byte[] bytes = new byte[mostBytes];
      int count = pipe == null || !pipe.isOpen() ? 0 : pipe.read(bytes);
      if (pipe != null && (count == 0 || (count < 0 && last))) {
        pipe.close();
      }
      return ByteString.copyFrom(secrets.mask(bytes, Math.max(0, count), !isOpen()));
    }

    boolean isOpen() {
      return pipe != null && pipe.isOpen();
    }
  }

  private final EventLoop loop;
  private final Source output;
  private final Source errors;
  private @Nullable Descriptor input;
  private @Nullable ProcessTree tree;

  /** Its exit code, and any note on that. */
  private @Nullable Piece end;

  private boolean inputEnded;
  private boolean closed;

  GuestCommand(Supervisor supervisor, Secrets inOutput, Secrets inErrors) {
    loop = supervisor.loop;
    output = new Source(inOutput);
    errors = new Source(inErrors);
  }

  @Override
  public Child spawn(SpawnRequest command, long mark, Descriptor nothing, Descriptor usual)
      throws IOException {
    Descriptor.requireSpare(Supervisor.SPARE_DESCRIPTORS);
    List<Descriptor> toClose = new ArrayList<>();
    try {
      Descriptor.Pipe in = pipe(toClose);
      Descriptor.Pipe out = pipe(toClose);
      Descriptor.Pipe err = pipe(toClose);
      Child child = Spawner.spawn(command, mark, in.reader(), out.writer(), err.writer());
      List<Descriptor> ours = List.of(in.writer(), out.reader(), err.reader());
      toClose.removeAll(ours);
      ours.forEach(Descriptor::neverBlock);
      loop.execute(() -> adopt(in.writer(), out.reader(), err.reader()));
      return child;
    } finally {
      toClose.forEach(Descriptor::close);
    }
  }

  private static Descriptor.Pipe pipe(List<Descriptor> opened) throws IOException {
    Descriptor.Pipe pipe = Descriptor.Pipe.open();
    opened.addAll(List.of(pipe.reader(), pipe.writer()));
    pipe.writer().allowAnyUser();
    return pipe;
  }

  private void adopt(Descriptor in, Descriptor out, Descriptor err) {
    input = in;
    output.pipe = out;
    errors.pipe = err;
    closeWhatHasEnded();
  }

  void onStarted(ProcessTree started) {
    tree = started;
    closeWhatHasEnded();
  }

  void onNotStarted(String program, Exception e) {
    end = ending(NOT_STARTED, "cannot run %s: %s".formatted(program, e.getMessage()));
  }

  /** {@code cutShort} says that the job's end or its stop may have killed it. */
  void onGone(int exitCode, boolean cutShort) {
    end =
        cutShort && exitCode == ProcessTree.KILLED
            ? ending(exitCode, "the command was killed, as the job's attempt is ending")
            : Piece.newBuilder().setExitCode(exitCode).build();
  }

  private Piece ending(int exitCode, String note) {
    String line = "squall: " + errors.secrets.mask(note) + ".\n";
    return Piece.newBuilder()
        .setExitCode(exitCode)
        .setErrors(ByteString.copyFromUtf8(line))
        .build();
  }

  @Override
  public CompletableFuture<Piece> read() {
    CompletableFuture<Piece> piece = new CompletableFuture<>();
    loop.execute(() -> look(piece));
    return piece;
  }

  private void look(CompletableFuture<Piece> wanted) {
    if (closed) {
      return;
    }
    // A flood on one of them leaves the other its share.
    ByteString said = errors.read(Limits.PIECE_BYTES / 2, end != null);
    ByteString printed = output.read(Math.max(1, Limits.PIECE_BYTES - said.size()), end != null);
    if (!said.isEmpty() || !printed.isEmpty()) {
      wanted.complete(Piece.newBuilder().setOutput(printed).setErrors(said).build());
    } else if (end != null && !output.isOpen() && !errors.isOpen()) {
      wanted.complete(end);
    } else {
      loop.schedule(LOOK_MS, () -> look(wanted));
    }
  }

  @Override
  public CompletableFuture<?> write(ByteString bytes) {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    loop.execute(() -> pass(bytes, written));
    return written;
  }

  private void pass(ByteString bytes, CompletableFuture<Boolean> written) {
    int count = input == null ? Descriptor.NOT_YET : input.isOpen() ? input.write(bytes) : 0;
    if (count == 0 || count == bytes.size() || end != null || closed) {
      written.complete(true);
    } else {
      loop.schedule(LOOK_MS, () -> pass(bytes.substring(Math.max(0, count)), written));
    }
  }

  @Override
  public void endInput() {
    loop.execute(
        () -> {
          inputEnded = true;
          closeWhatHasEnded();
        });
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          closed = true;
          closeWhatHasEnded();
        });
  }

  /** Either may have been asked for before the command had started. */
  private void closeWhatHasEnded() {
    if (input != null && (inputEnded || closed)) {
      input.close();
    }
    if (closed && output.pipe != null && errors.pipe != null) {
      output.pipe.close();
      errors.pipe.close();
    }
    if (closed && tree != null) {
      tree.stop();
    }
  }
}
