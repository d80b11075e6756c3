package squall.worker.reports;

import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A report's text, with a visible sign for each character that XML forbids. Many tools copy those
 * from a test's output.
 */
final class XmlText extends Reader {
  private static final Pattern SUSPECT =
      Pattern.compile(
          "[\\x00-\\x08\\x0b\\x0c\\x0e-\\x1f\\ufeff\\ufffe\\uffff]"
              + "|&#(?:(\\d{1,8})|x(\\p{XDigit}{1,7}));");

  private static final int LONGEST_MATCH = 12;
  private static final int CHUNK_CHARS = 8_192;
  private static final int CONTROL_PICTURES = 0x2400;
  private static final int BYTE_ORDER_MARK = 0xfeff;

  private final Reader raw;
  private final char[] chunk = new char[CHUNK_CHARS];
  private CharBuffer ready = CharBuffer.allocate(0);

  /** What may be the start of a match. */
  private String held = "";

  XmlText(Reader raw) {
    this.raw = raw;
  }

  @Override
  public int read(char[] into, int offset, int most) throws IOException {
    while (!ready.hasRemaining()) {
      int count = raw.read(chunk);
      if (count < 0 && held.isEmpty()) {
        return -1;
      }
      String text = held + new String(chunk, 0, Math.max(0, count));
      int last = text.lastIndexOf('&');
      int end =
          count >= 0 && last >= Math.max(0, text.length() - LONGEST_MATCH) ? last : text.length();
      held = text.substring(end);
      ready = CharBuffer.wrap(SUSPECT.matcher(text.substring(0, end)).replaceAll(XmlText::replace));
    }
    int count = Math.min(most, ready.remaining());
    ready.get(into, offset, count);
    return count;
  }

  private static String replace(MatchResult found) {
    int code =
        found.group(1) != null
            ? Integer.parseInt(found.group(1))
            : found.group(2) != null
                ? Integer.parseInt(found.group(2), 16)
                : found.group().charAt(0);
    if (code < ' ' && code != '\t' && code != '\n' && code != '\r') {
      return Character.toString(CONTROL_PICTURES + code);
    }
    boolean isNone =
        code == 0xfffe || code == 0xffff || Character.getType(code) == Character.SURROGATE;
    return isNone ? "\ufffd" : code == BYTE_ORDER_MARK ? "" : "$0";
  }

  @Override
  public void close() throws IOException {
    raw.close();
  }
}
