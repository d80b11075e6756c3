package squall.api;

import static java.lang.Math.toIntExact;

/** The arithmetic of jobs' states, the same for clients and servers. */
public final class JobCounts {
  private JobCounts() {}

  /** One job, as counts. */
  public static Counts of(Job job) {
    JobState state = job.getState();
    return Counts.newBuilder()
        .setTotal(1)
        .setQueued(state == JobState.JOB_STATE_QUEUED ? 1 : 0)
        .setRunning(state == JobState.JOB_STATE_RUNNING ? 1 : 0)
        .setSucceeded(state == JobState.JOB_STATE_SUCCEEDED ? 1 : 0)
        .setFailed(state == JobState.JOB_STATE_FAILED ? 1 : 0)
        .setCancelled(state == JobState.JOB_STATE_CANCELLED ? 1 : 0)
        .setHeld(state == JobState.JOB_STATE_QUEUED && job.getHeld() ? 1 : 0)
        .setFlaky(job.getFlaky() ? 1 : 0)
        .setSkipped(job.getResult().getSkipped() ? 1 : 0)
        .setWaived(job.hasWaiver() ? 1 : 0)
        .setSkippedFailure(job.getSkippedFailure())
        .build();
  }

  /** What so many tests count as while their passes wait for an unsettled run. */
  public static Counts undecided(long tests) {
    return Counts.newBuilder().setTotal(tests).setRunning(tests).build();
  }

  /** Adds one set of counts to another. */
  public static Counts.Builder add(Counts.Builder sum, Counts more) {
    return sum.setTotal(sum.getTotal() + more.getTotal())
        .setQueued(sum.getQueued() + more.getQueued())
        .setRunning(sum.getRunning() + more.getRunning())
        .setSucceeded(sum.getSucceeded() + more.getSucceeded())
        .setFailed(sum.getFailed() + more.getFailed())
        .setCancelled(sum.getCancelled() + more.getCancelled())
        .setHeld(sum.getHeld() + more.getHeld())
        .setFlaky(sum.getFlaky() + more.getFlaky())
        .setSkipped(sum.getSkipped() + more.getSkipped())
        .setWaived(sum.getWaived() + more.getWaived())
        .setProvisional(sum.getProvisional() + more.getProvisional())
        .setSkippedFailure(sum.getSkippedFailure() || more.getSkippedFailure());
  }

  /** Gives a sweep these counts of its jobs. */
  public static Sweep.Builder copyTo(Sweep.Builder sweep, Counts counts) {
    return sweep
        .setTotal(toIntExact(counts.getTotal()))
        .setQueued(toIntExact(counts.getQueued()))
        .setRunning(toIntExact(counts.getRunning()))
        .setSucceeded(toIntExact(counts.getSucceeded()))
        .setFailed(toIntExact(counts.getFailed()))
        .setCancelled(toIntExact(counts.getCancelled()))
        .setHeld(toIntExact(counts.getHeld()))
        .setFlaky(toIntExact(counts.getFlaky()))
        .setSkipped(toIntExact(counts.getSkipped()))
        .setWaived(toIntExact(counts.getWaived()))
        .setProvisional(toIntExact(counts.getProvisional()))
        .setSkippedFailure(counts.getSkippedFailure());
  }

  public static boolean hasEnded(Job job) {
    return hasEnded(job.getState());
  }

  public static boolean hasEnded(JobState state) {
    return switch (state) {
      case JOB_STATE_SUCCEEDED, JOB_STATE_FAILED, JOB_STATE_CANCELLED -> true;
      case JOB_STATE_QUEUED, JOB_STATE_RUNNING, JOB_STATE_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  /** Whether they pass a gate. */
  public static boolean allSucceeded(Counts counts) {
    return counts.getTotal() > 0
        && counts.getSucceeded() + counts.getWaived() == counts.getTotal()
        && !counts.getSkippedFailure()
        && !counts.getFilteredByState();
  }

  public static boolean allEnded(Counts counts) {
    return counts.getQueued() + counts.getRunning() == 0;
  }
}
