package squall.cli.results;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Has a few threads make a stream's chunks, and writes those in order. One thread calls it. */
final class ChunkWriter implements AutoCloseable {
  private static final int THREADS = Math.min(Runtime.getRuntime().availableProcessors(), 8);
  private static final int CHUNKS_IN_HAND = 2 * THREADS;

  /** A part of the stream. Several threads make theirs at once. */
  interface Chunk {
    /** From the start of an array, which it gives up. It may use the spare one, of any size. */
    ByteBuffer make(byte[] spare) throws IOException;
  }

  private final OutputStream out;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(THREADS, Thread.ofPlatform().daemon().factory());

  /** Each completes when its chunk is written, and fails if any before it did. */
  private final Deque<CompletableFuture<Void>> written = new ArrayDeque<>();

  /** The arrays of chunks that are written. New ones would be most of the garbage. */
  private final Deque<byte[]> spares = new ConcurrentLinkedDeque<>();

  ChunkWriter(OutputStream out) {
    this.out = out;
    written.add(CompletableFuture.completedFuture(null));
  }

  void add(Chunk chunk) {
    written.add(
        CompletableFuture.supplyAsync(() -> make(chunk), threads)
            .thenAcceptBoth(written.getLast(), (bytes, _) -> emit(bytes)));
    if (written.size() > CHUNKS_IN_HAND) {
      await(written.remove());
    }
  }

  void awaitAll() {
    await(written.getLast());
  }

  void flush() throws IOException {
    awaitAll();
    out.flush();
  }

  /** It leaves the stream open. */
  @Override
  public void close() {
    threads.close();
  }

  /** Throws afresh each time, since a failure cannot be suppressed by itself. */
  private static void await(CompletableFuture<Void> chunk) {
    try {
      chunk.join();
    } catch (CompletionException e) {
      throw new CompletionException(e.getCause());
    }
  }

  private ByteBuffer make(Chunk chunk) {
    try {
      return chunk.make(Objects.requireNonNullElse(spares.poll(), new byte[0]));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void emit(ByteBuffer bytes) {
    try {
      out.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
      spares.push(bytes.array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
