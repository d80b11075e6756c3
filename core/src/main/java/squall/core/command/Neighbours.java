package squall.core.command;

import squall.core.proto.ReviewStatus;
import squall.core.state.batch.Batch;
import squall.core.state.running.Started;

/**
 * Counts how the jobs just before one in its sweep have gone. Tests of one kind lie together and
 * start together, so these show when the whole sweep's rate of failure no longer holds.
 */
final class Neighbours {
  private static final int COUNT = 64;

  private Neighbours() {}

  /** Open failures count too, but for those of the job's own machine, which is being judged. */
  static void count(Started job, ReviewStatus.Builder status) {
    Batch sweep = job.batch;
    int passes = 0;
    int failures = 0;
    int index = job.index;
    for (int seen = 0; seen < COUNT && index > sweep.all().first(); seen++) {
      index = (int) sweep.all().previousValue(index - 1);
      Started other = sweep.started(index);
      if (other != null) {
        failures += hasFailed(other) && !other.worker().equals(job.worker()) ? 1 : 0;
      } else if (sweep.failed().contains(index) || sweep.flaky().contains(index)) {
        failures++;
      } else if (sweep.succeeded().contains(index) && !sweep.skipped().contains(index)) {
        passes++;
      }
    }
    status.setNearPasses(passes).setNearFailures(failures);
  }

  private static boolean hasFailed(Started job) {
    return job.review() != null || job.failures() > 0 || job.hasProvisionalResult();
  }
}
