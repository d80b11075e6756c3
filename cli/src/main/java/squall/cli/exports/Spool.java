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

/** Jobs in a temporary file, numbered from 0. Each takes eight bytes of memory. */
final class Spool implements Closeable {
  private final FileChannel file;
  private final CodedOutputStream out;
  private final ImmutableLongArray.Builder growing = ImmutableLongArray.builder().add(0);
  private ImmutableLongArray bounds = ImmutableLongArray.of(0);
  private long bytes;
  private int size;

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
    ByteBuffer job = ByteBuffer.allocate(Math.toIntExact(bounds.get(number + 1) - start));
    try {
      while (job.hasRemaining()) {
        if (file.read(job, start + job.position()) < 0) {
          throw new EOFException("A temporary file was cut short.");
        }
      }
      return Job.parseFrom(job.flip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
