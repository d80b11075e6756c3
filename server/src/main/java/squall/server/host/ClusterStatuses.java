package squall.server.host;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import squall.api.ClusterStatus;
import squall.api.PartitionStatus;
import squall.api.Release;
import squall.api.ServerStatus;
import squall.core.model.Codecs;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.ClusterView;
import squall.replication.Node;
import squall.replication.Server;
import squall.server.call.Calls;
import squall.server.proto.OwnStatus;
import squall.server.resources.Heaps;

/** Describes the cluster as this server sees it, with what each server reports of itself. */
final class ClusterStatuses {
  private static final String OWN_STATUS = "own-status";
  private static final long ASK_TIMEOUT_MS = 300;

  private final Node node;
  private final Loop loop;

  ClusterStatuses(Node node, Loop loop, IntSupplier workers, Divergences divergences) {
    this.node = node;
    this.loop = loop;
    node.serve(
        OWN_STATUS,
        loop,
        (_, answer) -> {
          OwnStatus.Builder own =
              OwnStatus.newBuilder().setWorkers(workers.getAsInt()).setVersion(Release.VERSION);
          answer.accept(own.addAllProblems(divergences.problems()).build().toByteString());
        });
  }

  CompletableFuture<ClusterStatus> read() {
    return Calls.<ClusterView>ask(done -> node.status(loop, done)).thenCompose(this::status);
  }

  private CompletableFuture<ClusterStatus> status(ClusterView view) {
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setApiLevel(Release.API_LEVEL)
            .setClusterId(view.clusterId())
            .setHomeRegion(HomeRegion.of(node))
            .addAllRetired(view.retired())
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
    return Calls.all(view.servers().stream().map(each -> ask(each.server())).toList())
        .thenCombine(
            shortages(),
            (answers, shortages) ->
                withServers(
                    status.addAllProblems(shortages).setNowMs(loop.wallMs()),
                    view.servers(),
                    answers));
  }

  /** Of memory and disk, as this server's front sees them. */
  private CompletableFuture<List<String>> shortages() {
    return Calls.<Answer>ask(
            done ->
                node.call(
                    node.self(), Heaps.SHORTAGES, ByteString.EMPTY, ASK_TIMEOUT_MS, loop, done))
        .thenApply(
            answer ->
                answer instanceof Answer.Value(ByteString text)
                    ? text.toStringUtf8().lines().toList()
                    : List.of());
  }

  private static ClusterStatus withServers(
      ClusterStatus.Builder status, List<ClusterView.ServerView> servers, List<OwnStatus> answers) {
    for (int i = 0; i < servers.size(); i++) {
      OwnStatus own = answers.get(i);
      status
          .addServers(
              status(servers.get(i)).setWorkers(own.getWorkers()).setVersion(own.getVersion()))
          .addAllProblems(own.getProblemsList())
          .setHealthy(status.getHealthy() && own.getProblemsCount() == 0);
    }
    return status.build();
  }

  private static ServerStatus.Builder status(ClusterView.ServerView view) {
    Server server = view.server();
    return ServerStatus.newBuilder()
        .setName(server.name())
        .setUrl(server.url())
        .setPeerAddress(server.peerAddress())
        .setZone(server.zone())
        .setLeaving(view.leaving())
        .setState(view.state())
        .setReplicas(view.replicas())
        .setLeaders(view.leaders())
        .setFreeDiskBytes(view.freeDiskBytes());
  }

  /** Empty if it does not answer. */
  private CompletableFuture<OwnStatus> ask(Server server) {
    return Calls.<Answer>ask(
            done ->
                node.call(server.name(), OWN_STATUS, ByteString.EMPTY, ASK_TIMEOUT_MS, loop, done))
        .thenApply(
            answer ->
                answer instanceof Answer.Value(ByteString own)
                    ? Codecs.parse(OwnStatus.parser(), own)
                    : OwnStatus.getDefaultInstance());
  }
}
