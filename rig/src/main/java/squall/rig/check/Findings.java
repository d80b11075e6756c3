package squall.rig.check;

/**
 * What the checker learns on the way that bears on performance rather than on promises. Calls are
 * only roughly in the order of their times.
 */
public interface Findings {
  /** For a checker whose only job is the promises. */
  Findings NONE = new Findings() {};

  /** A job was granted for the first time. */
  default void started(int source, long atMs, long waitedMs) {}

  /** A job that was accepted is now known to have ended. */
  default void ended(int source, long atMs, boolean withResult) {}

  /** A machine held a job's lease. Told once that is over. */
  default void held(int source, int queue, long fromMs, long untilMs) {}

  /** A job did work that was never lost, on a machine that was well. */
  default void worked(int source, long fromMs, long untilMs) {}

  /**
   * A checkpoint was accepted this long after its job made it, on a machine that was well.
   *
   * @param workSinceLastMs the work between the last one that was accepted and this
   */
  default void saved(int source, long atMs, long afterMs, long workSinceLastMs) {}

  /** A result was accepted this long after its job's work was done, on a machine that was well. */
  default void finished(int source, long atMs, long afterMs) {}

  /** A job lost its machine, and with it the work since its last accepted checkpoint. */
  default void interrupted(long atMs, long lostWorkMs, boolean handedBack) {}

  /** That interruption was a move, off a machine that was taken to be slow. */
  default void moved(long lostSlotMs, boolean wasSlow) {}

  /**
   * A job was seen queued or granted again, at most this long after its machine vanished.
   *
   * @param weight the orphans that it stands for, if it was polled each second; otherwise 0
   */
  default void requeued(long vanishedMs, long tookMs, int weight) {}

  /** The history ended before an orphan was seen to move. */
  default void neverSeenRequeued(long vanishedMs) {}

  /** Something leaves the run with no verdict. */
  default void trouble(String what) {}

  default void healthyLeaseLost(long atMs) {}

  default void fleetChanged(long atMs, int moreMachines, int moreLiveSlots) {}

  /** A machine that joined while jobs waited got its first, or had all its slots filled. */
  default void machineBusy(long joinedMs, long tookMs, boolean filled) {}
}
