package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import squall.api.Job;

/**
 * Streams jobs in the order given. Laying one out costs more than reading it, so other threads do
 * that, and the writing, in a bounded number of chunks. One thread calls it.
 */
final class JobWriter implements Closeable {
  private static final int THREADS = 3;
  private static final int CHUNKS_IN_HAND = 2 * THREADS;
  private static final int CHUNK_JOBS = 256;

  /** As sent. A structured result can take thirty times that once parsed. */
  private static final int CHUNK_BYTES = 256 << 10;

  private final Layout layout;
  private final OutputStream out;
  private final ExecutorService threads = Executors.newFixedThreadPool(THREADS);

  /** Each completes when its chunk is written, and fails if any before it did. */
  private final Deque<CompletableFuture<Void>> written = new ArrayDeque<>();

  private List<Job> chunk = new ArrayList<>();
  private int chunkBytes;

  JobWriter(Layout layout, OutputStream out) throws IOException {
    this.layout = layout;
    this.out = out;
    out.write(layout.head().getBytes(UTF_8));
    written.add(CompletableFuture.completedFuture(null));
  }

  void write(Job job) {
    chunk.add(job);
    chunkBytes += job.getSerializedSize();
    if (chunk.size() == CHUNK_JOBS || chunkBytes >= CHUNK_BYTES) {
      handOver();
    }
  }

  /** Passes on all that was written so far. */
  void flush() throws IOException {
    handOver();
    await(written.getLast());
    out.flush();
  }

  /** Ends the document. It is not called after a failure, so that a cut-off one looks it. */
  void finish() throws IOException {
    flush();
    out.write(layout.foot().getBytes(UTF_8));
  }

  /** Even a stream that broke off ends with a whole job. */
  @Override
  public void close() throws IOException {
    try (threads) {
      flush();
    }
  }

  private void handOver() {
    Layout.Chunk jobs = layout.chunk(chunk);
    chunk = new ArrayList<>(CHUNK_JOBS);
    chunkBytes = 0;
    written.add(
        CompletableFuture.supplyAsync(() -> layOut(jobs), threads)
            .thenAcceptBoth(written.getLast(), (bytes, _) -> emit(bytes)));
    if (written.size() > CHUNKS_IN_HAND) {
      await(written.remove());
    }
  }

  /** Throws afresh each time, since a failure cannot be suppressed by itself. */
  private static void await(CompletableFuture<Void> chunk) {
    try {
      chunk.join();
    } catch (CompletionException e) {
      throw new CompletionException(e.getCause());
    }
  }

  private static ByteArrayOutputStream layOut(Layout.Chunk jobs) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(1 << 16);
    try {
      jobs.writeTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  private void emit(ByteArrayOutputStream bytes) {
    try {
      bytes.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
