package squall.cli.select;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.cli.CliException;

/** Lists of numbers and ranges, as they are typed. */
public final class Ranges {
  /** A number that may go on after a comma, and the start of the range that it ends, if any. */
  private static final Pattern THOUSANDS =
      Pattern.compile(
          "(?<![^,: ])(?:([0-9]{1,18}) *(?:-|\\.\\.) *)?([1-9][0-9]{0,2})(?=,([0-9]{3})(?![0-9]))");

  private Ranges() {}

  /** Refuses 1-3,000,000, which as a list is four numbers. */
  public static void checkCommas(String text) {
    for (Matcher number = THOUSANDS.matcher(text); number.find(); ) {
      long last = Long.parseLong(number.group(2));
      long next = Long.parseLong(number.group(3));
      long first = number.group(1) == null ? -1 : Long.parseLong(number.group(1));
      boolean addsNothing = first >= 0 && (first == last || (first <= next && next <= last));
      if (number.group(3).startsWith("0") || addsNothing) {
        throw CliException.usage(
            "The comma in '%s,%s' makes a list, and does not mark thousands. Leave it out, or if"
                + " you mean a list, put a space after it.",
            number.group(), number.group(3));
      }
    }
  }
}
