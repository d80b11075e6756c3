package squall.core.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseCounts;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.Change;
import squall.api.CompareReply;
import squall.api.CompareRequest;
import squall.api.FailedCases;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Outcome;
import squall.api.Selector;
import squall.api.Sweep;
import squall.api.Waiver;

class ComparisonTest {
  private boolean attemptsHaveReports;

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
  private Side side = new Listed(jobs, false);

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

  @ParameterizedTest
  @CsvSource({
    "passed, doubted, false",
    "failed, doubted, false",
    "doubted, doubted, false",
    "doubted, failed, false",
    "doubted, passed, true"
  })
  void aPassInDoubtIsAlwaysANewFailureAndExcusesNone(String old, String now, boolean passes) {
    add("s1", 1, "t", old, old.equals("failed") ? "-a" : "+a");
    add("s2", 1, "t", now, now.equals("failed") ? "-a" : "+a");

    for (String by : List.of("job", "case", "name")) {
      request.setCases(by.equals("case")).setByName(by.equals("name"));
      assertThat(changes(50))
          .as(by)
          .filteredOn(it -> it.startsWith("new_failures") || it.startsWith("missing"))
          .hasSize(passes ? 0 : 1);
    }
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

  /** The baseline's runs, oldest first. One with no case has crashed. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -a;+b;+c /            | -a;~b | missing tb passed>skipped;missing tc passed>absent
          +a;+b /               | +a    | missing tb passed>absent
          -a;+b / +a;~b         | +a;~b | missing tb passed>skipped
          -a;+b / +a;-b /       | -a;-b | new_failures ta flaky>failed
          +a;-b / -a;+b / ~a;+b | -a;+b | ''
          """)
  void eachCaseHasItsLatestResultAmongTheRuns(String runs, String now, String breaches) {
    request.setCases(true).setOld("s2").setNew("s1");
    int sweep = 2;
    for (String run : Splitter.on('/').trimResults().split(runs)) {
      String[] cases = run.isEmpty() ? new String[0] : run.split(";", -1);
      add("s" + sweep++, 1, "t", run.isEmpty() || run.contains("-") ? "failed" : "passed", cases);
    }
    add("s1", 1, "t", now.contains("-") ? "failed" : "passed", now.split(";", -1));

    assertThat(changes(50))
        .filteredOn(it -> it.startsWith("missing") || it.startsWith("new_failures"))
        .containsExactlyElementsOf(Splitter.on(';').omitEmptyStrings().split(breaches));
  }

  @ParameterizedTest
  @CsvSource({"-m=m, ~m.b, false", "+c, ~m.b, true", "-m=m, +m.b, true", "-m=m, -m=m, false"})
  void aFailedTeardownStandsUntilItsCasesRunAgain(String first, String again, boolean passes) {
    request.setCases(true);
    add("s1", 1, "t", "failed", "-a", "+m.b");
    add("s2", 1, "t", "failed", "-a", "+m.b", first);
    add("s3", 1, "t", "failed", "-a", again);

    assertThat(compare(50).page(side, side, new long[Comparison.LISTS], 1).getPassed())
        .isEqualTo(passes);
  }

  /** Each run also fails the case a. A colon follows an attempt, and ! is a cancel. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          +b / ~b  | +b / ~b             | ''
          +b       | : +b / : ~b         | ''
          +b       | +b / +c             | missing tb passed>absent
          +b       | +b / -b : ~b        | new_failures tb passed>failed
          +b       | +b / crash : ~b     | missing tb passed>skipped
          +b       | +b / -b : ! / ~b    | new_failures tb passed>failed
          +m.b     | +m.b / -m=m : ~m.b;+m.c | missing tm.b passed>skipped
          +b;-m=m  | +b;-m=m / ~b;-m=m   | ''
          ~b       | -b : ~b             | new_failures tb skipped>failed
          +c       | -b : +c             | new_failures tb absent>failed
          ~b       | -b : +b             | ''
          ~b       | -b : ~b / +b        | ''
          -b : ~b  | -b : ~b             | ''
          -b : : ~b | -b                 | new_failures tb failed>failed
          -b : +c  | -b;+c               | new_failures tb failed>failed
          -b / -b : ~b | -b              | ''
          -b : : ~b | -b : : ~b          | ''
          ~m.b     | -m=m / ~m.b         | new_failures tm absent>failed
          ~m.b     | -m=m / ~m.b;+m.c    | ''
          """)
  void besideAKnownFailureASkipChangesNoCasesResult(String old, String now, String breaches) {
    side = new Listed(jobs, true);
    request.setOld("s5");
    addHistory(5, old);
    addHistory(2, now);

    assertThat(changes(50))
        .filteredOn(it -> it.startsWith("missing") || it.startsWith("new_failures"))
        .containsExactlyElementsOf(Splitter.on(';').omitEmptyStrings().split(breaches));
  }

  /** As above, but each attempt has its list of cases. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          +b           | +b : ~b             | ''
          +b           | +b : +c             | missing tb passed>absent
          +b : ~b      | ~b                  | missing tb passed>skipped
          +b           | +b : crash : ~b     | missing tb passed>skipped
          +b           | +b / -b : ! / ~b    | new_failures tb passed>failed
          ~b           | -b : ~b             | new_failures tb skipped>failed
          ~b           | -b : +b : ~b        | ''
          -b : ~b      | -b                  | ''
          -b : +b : ~b | -b                  | new_failures tb flaky>failed
          """)
  void aFailedAttemptCountsLikeAnyRun(String old, String now, String breaches) {
    attemptsHaveReports = true;
    besideAKnownFailureASkipChangesNoCasesResult(old, now, breaches);
  }

  @Test
  void aComparisonIsRefusedIfAnAttemptsCasesAreNotKnown() {
    side = new Listed(jobs, true);
    add("s1", 1, "t", "failed", "-a", "~b", "~c");
    addHistory(2, ": ~b;~c");
    Job job = jobs.removeLast();
    Map<String, UnaryOperator<Attempt.Builder>> losses =
        Map.of(
            "0.5.0",
            it -> it.setFailedCases(FailedCases.newBuilder().addKeys(7)),
            "more attempts than it can list",
            it -> it.setUnlistedReports(true),
            "were not stored",
            it ->
                it.setReport(
                    CaseReport.newBuilder()
                        .setEpoch(1)
                        .setCounts(CaseCounts.newBuilder().setTotal(900).setFailed(900))));

    losses.forEach(
        (why, loss) -> {
          jobs.add(
              job.toBuilder().setAttempts(0, loss.apply(job.getAttempts(0).toBuilder())).build());
          assertThatThrownBy(() -> changes(50)).hasMessageContainingAll("s2:1", why, "--by-job");
          jobs.removeLast();
        });
  }

  @Test
  void aBaselineWithBracesInItsNamesHasTheSameCases() {
    side = new Listed(jobs, true);
    add("s1", 1, "t", "passed", "+boot {", "+boot { > uart");
    add("s2", 1, "t", "passed", "+boot", "+boot > uart");

    assertThat(changes(50)).isEmpty();
  }

  private void addHistory(int firstSweep, String runs) {
    int sweep = firstSweep;
    for (String run : Splitter.on('/').split(runs)) {
      List<Attempt> attempts = new ArrayList<>();
      Job last = Job.getDefaultInstance();
      for (String text : Splitter.on(':').trimResults().split(run)) {
        String cases = text.matches("[-+~].*") ? "-a;" + text : "-a";
        add("s" + sweep, 1, "t", "failed", cases.split(";", -1));
        last = jobs.removeLast();
        Attempt.Builder attempt = Attempt.newBuilder().setExitCode(text.equals("crash") ? 139 : 1);
        last.getResult().getReport().getCasesList().stream()
            .filter(it -> it.getState() == CaseState.CASE_STATE_FAILED)
            .forEach(attempt.getFailedCasesBuilder()::addCases);
        if (attemptsHaveReports) {
          attempt.clearFailedCases();
          attempt.setReport(last.getResult().getReport().toBuilder().setEpoch(attempts.size() + 1));
        }
        if (text.equals("!")) {
          last = last.toBuilder().setState(JobState.JOB_STATE_CANCELLED).clearResult().build();
        } else {
          attempts.add(attempt.setOutcome(Outcome.OUTCOME_FAILED).build());
        }
      }
      jobs.add(last.toBuilder().addAllAttempts(attempts).build());
      sweep++;
    }
  }

  @Test
  void aRunThatCrashedVouchesForNoCaseThatItsRerunSkips() {
    request.setCases(true);
    add("s1", 1, "t", "failed", "-a", "+b");
    add("s2", 1, "t", "failed", "+b");
    add("s3", 1, "t", "failed", "-a", "~b");

    assertThat(changes(50)).contains("missing tb passed>skipped");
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

  @ParameterizedTest
  @ValueSource(strings = {"s1", "s2"})
  void aSweepThatMayLackRunsIsNotCompared(String lacking) {
    side = new Listed(jobs, false, lacking);

    assertThatThrownBy(() -> compare(50)).hasMessageContaining("waive " + lacking + " --loss");
  }

  @Test
  void sweepsWithReportsGoByCaseUnasked() {
    side = new Listed(jobs, true);
    add("s1", 1, "t", "failed", "-a", "+b");
    add("s2", 1, "t", "failed", "-a", "-b");

    assertThat(changes(50))
        .containsExactly("new_failures tb passed>failed", "still_failing ta failed>failed");

    request.setByJob(true);
    assertThat(changes(50)).containsExactly("still_failing t failed>failed");
  }

  @Test
  void withoutItsListAJobIsComparedOnlyIfThatIsAskedFor() {
    side = new Listed(jobs, true);
    add("s1", 1, "t", "failed", "-a", "+gone");
    changeReport(CaseReport.Builder::clearCases);
    add("s2", 1, "t", "passed", "+a");
    assertThatThrownBy(() -> changes(50)).hasMessageContainingAll("were not stored", "--by-job");

    request.setByJob(true);
    assertThat(changes(50)).containsExactly("fixed t failed>passed");
  }

  @Test
  void ofAReplacedRunOnlyTheFailedCasesAreNeeded() {
    side = new Listed(jobs, true);
    add("s1", 1, "t", "passed", "+a", "+b");
    add("s2", 1, "t", "failed", "-a", "+b");
    changeReport(it -> it.removeCases(1));
    add("s3", 1, "t", "flaky", "+a");

    assertThat(changes(50)).containsExactly("flaky ta passed>flaky", "missing tb passed>absent");
  }

  @ParameterizedTest
  @CsvSource({"failed, new_failures", "waived, still_failing"})
  void anUnreadReportIsNoOldFailure(String now, String list) {
    side = new Listed(jobs, true);
    for (String sweep : List.of("s1", "s2")) {
      add(sweep, 1, "t", sweep.equals("s1") ? "failed" : now, "+a");
      changeReport(it -> it.setProblem("the report r.xml is cut short or is no JUnit report: x"));
    }

    assertThat(changes(50)).containsExactly(list + " t failed>" + now);
  }

  @ParameterizedTest
  @CsvSource({
    "+a;+b, +a;-b, new_failures tb passed>failed",
    "-a, -a;+b, still_failing ta failed>failed;added tb absent>passed",
    "+a, +a > b;+a,",
    "+a, ~a > b;~a,",
    "-r;+r (2), -r@1;+r (2)@2,",
    "+a in 5ms, +a,"
  })
  void aBaselineOfAnOldWorkerGivesTheRightAnswerOrNone(
      String old, String now, @Nullable String changes) {
    side = new Listed(jobs, true);
    add("s1", 1, "t", old.contains("-") ? "failed" : "passed", old.split(";", -1));
    add("s2", 1, "t", now.contains("-") ? "failed" : "passed", now.split(";", -1));
    changeReport(it -> it.setFullyNamed(true));

    if (changes == null) {
      assertThatThrownBy(() -> changes(100)).hasMessageContainingAll("s1:1", "0.4.0");
    } else {
      assertThat(String.join(";", changes(100))).isEqualTo(changes);
    }
  }

  private void changeReport(UnaryOperator<CaseReport.Builder> change) {
    Job.Builder job = jobs.removeLast().toBuilder();
    job.getResultBuilder().setReport(change.apply(job.getResult().getReport().toBuilder()));
    jobs.add(job.build());
  }

  @Test
  void aRerunClearsATestByItsInvocations() {
    request.setCases(true);
    add("s1", 1, "t", "passed", "+pins()[1]");
    add("s2", 1, "t", "failed", "-pins");
    add("s3", 1, "t", "flaky", "+pins()[1]");

    assertThat(changes(100)).containsExactly("flaky tpins()[1] passed>flaky");
  }

  @Test
  void byNameOneOldCrashHidesNoOther() {
    request.setByName(true);
    add("s1", 1, "one", "failed", "+a");
    add("s1", 2, "two", "passed", "+b");
    add("s1", 3, "three", "failed", "+c");
    add("s2", 1, "one", "failed", "+b");
    add("s2", 2, "two", "failed", "+a");
    add("s2", 3, "three", "passed", "+c");

    assertThat(changes(100))
        .containsExactly(
            "new_failures  absent>failed", "fixed  failed>passed", "still_failing  failed>failed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashIsNotFixedBySkippingEveryCase(boolean byName) {
    request.setCases(true).setByName(byName);
    add("s1", 1, "t", "failed");
    add("s2", 1, "t", "skipped", "~a");

    assertThat(changes(50)).anyMatch(it -> it.matches("missing t? failed>skipped"));
  }

  @Test
  void anOldFailedCaseHidesNoNewCrash() {
    request.setCases(true);
    add("s1", 1, "t", "failed", "-a");
    add("s2", 1, "t", "failed", "-a");
    Job.Builder crashed = jobs.removeLast().toBuilder();
    crashed.getResultBuilder().setExitCode(134);
    jobs.add(crashed.build());

    assertThat(changes(50)).contains("new_failures t failed>failed");
  }

  /** After a name come its places, with @, or its scope, with =. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -m=m;+h.a         | +m.b;+h.a         | fixed tm failed>passed;added tm.b absent>passed
          -m=m;+h.a         | +mm.b;+h.a        | missing tm failed>absent;added tmm.b absent>passed
          -m=m              | ~m.b              | missing tm failed>skipped;added tm.b absent>skipped
          ~m=m              | +m.b              | added tm.b absent>passed
          ~e(int)           | +e(int)[1]        | added te(int)[1] absent>passed
          -e@1              | +e()[1][1]@1      | fixed te failed>passed;added te()[1][1] absent>passed
          -e@1              | +e()[1]@2         | missing te failed>absent;added te()[1] absent>passed
          -e                | ~e()[1]           | missing te failed>skipped;added te()[1] absent>skipped
          +e                | +e.b              | missing te passed>absent;added te.b absent>passed
          ~all              | +b                | added tb absent>passed
          +a;~2             | +a;+b             | added tb absent>passed
          -a;-a (2)=a       | +a                | fixed ta failed>passed;fixed ta (2) failed>passed
          -a (1)=a;-a (2)=a | -a (1)=a          | fixed ta (2) failed>passed;still_failing ta (1) failed>failed
          -m=m@1;+m.b@2     | +m.b@2            | missing tm failed>absent
          -r@1;+r (2)@2     | -r@3;+r (2)@1;+r (3)@2 | new_failures tr absent>failed;fixed tr (2) failed>passed
          +r@2              | +r@1;+r (2)@2     | added tr absent>passed
          -r@1@9            | -r@2@9            | still_failing tr failed>failed
          -r;+r (2)         | +r@1;-r (2)@2     | new_failures tr (2) passed>failed;fixed tr failed>passed
          """)
  void aCaseIsPairedByItsPlaceAndAStandInWithItsScope(String old, String now, String changes) {
    request.setCases(true);
    add("s1", 1, "t", old.contains("-") ? "failed" : "passed", old.split(";", -1));
    add("s2", 1, "t", now.contains("-") ? "failed" : "passed", now.split(";", -1));

    assertThat(String.join(";", changes(100))).isEqualTo(changes);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1_000_000})
  void namesakesKeepTheirListsInAnyOrderWhateverTheMemory(int mostTests) {
    request.setCases(true);
    Random random = new Random(mostTests);
    List<String> expected = new ArrayList<>();
    for (int test = 0; test < 100; test++) {
      int[] old = addNamesakes("s1", test, random);
      int[] now = addNamesakes("s2", test, random);
      for (int i = 0; i < old.length; i++) {
        expected.add(
            "%s t%d %s>%s"
                .formatted(
                    LISTS.get(old[i]).get(now[i]), test, STATES.get(old[i]), STATES.get(now[i])));
      }
    }
    expected.removeIf(it -> it.startsWith("-"));

    assertThat(changes(mostTests))
        .map(it -> it.replaceFirst("(\\d)r( \\(\\d\\))?", "$1"))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  /** Returns the state of the one in each place. */
  private int[] addNamesakes(String sweep, int test, Random random) {
    int[] states =
        random.ints(4, 0, 4).map(it -> it == 3 ? STATES.indexOf("failed") : it).toArray();
    List<Integer> places = Lists.newArrayList(0, 1, 2, 3);
    places.removeIf(place -> states[place] == 0);
    Collections.shuffle(places, random);
    List<String> cases = new ArrayList<>(List.of("+other"));
    for (int place : places) {
      String number = cases.size() == 1 ? "" : " (" + cases.size() + ")";
      cases.add(" ~+   -".charAt(states[place]) + "r" + number + "@" + place);
    }
    boolean fails = cases.stream().anyMatch(it -> it.startsWith("-"));
    add(sweep, test, "t" + test, fails ? "failed" : "passed", cases.toArray(String[]::new));
    return states;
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
    job.setInDoubt(state.equals("doubted"));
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
      List<String> parts = Splitter.on('@').splitToList(text.substring(1));
      List<String> names = Splitter.on('=').splitToList(parts.getFirst());
      Case.Builder draft =
          Case.newBuilder().setName(names.getFirst()).setStateValue(" +-~".indexOf(text.charAt(0)));
      parts.stream().skip(1).map(Integer::valueOf).forEach(draft::addPlaces);
      Case one = (names.size() > 1 ? draft.setScope(names.getLast()) : draft).build();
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

  /** In which s3 and s4 are reruns of s2, and s6 is one of s5. */
  private record Listed(List<Job> jobs, boolean hasReports, String lacking) implements Side {
    Listed(List<Job> jobs, boolean hasReports) {
      this(jobs, hasReports, "");
    }

    @Override
    public Sweep sweep(String id) {
      return Sweep.newBuilder()
          .setId(id)
          .addColumns("test")
          .setMayLackRuns(id.equals(lacking))
          .setJob(JobSpec.newBuilder().addAllReports(hasReports ? List.of("tap:-") : List.of()))
          .addAllReruns(id.equals("s2") ? List.of("s3", "s4") : List.of())
          .addAllReruns(id.equals("s5") ? List.of("s6") : List.of())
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
