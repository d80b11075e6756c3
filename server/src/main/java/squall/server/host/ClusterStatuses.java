package squall.server.host;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import squall.api.ClusterStatus;
import squall.api.PartitionStatus;
import squall.api.ServerStatus;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.ClusterView;
import squall.replication.Node;
import squall.replication.Server;
import squall.server.call.Calls;

/** Describes the cluster as this server sees it, with the workers that each server reports. */
final class ClusterStatuses {
  private static final String COUNT_WORKERS = "count-workers";
  private static final long COUNT_TIMEOUT_MS = 300;

  private final Node node;
  private final Loop loop;

  ClusterStatuses(Node node, Loop loop, IntSupplier workers) {
    this.node = node;
    this.loop = loop;
    node.serve(
        COUNT_WORKERS,
        loop,
        (_, answer) -> answer.accept(ByteString.copyFrom(Ints.toByteArray(workers.getAsInt()))));
  }

  CompletableFuture<ClusterStatus> read() {
    return Calls.<ClusterView>ask(done -> node.status(loop, done)).thenCompose(this::status);
  }

  private CompletableFuture<ClusterStatus> status(ClusterView view) {
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setClusterId(view.clusterId())
            .setHealthy(view.healthy())
            .setBalanced(view.balanced())
            .addAllProblems(view.problems());
    for (ClusterView.PartitionView partition : view.partitions()) {
      status.addPartitions(
          PartitionStatus.newBuilder()
              .setPartition(partition.partition())
              .setLeader(partition.leader())
              .addAllVoters(partition.voters())
              .addAllCatchingUp(partition.catchingUp()));
    }
    List<CompletableFuture<ServerStatus>> servers =
        view.servers().stream().map(this::status).toList();
    return Calls.all(servers).thenApply(all -> status.addAllServers(all).build());
  }

  private CompletableFuture<ServerStatus> status(ClusterView.ServerView view) {
    Server server = view.server();
    ServerStatus.Builder status =
        ServerStatus.newBuilder()
            .setName(server.name())
            .setUrl(server.url())
            .setPeerAddress(server.peerAddress())
            .setZone(server.zone())
            .setState(view.state())
            .setReplicas(view.replicas())
            .setLeaders(view.leaders())
            .setFreeDiskBytes(view.freeDiskBytes());
    return Calls.<Answer>ask(
            done ->
                node.call(
                    server.name(), COUNT_WORKERS, ByteString.EMPTY, COUNT_TIMEOUT_MS, loop, done))
        .thenApply(
            answer ->
                answer instanceof Answer.Value(ByteString count)
                    ? status.setWorkers(Ints.fromByteArray(count.toByteArray())).build()
                    : status.build());
  }
}
