package squall.simulation.cluster;

import java.util.List;
import squall.core.model.Footprints;
import squall.replication.Tuning;
import squall.server.board.MemoryBudget;
import squall.server.config.FrontConfig;
import squall.server.config.Thresholds;

/**
 * How a simulated cluster is founded.
 *
 * @param zones of each founder, or empty if servers take three zones in turn
 */
public record Setup(
    int servers,
    int replicas,
    int partitions,
    FrontConfig front,
    Tuning tuning,
    List<String> zones) {

  public Setup(int servers, int replicas, int partitions, FrontConfig front, Tuning tuning) {
    this(servers, replicas, partitions, front, tuning, List.of());
  }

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

  public Setup withServersIn(List<String> theirZones, int copies) {
    return new Setup(theirZones.size(), copies, partitions, front, tuning, theirZones);
  }

  public Setup withLeaseMs(int ms) {
    return withFront(ms, backlogLimit(), bufferBytes(), front.thresholds());
  }

  public Setup withBacklogLimit(long jobs) {
    return withFront(leaseMs(), jobs, bufferBytes(), front.thresholds());
  }

  public Setup withBufferBytes(long bytes) {
    return withFront(leaseMs(), backlogLimit(), bytes, front.thresholds());
  }

  public Setup withConnections(int most) {
    return withFront(
        leaseMs(), backlogLimit(), bufferBytes(), front.thresholds().withConnections(most));
  }

  public Setup withTuning(Tuning other) {
    return new Setup(servers, replicas, partitions, front, other, zones);
  }

  /**
   * A pool takes memory for good, in each partition and again on the board. A small memory grows by
   * just that much, so that no setting need be refused for good and jobs have as little as ever.
   */
  public Setup withRoomForPools(int pools) {
    if (hasRoomForManyLanes()) {
      return this;
    }
    double bytes = 2.0 * partitions * pools * Footprints.QUEUE / MemoryBudget.FOR_MANY_LANES;
    Thresholds small = front.thresholds();
    Thresholds larger =
        new Thresholds(
            small.manyWorkers(),
            small.smallFleetSlots(),
            small.jobsInFlight(),
            small.smallQueueSlices(),
            small.startedShare(),
            small.lanesShare() + bytes / front.heapBytes(),
            small.connections());
    return withFront(leaseMs(), backlogLimit(), bufferBytes(), larger);
  }

  private Setup withFront(int leaseMs, long backlogLimit, long bufferBytes, Thresholds thresholds) {
    FrontConfig other =
        new FrontConfig(
            leaseMs,
            backlogLimit,
            bufferBytes,
            front.heapBytes(),
            front.heavySaveBytesPerSecond(),
            thresholds);
    return new Setup(servers, replicas, partitions, other, tuning, zones);
  }

  /** Otherwise a spread or pooled sweep with settings by row may rightly be refused for good. */
  public boolean hasRoomForManyLanes() {
    return front.thresholds().lanesShare() == Thresholds.DEFAULT.lanesShare();
  }
}
