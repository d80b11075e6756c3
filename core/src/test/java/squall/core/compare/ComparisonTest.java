package squall.core.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Change;
import squall.api.CompareReply;
import squall.api.CompareRequest;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Outcome;
import squall.api.Selector;
import squall.api.Sweep;
import squall.api.Waiver;

class ComparisonTest {
  private static final List<String> STATES =
      List.of("absent", "skipped", "passed", "flaky", "waived", "cancelled", "failed");

  /** A row for each old state, and a column for each new one. */
  private static final List<List<String>> LISTS =
      """
      -       added   added flaky new_failures  missing new_failures
      missing -       -     flaky new_failures  missing new_failures
      missing missing -     flaky new_failures  missing new_failures
      missing missing -     flaky new_failures  missing new_failures
      missing missing fixed flaky still_failing missing still_failing
      missing missing -     flaky new_failures  missing new_failures
      missing missing fixed flaky still_failing missing still_failing
      """
          .lines()
          .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
          .toList();

  private final CompareRequest.Builder request =
      CompareRequest.newBuilder().setOld("s1").setNew("s2");
  private final List<Job> jobs = new ArrayList<>();
  private final Side side = new Listed(jobs);

  @ParameterizedTest
  @ValueSource(ints = {250, 1_000_000})
  void eachTestIsInTheListOfItsWorstRunsWhateverTheMemory(int mostTests) {
    Random random = new Random(mostTests);
    List<String> expected = new ArrayList<>();
    for (int test = 0; test < 500; test++) {
      int old = addRuns("s1", "t" + test, random);
      int now = addRuns("s2", "t" + test, random);
      expected.add(
          "%s t%d %s>%s"
              .formatted(LISTS.get(old).get(now), test, STATES.get(old), STATES.get(now)));
    }
    expected.removeIf(it -> it.startsWith("-"));

    assertThat(changes(mostTests)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "passed, failed, false",
    "passed, waived, true",
    "failed, failed, true",
    "passed, flaky, true",
    "passed, skipped, false",
    "failed, cancelled, false"
  })
  void onlyAMissingTestOrANewFailureWithNoWaiverFailsTheGate(
      String old, String now, boolean passes) {
    add("s1", 1, "t", old);
    add("s2", 1, "t", now);

    assertThat(compare(10).page(side, side, new long[Comparison.LISTS], 1).getPassed())
        .isEqualTo(passes);
  }

  @Test
  void aRerunClearsOnlyTheCasesThatItPasses() {
    request.setCases(true);
    add("s1", 1, "t", "passed", "+a", "+b", "+c", "+d");
    add("s2", 1, "t", "failed", "-a", "-b", "-c", "+d");
    add("s3", 1, "t", "flaky", "+a", "~b", "+d");

    assertThat(changes(10))
        .containsExactly(
            "new_failures tb passed>failed",
            "new_failures tc passed>failed",
            "flaky ta passed>flaky");
  }

  @Test
  void amongCasesAJobIsListedOnlyForWhatTheyDoNotExplain() {
    request.setCases(true);
    add("s1", 1, "crash", "failed", "-a");
    add("s1", 2, "exit", "passed", "+a");
    add("s1", 3, "mended", "failed");
    add("s2", 1, "crash", "failed");
    add("s2", 2, "exit", "failed", "+a");
    add("s2", 3, "mended", "passed", "+a");

    assertThat(changes(10))
        .containsExactly(
            "new_failures crash failed>failed",
            "new_failures exit passed>failed",
            "fixed mended failed>passed",
            "missing crasha failed>absent",
            "added mendeda absent>passed");
  }

  @Test
  void byNameACaseMayMoveToAnotherJob() {
    request.setByName(true);
    add("s1", 1, "one", "passed", "+a", "+b");
    add("s2", 1, "one", "passed", "+a");
    add("s2", 2, "two", "failed", "-b");

    assertThat(changes(10)).containsExactly("new_failures b passed>failed");
  }

  /** Returns the place of the worst state. */
  private int addRuns(String sweep, String test, Random random) {
    int[] states = random.ints(1 + random.nextInt(2), 0, STATES.size()).toArray();
    Arrays.stream(states)
        .filter(it -> it > 0)
        .forEach(it -> add(sweep, jobs.size(), test, STATES.get(it)));
    return Ints.max(states);
  }

  private void add(String sweep, int index, String test, String state, String... cases) {
    Job.Builder job =
        Job.newBuilder().setId(sweep + ":" + index).setIndex(index).putParams("test", test);
    job.setFlaky(state.equals("flaky")).getResultBuilder().setSkipped(state.equals("skipped"));
    switch (state) {
      case "failed", "waived" ->
          job.setState(JobState.JOB_STATE_FAILED)
              .getResultBuilder()
              .setOutcome(Outcome.OUTCOME_FAILED);
      case "cancelled" -> job.setState(JobState.JOB_STATE_CANCELLED);
      default -> job.setState(JobState.JOB_STATE_SUCCEEDED);
    }
    CaseReport.Builder report = job.getResultBuilder().getReportBuilder();
    for (String text : cases) {
      Case one =
          Case.newBuilder()
              .setName(text.substring(1))
              .setStateValue(" +-~".indexOf(text.charAt(0)))
              .build();
      CaseReports.count(report.addCases(one).getCountsBuilder(), one);
    }
    jobs.add((state.equals("waived") ? job.setWaiver(Waiver.getDefaultInstance()) : job).build());
  }

  private Comparison compare(int mostTests) {
    return new Comparison(request.build(), side, side, mostTests, Runnable::run);
  }

  private List<String> changes(int mostTests) {
    Comparison comparison = compare(mostTests);
    CompareReply.Builder all = CompareReply.newBuilder();
    for (long[] offsets = new long[Comparison.LISTS]; comparison.hasMore(offsets); ) {
      all.mergeFrom(comparison.page(side, side, offsets, 7).build());
    }
    List<String> changes = new ArrayList<>();
    for (ChangeKind kind : ChangeKind.values()) {
      for (Change it : Iterables.filter((List<?>) all.getField(kind.fieldOf(all)), Change.class)) {
        changes.add(
            "%s %s%s %s>%s"
                .formatted(
                    kind.fieldOf(all).getName(),
                    it.getParamsOrDefault("test", ""),
                    it.getName(),
                    it.getOld(),
                    it.getNew()));
      }
    }
    return changes;
  }

  /** In which s3 is a rerun of s2. */
  private record Listed(List<Job> jobs) implements Side {
    @Override
    public Sweep sweep(String id) {
      return Sweep.newBuilder()
          .setId(id)
          .addColumns("test")
          .addAllReruns(id.equals("s2") ? List.of("s3") : List.of())
          .build();
    }

    @Override
    public long unfinished(Selector selector) {
      return 0;
    }

    @Override
    public Iterable<Job> list(Selector selector) {
      List<String> reruns =
          selector.getWithReruns() ? sweep(selector.getId()).getRerunsList() : List.of();
      Map<Integer, Job> newest = new TreeMap<>();
      for (Job job : jobs) {
        String sweep = Ids.sweepOf(job.getId());
        if (sweep.equals(selector.getId()) || reruns.contains(sweep)) {
          newest.put(job.getIndex(), job);
        }
      }
      return newest.values();
    }

    @Override
    public CompletableFuture<List<Case>> storedCases(Job job) {
      throw new AssertionError("Each result holds its cases.");
    }
  }
}
