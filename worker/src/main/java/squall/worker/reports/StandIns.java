package squall.worker.reports;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseState;

/** Knows the names that tools list only when something has failed or was skipped as a whole. */
final class StandIns {
  private static final Pattern OF_UNITTEST =
      Pattern.compile("(setUp|tearDown)(?:Class|Module) \\((.+)\\)");
  private static final Pattern SUBTEST_OF_UNITTEST = Pattern.compile("(?s)(\\w+) [(\\[].*[)\\]]");
  private static final String UNLOADED = "unittest.loader._FailedTest";
  private static final String SKIPPED_MODULE = "unittest.loader.ModuleSkipped";

  /** Of bats and Mocha. */
  private static final Pattern SET_UP =
      Pattern.compile(
          "setup_file failed|setup_suite|bats-gather-tests|.*\"before (?:all|each)\" hook.*");

  private static final Pattern TEARDOWN =
      Pattern.compile("teardown_file failed|teardown_suite|.*\"after (?:all|each)\" hook.*");

  /** Node lists a file that it could not run, by its path in the job's folder. */
  private static final Pattern FILE_OF_NODE = Pattern.compile("/.*\\.[cm]?[jt]s");

  /** Node fails so every test of a suite whose set-up failed, even one that it never runs. */
  static final String CANCELLED_BY_NODE = "cancelledByParent";

  /** Of Test::More. */
  private static final Pattern EMPTY_SUBTEST =
      Pattern.compile("(.*)No tests run for subtest \"(.+)\"");

  private StandIns() {}

  /**
   * Gives a case of JUnit's its scope, if it has one.
   *
   * @param fromPython its report names a file of Python's
   * @param repeated it has the name of the failed case before it
   */
  static Origin inJunit(
      Case.Builder found,
      String className,
      String ownName,
      boolean fromPython,
      boolean repeated,
      Origin origin) {
    if (found.getState() == CaseState.CASE_STATE_PASSED && !found.getFlaky()) {
      return origin;
    }
    Matcher fixture = OF_UNITTEST.matcher(ownName);
    Matcher subtest = SUBTEST_OF_UNITTEST.matcher(ownName);
    String message = found.getMessage();
    if (fixture.matches()) {
      return unplaced(found, fixture.group(2), fixture.group(1).equals("setUp"));
    } else if (className.equals(UNLOADED) || className.equals(SKIPPED_MODULE)) {
      // A module that was asked for by name is listed without its package.
      return unplaced(found, found.getDetail().contains("loadTestsFromName") ? "" : ownName, true);
    } else if (fromPython && subtest.matches()) {
      mark(found, className + "." + subtest.group(1));
    } else if (message.equals("collection failure") || message.equals("collection skipped")) {
      mark(found, found.getName());
      return Origin.of(Origin.Kind.QUALIFIED);
    } else if (repeated && message.startsWith("failed on teardown")) {
      mark(found, found.getName());
    } else if (ownName.isEmpty() || CaseNames.classOfFixture(found.getName()).isPresent()) {
      // Surefire and Gradle give these names to a class's set-up and to its teardown alike.
      mark(found, CaseNames.classOfFixture(found.getName()).orElse(found.getName()));
      return ownName.equals("tearDownClass") ? origin : origin.hidingCases();
    }
    return origin;
  }

  /**
   * The same for names that may come in TAP too.
   *
   * @param program the one that prove is running, or ""
   * @param isLate node has just told of an error that came after a file's tests
   */
  static Origin inAnyFormat(
      Case.Builder found, String program, String ownName, boolean isLate, Origin origin) {
    if (found.getState() != CaseState.CASE_STATE_FAILED) {
      return origin;
    }
    Matcher empty = EMPTY_SUBTEST.matcher(found.getName());
    if (empty.matches()) {
      mark(found, empty.group(1) + empty.group(2));
      return origin;
    }
    boolean isFile = origin.kind() == Origin.Kind.LOCAL && FILE_OF_NODE.matcher(ownName).matches();
    boolean isSetUp = (isFile && !isLate) || SET_UP.matcher(ownName).matches();
    if (!isFile && !isSetUp && !TEARDOWN.matcher(ownName).matches()) {
      return origin;
    }
    Origin unplaced = unplaced(found, program, isSetUp);
    return program.isEmpty() ? unplaced : isSetUp ? origin.hidingCases() : origin;
  }

  /** ROS's ament writes this case before a test, and replaces it afterwards. */
  static boolean isPlaceholder(String name) {
    return name.endsWith(".missing_result");
  }

  static boolean tellsOfLateError(String comment) {
    return comment.contains("generated asynchronous activity after the test ended");
  }

  static Case.Builder mark(Case.Builder found, String scope) {
    return found.setScope(scope).setFixture(found.getState() == CaseState.CASE_STATE_FAILED);
  }

  static Case.Builder failed(String name, String scope, String message) {
    return mark(
        Case.newBuilder().setName(name).setState(CaseState.CASE_STATE_FAILED).setMessage(message),
        scope);
  }

  private static Origin unplaced(Case.Builder found, String scope, boolean before) {
    mark(found, scope);
    return Origin.of(before ? Origin.Kind.BEFORE_OTHERS : Origin.Kind.AFTER_OTHERS);
  }
}
