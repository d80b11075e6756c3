package squall.replication;

/** How far a server may trust its idea of the cluster's time. */
public enum TimeStanding {
  /** It has heard no other server since it started, and has only its machine's clock. */
  UNCHECKED,

  /**
   * The servers that it hears have disagreed ever since they started. The time is the latest of
   * their clocks, so it may be ahead.
   */
  DISPUTED,

  /** Most servers' clocks show this time, or did, and it has been counted on from then. */
  AGREED
}
