package squall.api;

/**
 * How long an attempt or a job ran. It never comes from two readings of a wall clock.
 *
 * @param atLeast no worker timed all of it, so it may have been longer
 */
public record RunTime(long ms, boolean atLeast) {
  public static RunTime of(AttemptOrBuilder attempt) {
    return attempt.hasLeastRunMs()
        ? new RunTime(attempt.getLeastRunMs(), true)
        : new RunTime(
            Math.max(0, attempt.getEndedMs() - attempt.getStartedMs()), attempt.getEndedMs() == 0);
  }

  /** That of all its attempts together. */
  public static RunTime of(Job job) {
    long ms = 0;
    boolean atLeast = false;
    for (Attempt attempt : job.getAttemptsList()) {
      RunTime own = of(attempt);
      ms += own.ms + attempt.getUnlistedRunMs();
      atLeast |= own.atLeast || attempt.getUnlistedRunMs() > 0;
    }
    return new RunTime(ms, atLeast);
  }
}
