package squall.server;

import squall.platform.Loop;
import squall.replication.Cluster;
import squall.server.board.Board;
import squall.server.board.HintPoller;
import squall.server.board.MemoryBudget;
import squall.server.objects.ObjectStore;
import squall.server.objects.StoreAccess;
import squall.server.route.Partitions;

/** What every service of a front is built on. All that changes in it belongs to {@code loop}. */
public record FrontParts(
    Loop loop,
    FrontConfig config,
    Cluster cluster,
    Partitions partitions,
    Board board,
    HintPoller hints,
    MemoryBudget memory,
    ObjectStore store) {

  public static FrontParts start(
      Loop loop, Cluster cluster, FrontConfig config, StoreAccess stores) {
    Board board = new Board(cluster.partitions(), loop);
    Partitions partitions = new Partitions(cluster, loop, config, board);
    return new FrontParts(
        loop,
        config,
        cluster,
        partitions,
        board,
        new HintPoller(board, partitions, cluster, loop),
        new MemoryBudget(board, cluster.partitions(), config.thresholds(), loop.random()),
        new ObjectStore(loop, cluster, stores));
  }
}
