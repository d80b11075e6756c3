package squall.worker.reports;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteSource;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Splits a report into lines, without their colours. A job may print gigabytes with no line end, so
 * only each line's start is kept.
 */
final class TapLines extends OutputStream {
  private static final Pattern UNSEEN = Pattern.compile("\ufeff|\u001b\\[[0-9;]*+[A-Za-z]");
  static final int LINE_BYTES = 1 << 20;

  /** Ends a line of which only the start was kept. No other line has it. */
  static final String CUT = "\n...";

  private final Consumer<String> visitor;
  private ByteArrayOutputStream line = new ByteArrayOutputStream();

  TapLines(Consumer<String> visitor) {
    this.visitor = visitor;
  }

  /** Where its last line begins, if that tells of a failure and has no end. Otherwise its size. */
  static long startOfUnendedFailure(ByteSource report, long size) throws IOException {
    long from = Math.max(0, size - LINE_BYTES);
    byte[] last = report.slice(from, size - from).read();
    int start =
        1 + Math.max(Bytes.lastIndexOf(last, (byte) '\n'), Bytes.lastIndexOf(last, (byte) '\r'));
    String line =
        UNSEEN.matcher(new String(last, start, last.length - start, UTF_8)).replaceAll("");
    return (start > 0 || from == 0) && line.stripLeading().startsWith("not ok")
        ? from + start
        : size;
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) {
    int start = offset;
    for (int i = offset; i < offset + count; i++) {
      if (bytes[i] == '\n' || bytes[i] == '\r') {
        keep(bytes, start, i);
        endLine();
        start = i + 1;
      }
    }
    keep(bytes, start, offset + count);
  }

  /** Also for a report's last line, which need have no end. */
  void endLine() {
    if (line.size() > 0) {
      String text = line.toString(UTF_8) + (line.size() > LINE_BYTES ? CUT : "");
      line = new ByteArrayOutputStream();
      boolean isPlain = text.indexOf('\u001b') < 0 && text.indexOf('\ufeff') < 0;
      visitor.accept(isPlain ? text : UNSEEN.matcher(text).replaceAll(""));
    }
  }

  private void keep(byte[] bytes, int from, int to) {
    line.write(bytes, from, Math.min(to - from, LINE_BYTES + 1 - line.size()));
  }
}
