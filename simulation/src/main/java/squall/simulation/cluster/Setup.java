package squall.simulation.cluster;

import squall.replication.Tuning;
import squall.server.FrontConfig;
import squall.server.Thresholds;

/** How a simulated cluster is founded. */
public record Setup(int servers, int replicas, int partitions, FrontConfig front, Tuning tuning) {

  /** Three servers with the product's own lease, timers and thresholds. */
  public static Setup standard(int partitions) {
    return new Setup(3, 3, partitions, new FrontConfig(30_000, 0, 256 << 20), Tuning.DEFAULT);
  }

  public int leaseMs() {
    return front.leaseMs();
  }

  public long backlogLimit() {
    return front.backlogLimit();
  }

  public long bufferBytes() {
    return front.bufferBytes();
  }

  /** Whether acts on any queue take the path that is meant for large ones. */
  public boolean smallQueuesAtOnce() {
    return front.thresholds().smallQueueSlices() == 0;
  }

  public Setup withServers(int count) {
    return new Setup(count, replicas, partitions, front, tuning);
  }

  public Setup withLeaseMs(int ms) {
    return withFront(ms, backlogLimit(), bufferBytes());
  }

  public Setup withBacklogLimit(long jobs) {
    return withFront(leaseMs(), jobs, bufferBytes());
  }

  public Setup withBufferBytes(long bytes) {
    return withFront(leaseMs(), backlogLimit(), bytes);
  }

  public Setup withTuning(Tuning other) {
    return new Setup(servers, replicas, partitions, front, other);
  }

  private Setup withFront(int leaseMs, long backlogLimit, long bufferBytes) {
    FrontConfig other =
        new FrontConfig(
            leaseMs,
            backlogLimit,
            bufferBytes,
            front.heapBytes(),
            front.heavySaveBytesPerSecond(),
            front.thresholds());
    return new Setup(servers, replicas, partitions, other, tuning);
  }

  /** Otherwise a spread or pooled sweep with settings by row may rightly be refused for good. */
  public boolean hasRoomForManyLanes() {
    return front.thresholds().lanesShare() == Thresholds.DEFAULT.lanesShare();
  }
}
