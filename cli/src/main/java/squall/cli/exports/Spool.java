package squall.cli.exports;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.CodedOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import squall.api.Job;

/**
 * Jobs in a temporary file, numbered from 0. Each takes eight bytes of memory. For one thread at a
 * time.
 */
final class Spool implements Closeable {
  private static final int READ_AHEAD_BYTES = 16 << 10;
  private static final int MANY_IN_A_ROW = 4;

  private final FileChannel file;
  private final CodedOutputStream out;
  private final ImmutableLongArray.Builder growing = ImmutableLongArray.builder().add(0);
  private ImmutableLongArray bounds = ImmutableLongArray.of(0);
  private long bytes;
  private int size;

  // What was read last.
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;
  private int last;
  private int inARow;

  Spool() throws IOException {
    file = FileChannel.open(Files.createTempFile("squall-", ".jobs"), READ, WRITE, DELETE_ON_CLOSE);
    out = CodedOutputStream.newInstance(Channels.newOutputStream(file), 1 << 16);
  }

  int size() {
    return size;
  }

  /** Returns its number. */
  int add(Job job) throws IOException {
    bytes += job.getSerializedSize();
    job.writeTo(out);
    growing.add(bytes);
    return size++;
  }

  /** Makes the jobs so far readable. */
  void flush() throws IOException {
    out.flush();
    bounds = growing.build();
  }

  Job get(int number) {
    long start = bounds.get(number);
    int length = Math.toIntExact(bounds.get(number + 1) - start);
    try {
      if (start < windowStart || start + length > windowStart + window.limit()) {
        // Reading ahead would only slow one who jumps about, as between a sweep and its reruns.
        read(start, Math.max(length, inARow >= MANY_IN_A_ROW ? READ_AHEAD_BYTES : 0));
      }
      inARow = number == last + 1 ? inARow + 1 : 0;
      last = number;
      return Job.parser().parseFrom(window.array(), (int) (start - windowStart), length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void read(long start, int most) throws IOException {
    ByteBuffer part = ByteBuffer.allocate((int) Math.min(most, bytes - start));
    while (part.hasRemaining()) {
      if (file.read(part, start + part.position()) < 0) {
        throw new EOFException("A temporary file was cut short.");
      }
    }
    window = part;
    windowStart = start;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
