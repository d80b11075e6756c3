package squall.core.compare;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseId;
import squall.api.CaseNames;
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
   * @param one has no name for the job itself
   * @param place among those at its job's index
   */
  record Test(Job job, Case one, Mark mark, int place) {
    String name() {
      return one.getName();
    }

    String message() {
      return one.getMessage();
    }
  }

  /** A sweep's ID is a number in base 36. */
  private static final Comparator<String> OLDEST_FIRST =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  private static final Case THE_JOB = Case.getDefaultInstance();

  /** Keeps the keys of cases and scopes from that of their job. */
  private static final String OF_CASE = "/";

  private final Side side;
  private final Selector all;
  private final boolean isNew;
  private final boolean byCase;
  private final boolean byName;

  Tests(Side side, String sweep, boolean isNew, boolean byCase, boolean byName) {
    this.isNew = isNew;
    this.side = side;
    this.byCase = byCase;
    this.byName = byName;
    all = withReruns(sweep);
  }

  private static Selector withReruns(String sweep) {
    return Selector.newBuilder().setId(sweep).setWithReruns(true).build();
  }

  static void requireEnded(Side side, String sweep) {
    long left = side.unfinished(withReruns(sweep));
    if (left > 0) {
      throw new Comparison.Unsettled(
          "%s has not ended: %d of its jobs, with its reruns, are left. Wait for it first."
              .formatted(sweep, left));
    }
  }

  void mark(Match match, Consumer<Entry> table, Namings namings) {
    Side.Marks jobs =
        (key, mark, index, place) ->
            table.accept(
                new Entry(key, isNew, Entry.Kind.TEST, Entry.PLAIN, 0, mark, index, place));
    if (byCase || !side.scan(all, match, jobs)) {
      new Walk(new Entries(match, table).andThen(namings::add)).over(all);
    }
  }

  /** Makes entries of a walk's tests, which end each job with the job itself. */
  private final class Entries implements Consumer<Test> {
    private record Scope(String name, List<Integer> places) {}

    private final Match match;
    private final Consumer<Entry> table;

    // Of the present job.
    private final Map<Scope, Integer> ranInScope = new HashMap<>();
    private int names;

    Entries(Match match, Consumer<Entry> table) {
      this.match = match;

      this.table = table;
    }

    @Override
    public void accept(Test test) {
      if (test.name().isEmpty()) {
        addJob(test);
      } else {
        addCase(test);
      }
    }

    private void addCase(Test test) {
      Optional<String> scope = CaseNames.scope(test.one);
      String stem = CaseNames.stem(test.name());
      String group = scope.orElse(stem);
      CaseId id = CaseId.of(test.one);
      add(
          test,
          OF_CASE + group,
          scope.isPresent() ? Entry.Kind.STAND_IN : Entry.Kind.TEST,
          new CaseId(group.equals(stem) ? 0 : id.stem(), id.number(), id.places()),
          test.one.getLeastInScope(),
          test.mark);
      names += Long.hashCode(id.stem());
      if (isNew && scope.isEmpty()) {
        int ran = test.mark == Mark.SKIPPED ? 0 : 1;
        List<String> scopes = CaseNames.scopesOf(stem);
        for (String outer : scopes.subList(0, scopes.size() - 1)) {
          ranInScope.merge(new Scope(outer, id.places()), ran, Integer::sum);
        }
        if (!test.one.getSuite().isEmpty()) {
          ranInScope.merge(new Scope(test.one.getSuite(), List.of()), ran, Integer::sum);
        }
        for (String invoked : CaseNames.invokedBy(stem)) {
          CaseId place = new CaseId(0, id.number(), id.places());
          add(test, OF_CASE + invoked, Entry.Kind.INVOKED, place, 0, test.mark);
        }
      }
    }

    private void addJob(Test job) {
      ranInScope.forEach(
          (scope, ran) ->
              add(
                  job,
                  OF_CASE + scope.name,
                  Entry.Kind.SCOPE,
                  new CaseId(0, 0, scope.places),
                  ran,
                  ran > 0 ? Mark.PASSED : Mark.SKIPPED));
      if (byName) {
        addShard(job);
      } else {
        add(job, "", Entry.Kind.TEST, Entry.PLAIN, 0, job.mark);
      }
      ranInScope.clear();
      names = 0;
    }

    /**
     * Shards are dealt anew, so a failure outside the cases is an old one only if its job has the
     * same cases, or has none and the same row. It is fixed once no such job has it.
     */
    private void addShard(Test shard) {
      Job job = shard.job;
      boolean hasCases = job.getResult().getReport().getCounts().getTotal() > 0;
      List<Integer> places = new ArrayList<>(hasCases ? List.of(names) : List.of());
      if (!hasCases || !shard.mark.isFailure()) {
        places.add(job.getParamsCount() == 0 ? job.getIndex() : job.getParamsMap().hashCode());
      }
      if (shard.mark != Mark.PASSED_BY_CASES && shard.mark != Mark.PASSED) {
        add(shard, "", Entry.Kind.STAND_IN, new CaseId(0, 0, places), 0, shard.mark);
      }
      add(shard, "", Entry.Kind.SCOPE, Entry.PLAIN, 0, Mark.PASSED);
    }

    private void add(Test test, String group, Entry.Kind kind, CaseId id, int count, Mark mark) {
      int index = test.job.getIndex();
      Match.Key key = match.key(index, test.job.getParamsMap(), group);
      table.accept(new Entry(key, isNew, kind, id, count, mark, index, test.place));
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
        for (Attempt attempt : job.getAttemptsList()) {
          cases += attempt.getReport().getCounts().getTotal();
        }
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
        jobs.forEach(job -> give(job, THE_JOB, Mark.withDoubt(job)));
        return;
      }
      List<Run> standing = jobs.stream().map(job -> read(job, false)).toList();
      var replaced = Multimaps.index(replacedRuns(jobs), run -> run.job.getIndex());
      standing.forEach(run -> giveCases(run, replaced.get(run.job.getIndex())));
    }

    private void giveCases(Run run, List<Run> replacedRuns) {
      List<Run> byEnd = new ArrayList<>();
      for (Run next : Iterables.filter(replacedRuns, it -> Fold.areSameTest(it.job, run.job))) {
        int later = Iterables.indexOf(byEnd, older -> older.endedAfter(next));
        byEnd.add(later < 0 ? byEnd.size() : later, next);
      }
      LatestCases latest = new LatestCases(isNew);
      for (Run replaced : byEnd) {
        replaced.addAttemptsTo(latest);
        latest.addReplaced(replaced.job, replaced.cases.join());
      }
      run.addAttemptsTo(latest);
      latest.addStanding(run.job, run.cases.join());
      latest.all().forEach(it -> give(it.job, it.one, it.mark));
      if (isNew && run.job.getInDoubt()) {
        give(run.job, THE_JOB, Mark.FAILED_LATE);
        return;
      }
      boolean anyFlaky =
          latest.all().stream().anyMatch(it -> it.mark == Mark.FLAKY || it.mark.isFailure());
      Mark mark = Mark.of(run.job);
      if (mark == Mark.FAILED
          && run.job.getResult().getReport().getProblem().contains(CaseReports.UNREAD)) {
        mark = Mark.FAILED_UNREAD;
      }
      boolean explained = CaseReports.explain(run.job) && (mark != Mark.FLAKY || anyFlaky);
      Mark byCases =
          mark.isFailure()
              ? Mark.FAILED_BY_CASES
              : mark == Mark.SKIPPED ? Mark.SKIPPED_BY_CASES : Mark.PASSED_BY_CASES;
      give(run.job, THE_JOB, explained || (byName && mark == Mark.SKIPPED) ? byCases : mark);
    }

    private void give(Job job, Case one, Mark mark) {
      place = job.getIndex() == index ? place + 1 : 0;
      index = job.getIndex();
      visitor.accept(new Test(job, one, mark, place));
    }

    /** Those with results or failures that these jobs may stand for, oldest first. */
    private List<Run> replacedRuns(List<Job> jobs) {
      String rerun =
          joined(
              jobs.stream()
                  .filter(job -> !Ids.sweepOf(job.getId()).equals(all.getId()))
                  .mapToInt(Job::getIndex));
      if (rerun.isEmpty()) {
        return List.of();
      }
      Set<String> standing = jobs.stream().map(Job::getId).collect(Collectors.toSet());
      Selector.Builder ended =
          Selector.newBuilder().setIndexes(rerun).putWhere("state", "failed,succeeded,cancelled");
      return family.get().stream()
          .sorted(OLDEST_FIRST)
          .flatMap(sweep -> Streams.stream(side.list(ended.setId(sweep).build())))
          .filter(job -> !standing.contains(job.getId()))
          .filter(job -> Mark.of(job) != Mark.CANCELLED || !Attempted.of(job).isEmpty())
          .map(job -> read(job, true))
          .toList();
    }

    private List<String> readFamily() {
      return Lists.newArrayList(
          Traverser.<String>forTree(id -> side.sweep(id).getRerunsList())
              .breadthFirst(all.getId()));
    }

    private Run read(Job job, boolean isReplaced) {
      return new Run(
          job,
          cases(job, isReplaced),
          Attempted.of(job).stream().map(it -> Map.entry(it, cases(it.job(), true))).toList());
    }

    /**
     * Passes of an earlier run that the new sweep has not stored can at worst be called missing.
     */
    private CompletableFuture<List<Case>> cases(Job job, boolean isEarlier) {
      CaseReport report = job.getResult().getReport();
      long failed = report.getCasesList().stream().filter(Tests::hasFailed).count();
      boolean hasEnough =
          CaseReports.isWhole(report)
              || (isNew
                  && isEarlier
                  && !report.hasList()
                  && failed == report.getCounts().getFailed());
      if (!hasEnough && !report.hasList()) {
        throw new Comparison.Unsettled(CaseReports.whyNotKept(job) + " Or compare with --by-job.");
      }
      var listed =
          hasEnough
              ? CompletableFuture.completedFuture(report.getCasesList())
              : side.storedCases(job);
      boolean mayHaveBraces =
          report.getEpoch() == 0
              && job.getSpec().getReportsList().stream().allMatch(it -> it.startsWith("tap:"));
      return mayHaveBraces ? listed.thenApply(Tests::withoutBraces) : listed;
    }
  }

  private static List<Case> withoutBraces(List<Case> cases) {
    return cases.stream()
        .map(
            it ->
                it.getName().contains(" {")
                    ? it.toBuilder().setName(CaseNames.withoutBraces(it.getName())).build()
                    : it)
        .toList();
  }

  private record Run(
      Job job,
      CompletableFuture<List<Case>> cases,
      List<Map.Entry<Attempted, CompletableFuture<List<Case>>>> attempts) {
    void addAttemptsTo(LatestCases latest) {
      attempts.forEach(it -> latest.addAttempt(job, it.getKey(), it.getValue().join()));
    }

    boolean endedAfter(Run newer) {
      String sweep = Ids.sweepOf(newer.job.getId());
      return job.getResult().getFailedAfterList().contains(sweep)
          || job.getFailureBeforeCancel().getFailedAfterList().contains(sweep);
    }
  }

  private static boolean hasFailed(Case one) {
    return one.getState() == CaseState.CASE_STATE_FAILED;
  }
}
