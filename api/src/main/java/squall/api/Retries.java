package squall.api;

import java.util.List;
import java.util.Optional;

/** Which of a job's earlier attempts count against its {@code retries}. */
public final class Retries {
  private Retries() {}

  public static boolean usesOne(Attempt attempt, JobSpec spec) {
    return switch (attempt.getOutcome()) {
      case OUTCOME_FAILED -> !spec.getRetryOnList().contains(attempt.getExitCode());
      case OUTCOME_TIMEOUT,
          OUTCOME_ABORTED,
          OUTCOME_OUT_OF_MEMORY,
          OUTCOME_CHECKPOINT_TOO_LARGE,
          OUTCOME_LAUNCH_FAILED ->
          true;
      default -> false;
    };
  }

  /** As far as the attempts in a lease tell. */
  public static boolean anyLeft(Lease lease) {
    JobSpec spec = lease.getSpec();
    return spec.getRetries() > 0
        && lease.getAttemptsList().stream().filter(it -> usesOne(it, spec)).count()
            < spec.getRetries();
  }

  /** Whether no attempt has failed yet, not even with an excuse. */
  public static boolean isFirstTry(Lease lease) {
    return !lease.getSecondRun()
        && lease.getAttemptsList().stream()
            .noneMatch(
                it -> it.getOutcome() == Outcome.OUTCOME_FAILED || usesOne(it, lease.getSpec()));
  }

  /** After such an attempt, a skip is one more failure. */
  public static boolean isFailure(Attempt attempt, JobSpec spec) {
    return attempt.getFailedInDoubt()
        || failedBeforeRelease(attempt)
        || failedBeforeExcuse(attempt, spec)
        || usesOne(attempt, spec);
  }

  /** The last failure among the attempts of a job that is cancelled. */
  public static Optional<FailureBeforeCancel> lastFailure(List<Attempt> attempts, JobSpec spec) {
    return attempts.stream()
        .filter(it -> isFailure(it, spec))
        .reduce((earlier, later) -> later)
        .map(
            it ->
                FailureBeforeCancel.newBuilder()
                    .setOutcome(usesOne(it, spec) ? it.getOutcome() : Outcome.OUTCOME_FAILED)
                    .setExitCode(it.getExitCode())
                    .build());
  }

  /** Its exit code is excused by {@code retry_on}, but the cases that it had failed are not. */
  public static boolean failedBeforeExcuse(Attempt attempt, JobSpec spec) {
    return attempt.getOutcome() == Outcome.OUTCOME_FAILED
        && attempt.hasFailedCases()
        && !usesOne(attempt, spec);
  }

  /** It was handed back, which uses no retry, but some of its cases had failed by then. */
  public static boolean failedBeforeRelease(Attempt attempt) {
    return attempt.getOutcome() == Outcome.OUTCOME_RELEASED && attempt.hasFailedCases();
  }
}
