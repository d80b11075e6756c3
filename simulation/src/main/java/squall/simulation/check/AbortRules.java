package squall.simulation.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Outcome;

/** A job that a user has failed fails once, and neither runs again nor uses a retry. */
public final class AbortRules {
  private static final Pattern OVERRULED =
      Pattern.compile(
          "\nsquall: it ended with exit code (-?\\d+) before its worker had heard.*\n$");

  private final Trace trace;
  private final Truth truth;
  private final Set<String> asked = new HashSet<>();

  /** Of each job that is known to be failed: its epoch when that became known. */
  private final Map<String, Integer> lastEpochs = new HashMap<>();

  AbortRules(Trace trace, Truth truth) {
    this.trace = trace;
    this.truth = truth;
  }

  public void mayBeFailed(List<String> ids) {
    asked.addAll(ids);
  }

  /** The servers have said that they have failed it. */
  public void failed(String id) {
    lastEpochs.putIfAbsent(id, truth.job(id).getEpoch());
  }

  /** A job as its holder reported it, if that had come to its own end without hearing the order. */
  static Job asReported(Job job) {
    Matcher note = OVERRULED.matcher(job.getResult().getOutput());
    if (!job.getResult().hasAbort() || !note.find()) {
      return job;
    }
    int exitCode = Integer.parseInt(note.group(1));
    Job.Builder reported = job.toBuilder();
    if (exitCode == 0) {
      reported
          .setState(JobState.JOB_STATE_SUCCEEDED)
          .getResultBuilder()
          .setOutcome(Outcome.OUTCOME_SUCCEEDED);
    }
    reported
        .getResultBuilder()
        .setOutput(job.getResult().getOutput().substring(0, note.start()))
        .setExitCode(exitCode);
    return reported.build();
  }

  public void started(Lease lease) {
    trace.require(
        lease.getEpoch() <= lastEpochs.getOrDefault(lease.getJobId(), Integer.MAX_VALUE),
        Check.ABORTS,
        "%s was failed, and runs again.",
        lease.getJobId());
  }

  public void ended(Job job) {
    boolean aborted = job.getResult().getOutcome() == Outcome.OUTCOME_ABORTED;
    trace.count("jobs failed by a user", aborted ? 1 : 0);
    trace.count("jobs failed as they ended", asReported(job).equals(job) ? 0 : 1);
    trace.count(
        "aborts that another machine recorded", aborted && job.getResult().hasRanOn() ? 1 : 0);
    boolean lawful = !aborted || (asked.contains(job.getId()) && job.getResult().hasAbort());
    trace.require(lawful, Check.ABORTS, "Nobody failed %s.", job.getId());
    Integer lastEpoch = lastEpochs.get(job.getId());
    if (lastEpoch == null) {
      return;
    }
    List<Outcome> verdicts =
        job.getAttemptsList().stream()
            .filter(it -> it.getEpoch() >= lastEpoch)
            .map(Attempt::getOutcome)
            .filter(AbortRules::isVerdict)
            .toList();
    boolean right =
        job.getState() == JobState.JOB_STATE_CANCELLED
            ? verdicts.isEmpty() && job.hasFailureBeforeCancel()
            : aborted && verdicts.equals(List.of(Outcome.OUTCOME_ABORTED));
    trace.require(right, Check.ABORTS, "%s was failed, and ended with %s.", job.getId(), verdicts);
  }

  private static boolean isVerdict(Outcome outcome) {
    return switch (outcome) {
      case OUTCOME_SUCCEEDED, OUTCOME_FAILED, OUTCOME_TIMEOUT, OUTCOME_ABORTED -> true;
      default -> false;
    };
  }
}
