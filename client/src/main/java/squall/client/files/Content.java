package squall.client.files;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of an object that is to be uploaded. */
interface Content {
  long bytes();

  InputStream open(long offset, long count);

  static Content of(byte[] data) {
    return new Content() {
      @Override
      public long bytes() {
        return data.length;
      }

      @Override
      public InputStream open(long offset, long count) {
        return new ByteArrayInputStream(data, (int) offset, (int) count);
      }
    };
  }

  /** Files, end to end. */
  static Content of(List<LocalFile> files) {
    long bytes = files.stream().mapToLong(LocalFile::bytes).sum();
    return new Content() {
      @Override
      public long bytes() {
        return bytes;
      }

      @Override
      public InputStream open(long offset, long count) {
        return new Reader(files, offset, count);
      }
    };
  }

  /** Has one file open at a time, and fills each buffer from as many as it takes. */
  final class Reader extends InputStream {
    private final List<LocalFile> files;
    private int current;
    private long position;
    private long left;
    private @Nullable FileChannel channel;

    private Reader(List<LocalFile> files, long offset, long count) {
      this.files = files;
      position = offset;
      left = count;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int most) throws IOException {
      int wanted = (int) Math.min(most, left);
      for (int filled = 0; filled < wanted; ) {
        while (position >= files.get(current).bytes()) {
          close();
          position -= files.get(current++).bytes();
        }
        LocalFile file = files.get(current);
        if (channel == null) {
          channel = file.source().open();
        }
        int room = (int) Math.min(wanted - filled, file.bytes() - position);
        int count = channel.read(ByteBuffer.wrap(into, offset + filled, room), position);
        if (count < 0) {
          throw new LocalFile.Changed(file);
        }
        position += count;
        filled += count;
      }
      left -= wanted;
      return wanted == 0 && most > 0 ? -1 : wanted;
    }

    @Override
    public void close() throws IOException {
      if (channel != null) {
        channel.close();
        channel = null;
      }
    }
  }
}
