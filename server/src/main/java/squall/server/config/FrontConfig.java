package squall.server.config;

/**
 * What a server's front must be told.
 *
 * @param leaseMs how long a lease lasts from its grant or renewal
 * @param backlogLimit unfinished jobs above which submissions are refused; 0 for no limit
 * @param bufferBytes memory for calls that wait for a partition, all kinds together
 * @param heapBytes the whole heap, of which partitions may fill a share
 * @param heavySaveBytesPerSecond the allowance for checkpoints that are large or frequent
 */
public record FrontConfig(
    int leaseMs,
    long backlogLimit,
    long bufferBytes,
    long heapBytes,
    long heavySaveBytesPerSecond,
    Thresholds thresholds) {
  /** With three replicas each disk writes three times this, which a slow one can still do. */
  public static final long HEAVY_SAVE_BYTES_PER_SECOND = 16 << 20;

  public FrontConfig(int leaseMs, long backlogLimit, long bufferBytes) {
    this(
        leaseMs,
        backlogLimit,
        bufferBytes,
        Long.MAX_VALUE,
        HEAVY_SAVE_BYTES_PER_SECOND,
        Thresholds.DEFAULT);
  }
}
