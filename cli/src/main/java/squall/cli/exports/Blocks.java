package squall.cli.exports;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;

/**
 * Cuts an export's text into blocks of whole lines, which can be parsed side by side. A stretch
 * with no place to cut, such as the end or a very long line, is left to be streamed with the rest.
 */
final class Blocks {
  /** Each collection of garbage copies the blocks in hand, so they are as small as may be. */
  private static final int STEP_BYTES = 64 << 10;

  /** A structured result can take thirty times its text once parsed. */
  private static final int MOST_BYTES = 256 << 10;

  private static final byte[] CUT = "\n{\"job\":{\"id\":".getBytes(US_ASCII);

  private final byte[] buffer = new byte[MOST_BYTES];
  private InputStream text;
  private int size;

  Blocks(InputStream text) {
    this.text = text;
  }

  /** Empty once only the {@link #rest} is left. */
  byte[] next() {
    int end = 0;
    for (int wanted = STEP_BYTES; end == 0 && wanted <= MOST_BYTES; wanted += STEP_BYTES) {
      fill(wanted);
      end = lastCut();
    }
    byte[] block = Arrays.copyOf(buffer, end);
    size -= end;
    System.arraycopy(buffer, end, buffer, 0, size);
    return block;
  }

  InputStream rest() {
    return new SequenceInputStream(new ByteArrayInputStream(buffer, 0, size), text);
  }

  /** Just after a line's break, or 0. */
  private int lastCut() {
    for (int at = size - CUT.length; at > 0; at--) {
      if (buffer[at] == CUT[0] && Arrays.equals(buffer, at, at + CUT.length, CUT, 0, CUT.length)) {
        return at + 1;
      }
    }
    return 0;
  }

  /** A failure comes only after all that could be read before it. */
  private void fill(int wanted) {
    try {
      for (int count; size < wanted && (count = text.read(buffer, size, wanted - size)) > 0; ) {
        size += count;
      }
    } catch (IOException e) {
      text = new Failed(e);
    }
  }

  private static final class Failed extends InputStream {
    private final IOException failure;

    Failed(IOException failure) {
      this.failure = failure;
    }

    @Override
    public int read() throws IOException {
      throw failure;
    }

    @Override
    public int read(byte[] to, int offset, int length) throws IOException {
      throw failure;
    }
  }
}
