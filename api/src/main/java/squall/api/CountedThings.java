package squall.api;

import com.google.common.base.Joiner;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The rules for a machine's resources and the cluster's pools. Each check throws
 * IllegalArgumentException, with a message for the user.
 */
public final class CountedThings {
  private static final Pattern RESOURCE = Pattern.compile("[a-z][a-z0-9_-]{0,63}");
  private static final Pattern POOL = Pattern.compile("[^{}\\p{Cc}]{1,64}");

  private CountedThings() {}

  /** For what a worker has, or a job uses. */
  public static void checkResources(Map<String, Integer> counts, int least) {
    if (counts.size() > Limits.RESOURCES) {
      throw new IllegalArgumentException(
          "There are %d resources, and the limit is %d."
              .formatted(counts.size(), Limits.RESOURCES));
    }
    counts.forEach((name, count) -> checkResource(name, count, least));
    if (counts.size() > 1
        && counts.keySet().stream().map(CountedThings::variable).distinct().count()
            < counts.size()) {
      throw new IllegalArgumentException(
          "Two resources' names differ only in - and _, so they would share a variable. Rename"
              + " one.");
    }
  }

  private static void checkResource(String name, int count, int least) {
    if (!RESOURCE.matcher(name).matches()) {
      throw new IllegalArgumentException(
          ("'%s' cannot name a resource. Use up to 64 small letters, digits, - and _, with a letter"
                  + " first.")
              .formatted(name));
    }
    if (count < least || count > Limits.SLOTS) {
      throw new IllegalArgumentException(
          "The count of the resource '%s' must be from %d to %d."
              .formatted(name, least, Limits.SLOTS));
    }
  }

  public static void checkPool(String name) {
    if (name.isBlank() || !POOL.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "'%s' cannot name a pool. Use 1 to 64 characters, with no braces.".formatted(name));
    }
  }

  /** Such as "gpu=2 and usb=1". */
  public static String describe(Map<String, Integer> counts) {
    return Joiner.on(" and ").withKeyValueSeparator('=').join(new TreeMap<>(counts));
  }

  /** The variable that names a job's own: "usb-hub" is SQUALL_RESOURCE_USB_HUB. */
  public static String variable(String resource) {
    return "SQUALL_RESOURCE_" + resource.toUpperCase(Locale.ROOT).replace('-', '_');
  }
}
