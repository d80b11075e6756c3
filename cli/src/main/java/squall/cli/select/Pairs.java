package squall.cli.select;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import squall.cli.CliException;

/** Options of the form KEY=VALUE. */
public final class Pairs {
  private Pairs() {}

  /** Keeps their order, and refuses a key that is given two values. */
  public static Map<String, String> parse(String option, List<String> texts) {
    Map<String, String> pairs = new LinkedHashMap<>();
    for (String text : texts) {
      int equals = text.indexOf('=');
      if (equals < 1) {
        throw CliException.usage("%s takes KEY=VALUE, not '%s'.", option, text);
      }
      String key = text.substring(0, equals);
      String value = text.substring(equals + 1);
      String earlier = pairs.put(key, value);
      if (earlier != null && !earlier.equals(value)) {
        throw CliException.usage(
            "%s gives '%s' two values, '%s' and '%s'. Keep one.", option, key, earlier, value);
      }
    }
    return pairs;
  }
}
