package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import squall.api.CaseReport;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCase.Standing;
import squall.api.OwedCases;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.Commands;
import squall.core.proto.Filter;
import squall.core.proto.Finish;
import squall.core.proto.Query;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Verdict;

/**
 * Runs, skips, reclaims, cancels, waivers and reruns in any order, against a model of what each
 * test has shown. A failure that the partition has heard counts until a pass or a waiver answers
 * it, at every gate.
 */
class RunsInAnyOrderTest {
  private static final List<Integer> TESTS = List.of(1, 2, 3);
  private static final int SKIP = 77;

  private enum End {
    OPEN,
    PASSED,
    SKIPPED,
    FAILED,
    CANCELLED
  }

  private static final class Run {
    final JobId id;
    final Set<String> failedCases = new HashSet<>();
    End end = End.OPEN;
    int endedAt;
    boolean hasFailed;
    boolean waived;

    /** Its lease when it was cancelled, until its holder's last words or that lease's end. */
    @Nullable Lease unheard;

    long cancelledAtMs;

    Run(JobId id) {
      this.id = id;
    }

    boolean isFailure() {
      return end == End.FAILED || (end == End.CANCELLED && hasFailed);
    }

    boolean passesGate() {
      return end == End.PASSED || end == End.SKIPPED || waived;
    }
  }

  private record Dependant(JobId id, List<Integer> tests) {}

  private final TestPartition partition = new TestPartition();
  private final List<Long> sweeps = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();
  private final List<Lease> leases = new ArrayList<>();
  private final List<Dependant> dependants = new ArrayList<>();

  /** By job: the exit code that its holder has announced, and any holder must now record. */
  private final Map<JobId, Integer> announced = new HashMap<>();

  private Random random = new Random(0);
  private JobSpec.Builder suite = spec();
  private int step;
  private long nowMs;

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyGateCountsTheRunThatTheModelDoes(int seed) {
    random = new Random(seed * 7_919L);
    partition.fidgets = seed % 6 == 0;
    suite = spec().addSkipOn(SKIP).addReports("tap:-").setRetries(seed % 2);
    submit(TESTS, 0);
    for (step = 1; step <= 70; step++) {
      switch (random.nextInt(14)) {
        case 0, 1 -> submit(someTests(), any(sweeps));
        case 2, 3 -> cancel();
        case 4 -> waive();
        case 5 -> addDependant();
        case 6 -> loseMachines();
        default -> report();
      }
      while (partition.deliverParcel(partition) != null) {}
      noteEnds();
      hearLastWords();
      TESTS.forEach(this::checkFold);
      dependants.removeIf(this::isDecided);
      lease();
    }
  }

  private void submit(List<Integer> tests, long original) {
    List<Integer> own = tests.stream().filter(it -> original == 0 || has(original, it)).toList();
    if (!own.isEmpty()) {
      String indexes = String.join(",", own.stream().map(String::valueOf).toList());
      var definition = SweepDefinition.newBuilder().setIndexes(indexes).setRerunOf(original);
      long sweep = partition.submit(TestPartition.sweep(suite, definition));
      sweeps.add(sweep);
      own.forEach(index -> runs.add(new Run(new JobId(sweep, index))));
    }
  }

  private void cancel() {
    Act.Builder cancel = Act.newBuilder().setVerb(Verb.VERB_CANCEL);
    switch (random.nextInt(4)) {
      case 0 -> partition.actAtOnce("default", cancel, 100);
      case 1 -> partition.act(any(sweeps), cancel);
      default -> partition.act(any(runs).id, Verb.VERB_CANCEL);
    }
  }

  private void waive() {
    int test = any(TESTS);
    Act.Builder waive = Act.newBuilder().setVerb(Verb.VERB_WAIVE).setWithReruns(true);
    if (standing(test).end == End.FAILED) {
      runsOf(test).forEach(run -> run.waived = run.end == End.FAILED);
    }
    partition.act(sweeps.getFirst(), waive.setFilter(only(test)));
  }

  private void addDependant() {
    int test = any(TESTS);
    String all = BatchIds.sweepText(sweeps.getFirst());
    JobSpec.Builder job = spec().setQueue("later");
    switch (random.nextInt(3)) {
      case 0 -> job.setAfter(all);
      case 1 -> job.setAfter(all + ":" + test);
      default -> job.setAfterEach(all);
    }
    var one = SweepDefinition.newBuilder().setIndexes("" + test);
    JobId id = new JobId(partition.submit(TestPartition.sweep(job, one)), test);
    dependants.add(new Dependant(id, job.getAfter().equals(all) ? TESTS : List.of(test)));
  }

  private void loseMachines() {
    partition.letLeasesLapse();
    nowMs += TestPartition.LEASE_MS + 1_000;
    leases.clear();
  }

  /** Every report that a holder can send, with a case of its own for each failure. */
  private void report() {
    if (leases.isEmpty()) {
      return;
    }
    Lease lease = leases.remove(random.nextInt(leases.size()));
    Run run = runOf(lease);
    Integer before = announced.remove(run.id);
    int exitCode = before == null ? any(List.of(0, 0, 1, 1, SKIP)) : before;
    Verdict.Builder verdict = Verdict.newBuilder().setExitCode(exitCode);
    verdict.setOutcome(exitCode == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED);
    CaseReport.Builder report = verdict.getStoredBuilder().getReportBuilder();
    report.addAllHeldTo(lease.getOwed().getRunsList()).setEpoch(lease.getEpoch());
    report.getCountsBuilder().setTotal(1).setPassed(1);
    if (exitCode == 1) {
      if (before == null) {
        run.failedCases.add("case " + step);
        OwedCases.Builder owed = OwedCases.newBuilder();
        var one =
            owed.addCasesBuilder().setKey(step).addIds(step).setStanding(Standing.STANDING_SHOWN);
        one.getFailedBuilder().setName("case " + step);
        partition.send(partition.report(lease).setOwed(owed));
      }
      run.hasFailed = true;
    }
    Finish.Builder finish = partition.finish(lease, verdict);
    switch (before == null ? random.nextInt(6) : -1) {
      case 0, 1 -> {
        finish.setProvisional(verdict);
        announced.put(run.id, exitCode);
        leases.add(lease);
      }
      case 2 -> finish.setReleased(verdict.setOutcome(Outcome.OUTCOME_RELEASED).clearExitCode());
      default -> {}
    }
    partition.apply(Commands.newBuilder().addFinishes(finish));
    Job job = partition.job(run.id);
    if (job.getState() == JobState.JOB_STATE_QUEUED) {
      // A pass or a skip that the partition has refused for an earlier failure uses a retry.
      run.hasFailed |= job.getAttemptsList().getLast().getOutcome() == Outcome.OUTCOME_FAILED;
      partition.advance(1_000);
      nowMs += 1_000;
    }
  }

  private void lease() {
    leases.removeIf(lease -> !partition.renew(lease));
    for (Lease lease : partition.lease(100)) {
      if (lease.getSpec().getQueue().equals("later")) {
        assertThat(dependants)
            .as("those that wait")
            .noneMatch(it -> it.id.equals(partition.id(lease)));
        partition.complete(lease, 0, "");
      } else {
        checkFailedCases(lease);
        leases.add(lease);
      }
    }
  }

  private void noteEnds() {
    for (Run run : runs.stream().filter(it -> it.end == End.OPEN).toList()) {
      Job job = partition.job(run.id);
      run.endedAt = step;
      run.end =
          switch (job.getState()) {
            case JOB_STATE_SUCCEEDED -> job.getResult().getSkipped() ? End.SKIPPED : End.PASSED;
            case JOB_STATE_FAILED -> End.FAILED;
            case JOB_STATE_CANCELLED -> End.CANCELLED;
            default -> End.OPEN;
          };
      if (run.end == End.CANCELLED) {
        run.unheard =
            leases.stream().filter(it -> partition.id(it).equals(run.id)).findAny().orElse(null);
        run.cancelledAtMs = nowMs;
      }
      assertThat(job.hasFailureBeforeCancel()).isEqualTo(run.end == End.CANCELLED && run.hasFailed);
      assertThat(run.end == End.SKIPPED && run.hasFailed).as("a skip after a failure").isFalse();
    }
  }

  private void hearLastWords() {
    for (Run run : runs) {
      if (run.unheard != null && step % 7 == 0) {
        partition.send(partition.report(run.unheard).setLastWords(Verdict.getDefaultInstance()));
        run.unheard = null;
      } else if (nowMs - run.cancelledAtMs > TestPartition.LEASE_MS) {
        run.unheard = null;
      }
    }
  }

  private boolean awaitsLastWords(int test) {
    return runsOf(test).anyMatch(run -> run.unheard != null);
  }

  /** Of the runs that say most, the last result, or else the newest. */
  private Run standing(int test) {
    Run standing = runsOf(test).findFirst().orElseThrow();
    for (Run newer : runsOf(test).skip(1).toList()) {
      boolean endedLater = rank(standing) == 2 && standing.endedAt >= newer.endedAt;
      if (rank(newer) > rank(standing) || (rank(newer) == rank(standing) && !endedLater)) {
        standing = newer;
      }
    }
    return standing;
  }

  private static int rank(Run run) {
    return switch (run.end) {
      case OPEN -> 3;
      case PASSED, FAILED -> 2;
      case SKIPPED -> 1;
      case CANCELLED -> run.hasFailed ? 2 : 0;
    };
  }

  private void checkFold(int test) {
    Run standing = standing(test);
    Scope.Builder scope = Scope.newBuilder().setBatch(sweeps.getFirst()).setFilter(only(test));
    scope.addAllReruns(sweeps.subList(1, sweeps.size()));
    Query.Builder list = Query.newBuilder().setList(ScanQuery.newBuilder().setScope(scope));
    assertThat(partition.query(list).getJobsList())
        .as("test %d at step %d", test, step)
        .extracting(Job::getId)
        .containsExactly(standing.id.toString());
    Counts counts = partition.count(scope);
    boolean passes = counts.getSucceeded() + counts.getWaived() == 1;
    boolean waits = standing.passesGate() && awaitsLastWords(test);
    assertThat(passes).isEqualTo(standing.passesGate() && !waits);
    if (waits) {
      assertThat(counts).isEqualTo(JobCounts.undecided(1));
      return;
    }
    Optional<Run> last =
        runsOf(test).filter(Run::isFailure).max(Comparator.comparingInt(run -> run.endedAt));
    if (passes && last.isPresent()) {
      int failedAt = last.get().endedAt;
      assertThat(runsOf(test))
          .as("what answers the last failure")
          .anyMatch(run -> run.endedAt >= failedAt && (run.end == End.PASSED || run.waived));
    }
    assertThat(counts.getFlaky() == 1)
        .isEqualTo(
            standing.end == End.PASSED
                && (last.isPresent() || runsOf(test).anyMatch(run -> run.hasFailed)));
  }

  /** A run must pass each case that an earlier one failed, until a pass or a waiver. */
  private void checkFailedCases(Lease lease) {
    List<String> told =
        lease.getOwed().getCasesList().stream().map(it -> it.getFailed().getName()).toList();
    List<Run> failures = runsOf(lease.getIndex()).filter(Run::isFailure).toList();
    for (Run run : failures) {
      if (runsOf(lease.getIndex())
          .anyMatch(it -> it.end == End.PASSED && it.endedAt >= run.endedAt)) {
        assertThat(told).noneMatch(run.failedCases::contains);
      } else if (failures.stream().noneMatch(it -> it.waived && it.endedAt > run.endedAt)
          && !run.waived) {
        assertThat(told).containsAll(run.failedCases);
      } else if (run.waived || run.end == End.CANCELLED) {
        assertThat(told).noneMatch(run.failedCases::contains);
      }
    }
  }

  private boolean isDecided(Dependant dependant) {
    List<Run> standing = dependant.tests.stream().map(this::standing).toList();
    boolean over = standing.stream().noneMatch(run -> run.end == End.OPEN);
    boolean cancelled = over && !standing.stream().allMatch(Run::passesGate);
    // After a cancel of the whole queue, it is a tick that tells the dependants.
    partition.advance(1);
    while (partition.deliverParcel(partition) != null) {}
    assertThat(partition.job(dependant.id).getState())
        .isEqualTo(cancelled ? JobState.JOB_STATE_CANCELLED : JobState.JOB_STATE_QUEUED);
    return cancelled || (over && dependant.tests.stream().noneMatch(this::awaitsLastWords));
  }

  private Stream<Run> runsOf(int test) {
    return runs.stream().filter(run -> run.id.index() == test);
  }

  private Run runOf(Lease lease) {
    JobId id = partition.id(lease);
    return runs.stream().filter(run -> run.id.equals(id)).findAny().orElseThrow();
  }

  private boolean has(long sweep, int test) {
    return runsOf(test).anyMatch(run -> run.id.batch() == sweep);
  }

  private static Filter.Builder only(int test) {
    return Filter.newBuilder().setIndexes("" + test);
  }

  private List<Integer> someTests() {
    return TESTS.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private <T> T any(List<T> all) {
    return Objects.requireNonNull(all.get(random.nextInt(all.size())));
  }
}
