package squall.api;

import java.util.Optional;
import java.util.regex.Pattern;

/** The refusal of a submission under the key of another, which commands read too. */
public final class UsedKeys {
  private static final String OPENING = "This key was used before, for ";
  private static final Pattern FIRST_ID = Pattern.compile(OPENING + "(\\S+),");

  private UsedKeys() {}

  public static String refusal(String firstId) {
    return OPENING
        + firstId
        + ", which differs. Nothing was saved. Go on with that one, or choose a new key to run this"
        + " as well.";
  }

  /** The sweep, or the first job, that such a refusal names. */
  public static Optional<String> firstId(String refusal) {
    return FIRST_ID.matcher(refusal).results().map(match -> match.group(1)).findFirst();
  }
}
