package squall.server.config;

/**
 * Where the time goes between a machine's last sign of life and its jobs being queued again. With
 * leases of 30 s the parts add up to the promised 60 s:
 *
 * <ul>
 *   <li>8 s until its leases' time last begins, by a grant or by a renewal that was on its way;
 *   <li>30 s of lease;
 *   <li>18 s that all doubts and delays share, as grace or as time to apply the expiry;
 *   <li>4 s to spare, for what no leader sees coming, such as an election at the very end.
 * </ul>
 */
public record LeaseBudget(int leaseMs) {
  /** A shorter lease makes no network quicker, so the allowances for that do not shrink. */
  private static final int USUAL_LEASE_MS = 30_000;

  /** How long after the date of a stream's last renewal it may be granted a job. */
  public int latestStartMs() {
    return Math.max(leaseMs, USUAL_LEASE_MS) / 15 * 4;
  }

  /**
   * A renewal counts from when it leaves for its partition, or from this long after its date if
   * that is sooner. The rest of {@link #latestStartMs} is for its wait for a leader.
   */
  public int forgivenMs() {
    return Math.max(leaseMs, USUAL_LEASE_MS) / 6;
  }

  /** A renewal that is older on arrival is worth too little to be called confirmed. */
  public int staleMs() {
    return Math.max(leaseMs, USUAL_LEASE_MS) / 3 * 2;
  }

  /** The grace that is left if so much has been lost, or will be needed to apply an expiry. */
  public int graceMs(long spentMs) {
    return (int) Math.max(0, leaseMs / 5 * 3L - spentMs);
  }

  /** The sum: by then a silent worker's leases have ended. */
  public long longestMs() {
    return 2L * leaseMs;
  }
}
