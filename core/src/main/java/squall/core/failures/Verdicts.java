package squall.core.failures;

import com.google.common.base.Splitter;
import java.util.Set;
import java.util.regex.Pattern;

/** Knows the lines that say that something failed, and not why. It takes them in lower case. */
final class Verdicts {
  /** Stack frames, tests that passed, and what common runners and build tools end with. */
  private static final Pattern BOILERPLATE =
      Pattern.compile(
          String.join(
              "|",
              "at .*",
              "file \".*",
              ".*traceback \\(.*",
              "\\d+: +\\S*::.*",
              "\\S+ \\(\\S+:\\d+:\\d+\\)",
              "(failuretype|code|name): '\\w+'",
              "\\S+:\\d+: \\w*(error|exception)",
              ".*\\.\\.\\. (ok|skipped.*)",
              "(ok \\d|--- pass|\\[ +(ok|run) +]).*",
              ".*exit(ed with)? (code|status):? \\d+\\W*",
              "squall: the (finally script|worker had to leave before the finally) .*",
              "make(\\[\\d+])?: \\*\\*\\*.*",
              "ninja: build stopped.*",
              "error: test failed, to rerun .*",
              "errors while running ctest",
              "\\d+ - \\S+ \\((failed|not run)\\)",
              "\\[error] (-> |\\[help|failed to execute goal|to see the full|re-run maven|see "
                  + "|please refer|for more information|after correcting|  mvn <args>).*"));

  /** What tallies and verdicts are made of, besides numbers and the name of a test. */
  private static final Set<String> WORDS =
      Set.copyOf(
          Splitter.on(' ')
              .splitToList(
                  "fail fails failed failing failure failures error errors pass passed passing ok"
                      + " skipped ignored measured filtered deselected xfailed xpassed expected"
                      + " unexpected warning warnings cancelled todo test tests suite suites case"
                      + " cases file files build result results total summary short info ran run"
                      + " following the of out in with and finished duration duration_ms time real"
                      + " elapsed s ms sec secs seconds min"));

  private static final Pattern WORD = Pattern.compile("[\\p{L}_](?:[\\w./:-]*\\w)?");
  private static final Pattern NAME_OF_TEST = Pattern.compile("test.+|.+[_./:].+|.+tests?");

  private Verdicts() {}

  static boolean isBoilerplate(String line) {
    return BOILERPLATE.matcher(line).matches();
  }

  /** Such as "Result: FAILURE", "1 failed, 2 passed in 0.1s" or "test_usb failed (1 error)". */
  static boolean isSummary(String line) {
    int words = 0;
    int names = 0;
    for (var word = WORD.matcher(line); word.find(); ) {
      if (WORDS.contains(word.group())) {
        words++;
      } else if (++names > 1 || !NAME_OF_TEST.matcher(word.group()).matches()) {
        return false;
      }
    }
    // Without a word of tests, "error 17" and "e_no_device" are causes.
    boolean mayBeCause = line.startsWith("error") || (words == 0 && names > 0);
    return !mayBeCause || line.contains("test");
  }
}
