package squall.client;

import squall.api.Counts;
import squall.api.Job;
import squall.api.JobState;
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
        .build();
  }

  public static Counts counts(Job job) {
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
        .build();
  }

  public static Counts sum(Counts a, Counts b) {
    return Counts.newBuilder()
        .setTotal(a.getTotal() + b.getTotal())
        .setQueued(a.getQueued() + b.getQueued())
        .setRunning(a.getRunning() + b.getRunning())
        .setSucceeded(a.getSucceeded() + b.getSucceeded())
        .setFailed(a.getFailed() + b.getFailed())
        .setCancelled(a.getCancelled() + b.getCancelled())
        .setHeld(a.getHeld() + b.getHeld())
        .setFlaky(a.getFlaky() + b.getFlaky())
        .build();
  }

  public static boolean hasEnded(Job job) {
    return switch (job.getState()) {
      case JOB_STATE_SUCCEEDED, JOB_STATE_FAILED, JOB_STATE_CANCELLED -> true;
      case JOB_STATE_QUEUED, JOB_STATE_RUNNING, JOB_STATE_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  public static int ended(Counts counts) {
    return counts.getSucceeded() + counts.getFailed() + counts.getCancelled();
  }

  public static boolean allEnded(Counts counts) {
    return ended(counts) == counts.getTotal();
  }

  public static boolean allSucceeded(Counts counts) {
    return counts.getSucceeded() == counts.getTotal();
  }
}
