package squall.cli;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import squall.api.Durations;

/** Times as users type them. */
public final class Quantities {
  private Quantities() {}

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
