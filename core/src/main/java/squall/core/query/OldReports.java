package squall.core.query;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseReport;
import squall.api.CaseState;
import squall.api.FailedCases;

/** A worker of 0.4.0 left failed set-ups out of what a rerun owes. Its report still shows them. */
final class OldReports {
  private static final Pattern OF_SUITE =
      Pattern.compile("the suite '(.*?)' failed outside its cases");

  /** All that GoogleTest before 1.13 says of a case whose suite could not be set up. */
  private static final Pattern UNSTARTED = Pattern.compile("\\S+:\\d+");

  private OldReports() {}

  /** What a rerun must pass, given the report of a failed job from a worker of any release. */
  static FailedCases owed(CaseReport report) {
    if (report.getFullyNamed()) {
      return report.getFailedCases();
    }
    Set<String> scopes = new LinkedHashSet<>();
    Map<String, Boolean> unstarted = new LinkedHashMap<>();
    for (Case one : report.getCasesList()) {
      if (one.getFixture()) {
        CaseNames.scope(one).ifPresent(scopes::add);
      }
      int dot = one.getName().indexOf('.');
      if (dot > 0 && !one.getName().contains("DISABLED_")) {
        boolean isBareSkip =
            one.getState() == CaseState.CASE_STATE_SKIPPED
                && UNSTARTED.matcher(one.getMessage()).matches();
        unstarted.merge(one.getName().substring(0, dot), isBareSkip, Boolean::logicalAnd);
      }
    }
    Matcher suite = OF_SUITE.matcher(report.getProblem());
    if (suite.lookingAt() && unstarted.containsKey(suite.group(1))) {
      scopes.add(suite.group(1));
    } else if (report.getCounts().getFailed() == 0) {
      unstarted.values().removeIf(all -> !all);
      scopes.addAll(unstarted.keySet());
    }
    FailedCases.Builder owed = report.getFailedCases().toBuilder();
    scopes.forEach(scope -> owed.addCasesBuilder().setName(scope).setScope(scope));
    return owed.build();
  }
}
