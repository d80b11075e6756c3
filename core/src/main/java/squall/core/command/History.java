package squall.core.command;

import java.util.List;
import squall.api.Attempt;
import squall.api.JobSpec;

/**
 * All that {@link AttemptRules} may know of a job whose attempt ends.
 *
 * @param earlier the attempts before it that are still listed, oldest first
 * @param failures how many of its retries it has used
 * @param excuses how many of its failures {@code retry_on} has excused
 * @param seed differs between jobs, to spread their pauses
 */
record History(
    JobSpec spec,
    List<Attempt> earlier,
    int strikes,
    int failures,
    int excuses,
    long seed,
    Current current) {

  /**
   * The attempt that ends.
   *
   * @param singleCalls its holder has no stream, and so never says that it has outlived a lease
   * @param renewed its holder has renewed its lease
   * @param progressed a checkpoint of it was accepted, other than the one that it resumed from
   * @param ranMs for how long it is known to have run
   */
  record Current(
      String worker,
      boolean singleCalls,
      boolean renewed,
      boolean progressed,
      long ranMs,
      int leaseMs) {}
}
