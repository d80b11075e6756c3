package squall.server.host;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.AddServerRequest;
import squall.api.AdminGrpc;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.Done;
import squall.api.ListTokensReply;
import squall.api.ListTokensRequest;
import squall.api.PartitionStatus;
import squall.api.RemoveServerRequest;
import squall.api.RevokeTokenRequest;
import squall.api.ServerStatus;
import squall.api.Token;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.ClusterView;
import squall.replication.Node;
import squall.replication.Server;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal.Kind;
import squall.server.host.config.Addresses;
import squall.server.host.security.TokenTable;
import squall.server.host.security.Tokens;

/** Servers and tokens. Every change is logged with the name of the token that made it. */
final class AdminService extends AdminGrpc.AdminImplBase {
  private static final Logger LOG = LoggerFactory.getLogger(AdminService.class);
  private static final String COUNT_WORKERS = "count-workers";
  private static final long COUNT_TIMEOUT_MS = 300;

  private final Node node;
  private final Tokens tokens;
  private final Loop loop;
  private final boolean tls;

  AdminService(Node node, Tokens tokens, Loop loop, boolean tls, IntSupplier workers) {
    this.node = node;
    this.tokens = tokens;
    this.loop = loop;
    this.tls = tls;
    node.serve(
        COUNT_WORKERS,
        loop,
        (_, answer) -> answer.accept(ByteString.copyFrom(Ints.toByteArray(workers.getAsInt()))));
  }

  @Override
  public void getCluster(ClusterStatusRequest request, StreamObserver<ClusterStatus> caller) {
    Calls.answer(
        loop,
        caller,
        () ->
            () ->
                AdminService.<ClusterView>ask(done -> node.status(loop, done))
                    .thenCompose(this::status));
  }

  @Override
  public void addServer(AddServerRequest request, StreamObserver<Done> caller) {
    String by = callerName();
    Calls.answer(
        loop,
        caller,
        () -> {
          Server server = checked(request);
          return () ->
              changeServers(done -> node.addServer(server, loop, done))
                  .thenApply(_ -> logged(by, "added server " + server.name()));
        });
  }

  @Override
  public void removeServer(RemoveServerRequest request, StreamObserver<Done> caller) {
    String by = callerName();
    String deed =
        (request.getLost() ? "declared lost server " : "removed server ") + request.getName();
    Calls.answer(
        loop,
        caller,
        () ->
            () ->
                changeServers(
                        done -> node.removeServer(request.getName(), request.getLost(), loop, done))
                    .thenApply(_ -> logged(by, deed)));
  }

  @Override
  public void createToken(Token request, StreamObserver<Token> caller) {
    String by = callerName();
    Token token =
        request.toBuilder().setCreatedMs(loop.wallMs()).setSecret(TokenTable.newSecret()).build();
    Calls.answer(
        loop,
        caller,
        () ->
            () ->
                tokens
                    .change(table -> table.with(token))
                    .thenApply(_ -> logged(by, "created token " + token.getName()))
                    .thenApply(_ -> token));
  }

  @Override
  public void revokeToken(RevokeTokenRequest request, StreamObserver<Done> caller) {
    String by = callerName();
    Calls.answer(
        loop,
        caller,
        () ->
            () ->
                tokens
                    .change(table -> table.without(request.getName()))
                    .thenApply(_ -> logged(by, "revoked token " + request.getName())));
  }

  @Override
  public void listTokens(ListTokensRequest request, StreamObserver<ListTokensReply> caller) {
    Calls.answer(
        loop,
        caller,
        () ->
            () ->
                tokens
                    .latest()
                    .thenApply(
                        table -> ListTokensReply.newBuilder().addAllTokens(table.list()).build()));
  }

  private Server checked(AddServerRequest request) {
    Server server =
        new Server(
            request.getName(), request.getUrl(), request.getPeerAddress(), request.getZone());
    try {
      if (Addresses.usesTls(Addresses.checked(server)) != tls) {
        throw Kind.INVALID.because("This cluster's URLs begin with " + (tls ? "https." : "http."));
      }
      return server;
    } catch (IllegalArgumentException e) {
      throw Kind.INVALID.because(String.valueOf(e.getMessage()));
    }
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
    return AdminService.<Answer>ask(
            done ->
                node.call(
                    server.name(), COUNT_WORKERS, ByteString.EMPTY, COUNT_TIMEOUT_MS, loop, done))
        .thenApply(
            answer ->
                answer instanceof Answer.Value(ByteString count)
                    ? status.setWorkers(Ints.fromByteArray(count.toByteArray())).build()
                    : status.build());
  }

  private static CompletableFuture<Answer> changeServers(Consumer<Consumer<Answer>> change) {
    return ask(change)
        .thenApply(
            answer ->
                switch (answer) {
                  case Answer.Value _ -> answer;
                  case Answer.Refused(String reason) -> throw Kind.CONFLICT.because(reason);
                  case Answer.Unknown(String reason) -> throw Kind.UNAVAILABLE.because(reason);
                });
  }

  private static <T> CompletableFuture<T> ask(Consumer<Consumer<T>> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    question.accept(answer::complete);
    return answer;
  }

  private static String callerName() {
    return Caller.TOKEN.get().getName();
  }

  private static Done logged(String token, String deed) {
    LOG.info("Token {} {}", token, deed);
    return Done.getDefaultInstance();
  }
}
