package squall.server.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.security.MessageDigest;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.AddServerRequest;
import squall.api.AdminGrpc;
import squall.api.BackupPage;
import squall.api.BackupRequest;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.Done;
import squall.api.Durations;
import squall.api.JoinReply;
import squall.api.JoinRequest;
import squall.api.ListTokensReply;
import squall.api.ListTokensRequest;
import squall.api.RemoveServerRequest;
import squall.api.RevokeTokenRequest;
import squall.api.Role;
import squall.api.SetHomeRegionRequest;
import squall.api.Token;
import squall.api.TrustServerRequest;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.BackupAnswer;
import squall.replication.Node;
import squall.replication.Receipt;
import squall.replication.Server;
import squall.replication.Waiver;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal.Kind;
import squall.server.host.config.ClusterConfig;
import squall.server.host.security.Logins;
import squall.server.host.security.TokenTable;
import squall.server.host.security.Tokens;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Stamp;
import squall.server.objects.Pins;
import squall.server.webhooks.WebhookTable;

/** Servers, backups and tokens. Every change is logged with the name of the token that made it. */
final class AdminService extends AdminGrpc.AdminImplBase {
  private static final Logger LOG = LoggerFactory.getLogger(AdminService.class);
  private static final int REFRESH_TIMEOUT_MS = 2_000;

  private final Node node;
  private final Tokens tokens;
  private final Loop loop;
  private final Admissions admissions;
  private final Pins pins;
  private final byte[] configProof;
  private final ClusterStatuses statuses;

  AdminService(
      Node node,
      Tokens tokens,
      Loop loop,
      ClusterConfig cluster,
      String trusted,
      IntSupplier workers,
      Divergences divergences,
      Pins pins) {
    this.pins = pins;
    this.node = node;
    this.tokens = tokens;
    this.loop = loop;
    this.admissions = new Admissions(node, tokens, loop, cluster, trusted);
    this.configProof = cluster.proof().getBytes(UTF_8);
    this.statuses = new ClusterStatuses(node, loop, workers, divergences);
  }

  @Override
  public void getCluster(ClusterStatusRequest request, StreamObserver<ClusterStatus> caller) {
    String leaving = request.getLeaving();
    Token token = Caller.TOKEN.get();
    Calls.answerOnLoop(
        loop,
        caller,
        () ->
            statuses
                .read()
                .thenCompose(
                    status ->
                        mayWronglyOmit(status, leaving)
                            ? refreshDirectory().thenCompose(_ -> statuses.read())
                            : completedFuture(status))
                .thenApply(status -> status.toBuilder().setCaller(token).build()));
  }

  /** A server that is cut off may never have heard of another. It does know when it has left. */
  private boolean mayWronglyOmit(ClusterStatus status, String name) {
    return !name.isEmpty()
        && !name.equals(node.self())
        && status.getServersList().stream().noneMatch(server -> server.getName().equals(name));
  }

  private CompletableFuture<Answer> refreshDirectory() {
    return Admissions.change(done -> node.refreshSettings(REFRESH_TIMEOUT_MS, loop, done));
  }

  @Override
  public void addServer(AddServerRequest request, StreamObserver<Done> caller) {
    String by = callerName();
    Tokens.Pass editor = Tokens.CALLER.get();
    Calls.answer(
        loop,
        caller,
        () -> {
          Server server = admissions.checked(request);
          Receipt receipt = Stamp.of("add server", request.getKey(), request).receipt();
          return () ->
              changeDirectory(
                      editor,
                      done -> node.addServer(server, request.getMemberKey(), receipt, loop, done))
                  .thenApply(_ -> logged(by, "added server " + server.name()));
        });
  }

  @Override
  public void join(JoinRequest request, StreamObserver<JoinReply> caller) {
    String by = callerName();
    Tokens.Pass pass = Tokens.CALLER.get();
    Calls.answer(
        loop,
        caller,
        () -> {
          if (request.hasMember()) {
            return () -> CompletableFuture.completedFuture(admissions.answer(request.getMember()));
          }
          Server spare = admissions.checked(request);
          return () ->
              admissions
                  .admit(pass, spare, request)
                  .thenApply(
                      reply -> {
                        logged(by, "joined as server " + reply.getName() + " at " + spare.url());
                        return reply;
                      });
        });
  }

  @Override
  public void removeServer(RemoveServerRequest request, StreamObserver<Done> caller) {
    String by = callerName();
    Tokens.Pass editor = Tokens.CALLER.get();
    String deed =
        (request.getLost() ? "declared lost server " : "removed server ") + request.getName();
    Calls.answer(
        loop,
        caller,
        () -> {
          Receipt receipt = Stamp.of("remove server", request.getKey(), request).receipt();
          Consumer<Consumer<Answer>> removal =
              done -> node.removeServer(request.getName(), request.getLost(), receipt, loop, done);
          return () ->
              (request.getLost()
                      ? repair(editor, request.getConfigProof(), removal)
                      : changeDirectory(editor, removal))
                  .thenApply(_ -> logged(by, deed));
        });
  }

  @Override
  public void setHomeRegion(SetHomeRegionRequest request, StreamObserver<Done> caller) {
    String by = callerName();
    Tokens.Pass editor = Tokens.CALLER.get();
    String region = request.getRegion();
    Calls.answer(
        loop,
        caller,
        () -> {
          Stamp stamp = Stamp.of("home region", request.getKey(), request);
          return () ->
              tokens
                  .confirm(editor)
                  .thenCompose(_ -> HomeRegion.set(node, loop, region, stamp))
                  .thenApply(_ -> logged(by, "set the home region to '" + region + "'"));
        });
  }

  @Override
  public void trustServer(TrustServerRequest request, StreamObserver<Done> caller) {
    Set<Waiver> waivers = EnumSet.noneOf(Waiver.class);
    if (request.getMoved()) {
      waivers.add(Waiver.MOVED);
    }
    if (request.getAcceptLoss()) {
      waivers.add(Waiver.LOSS);
    }
    String deed =
        "trusted the disk of server "
            + request.getName()
            + (waivers.isEmpty() ? "" : ", waiving " + waivers);
    String by = callerName();
    Tokens.Pass editor = Tokens.CALLER.get();
    Calls.answerOnLoop(
        loop,
        caller,
        () ->
            repair(
                    editor,
                    request.getConfigProof(),
                    done -> node.trustServer(request.getName(), waivers, loop, done))
                .thenApply(_ -> logged(by, deed)));
  }

  @Override
  public void backup(BackupRequest request, StreamObserver<BackupPage> caller) {
    String by = callerName();
    ByteString cursor = request.getCursor();
    Set<String> secrets = Set.of(TokenTable.SETTING, WebhookTable.SETTING);
    Supplier<CompletableFuture<BackupPage>> read =
        () ->
            Calls.<BackupAnswer>ask(done -> node.backUp(cursor, secrets, loop, done))
                .thenApply(AdminService::page);
    Calls.answerOnLoop(
        loop,
        caller,
        () ->
            (cursor.isEmpty()
                    ? pins.around(request.getKey(), read)
                        .thenApply(it -> it.cut().toBuilder().setWarning(it.warning()).build())
                    : read.get())
                .thenApply(
                    page -> {
                      if (cursor.isEmpty()) {
                        logged(by, "began a backup");
                      }
                      return page;
                    }));
  }

  @Override
  public void createToken(Token request, StreamObserver<Token> caller) {
    String by = callerName();
    Tokens.Pass editor = Tokens.CALLER.get();
    String secret = request.getSecret().isEmpty() ? TokenTable.newSecret() : request.getSecret();
    Calls.answer(
        loop,
        caller,
        () -> {
          Token token = completed(request).setSecret(secret).build();
          Stamp stamp = Stamp.of("create token", secret, request.toBuilder().clearSecret().build());
          return () ->
              tokens
                  .change(
                      editor,
                      stamp,
                      table ->
                          table.makingRoomFor(token.getName(), tokens.surelyPastMs()).with(token))
                  .thenApply(table -> created(table, secret, by));
        });
  }

  private Token.Builder completed(Token request) {
    if (request.getExpiresMs() != 0) {
      throw Kind.INVALID.because("The server sets `expires_ms`. Give `valid_for_ms`.");
    }
    Checks.inRange("valid_for_ms", request.getValidForMs(), Durations.LONGEST.toMillis());
    long nowMs = loop.wallMs();
    Token.Builder token = request.toBuilder().setCreatedMs(nowMs).clearValidForMs();
    if (request.getValidForMs() != 0) {
      token.setExpiresMs(nowMs + request.getValidForMs());
    }
    if (request.getRole() == Role.ROLE_JOIN && request.getMaxServers() == 0) {
      token.setMaxServers(node.staying());
    }
    return token;
  }

  private static Token created(TokenTable table, String secret, String by) {
    Token token = table.opensWith(secret);
    if (token == null) {
      throw Kind.CONFLICT.because("The token with this secret was revoked. Draw a new secret.");
    }
    logged(by, "created token " + token.getName());
    return token.toBuilder().setSecret(secret).build();
  }

  @Override
  public void revokeToken(RevokeTokenRequest request, StreamObserver<Done> caller) {
    String by = callerName();
    Tokens.Pass editor = Tokens.CALLER.get();
    Calls.answerOnLoop(
        loop,
        caller,
        () ->
            tokens
                .change(
                    editor,
                    Stamp.of("revoke token", request.getKey(), request),
                    table -> Logins.revoking(table, request.getName(), loop.wallMs()))
                .thenApply(_ -> logged(by, "revoked token " + request.getName())));
  }

  @Override
  public void listTokens(ListTokensRequest request, StreamObserver<ListTokensReply> caller) {
    Calls.answerOnLoop(
        loop,
        caller,
        () ->
            tokens
                .latest()
                .thenApply(
                    table -> ListTokensReply.newBuilder().addAllTokens(table.list()).build()));
  }

  /** The call may have been let in by a server that was cut off, and missed a revocation. */
  private CompletableFuture<Answer> changeDirectory(
      Tokens.Pass editor, Consumer<Consumer<Answer>> change) {
    return tokens.confirm(editor).thenCompose(_ -> Admissions.change(change));
  }

  private CompletableFuture<Answer> repair(
      Tokens.Pass editor, String proof, Consumer<Consumer<Answer>> change) {
    boolean hasConfig = MessageDigest.isEqual(proof.getBytes(UTF_8), configProof);
    return tokens.confirmForRepair(editor, hasConfig).thenCompose(_ -> Admissions.change(change));
  }

  private static BackupPage page(BackupAnswer answer) {
    return switch (answer) {
      case BackupAnswer.Page(var data, var cursor) ->
          BackupPage.newBuilder().setData(data).setCursor(cursor).build();
      case BackupAnswer.NotNow(String reason) -> throw Kind.UNAVAILABLE.because(reason);
      case BackupAnswer.Lost(String reason) ->
          throw Kind.CONFLICT.because(reason + " Begin a new backup.");
      case BackupAnswer.BadCursor _ ->
          throw Kind.INVALID.because(
              "That is not the `cursor` of a backup's page. Give none to begin a backup.");
    };
  }

  private static String callerName() {
    return Caller.TOKEN.get().getName();
  }

  private static Done logged(String token, String deed) {
    LOG.info("Token {} {}", token, deed);
    return Done.getDefaultInstance();
  }
}
