package squall.cli;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.Durations;

/** Sizes and times as users type them. */
public final class Quantities {
  private static final Pattern SIZE = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?) ?([KMGT])(?:I?B?)");

  private Quantities() {}

  /** A size such as 512M or 1.5GiB, rounded up. Units are binary, as in Slurm. */
  public static int mebibytes(String text) {
    Matcher size = SIZE.matcher(text.strip().toUpperCase(Locale.ROOT));
    if (!size.matches()) {
      throw CliException.usage("'%s' is not a size. Give a unit, as in 512M or 2G.", text);
    }
    BigDecimal kibibytes = BigDecimal.valueOf(1L << (10 * "KMGT".indexOf(size.group(2))));
    BigDecimal mebibytes =
        new BigDecimal(size.group(1))
            .multiply(kibibytes)
            .divide(BigDecimal.valueOf(1024), 0, RoundingMode.CEILING);
    if (mebibytes.compareTo(BigDecimal.valueOf(Integer.MAX_VALUE)) > 0) {
      throw CliException.usage("%s is more than any machine has.", text);
    }
    return mebibytes.intValue();
  }

  /** A deadline as a Unix time, which is never the 0 that means no deadline. */
  public static long deadlineMs(String text) {
    return Math.max(1, deadline(text, ZonedDateTime.now(ZoneId.systemDefault())).toEpochMilli());
  }

  /** A duration from now, the next time that the clock shows HH:MM, or a date with a time. */
  public static Instant deadline(String text, ZonedDateTime now) {
    if (!text.contains(":")) {
      return now.toInstant().plus(Durations.parse(text));
    }
    try {
      if (text.matches("\\d?\\d:\\d\\d")) {
        ZonedDateTime today = now.with(LocalTime.parse(text.length() == 4 ? "0" + text : text));
        return (today.isAfter(now) ? today : today.plusDays(1)).toInstant();
      }
      String iso = text.replace(' ', 'T');
      return iso.matches(".*T.*[-+Z].*")
          ? ZonedDateTime.parse(iso).toInstant()
          : LocalDateTime.parse(iso).atZone(now.getZone()).toInstant();
    } catch (DateTimeParseException e) {
      throw CliException.usage(
          "'%s' is not a deadline. Write it like 8h, 17:30 or 2027-03-01T17:30.", text);
    }
  }
}
