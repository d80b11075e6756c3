package squall.rig.scenario;

/**
 * What one job does.
 *
 * @param firstCheckpointMs the work before its first checkpoint
 * @param hangs once its work is done, it neither ends, prints nor saves
 */
public record Behaviour(
    Recipe recipe,
    long token,
    int queue,
    int runMs,
    long firstCheckpointMs,
    int exitCode,
    int outputBytes,
    boolean hangs) {

  /** The work at which it next saves or, if that comes first, ends. */
  public int nextStopMs(long doneMs) {
    long every = recipe.checkpointMs();
    if (every == 0) {
      return runMs;
    }
    long saves = Math.floorDiv(doneMs - firstCheckpointMs, every) + 1;
    return (int) Math.min(runMs, firstCheckpointMs + saves * every);
  }
}
