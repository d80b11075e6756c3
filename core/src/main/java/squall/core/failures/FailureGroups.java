package squall.core.failures;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import squall.api.Attempt;
import squall.api.FailureGroup;
import squall.api.FailuresReply;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Outcome;
import squall.api.Result;

/** Failed jobs, sorted by cause as they stream past. Its memory does not grow with their number. */
public final class FailureGroups {
  /** Further messages are counted together, by exit code. */
  private static final int MAX_CAUSES = 10_000;

  /** Each costs up to a hundred kilobytes. A large group is all but sure to be among the first. */
  private static final int MAX_WITH_TRAITS = 250;

  private static final int VALUES_KEPT = 32;
  private static final int CASES_NAMED = 5;
  private static final String OTHER = "(other messages)";

  private static final Attempt FORGOTTEN =
      Attempt.newBuilder()
          .setOutcome(Outcome.OUTCOME_FAILED)
          .setDetail("(the attempt that failed is no longer kept)")
          .build();
  private static final Set<Outcome> FAILURES =
      EnumSet.range(Outcome.OUTCOME_FAILED, Outcome.OUTCOME_KILLS_MACHINES);

  /** The example is the first by this order, so that it does not change from call to call. */
  private static final Comparator<Job> EARLIEST =
      comparingInt(Job::getIndex).thenComparing(Job::getId);

  private static final Comparator<Group> LARGEST =
      comparingInt((Group group) -> -group.count).thenComparing(group -> group.example, EARLIEST);

  private final Map<Cause, Group> groups = new LinkedHashMap<>();
  private final Causes causes;
  private int failed;
  private int waived;

  /** Cases that say the same have one cause. Only a case that says nothing goes by its name. */
  private record Cause(Outcome outcome, int exitCode, String message, String caseName) {}

  private static final class Group {
    final @Nullable CommonTraits traits;
    int count;
    int waived;
    Job example = Job.getDefaultInstance();
    String exampleLine = "";
    int failedCases;

    /** The first by name, and one more if there are others. */
    final NavigableSet<String> caseNames = new TreeSet<>();

    /** A job counts once, however many of its cases are here. */
    int lastJob = -1;

    Group(@Nullable CommonTraits traits) {
      this.traits = traits;
    }
  }

  public FailureGroups(Causes causes) {
    this.causes = causes;
  }

  /** Takes a failed job, or a flaky one. Returns false if none of its own attempts failed. */
  public boolean add(Job job) {
    if (job.getState() != JobState.JOB_STATE_SUCCEEDED) {
      addFailed(job);
      return true;
    }
    Optional<Attempt> failure = lastFailure(job, job.getSpec().getRetryOnList());
    failure.ifPresent(attempt -> addFlaky(job, attempt));
    return failure.isPresent();
  }

  /**
   * Takes a flaky job if {@link #add} does not. Its failure was in doubt or unheard, or it used up
   * the retries of its {@code retry_on}, or so many attempts followed that it is no longer kept.
   */
  void addUnexplained(Job job) {
    if (job.getState() == JobState.JOB_STATE_SUCCEEDED
        && lastFailure(job, job.getSpec().getRetryOnList()).isEmpty()) {
      addFlaky(job, lastDoubt(job).or(() -> lastFailure(job, List.of())).orElse(FORGOTTEN));
    }
  }

  /** With an exit code, it is grouped like any other failure. */
  private static Optional<Attempt> lastDoubt(Job job) {
    return job.getAttemptsList().reversed().stream()
        .filter(it -> it.getFailedInDoubt() || it.getFailedUnheard())
        .findFirst()
        .map(
            it ->
                it.getExitCode() == 0
                    ? it
                    : it.toBuilder().setOutcome(Outcome.OUTCOME_FAILED).build());
  }

  private static Optional<Attempt> lastFailure(Job job, List<Integer> excused) {
    return job.getAttemptsList().reversed().stream()
        .filter(attempt -> FAILURES.contains(attempt.getOutcome()))
        .filter(attempt -> !excused.contains(attempt.getExitCode()))
        .findFirst();
  }

  private void addFlaky(Job job, Attempt attempt) {
    Result.Builder result =
        Result.newBuilder()
            .setOutcome(attempt.getOutcome())
            .setExitCode(attempt.getExitCode())
            .setOutput(attempt.getDetail());
    addFailed(job.toBuilder().setResult(result).clearAttempts().addAttempts(attempt).build());
  }

  private void addFailed(Job job) {
    causes.find(job).forEach(found -> addTo(found, job));
    failed++;
    waived += job.hasWaiver() ? 1 : 0;
  }

  private void addTo(Causes.Found found, Job job) {
    Group group =
        groups.computeIfAbsent(
            cause(job.getResult(), found),
            _ -> new Group(groups.size() < MAX_WITH_TRAITS ? new CommonTraits(VALUES_KEPT) : null));
    if (!found.caseName().isEmpty()) {
      group.failedCases++;
      if (group.caseNames.add(found.caseName()) && group.caseNames.size() > CASES_NAMED + 1) {
        group.caseNames.removeLast();
      }
    }
    if (group.lastJob == failed) {
      return;
    }
    group.lastJob = failed;
    if (group.count++ == 0 || EARLIEST.compare(job, group.example) < 0) {
      group.example = Job.newBuilder().setId(job.getId()).setIndex(job.getIndex()).build();
      group.exampleLine = found.line();
    }
    if (group.traits != null) {
      group.traits.add(job);
    }
    group.waived += job.hasWaiver() ? 1 : 0;
  }

  public boolean isEmpty() {
    return failed == 0;
  }

  /** {@code all} describes the ended jobs, failed or not. */
  public FailuresReply largest(int limit, CommonTraits all) {
    FailuresReply.Builder reply = FailuresReply.newBuilder().setFailed(failed).setWaived(waived);
    groups.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(LARGEST))
        .limit(limit)
        .forEach(entry -> reply.addGroups(describe(entry.getKey(), entry.getValue(), all)));
    return reply.setMoreGroups(groups.size() - reply.getGroupsCount()).build();
  }

  private Cause cause(Result result, Causes.Found found) {
    String name = found.message().isEmpty() ? found.caseName() : "";
    Cause cause = new Cause(result.getOutcome(), result.getExitCode(), found.message(), name);
    if (groups.size() < MAX_CAUSES || groups.containsKey(cause)) {
      return cause;
    }
    boolean roomForCodes = groups.size() < 2 * MAX_CAUSES;
    return new Cause(cause.outcome, roomForCodes ? cause.exitCode : 0, OTHER, "");
  }

  private static FailureGroup.Builder describe(Cause cause, Group group, CommonTraits all) {
    boolean isOfOneCase = group.caseNames.size() == 1 && group.failedCases >= group.count;
    String name = isOfOneCase ? group.caseNames.getFirst() : "";
    String lead = name.isEmpty() || cause.message.isEmpty() ? name : name + ": ";
    FailureGroup.Builder described =
        FailureGroup.newBuilder()
            .setCount(group.count)
            .setWaived(group.waived)
            .setExample(group.example.getId())
            .setExitCode(cause.exitCode)
            .setOutcome(cause.outcome)
            .setMessage(lead + cause.message)
            .setCaseName(name)
            .setFailedCases(group.failedCases)
            .addAllCaseNames(Iterables.limit(group.caseNames, CASES_NAMED))
            .setMoreCaseNames(group.caseNames.size() > CASES_NAMED)
            .setExampleMessage(lead + group.exampleLine);
    return group.traits == null
        ? described
        : described.addAllStandouts(group.traits.standouts(all));
  }
}
