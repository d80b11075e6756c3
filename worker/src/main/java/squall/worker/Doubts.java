package squall.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import squall.api.Attempt;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;

/**
 * The failures that this machine has handed back in doubt of itself. If such a job comes back and
 * passes here, the machine was not at fault, and the failures count after all.
 */
final class Doubts {
  private static final int REMEMBERED = 10_000;

  private static final String NOTE =
      "\nsquall: this is how an earlier attempt failed. It was handed back in case its machine was"
          + " at fault, but the job then passed on that same machine.\n";

  /**
   * What a pass of one lease is worth.
   *
   * @param failure how the job last failed here
   * @param retried its retries cover its failures, so the pass stands and is flaky
   */
  record Charge(Ending failure, boolean retried, List<Integer> skipOn) {
    /** What to record of an attempt that ended so. */
    Ending on(Ending ending) {
      boolean passed =
          ending.succeeded()
              || (ending.outcome() == Outcome.OUTCOME_UNSPECIFIED
                  && skipOn.contains(ending.exitCode()));
      return passed && !retried ? failure : ending;
    }
  }

  /** Of the last failure it keeps as much as the job's history does. */
  private record Failures(int times, Ending last) {}

  private final SequencedMap<String, Failures> byJob = new LinkedHashMap<>();

  void add(String jobId, Ending failure) {
    String output = Texts.detail(failure.output()) + NOTE;
    Failures before = byJob.get(jobId);
    int times = before == null ? 1 : before.times() + 1;
    byJob.putLast(
        jobId, new Failures(times, Ending.of(failure.outcome(), failure.exitCode(), output)));
    if (byJob.size() > REMEMBERED) {
      byJob.pollFirstEntry();
    }
  }

  /** The machine has been shown to be at fault. */
  void clear() {
    byJob.clear();
  }

  @Nullable Charge chargeFor(Lease lease) {
    Failures here = byJob.get(lease.getJobId());
    if (here == null) {
      return null;
    }
    JobSpec spec = lease.getSpec();
    long failures =
        here.times() + lease.getAttemptsList().stream().filter(it -> usedARetry(it, spec)).count();
    return new Charge(
        here.last(), failures <= spec.getRetries(), List.copyOf(spec.getSkipOnList()));
  }

  private static boolean usedARetry(Attempt attempt, JobSpec spec) {
    return switch (attempt.getOutcome()) {
      case OUTCOME_FAILED -> !spec.getRetryOnList().contains(attempt.getExitCode());
      case OUTCOME_TIMEOUT,
          OUTCOME_OUT_OF_MEMORY,
          OUTCOME_CHECKPOINT_TOO_LARGE,
          OUTCOME_LAUNCH_FAILED ->
          true;
      default -> false;
    };
  }
}
