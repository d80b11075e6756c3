package squall.server.host.sso;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.ChangeSsoRequest;
import squall.api.Done;
import squall.api.GetSsoRequest;
import squall.api.Provider;
import squall.api.SsoGrpc;
import squall.api.SsoSettings;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.host.security.SsoEdits;
import squall.server.host.security.TokenTable;
import squall.server.host.security.Tokens;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Stamp;

/** Providers and grants. Every change is logged with the name of the token that made it. */
final class SsoService extends SsoGrpc.SsoImplBase {
  private static final Logger LOG = LoggerFactory.getLogger(SsoService.class);
  private static final int MAX_PEM_BYTES = 32 << 10;

  private final Tokens tokens;
  private final Loop loop;
  private final Providers providers;

  SsoService(Tokens tokens, Loop loop, Providers providers) {
    this.tokens = tokens;
    this.loop = loop;
    this.providers = providers;
  }

  @Override
  public void getSso(GetSsoRequest request, StreamObserver<SsoSettings> caller) {
    Calls.answerOnLoop(
        loop,
        caller,
        () ->
            tokens
                .latest()
                .thenApply(it -> SsoSettings.newBuilder().addAllProviders(it.providers()).build()));
  }

  @Override
  public void changeSso(ChangeSsoRequest request, StreamObserver<Done> caller) {
    Tokens.Pass editor = Tokens.CALLER.get();
    Calls.answer(loop, caller, () -> change(request, editor));
  }

  private Supplier<CompletableFuture<Done>> change(ChangeSsoRequest request, Tokens.Pass editor) {
    String name = request.getProvider();
    if (!name.matches("[\\w.-]{0,32}")) {
      throw INVALID.because("A provider's name is up to 32 letters, digits and any of . _ -");
    }
    Stamp stamp = Stamp.of("change sso", request.getKey(), request);
    Change change = checked(request);
    return () ->
        (request.hasSet() ? tryOut(provider(request)) : completedFuture(true))
            .thenComposeAsync(_ -> tokens.change(editor, stamp, change.edit), loop)
            .thenApply(
                _ -> {
                  LOG.info(
                      "Token {} {}, for provider '{}'",
                      editor.token().getName(),
                      change.deed,
                      name);
                  return Done.getDefaultInstance();
                });
  }

  private record Change(String deed, UnaryOperator<TokenTable> edit) {}

  private static Change checked(ChangeSsoRequest request) {
    String name = request.getProvider();
    if (request.hasSet()) {
      Provider provider = provider(request);
      return new Change("set the issuer " + provider.getIssuer(), it -> SsoEdits.set(it, provider));
    }
    if (request.hasGrant()) {
      return new Change(
          "granted rights to " + request.getGrant().getGroup(),
          it -> SsoEdits.grant(it, name, request.getGrant()));
    }
    if (request.hasRevoke()) {
      return new Change(
          "revoked the grant of " + request.getRevoke(),
          it -> SsoEdits.revoke(it, name, request.getRevoke()));
    }
    if (request.getUnset()) {
      return new Change("removed all settings", it -> SsoEdits.unset(it, name));
    }
    throw INVALID.because("Give one of `set`, `unset`, `grant` and `revoke`.");
  }

  private static Provider provider(ChangeSsoRequest request) {
    Provider given = request.getSet();
    if (given.getIssuer().isBlank() || given.getClientId().isBlank()) {
      throw INVALID.because("A provider needs an `issuer` and a `clientId`.");
    }
    if (!given.getName().isEmpty() || given.getGrantsCount() > 0) {
      throw INVALID.because(
          "Name the provider in `provider`, and give each grant in a call of its own.");
    }
    Checks.name("the issuer", given.getIssuer());
    Checks.name("the client's ID", given.getClientId());
    Checks.name("the claim's name", given.getGroupsClaim());
    Checks.atMost("Bytes of certificates", given.getCaPemBytes().size(), MAX_PEM_BYTES);
    return Provider.newBuilder()
        .setName(request.getProvider())
        .setIssuer(given.getIssuer())
        .setClientId(given.getClientId())
        .setGroupsClaim(given.getGroupsClaim().isEmpty() ? "groups" : given.getGroupsClaim())
        .setCaPem(given.getCaPem())
        .build();
  }

  /** A provider that does not answer now is most likely mistyped, and no repeat would help. */
  private CompletableFuture<?> tryOut(Provider provider) {
    return providers
        .tryOut(provider)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    UNAVAILABLE.explains(failure)
                        ? INVALID.because(Calls.cause(failure).getMessage() + " Nothing was set.")
                        : failure));
  }
}
