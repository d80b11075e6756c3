package squall.rig.part;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One share of the rig's work, written as fleet:3/8.
 *
 * @param number from 1 to {@code count}
 */
public record PartId(Role role, int number, int count) {
  private static final Pattern FORM =
      Pattern.compile("(fleet|clients|server):(\\d{1,6})/(\\d{1,6})");

  /** What a part does. */
  public enum Role {
    /** Runs machines. */
    FLEET,
    /** Submits, cancels and reads. */
    CLIENTS,
    /** Runs one server, and applies its faults. */
    SERVER
  }

  public static PartId parse(String text) {
    Matcher form = FORM.matcher(text);
    int number = form.matches() ? Integer.parseInt(form.group(2)) : 0;
    if (number < 1 || number > Integer.parseInt(form.group(3))) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a part. Write fleet:K/N, clients:K/N or server:K/N, K from 1 to N.");
    }
    Role role = Role.valueOf(form.group(1).toUpperCase(Locale.ROOT));
    return new PartId(role, number, Integer.parseInt(form.group(3)));
  }

  public static List<PartId> all(Role role, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(k -> new PartId(role, k, count)).toList();
  }

  /** Whether a machine or submitter, counted from 0, falls to this part. */
  public boolean owns(int item) {
    return item % count == number - 1;
  }

  @Override
  public String toString() {
    return role.name().toLowerCase(Locale.ROOT) + ":" + number + "/" + count;
  }
}
