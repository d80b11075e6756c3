package squall.core.compare;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.Ids;
import squall.api.Job;
import squall.api.Selector;
import squall.core.filter.Fold;

/** The tests of one sweep with its reruns: its jobs, or their cases. */
final class Tests {
  /** Jobs are taken together, so that their lists and earlier runs are read side by side. */
  private static final int JOBS_AT_ONCE = 256;

  private static final int CASES_AT_ONCE = 50_000;

  /**
   * One of them.
   *
   * @param name empty for the job itself
   * @param place among those at its job's index
   */
  record Test(Job job, String name, Mark mark, String message, int place) {}

  private final Side side;
  private final Selector all;
  private final boolean byCase;

  Tests(Side side, String sweep, boolean byCase) {
    this.side = side;
    this.byCase = byCase;
    all = Selector.newBuilder().setId(sweep).setWithReruns(true).build();
  }

  void requireEnded() {
    long left = side.unfinished(all);
    if (left > 0) {
      throw new Comparison.Unsettled(
          "%s has not ended: %d of its jobs, with its reruns, are left. Wait for it first."
              .formatted(all.getId(), left));
    }
  }

  void mark(Match match, Side.Marks marks) {
    if (byCase || !side.scan(all, match, marks)) {
      new Walk(
              test -> {
                int index = test.job.getIndex();
                marks.add(
                    match.key(index, test.job.getParamsMap(), test.name),
                    test.mark,
                    index,
                    test.place);
              })
          .over(all);
    }
  }

  /** Visits those at some indexes, in order. */
  void visit(IntStream indexes, Consumer<Test> visitor) {
    String named = joined(indexes);
    if (!named.isEmpty()) {
      new Walk(visitor).over(all.toBuilder().setIndexes(named).build());
    }
  }

  private static String joined(IntStream indexes) {
    return indexes.sorted().distinct().mapToObj(Integer::toString).collect(Collectors.joining(","));
  }

  private final class Walk {
    private final Consumer<Test> visitor;
    private final Supplier<List<String>> family = Suppliers.memoize(this::readFamily);
    private int index = -1;
    private int place;

    Walk(Consumer<Test> visitor) {
      this.visitor = visitor;
    }

    void over(Selector selector) {
      List<Job> jobs = new ArrayList<>();
      long cases = 0;
      for (Job job : side.list(selector)) {
        jobs.add(job);
        cases += job.getResult().getReport().getCounts().getTotal();
        if (jobs.size() == JOBS_AT_ONCE || cases >= CASES_AT_ONCE) {
          take(jobs);
          jobs.clear();
          cases = 0;
        }
      }
      take(jobs);
    }

    private void take(List<Job> jobs) {
      if (!byCase) {
        jobs.forEach(job -> give(job, "", Mark.of(job), ""));
        return;
      }
      List<Run> standing = jobs.stream().map(this::read).toList();
      var failed = Multimaps.index(failedRuns(jobs), run -> run.job.getIndex());
      standing.forEach(run -> giveCases(run, failed.get(run.job.getIndex())));
    }

    /** A rerun clears a case's failure only by passing that case. */
    private void giveCases(Run run, List<Run> failedRuns) {
      Map<String, Test> failedBefore = failuresOf(run.job, failedRuns);
      boolean anyFlaky = !failedBefore.isEmpty();
      for (Case one : run.cases.join()) {
        if (one.getState() == CaseState.CASE_STATE_SKIPPED
            && failedBefore.containsKey(one.getName())) {
          continue;
        }
        boolean flaky = failedBefore.remove(one.getName()) != null || one.getFlaky();
        give(run.job, one.getName(), mark(run.job, one, flaky), one.getMessage());
      }
      failedBefore.values().forEach(it -> give(it.job, it.name, it.mark, it.message));
      Mark own = Mark.of(run.job);
      boolean explained = CaseReports.explain(run.job) && (own != Mark.FLAKY || anyFlaky);
      Mark byCases = own.isFailure() ? Mark.FAILED_BY_CASES : Mark.PASSED_BY_CASES;
      give(run.job, "", explained ? byCases : own, "");
    }

    private void give(Job job, String name, Mark mark, String message) {
      place = job.getIndex() == index ? place + 1 : 0;
      index = job.getIndex();
      visitor.accept(new Test(job, name, mark, message, place));
    }

    /** Those that these jobs may stand for. */
    private List<Run> failedRuns(List<Job> jobs) {
      String rerun =
          joined(
              jobs.stream()
                  .filter(job -> !Ids.sweepOf(job.getId()).equals(all.getId()))
                  .mapToInt(Job::getIndex));
      if (rerun.isEmpty()) {
        return List.of();
      }
      Selector.Builder failed = Selector.newBuilder().setIndexes(rerun).putWhere("state", "failed");
      return family.get().stream()
          .flatMap(sweep -> Streams.stream(side.list(failed.setId(sweep).build())))
          .map(this::read)
          .toList();
    }

    private List<String> readFamily() {
      return Lists.newArrayList(
          Traverser.<String>forTree(id -> side.sweep(id).getRerunsList())
              .breadthFirst(all.getId()));
    }

    private Run read(Job job) {
      CaseReport report = job.getResult().getReport();
      return new Run(
          job,
          CaseReports.isWhole(report)
              ? CompletableFuture.completedFuture(report.getCasesList())
              : side.storedCases(job));
    }
  }

  private record Run(Job job, CompletableFuture<List<Case>> cases) {}

  /** By name: the failed cases of those runs that are of the same test as a job. */
  private static Map<String, Test> failuresOf(Job job, List<Run> runs) {
    Map<String, Test> failures = new LinkedHashMap<>();
    for (Run run : runs) {
      if (run.job.getParamsMap().equals(job.getParamsMap())
          && Fold.haveSameInputs(run.job.getSpec(), job.getSpec())) {
        run.cases.join().stream()
            .filter(one -> one.getState() == CaseState.CASE_STATE_FAILED && !one.getFixture())
            .map(one -> new Test(run.job, one.getName(), Mark.of(run.job), one.getMessage(), 0))
            .forEach(test -> failures.put(test.name, test));
      }
    }
    return failures;
  }

  private static Mark mark(Job job, Case one, boolean flaky) {
    return switch (one.getState()) {
      case CASE_STATE_PASSED -> flaky ? Mark.FLAKY : Mark.PASSED;
      case CASE_STATE_SKIPPED -> Mark.SKIPPED;
      default -> job.hasWaiver() ? Mark.WAIVED : Mark.FAILED;
    };
  }
}
