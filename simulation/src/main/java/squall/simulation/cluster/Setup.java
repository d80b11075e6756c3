package squall.simulation.cluster;

import squall.replication.Tuning;

/**
 * How a simulated cluster is founded.
 *
 * @param backlogLimit 0 for none
 * @param bufferBytes each server's memory for calls that wait
 * @param smallQueuesAtOnce acts on any queue take the path that is meant for large ones
 */
public record Setup(
    int servers,
    int replicas,
    int partitions,
    int leaseMs,
    long backlogLimit,
    long bufferBytes,
    Tuning tuning,
    boolean smallQueuesAtOnce) {

  /** Three servers with the product's own lease and timers. */
  public static Setup standard(int partitions) {
    return new Setup(3, 3, partitions, 30_000, 0, 256 << 20, Tuning.DEFAULT, false);
  }

  public Setup withServers(int count) {
    return new Setup(
        count, replicas, partitions, leaseMs, backlogLimit, bufferBytes, tuning, smallQueuesAtOnce);
  }

  public Setup withLeaseMs(int ms) {
    return new Setup(
        servers, replicas, partitions, ms, backlogLimit, bufferBytes, tuning, smallQueuesAtOnce);
  }

  public Setup withBacklogLimit(long jobs) {
    return new Setup(
        servers, replicas, partitions, leaseMs, jobs, bufferBytes, tuning, smallQueuesAtOnce);
  }

  public Setup withBufferBytes(long bytes) {
    return new Setup(
        servers, replicas, partitions, leaseMs, backlogLimit, bytes, tuning, smallQueuesAtOnce);
  }

  public Setup withTuning(Tuning other) {
    return new Setup(
        servers,
        replicas,
        partitions,
        leaseMs,
        backlogLimit,
        bufferBytes,
        other,
        smallQueuesAtOnce);
  }
}
