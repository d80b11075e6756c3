package squall.simulation.check;

/** What a run can be found to have broken. The first five are the promises, in their order. */
public enum Check {
  /** An acknowledged job is found, and is what was submitted. */
  SAVED,
  /** A job has one result, from its last holder, and stale reports are refused. */
  ONE_RESULT,
  /** A lease carries the latest accepted checkpoint. */
  LATEST_CHECKPOINT,
  /** A read shows all that anyone had been told before it began. */
  FORWARD_ONLY,
  /** Orphans are requeued in time. A refusal has a hint, and what was refused never runs. */
  REQUEUE_AND_REFUSE,
  /** No lease ends before its time, and a healthy machine loses none. */
  LEASE_LASTS,
  /** A key makes one submission, whose IDs every repeat gets. */
  KEYS,
  /** A sweep's counters add up, and a cursor yields each ended job once. */
  COUNTS,
  /**
   * No job starts past a cap, a team's limit or a pool's size, on another's device, under a hold,
   * or before what it waits for.
   */
  MAY_START,
  /** Each attempt is charged once, for the time that it ran. */
  USAGE,
  /** A job is tried again as often as it asked, and no more. */
  RETRIES,
  /** A job with `at_most_once` starts no second time, even in a restored cluster. */
  AT_MOST_ONCE,
  /** A webhook hears of no end or pass that has not happened. */
  WEBHOOKS,
  /** A job that failed on a sound machine, and has no retries, does not pass. */
  VERDICTS,
  /** A job that a user has failed fails once, and neither runs again nor uses a retry. */
  ABORTS,
  /** A lease that is granted after an update has the new settings. */
  UPDATES,
  /** Only a job that hangs is timed out, whatever slices, pauses and wall clocks do. */
  TIMEOUTS,
  /** All replicas apply the same entries in the same order, across every crash. */
  ONE_LOG,
  /** A replica that saved, restarted or took a snapshot holds what one that never did holds. */
  REPLICAS_EQUAL,
  /** A backup is of one instant, and no cluster that is made from it repeats another's lease. */
  BACKUP,
  /** No accepted reference lacks its object, and in the end the store holds only what is needed. */
  OBJECTS,
  /** What waits in a server for its partitions stays within its memory for it. No loop spins. */
  BOUNDED,
  /** No server halts, logs an error or gives an answer that its interface does not list. */
  NO_SERVER_ERROR,
  /** Once the faults stop, the cluster becomes healthy and every job ends. */
  RECOVERS
}
