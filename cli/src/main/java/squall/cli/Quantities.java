package squall.cli;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.stream.Stream;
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
        return next(LocalTime.parse(text.length() == 4 ? "0" + text : text), now);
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

  /**
   * When summer time ends, the clock shows an hour twice. A time that it skips is an hour later.
   */
  private static Instant next(LocalTime time, ZonedDateTime now) {
    return Stream.iterate(now.toLocalDate(), day -> day.plusDays(1))
        .map(day -> ZonedDateTime.of(day, time, now.getZone()))
        .flatMap(first -> Stream.of(first, first.withLaterOffsetAtOverlap()))
        .filter(now::isBefore)
        .findFirst()
        .orElseThrow()
        .toInstant();
  }
}
