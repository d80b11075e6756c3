package squall.api;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as users write them: 500ms, 90s, 1.5h, 1h30m. */
public final class Durations {
  public static final Duration LONGEST = Duration.ofDays(Limits.DURATION_DAYS);

  private static final Pattern PART =
      Pattern.compile("\\G(\\d{1,9})(?:\\.(\\d{1,9}))? ?(ms|[smhd])");
  private static final Map<String, Long> UNIT_MS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Durations() {}

  /** Parses text with a unit, or throws IllegalArgumentException with a message for the user. */
  public static Duration parse(String text) {
    Duration duration = sum(text);
    if (duration.compareTo(LONGEST) > 0) {
      throw new IllegalArgumentException(
          "'" + text + "' is too long. A duration is at most " + Limits.DURATION_DAYS + "d.");
    }
    return duration;
  }

  /** The same, but one that is too long becomes the longest. Earlier releases stored such text. */
  public static Duration parseCapped(String text) {
    Duration duration = sum(text);
    return duration.compareTo(LONGEST) > 0 ? LONGEST : duration;
  }

  /** It stops adding once it is past the longest, so that it cannot overflow. */
  private static Duration sum(String text) {
    String plain = text.strip().toLowerCase(Locale.ROOT);
    Matcher part = PART.matcher(plain);
    Duration sum = Duration.ZERO;
    int end = 0;
    while (part.find()) {
      long unitMs = UNIT_MS.getOrDefault(part.group(3), 0L);
      String fraction = part.group(2) == null ? "" : part.group(2);
      long billionths = Long.parseLong((fraction + "000000000").substring(0, 9));
      if (sum.compareTo(LONGEST) <= 0) {
        sum =
            sum.plusMillis(
                Long.parseLong(part.group(1)) * unitMs + billionths * unitMs / 1_000_000_000);
      }
      end = part.end();
    }
    if (end == 0 || end < plain.length()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a duration. Give a number and a unit, such as 90s, 10m or 2h.");
    }
    return sum;
  }

  /** The two largest units, such as 1h30m, 45s or 250ms. */
  public static String format(Duration duration) {
    if (duration.toHours() > 0) {
      return duration.toHours() + "h" + unlessZero(duration.toMinutesPart(), "m");
    }
    if (duration.toMinutes() > 0) {
      return duration.toMinutes() + "m" + unlessZero(duration.toSecondsPart(), "s");
    }
    return duration.toSeconds() > 0 ? duration.toSeconds() + "s" : duration.toMillis() + "ms";
  }

  private static String unlessZero(int amount, String unit) {
    return amount == 0 ? "" : amount + unit;
  }
}
