package squall.api;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sizes as users write them: 512M, 1.5GiB. Units are binary, as in Slurm. */
public final class Sizes {
  private static final Pattern SIZE =
      Pattern.compile("(\\d{1,10}(?:\\.\\d{1,20})?) ?([KMGT])(?:I?B?)");

  private Sizes() {}

  /** Rounds up, or throws IllegalArgumentException with a message for the user. */
  public static int mebibytes(String text) {
    long mebibytes = (long) Math.ceil(Math.scalb((double) bytes(text), -20));
    if (mebibytes > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(text + " is more than any machine has.");
    }
    return (int) mebibytes;
  }

  /** Likewise. */
  public static long bytes(String text) {
    Matcher size = SIZE.matcher(text.strip().toUpperCase(Locale.ROOT));
    if (!size.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a size. Give a unit, as in 512M or 2G.");
    }
    int doublings = 10 * ("KMGT".indexOf(size.group(2)) + 1);
    return (long) Math.ceil(Math.scalb(Double.parseDouble(size.group(1)), doublings));
  }
}
