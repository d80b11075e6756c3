package squall.replication;

import java.util.List;

/**
 * What one server knows of the cluster. It needs no majority.
 *
 * @param retired servers that were taken off the list for their silence, and may return
 * @param healthy every partition has a leader and all its replicas, caught up, and no disk is full
 * @param balanced replicas and leaders are spread evenly, and none is moving
 * @param problems what is wrong, whom the cluster waits for, and the command that mends it
 */
public record ClusterView(
    String clusterId,
    List<ServerView> servers,
    List<String> retired,
    List<PartitionView> partitions,
    boolean healthy,
    boolean balanced,
    List<String> problems) {

  /** {@code state} is "up", "catching up", "waiting", "leaving", "unreachable" or "lost". */
  public record ServerView(
      Server server,
      String state,
      int replicas,
      int leaders,
      long freeDiskBytes,
      boolean leaving) {}

  /** {@code leader} is empty if it has none. */
  public record PartitionView(
      int partition, String leader, List<String> voters, List<String> catchingUp) {}
}
