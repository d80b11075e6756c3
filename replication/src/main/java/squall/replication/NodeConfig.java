package squall.replication;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * What a server must know before it has read its disk or heard from a peer.
 *
 * @param self this server's name
 * @param seeds this server and those that it first asks for the directory; at founding, all
 * @param replicas copies of each partition, or one on each server if there are fewer servers
 */
public record NodeConfig(
    String clusterId,
    String self,
    List<Server> seeds,
    int partitions,
    int replicas,
    Tuning tuning) {
  public static final int MAX_PARTITIONS = 1024;
  public static final int MAX_SERVERS = 64;

  public NodeConfig {
    seeds = List.copyOf(seeds);
    List<String> names = seeds.stream().map(Server::name).toList();
    checkArgument(!clusterId.isEmpty(), "The cluster ID is empty.");
    checkArgument(names.contains(self), "Server %s is not among the servers %s.", self, names);
    checkArgument(
        names.stream().distinct().count() == names.size(), "Two servers share a name: %s.", names);
    checkArgument(
        partitions >= 1 && partitions <= MAX_PARTITIONS,
        "The number of partitions must be from 1 to %s, not %s.",
        MAX_PARTITIONS,
        partitions);
    checkArgument(
        List.of(1, 3, 5).contains(replicas),
        "The number of replicas must be 1, 3 or 5, not %s.",
        replicas);
  }

  /** What to tell an operator whose settings have another number of partitions than the cluster. */
  public static String wrongPartitions(int ofCluster, int configured) {
    return "The cluster has %1$d partitions, but this server's settings say %2$d. Set `partitions = %1$d` in its server.toml."
        .formatted(ofCluster, configured);
  }

  /** With the default tuning. */
  public NodeConfig(
      String clusterId, String self, List<Server> seeds, int partitions, int replicas) {
    this(clusterId, self, seeds, partitions, replicas, Tuning.DEFAULT);
  }
}
