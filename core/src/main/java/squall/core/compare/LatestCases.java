package squall.core.compare;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseState;
import squall.api.Job;
import squall.api.LaterCases;
import squall.core.compare.Tests.Test;

/**
 * Each case's latest result among the runs of one job, which are added in the order of their ends.
 * A run that skips a case or leaves it out changes nothing of it.
 */
final class LatestCases {
  private List<Test> all = List.of();

  List<Test> all() {
    return all;
  }

  /** The skips and stand-ins of a run that does not stand say nothing any more. */
  void addReplaced(Job job, List<Case> cases, boolean withPasses) {
    add(
        job,
        cases.stream()
            .filter(it -> CaseNames.scope(it).isEmpty())
            .filter(
                it -> withPasses ? !isSkipped(it) : it.getState() == CaseState.CASE_STATE_FAILED)
            .toList());
  }

  void add(Job job, List<Case> cases) {
    LaterCases own = new LaterCases();
    for (int i = 0; i < cases.size() && !all.isEmpty(); i++) {
      own.add(cases.get(i), i);
    }
    List<Test> next = new ArrayList<>();
    BitSet ranBefore = new BitSet();
    BitSet failedBefore = new BitSet();
    for (Test earlier : all) {

      Optional<Integer> same = own.find(earlier.one());
      same.ifPresent(ranBefore::set);
      same.filter(_ -> earlier.mark() != Mark.PASSED).ifPresent(failedBefore::set);
      if (same.isEmpty() || isSkipped(cases.get(same.get()))) {
        next.add(earlier);
      }
    }
    for (int i = 0; i < cases.size(); i++) {
      Case one = cases.get(i);
      if (!ranBefore.get(i) || !isSkipped(one)) {
        next.add(new Test(job, one, mark(job, one, failedBefore.get(i) || one.getFlaky()), 0));
      }
    }
    all = next;
  }

  private static boolean isSkipped(Case one) {
    return one.getState() == CaseState.CASE_STATE_SKIPPED;
  }

  private static Mark mark(Job job, Case one, boolean flaky) {
    return switch (one.getState()) {
      case CASE_STATE_PASSED -> flaky ? Mark.FLAKY : Mark.PASSED;
      case CASE_STATE_SKIPPED -> Mark.SKIPPED;
      default -> job.hasWaiver() ? Mark.WAIVED : Mark.FAILED;
    };
  }
}
