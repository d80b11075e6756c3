package squall.server.host.sso;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static squall.server.call.Refusal.Kind.CONFLICT;
import static squall.server.call.Refusal.Kind.FORBIDDEN;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;
import static squall.server.jobs.input.Checks.quote;

import com.nimbusds.jwt.JWT;
import io.grpc.BindableService;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.BeginLoginReply;
import squall.api.BeginLoginRequest;
import squall.api.Done;
import squall.api.Grant;
import squall.api.LoginOffer;
import squall.api.LoginReply;
import squall.api.LoginRequest;
import squall.api.LogoutRequest;
import squall.api.Provider;
import squall.api.Token;
import squall.platform.Loop;
import squall.replication.Cluster;
import squall.server.call.Refusal;
import squall.server.call.SharedRead;
import squall.server.host.security.Identity;
import squall.server.host.security.Logins;
import squall.server.host.security.TokenTable;
import squall.server.host.security.Tokens;
import squall.server.jobs.input.Checks;

/** The calls that need no token, since they are how a person gets one. Any thread may call. */
public final class SignIn {
  private static final Logger LOG = LoggerFactory.getLogger(SignIn.class);

  /** The name of the provider through which people sign in. */
  private static final String FOR_PEOPLE = "";

  private final Cluster cluster;
  private final Tokens tokens;
  private final Loop loop;
  private final Providers providers;

  /** The loop owns both. Logins that come together share one change of the table. */
  private final List<Logins.Wanted> unsaved = new ArrayList<>();

  private final SharedRead<TokenTable> save = new SharedRead<>(this::saveAll);

  /** The loop is that of the tokens. */
  public SignIn(Cluster cluster, Tokens tokens, Loop loop) {
    this.cluster = cluster;
    this.tokens = tokens;
    this.loop = loop;
    providers = new Providers(loop::wallMs);
  }

  /** The admin's calls that set it up. */
  public BindableService service() {
    return new SsoService(tokens, loop, providers);
  }

  public LoginOffer offer() {
    return LoginOffer.newBuilder()
        .setOffered(tokens.known().provider(FOR_PEOPLE).isPresent())
        .build();
  }

  public CompletableFuture<BeginLoginReply> begin(BeginLoginRequest request) {
    String back = request.getRedirectUri();
    return withTable(
        table ->
            providers.use(
                forPeople(table),
                it ->
                    back.isEmpty() ? it.flows().beginOnDevice() : it.flows().beginInBrowser(back)));
  }

  public CompletableFuture<LoginReply> login(LoginRequest request) {
    return withTable(
        table ->
            switch (request.getProofCase()) {
              case ID_TOKEN -> exchange(IdTokens.parse(request.getIdToken()), table);
              case TICKET -> redeem(request, forPeople(table));
              case PROOF_NOT_SET -> throw INVALID.because("Give an `idToken` or a `ticket`.");
            });
  }

  /** The token ends first, so that it does so also while the provider is away. */
  public CompletableFuture<Done> logout(LogoutRequest request) {
    return withTable(
        table ->
            end(request.getToken(), table)
                .thenCompose(_ -> revoke(request.getTicket(), table))
                .thenApply(_ -> Done.getDefaultInstance()));
  }

  /**
   * A code can be redeemed only once, so no call goes to the provider while no change can be saved.
   */
  private <T> CompletableFuture<T> withTable(Function<TokenTable, CompletableFuture<T>> call) {
    return providers.admit(
        () ->
            completedFuture(true)
                .thenComposeAsync(_ -> tokens.latest(), loop)
                .thenComposeAsync(call, loop));
  }

  private static Provider forPeople(TokenTable table) {
    return table
        .provider(FOR_PEOPLE)
        .orElseThrow(
            () ->
                CONFLICT.because(
                    "This cluster has no provider to sign in through. Ask an admin for a token, or"
                        + " to run `squall sso set`."));
  }

  private CompletableFuture<LoginReply> exchange(JWT idToken, TokenTable table) {
    Provider provider = IdTokens.claimedProvider(idToken, table.providers());
    return providers
        .use(provider, it -> it.idTokens().verify(idToken, ""))
        .thenCompose(
            who -> {
              if (Logins.wasRevokedSince(tokens.known(), who, IdTokens.issuedMs(idToken))) {
                throw IdTokens.refusal(
                    "it is from before an admin revoked the logins of " + who.name());
              }
              return issue(who, "");
            });
  }

  private CompletableFuture<LoginReply> redeem(LoginRequest request, Provider provider) {
    return providers
        .use(provider, it -> it.flows().redeem(request.getTicket(), request.getCode()))
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case Flows.Waiting(boolean slowDown) ->
                      completedFuture(LoginReply.newBuilder().setSlowDown(slowDown).build());
                  case Flows.SignedIn proof -> finish(provider, proof);
                });
  }

  private CompletableFuture<LoginReply> finish(Provider provider, Flows.SignedIn proof) {
    return providers
        .use(provider, it -> it.idTokens().verify(proof.idToken(), proof.nonce()))
        .thenCompose(who -> issue(who, proof.next()));
  }

  private CompletableFuture<LoginReply> issue(Identity who, String ticket) {
    if (Logins.grantsOf(tokens.known(), who).isEmpty()) {
      throw ungranted(who);
    }
    Logins.Wanted login = new Logins.Wanted(who, TokenTable.newSecret());
    return completedFuture(login)
        .thenComposeAsync(
            _ -> {
              unsaved.add(login);
              return save.get();
            },
            loop)
        .thenApply(table -> reply(table, login).setTicket(ticket).build());
  }

  private CompletableFuture<TokenTable> saveAll() {
    List<Logins.Wanted> all = List.copyOf(unsaved);
    unsaved.clear();
    return tokens.change(table -> Logins.with(table, all, loop.wallMs(), tokens.surelyPastMs()));
  }

  private LoginReply.Builder reply(TokenTable table, Logins.Wanted login) {
    Token token = table.opensWith(login.secret());
    if (token == null) {
      throw UNAVAILABLE.because("The cluster's grants changed during this login. Try again.");
    }
    String groups = token.getGrantsList().stream().map(Grant::getGroup).collect(joining(","));
    LOG.info("{} signed in, with the grants of {}", token.getName(), groups);
    return LoginReply.newBuilder()
        .setToken(login.secret())
        .setName(token.getName())
        .setExpiresMs(token.getExpiresMs())
        .setGroups(groups)
        .setServers(cluster.members().stream().map(Cluster.Member::url).collect(joining(",")));
  }

  private CompletableFuture<?> end(String secret, TokenTable latest) {
    return latest.opensWith(secret) == null
        ? completedFuture(latest)
        : tokens.change(table -> Logins.without(table, secret));
  }

  private CompletableFuture<?> revoke(String ticket, TokenTable table) {
    if (ticket.isEmpty()) {
      return completedFuture(true);
    }
    return providers.use(
        forPeople(table),
        it -> {
          it.flows().revoke(ticket);
          return true;
        });
  }

  private static Refusal ungranted(Identity who) {
    String claim = quote(who.provider().getGroupsClaim());
    return FORBIDDEN.because(
        Checks.abridge(
            who.groups().isEmpty()
                ? "%s is in no group: the identity token has no claim %s. Ask an admin."
                    .formatted(who.name(), claim)
                : "%s is in no group that has a grant. The claim %s lists %s. Ask an admin."
                    .formatted(who.name(), claim, who.groups())));
  }
}
