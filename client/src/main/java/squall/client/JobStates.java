package squall.client;

import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.Sweep;

/** One way to ask how a job, a sweep or any selection stands. */
public final class JobStates {
  private JobStates() {}

  public static Counts counts(Sweep sweep) {
    return Counts.newBuilder()
        .setTotal(sweep.getTotal())
        .setQueued(sweep.getQueued())
        .setRunning(sweep.getRunning())
        .setSucceeded(sweep.getSucceeded())
        .setFailed(sweep.getFailed())
        .setCancelled(sweep.getCancelled())
        .setHeld(sweep.getHeld())
        .setFlaky(sweep.getFlaky())
        .setSkipped(sweep.getSkipped())
        .setWaived(sweep.getWaived())
        .setProvisional(sweep.getProvisional())
        .setSkippedFailure(sweep.getSkippedFailure())
        .build();
  }

  public static Counts counts(Job job) {
    return JobCounts.of(job);
  }

  public static Counts sum(Counts a, Counts b) {
    return JobCounts.add(a.toBuilder(), b)
        .setFilteredByState(a.getFilteredByState() || b.getFilteredByState())
        .build();
  }

  public static boolean hasEnded(Job job) {
    return JobCounts.hasEnded(job);
  }

  public static long ended(Counts counts) {
    return counts.getSucceeded() + counts.getFailed() + counts.getCancelled();
  }

  public static boolean allEnded(Counts counts) {
    return JobCounts.allEnded(counts);
  }

  /**
   * A gate: every job has succeeded, or its failure is waived. It is false also if there are no
   * jobs, if they were chosen by their state, or if a rerun among them skipped a failed test.
   */
  public static boolean allSucceeded(Counts counts) {
    return JobCounts.allSucceeded(counts);
  }
}
