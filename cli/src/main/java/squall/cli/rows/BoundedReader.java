package squall.cli.rows;

import java.io.IOException;
import java.io.Reader;

/** Stops a parser that reads on and on for one row, as after a quote that is never closed. */
final class BoundedReader extends Reader {
  private static final int ROW_CHARS = 1 << 20;

  private final Reader text;
  private long readForRow;

  BoundedReader(Reader text) {
    this.text = text;
  }

  void startRow() {
    readForRow = 0;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    if (readForRow > ROW_CHARS) {
      throw new Overrun();
    }
    int count = text.read(buffer, offset, length);
    readForRow += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  /** The row is longer than any that could be submitted. */
  static final class Overrun extends IOException {
    Overrun() {
      super("The row runs on for over a million characters. Is a quote left open?");
    }
  }
}
