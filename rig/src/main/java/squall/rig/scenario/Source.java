package squall.rig.scenario;

import java.util.OptionalDouble;

/**
 * One stream or bulk of jobs.
 *
 * @param jobsPerMs 0 for a bulk
 * @param count 0 for a stream
 * @param weight the fair-share weight of each of its queues
 * @param estimateSigma of the log-normal error of its estimates, if it has any
 * @param sliceMs 0 for no slices
 * @param signalled whether its jobs have a checkpoint signal, as slices and victims need
 * @param finallyMs 0 if its jobs have no finally script
 * @param silenceMs 0 if its jobs may be silent for ever
 * @param outputs each of its results names a stored file
 * @param flood whether it is meant to be more than the servers can take
 * @param rung whether it is one of a series of ever heavier loads
 */
public record Source(
    String name,
    Weights queues,
    int weight,
    double jobsPerMs,
    int count,
    boolean sweep,
    long startMs,
    long endMs,
    int submitters,
    int batch,
    int priority,
    int slots,
    Recipe recipe,
    int envVars,
    OptionalDouble estimateSigma,
    long sliceMs,
    boolean preempt,
    boolean signalled,
    long finallyMs,
    long silenceMs,
    boolean outputs,
    double cancel,
    long cancelWithinMs,
    boolean flood,
    boolean rung) {

  /** The checker keeps a job's source in one byte. */
  public static final int MAX_SOURCES = 256;

  /** Its place among the scenario's sources. */
  public int index() {
    return recipe.source();
  }

  /** Whether its jobs go out as {@link Traffic}, rather than through submitters. */
  public boolean floodsCalls() {
    return flood && jobsPerMs > 0;
  }

  /** Whether any of its jobs is due at this time or later. */
  public boolean offersFrom(long ms) {
    return jobsPerMs > 0
        ? Math.max(ms, startMs) < endMs
        : count > 0 && ms <= startMs && startMs <= endMs;
  }

  /** The name of a queue, of which the first is 0. */
  public String queueName(int queue) {
    return name + "-" + (queue + 1);
  }
}
