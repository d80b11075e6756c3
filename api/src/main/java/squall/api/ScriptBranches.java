package squall.api;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognises a script that chooses between schedulers' variables with if and else. */
final class ScriptBranches {
  /** As in 'if [ -n "$NAME" ]', 'if "NAME" in environ:' and 'if getenv("NAME"):'. */
  private static final String ASKS_IF_SET =
      "(?:el|else )?if\\b.{0,40}?(?:(?:-[nzv]|\\[) \"?\\$?\\{?(?:NAME)(?::?-|:?\\+\\w++)?}?\"?(?:"
          + " ]]?)?|[\"'](?:NAME)[\"'](?: (?:not )?in [\\w.]++|\\)(?: is (?:not )?None)?):)";

  private static final Pattern KEYWORDS = Pattern.compile("^(?:(?:then|else|export|local)\\s++)*+");
  private static final Pattern ASSIGNMENT = Pattern.compile("[\\w.]++ ?=");

  private ScriptBranches() {}

  /**
   * Whether it asks which of the two is set, and does with {@code own} all that it does with the
   * variable: it assigns to the same name, or starts the same command.
   *
   * @param own a pattern for what the job does have
   */
  static boolean avoid(Script script, String variable, String own) {
    Pattern theirs = Pattern.compile("[\"${]{0,3}\\b" + variable + "\\b");
    Pattern ours = Pattern.compile("[\"${]{0,3}(?:" + own + ")");
    var asks =
        Pattern.compile(ASKS_IF_SET.replace("NAME", variable + "|" + own)).asMatchPredicate();
    if (script.statements().noneMatch(asks)) {
      return false;
    }
    List<String> uses = script.statements().filter(asks.negate()).toList();
    List<String> others = uses.stream().filter(theirs.asPredicate().negate()).toList();
    Set<String> needed = purposes(uses, theirs);
    return !needed.isEmpty() && purposes(others, ours).containsAll(needed);
  }

  private static Set<String> purposes(List<String> statements, Pattern variable) {
    return statements.stream()
        .filter(variable.asPredicate())
        .map(statement -> purpose(variable.split(statement, 2)[0]))
        .collect(toSet());
  }

  private static String purpose(String beforeVariable) {
    String start = KEYWORDS.matcher(beforeVariable).replaceFirst("");
    Matcher assignment = ASSIGNMENT.matcher(start);
    return assignment.lookingAt() ? assignment.group() : start;
  }
}
