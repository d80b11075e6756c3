package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import squall.client.ListedJob;

/**
 * Streams jobs in the order given. Laying one out costs more than reading it, so other threads do
 * that, and any compressing. One thread calls it.
 */
final class JobWriter implements Closeable {
  private static final int CHUNK_JOBS = 256;

  /** As sent. A structured result can take thirty times that once parsed. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** A larger chunk is written out before the next job is taken. */
  private static final int LARGE_BYTES = 4 * CHUNK_BYTES;

  private final Layout layout;
  private final ChunkWriter out;
  private final boolean compresses;
  private List<ListedJob> jobs = new ArrayList<>();
  private int jobBytes;
  private @Nullable CaseFetches cases;
  private UnaryOperator<ListedJob> files = UnaryOperator.identity();

  JobWriter(Layout layout, OutputStream out) throws IOException {
    this(layout, out, false);
  }

  /** Each chunk is then a member of a gzip file. */
  JobWriter(Layout layout, OutputStream out, boolean compresses) throws IOException {
    this.layout = layout;
    this.out = new ChunkWriter(out);
    this.compresses = compresses;
    write(layout.head());
  }

  /** Has each job go through this first, so that its whole size counts towards a chunk's. */
  void complete(CaseFetches first) {
    cases = first;
  }

  /** The same for lists of files. */
  void completeFiles(UnaryOperator<ListedJob> first) {
    files = first;
  }

  void write(ListedJob job) {
    if (cases == null) {
      append(job);
    } else {
      cases.add(job, this::append);
    }
  }

  /** Adds what is no job. */
  void write(String text) {
    handOverAll();
    if (!text.isEmpty()) {
      add(_ -> UTF_8.encode(text));
    }
  }

  /** Passes on all that was written so far. */
  void flush() throws IOException {
    handOverAll();
    out.flush();
  }

  /** Ends the document. It is not called after a failure, so that a cut-off one looks it. */
  void finish() throws IOException {
    flush();
    write(layout.foot());
  }

  /** Even a stream that broke off ends with a whole job. */
  @Override
  public void close() throws IOException {
    try (out) {
      flush();
    }
  }

  private void append(ListedJob listed) {
    ListedJob job = files.apply(listed);
    jobs.add(job);
    jobBytes += job.bytes().size();
    if (jobs.size() == CHUNK_JOBS || jobBytes >= CHUNK_BYTES) {
      handOver();
    }
  }

  private void handOverAll() {
    if (cases != null) {
      cases.drain(this::append);
    }
    handOver();
  }

  private void handOver() {
    if (!jobs.isEmpty()) {
      List<ChunkWriter.Chunk> chunks = layout.chunks(jobs);
      boolean isLarge = jobBytes > LARGE_BYTES;
      jobs = new ArrayList<>(CHUNK_JOBS);
      jobBytes = 0;
      chunks.forEach(this::add);
      if (isLarge) {
        out.awaitAll();
      }
    }
  }

  private void add(ChunkWriter.Chunk chunk) {
    out.add(compresses ? spare -> compress(chunk.make(spare)) : chunk);
  }

  private static ByteBuffer compress(ByteBuffer plain) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream(plain.limit() / 16);
    try (OutputStream gzip = new QuickGzip(packed)) {
      gzip.write(plain.array(), plain.arrayOffset(), plain.limit());
    }
    // The larger array is the better spare.
    return packed.size() > plain.capacity()
        ? ByteBuffer.wrap(packed.toByteArray())
        : plain.clear().put(packed.toByteArray()).flip();
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, 16 << 10);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
