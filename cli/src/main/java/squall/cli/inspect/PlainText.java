package squall.cli.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import squall.cli.output.Text;

/**
 * Makes a job's bytes harmless to a terminal as they pass. It passes on whole lines, so that it
 * cuts no character or escape sequence in two. Closing it leaves the stream below open.
 */
final class PlainText extends OutputStream {
  private static final int LONGEST_LINE = 64 << 10;

  private final OutputStream out;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  PlainText(OutputStream out) {
    this.out = out;
  }

  @Override
  public void write(int next) throws IOException {
    if (line.size() >= LONGEST_LINE && (next & 0xc0) != 0x80) {
      passOn();
    }
    line.write(next);
    if ((byte) next == '\n') {
      passOn();
    }
  }

  @Override
  public void write(byte[] bytes, int from, int count) throws IOException {
    for (int at = from; at < from + count; at++) {
      write(bytes[at]);
    }
  }

  private void passOn() throws IOException {
    out.write(Text.block(line.toString(UTF_8)).getBytes(UTF_8));
    line.reset();
  }

  @Override
  public void flush() throws IOException {
    out.flush();
  }

  @Override
  public void close() throws IOException {
    passOn();
    flush();
  }
}
