package squall.api;

/** Reads from a job what more than one of its fields may hold. */
public final class JobRecords {
  private JobRecords() {}

  /** What names its stored files and log: its result, or what its cancelled attempt left. */
  public static Result files(Job job) {
    return job.hasLeftAtCancel() ? job.getLeftAtCancel() : job.getResult();
  }

  /** The same, to be changed. */
  public static Result.Builder files(Job.Builder job) {
    return job.hasLeftAtCancel() ? job.getLeftAtCancelBuilder() : job.getResultBuilder();
  }

  /** Whether a worker has added to it since its end: a failure, its output's end or its files. */
  public static boolean hasLateWords(Job job) {
    return !job.getLateFailure().isEmpty()
        || job.hasLeftAtCancel()
        || job.getAttemptsList().stream()
            .anyMatch(
                it -> it.getOutcome() == Outcome.OUTCOME_CANCELLED && !it.getDetail().isEmpty());
  }

  /** Where it runs or last ran, or "". A machine that only recorded its result does not count. */
  public static String machine(Job job) {
    if (job.getResult().hasRanOn()) {
      return job.getResult().getRanOn();
    }
    return job.getAttemptsCount() == 0
        ? ""
        : job.getAttempts(job.getAttemptsCount() - 1).getWorker();
  }
}
