package squall.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the name of a test case tells. A stand-in is listed in place of cases that did not run, as
 * for a failed set-up or a skipped module. Those cases are its scope.
 */
public final class CaseNames {
  /** Between the names of a subtest's parent and its own. */
  public static final String SUBTEST = " > ";

  /** Between the names of a program that prove ran and of its case. */
  public static final String PROGRAM = ": ";

  /** What Surefire, Gradle and unittest call a failure of a whole class. */
  private static final Pattern OF_CLASS =
      Pattern.compile("(.+)\\.(?:initializationError|executionError|setUpClass|tearDownClass)");

  /** A TAP program gives no name to what it skips. */
  private static final Pattern UNNAMED = Pattern.compile("(?:(.+)(?:: | > ))?(?:\\d+|all)");

  private static final Pattern INVOCATION = Pattern.compile("(?:\\(\\))?\\[\\d++]$");

  /** Follows the name of a class that has parameters. */
  private static final Pattern OF_CLASS_INVOCATION = Pattern.compile("\\[\\d++][.$]");

  private static final Pattern BRACE = Pattern.compile(" \\{(?= > |(?: \\(\\d+\\))*$)");

  private CaseNames() {}

  /** Without the numbers that tell namesakes apart. */
  public static String stem(String name) {
    int end = name.length();
    while (name.startsWith(")", end - 1)) {
      int digits = end - 1;
      while (digits > 0 && name.charAt(digits - 1) >= '0' && name.charAt(digits - 1) <= '9') {
        digits--;
      }
      if (digits == end - 1 || !name.startsWith(" (", digits - 2)) {
        break;
      }
      end = digits - 2;
    }
    return name.substring(0, end);
  }

  /** For a name from a worker of 0.5.0, which kept the brace that opens a parent's subtests. */
  public static String withoutBraces(String name) {
    return name.contains(" {") ? BRACE.matcher(name).replaceAll("") : name;
  }

  /** Empty unless it is a stand-in. A scope of "" has every case. */
  public static Optional<String> scope(Case one) {
    if (one.hasScope()) {
      return Optional.of(stem(one.getScope()));
    }
    if (one.getFixture()) {
      return Optional.of(classOfFixture(stem(one.getName())).orElse(stem(one.getName())));
    }
    if (one.getState() != CaseState.CASE_STATE_SKIPPED) {
      return Optional.empty();
    }
    Matcher unnamed = UNNAMED.matcher(stem(one.getName()));
    return unnamed.matches()
        ? Optional.of(unnamed.group(1) == null ? "" : stem(unnamed.group(1)))
        : Optional.empty();
  }

  public static Optional<String> classOfFixture(String name) {
    Matcher fixture = OF_CLASS.matcher(name);
    return fixture.matches() ? Optional.of(fixture.group(1)) : Optional.empty();
  }

  /**
   * The tests of which a case is one invocation, as "pins()[1]" is of "pins". Surefire lists such a
   * test itself only if it is disabled or cannot make its invocations, and then like any other. A
   * name such as "argv[0]", with no list of parameters, is a test of its own.
   */
  public static List<String> invokedBy(String name) {
    List<String> tests = new ArrayList<>();
    String test = stem(name);
    while (test.endsWith("]") && test.contains(")[") && INVOCATION.matcher(test).find()) {
      test = INVOCATION.matcher(test).replaceFirst("");
      tests.add(test);
    }
    return tests;
  }

  /** The scopes that have a case of this name. The first is "", and the last its stem. */
  public static List<String> scopesOf(String name) {
    String stem = stem(name);
    List<String> scopes = new ArrayList<>(List.of(""));
    for (int end = 1; end < stem.length(); end++) {
      char next = stem.charAt(end);
      if (next == '.'
          || next == '$'
          || (next == '['
              && OF_CLASS_INVOCATION.matcher(stem).region(end, stem.length()).lookingAt())
          || stem.startsWith(PROGRAM, end)
          || stem.startsWith(SUBTEST, end)) {
        scopes.add(stem(stem.substring(0, end)));
      }
    }
    scopes.add(stem);
    return scopes;
  }
}
