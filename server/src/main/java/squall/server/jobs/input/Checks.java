package squall.server.jobs.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.TOO_LARGE;

import java.util.Locale;
import java.util.function.Supplier;
import squall.api.Limits;
import squall.server.call.Refusal;

/**
 * The checks that many kinds of input share. Each throws a {@link Refusal} that names the cause.
 */
public final class Checks {
  private Checks() {}

  /** Refuses an amount past its limit. {@code what} is such as "Jobs in one call". */
  public static void atMost(String what, long amount, long limit) {
    if (Long.compareUnsigned(amount, limit) > 0) {
      throw TOO_LARGE.because(
          "%s: %s is over the limit of %d.".formatted(what, Long.toUnsignedString(amount), limit));
    }
  }

  /** Refuses a setting, unsigned on the wire, that is out of range. */
  public static void inRange(String field, long value, long highest) {
    if (Long.compareUnsigned(value, highest) > 0) {
      throw INVALID.because(
          "`%s` is %s, but may be at most %d."
              .formatted(field, Long.toUnsignedString(value), highest));
    }
  }

  public static void inRange(String field, int value, long highest) {
    inRange(field, Integer.toUnsignedLong(value), highest);
  }

  /** A key or name: short, and free of NUL. */
  public static void name(String what, String text) {
    if (text.length() > Limits.NAME_BYTES / 3) {
      atMost("Bytes in " + what, text.getBytes(UTF_8).length, Limits.NAME_BYTES);
    }
    noNul(what, text);
  }

  public static void noNul(String what, String text) {
    if (text.indexOf('\0') >= 0) {
      throw INVALID.because(
          "There is a NUL character in " + what + ", which no process can be given. Remove it.");
    }
  }

  /** Runs a parser whose IllegalArgumentException has a message for the user. */
  public static <T> T parsed(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw INVALID.because(abridge(String.valueOf(e.getMessage())));
    }
  }

  /** A page size as asked for, within bounds. */
  public static int pageSize(int asked, int byDefault, int most) {
    return asked == 0 ? byDefault : (int) Math.min(most, Integer.toUnsignedLong(asked));
  }

  /** A user's text, fit for a message. */
  public static String quote(String text) {
    return "'" + Refusal.shorten(text) + "'";
  }

  /** A message travels in a header, so it keeps only its ends if it quotes a long input. */
  public static String abridge(String message) {
    if (message.codePointCount(0, message.length()) <= 600) {
      return message;
    }
    return message.substring(0, message.offsetByCodePoints(0, 200))
        + "..."
        + message.substring(message.offsetByCodePoints(message.length(), -200));
  }

  /** Such as "1 job" or "1,200 jobs". */
  public static String count(long amount, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", amount, noun, amount == 1 ? "" : "s");
  }

  /** Runs a check whose IllegalArgumentException has a message for the user. */
  public static void passes(Runnable check) {
    var _ =
        parsed(
            () -> {
              check.run();
              return true;
            });
  }
}
