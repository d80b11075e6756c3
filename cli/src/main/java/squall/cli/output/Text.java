package squall.cli.output;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import squall.api.Durations;

/**
 * Values as people read them. What users and jobs wrote stays text, and never steers a terminal.
 */
public final class Text {
  /** What a decoder leaves for bytes that are not text in its encoding. */
  public static final char UNDECODABLE = '\ufffd';

  /** Colours and cursor movements, which say nothing once they are disarmed. */
  private static final Pattern SEQUENCE = Pattern.compile("\\x1b\\[[0-?]*[ -/]*[@-~]");

  /** Control characters but tab and newline, and the marks that reorder text. */
  private static final Pattern CONTROL =
      Pattern.compile("[\\p{Cc}\\u202a-\\u202e\\u2066-\\u2069&&[^\\t\\n]]");

  private static final Pattern PLAIN_WORD = Pattern.compile("[\\p{L}\\p{N}_@%+=:,./-]+");

  private static final Map<Enum<?>, String> WORDS = new ConcurrentHashMap<>();

  private Text() {}

  /** Text of several lines, without escape sequences and with other controls spelt out. */
  public static String block(String text) {
    if (isPlainAscii(text)) {
      return text;
    }
    String plain = SEQUENCE.matcher(text).replaceAll("").replace("\r\n", "\n").replace('\r', '\n');
    return CONTROL
        .matcher(plain)
        .replaceAll(control -> "\\\\x%02x".formatted((int) control.group().charAt(0)));
  }

  private static boolean isPlainAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if ((c < ' ' || c > '~') && c != '\n' && c != '\t') {
        return false;
      }
    }
    return true;
  }

  /** As {@link #block}, on one line. */
  public static String line(String text) {
    return block(text).replace('\n', ' ').replace('\t', ' ');
  }

  /** The start of a line that is longer than {@code width}. */
  public static String clip(String text, int width) {
    return text.codePointCount(0, text.length()) <= width
        ? text
        : text.substring(0, text.offsetByCodePoints(0, width - 3)) + "...";
  }

  /** The end of a text, in at most this many UTF-16 units. */
  public static String tail(String text, int units) {
    if (text.length() <= units) {
      return text;
    }
    int start = text.length() - units + "...".length();
    return "..." + text.substring(Character.isLowSurrogate(text.charAt(start)) ? start + 1 : start);
  }

  /** Words as a shell would read them back. */
  public static String shell(List<String> words) {
    return words.stream().map(Text::shell).collect(Collectors.joining(" "));
  }

  public static String shell(String word) {
    return PLAIN_WORD.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'";
  }

  /** Such as 3,000,000. */
  public static String count(long number) {
    StringBuilder digits = new StringBuilder(Long.toString(number));
    for (int at = digits.length() - 3; at > (number < 0 ? 1 : 0); at -= 3) {
      digits.insert(at, ',');
    }
    return digits.toString();
  }

  /** Such as "1 job" or "2,000 jobs". */
  public static String count(long number, String noun) {
    return count(number) + " " + noun + (number == 1 ? "" : "s");
  }

  /** Such as 512 B or 1.5 GiB. */
  public static String cost(double cost) {
    return String.format(Locale.ROOT, cost > 0 && cost < 0.1 ? "%.4f" : "%,.2f", cost);
  }

  public static String bytes(long bytes) {
    int step = Math.min(4, (63 - Long.numberOfLeadingZeros(Math.max(bytes, 1))) / 10);
    double scaled = bytes / (double) (1L << (10 * step));
    return step == 0
        ? bytes + " B"
        : String.format(Locale.ROOT, "%.1f %ciB", scaled, "KMGT".charAt(step - 1));
  }

  public static String duration(long millis) {
    return Durations.format(Duration.ofMillis(Math.max(0, millis)));
  }

  /** How long before now a Unix time was, such as "5m ago". */
  public static String ago(long unixMs) {
    return duration(Math.max(1000, System.currentTimeMillis() - unixMs)) + " ago";
  }

  /** A Unix time on the local clock. */
  public static String time(long unixMs) {
    return local("yyyy-MM-dd HH:mm:ss", unixMs);
  }

  /** The same in short, such as 17:05, or Tue 17:05 if that could be another day's. */
  public static String clock(long unixMs) {
    boolean soon = unixMs - System.currentTimeMillis() < Duration.ofHours(20).toMillis();
    return local(soon ? "HH:mm" : "EEE HH:mm", unixMs);
  }

  private static String local(String pattern, long unixMs) {
    return DateTimeFormatter.ofPattern(pattern, Locale.ROOT)
        .format(Instant.ofEpochMilli(unixMs).atZone(ZoneId.systemDefault()));
  }

  /** An enum's value in plain words: JOB_STATE_QUEUED is "queued". */
  public static String word(Enum<?> value) {
    return WORDS.computeIfAbsent(
        value,
        _ ->
            value
                .name()
                .replaceFirst("^(JOB_STATE|OUTCOME|VERB)_", "")
                .toLowerCase(Locale.ROOT)
                .replace('_', ' '));
  }
}
