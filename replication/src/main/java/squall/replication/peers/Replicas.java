package squall.replication.peers;

import squall.replication.wire.Directory;

/** How many replicas groups should have. */
public final class Replicas {
  private static final int OF_THE_DIRECTORY = 5;

  private Replicas() {}

  /** For one group, in a cluster of some size. */
  public static int wanted(Directory directory, int group, int servers) {
    int odd = servers > 2 && servers % 2 == 0 ? servers - 1 : servers;
    return group < directory.getPartitions()
        ? Math.min(directory.getReplicas(), servers)
        : Math.min(OF_THE_DIRECTORY, odd);
  }
}
