package squall.api;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a healthy server says of a job's silent worker, which a client must tell from an outage. */
public final class SilentWorkers {
  private static final Pattern SAID = Pattern.compile("The worker (.+) does not answer\\.$");

  private SilentWorkers() {}

  public static String refusal(String worker) {
    return "The worker " + worker + " does not answer.";
  }

  public static Optional<String> namedIn(String message) {
    Matcher said = SAID.matcher(message);
    return said.find() ? Optional.of(said.group(1)) : Optional.empty();
  }
}
