package squall.cli.exports;

import java.util.ArrayList;
import java.util.List;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobState;

/**
 * An older command leaves {@code failedAfter} out of an export, so a pass could hide a later
 * failure. The times of the attempts, which one partition gave for all runs at an index, then take
 * its place.
 */
final class FailureOrder {
  private FailureOrder() {}

  /** The runs at one index are oldest first. */
  static List<Job> byTime(List<Job> runs) {
    List<Job> ordered = new ArrayList<>();
    for (Job run : runs) {
      Job.Builder job = run.toBuilder();
      if (run.getState() == JobState.JOB_STATE_FAILED) {
        runs.subList(ordered.size() + 1, runs.size()).stream()
            .filter(newer -> endedMs(newer) > 0 && endedMs(newer) <= endedMs(run))
            .forEach(newer -> job.getResultBuilder().addFailedAfter(Ids.sweepOf(newer.getId())));
      }
      ordered.add(job.build());
    }
    return ordered;
  }

  private static long endedMs(Job job) {
    return job.hasResult() && job.getAttemptsCount() > 0
        ? job.getAttemptsList().getLast().getEndedMs()
        : 0;
  }
}
