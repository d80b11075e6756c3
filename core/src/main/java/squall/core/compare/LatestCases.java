package squall.core.compare;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.Job;
import squall.api.JobState;
import squall.api.LaterCases;
import squall.core.compare.Tests.Test;

/**
 * Each case's latest result among the runs of one job and their failed attempts, which are added in
 * the order of their ends. A run that skips a case changes nothing of it.
 *
 * <p>A crash or a failed teardown may be any case's, and a crash may leave cases out. So in the new
 * sweep an earlier pass counts only if the run that stands lists that case, and no such failure may
 * be its own.
 */
final class LatestCases {
  private enum Source {
    /** An attempt of which only the failures are known. */
    OLD_ATTEMPT,
    ATTEMPT,
    REPLACED,
    STANDING
  }

  private final boolean isNew;

  /** The scopes in which something has failed that was no case. */
  private final Set<String> inDoubt = new HashSet<>();

  private List<Test> all = List.of();

  LatestCases(boolean isNew) {
    this.isNew = isNew;
  }

  List<Test> all() {
    return all;
  }

  /** It comes before its job's result. */
  void addAttempt(Job job, Attempted attempt, List<Case> cases) {
    noteDoubts(cases, attempt.isExplained());
    // A worker has held a pass to these failures, though their names may have changed since.
    boolean arePassed = job.getState() == JobState.JOB_STATE_SUCCEEDED;
    add(
        job,
        cases.stream().filter(it -> !isSkipped(it) && !(arePassed && hasFailed(it))).toList(),
        attempt.hasOnlyFailures() ? Source.OLD_ATTEMPT : Source.ATTEMPT);
  }

  /** The skips of a run that does not stand say nothing any more. */
  void addReplaced(Job job, List<Case> cases) {
    noteDoubts(cases, !Mark.of(job).isFailure() || CaseReports.explain(job));
    add(job, cases.stream().filter(it -> !isSkipped(it)).toList(), Source.REPLACED);
  }

  void addStanding(Job job, List<Case> cases) {
    noteDoubts(cases, !Mark.of(job).isFailure() || CaseReports.explain(job));
    add(job, cases, Source.STANDING);
  }

  private static boolean hasFailed(Case one) {
    return one.getState() == CaseState.CASE_STATE_FAILED;
  }

  private void noteDoubts(List<Case> cases, boolean isExplained) {
    if (!isExplained) {
      inDoubt.add("");
    }
    cases.stream()
        .filter(LatestCases::hasFailed)
        .forEach(it -> CaseNames.scope(it).ifPresent(inDoubt::add));
  }

  private void add(Job job, List<Case> cases, Source source) {
    boolean mustList = isNew && source == Source.STANDING;
    LaterCases own = new LaterCases();
    for (int i = 0; i < cases.size() && !all.isEmpty(); i++) {
      own.add(cases.get(i), i);
    }
    Supplier<Set<String>> scopesThatRan = Suppliers.memoize(() -> scopesThatRan(cases));
    List<Test> next = new ArrayList<>();
    BitSet ranBefore = new BitSet();
    Map<Integer, Mark> before = new HashMap<>();
    for (Test earlier : all) {
      Optional<Integer> same = own.find(earlier.one());
      Optional<String> scope = CaseNames.scope(earlier.one());
      boolean stays;
      if (same.isPresent() && !isSkipped(cases.get(same.get()))) {
        stays = false;
        before.merge(same.get(), earlier.mark(), Comparators::max);
      } else if (scope.isPresent()) {
        stays =
            earlier.mark().isFailure()
                && !isPass(Mark.of(job))
                && !scopesThatRan.get().contains(scope.get());
      } else {
        stays =
            !mustList
                || !isPass(earlier.mark())
                || (same.isPresent() && scopesOf(earlier.one()).noneMatch(inDoubt::contains));
      }
      if (stays) {
        same.ifPresent(ranBefore::set);
        next.add(withWaiver(earlier, job));
      }
    }
    for (int i = 0; i < cases.size(); i++) {
      Case one = cases.get(i);
      if (!ranBefore.get(i) || !isSkipped(one)) {
        next.add(
            new Test(job, one, mark(job, one, source, before.getOrDefault(i, Mark.PASSED)), 0));
      }
    }
    all = next;
  }

  /** A cancelled run has no waiver of its own, so that of a later failure covers it. */
  private Test withWaiver(Test earlier, Job later) {
    return isNew && later.hasWaiver() && Mark.of(earlier.job()) == Mark.CANCELLED
        ? new Test(earlier.job(), earlier.one(), Mark.WAIVED, 0)
        : earlier;
  }

  private static Set<String> scopesThatRan(List<Case> cases) {
    return cases.stream()
        .filter(it -> !isSkipped(it) && CaseNames.scope(it).isEmpty())
        .flatMap(LatestCases::scopesOf)
        .collect(Collectors.toSet());
  }

  private static Stream<String> scopesOf(Case one) {
    return Stream.concat(Stream.of(one.getSuite()), CaseNames.scopesOf(one.getName()).stream());
  }

  private static boolean isPass(Mark mark) {
    return mark == Mark.PASSED || mark == Mark.FLAKY;
  }

  private static boolean isSkipped(Case one) {
    return one.getState() == CaseState.CASE_STATE_SKIPPED;
  }

  private Mark mark(Job job, Case one, Source source, Mark before) {
    boolean isListed =
        source != Source.OLD_ATTEMPT || before == Mark.FAILED || before == Mark.WAIVED;
    return switch (one.getState()) {
      case CASE_STATE_PASSED -> before != Mark.PASSED || one.getFlaky() ? Mark.FLAKY : Mark.PASSED;
      case CASE_STATE_SKIPPED -> Mark.SKIPPED;
      default ->
          job.hasWaiver() && (isListed || isNew)
              ? Mark.WAIVED
              : isListed ? Mark.FAILED : Mark.FAILED_UNLISTED;
    };
  }
}
