package squall.server.host.sso;

import static squall.server.call.Refusal.Kind.CONFLICT;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.UNAUTHENTICATED;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.InvalidProtocolBufferException;
import com.nimbusds.jwt.JWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.TokenRevocationRequest;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationGrantError;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationRequest;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationResponse;
import com.nimbusds.oauth2.sdk.device.DeviceCode;
import com.nimbusds.oauth2.sdk.device.DeviceCodeGrant;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import java.io.IOException;
import java.net.URI;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.BeginLoginReply;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;
import squall.server.proto.LoginTicket;

/** OAuth's ways to an identity token, as a public client. They keep no state, and they block. */
record Flows(ProviderLink link) {
  /** RFC 8628 says so, for a provider that names no interval. */
  private static final int USUAL_INTERVAL_S = 5;

  private static final int LONGEST_INTERVAL_S = 600;

  /** What came of a ticket. */
  sealed interface Outcome {}

  record Waiting(boolean slowDown) implements Outcome {}

  /** {@code next} is the ticket for a renewal, or empty. */
  record SignedIn(JWT idToken, String nonce, String next) implements Outcome {}

  /** Keycloak demands PKCE here too, if it does in a browser. Others pass over those fields. */
  BeginLoginReply beginOnDevice() {
    CodeVerifier verifier = new CodeVerifier();
    var request =
        new DeviceAuthorizationRequest.Builder(client())
            .endpointURI(offered(link.published.getDeviceAuthorizationEndpointURI(), "device flow"))
            .scope(scope("offline_access"))
            .customParameter(
                "code_challenge",
                CodeChallenge.compute(CodeChallengeMethod.S256, verifier).getValue())
            .customParameter("code_challenge_method", CodeChallengeMethod.S256.getValue())
            .build();
    DeviceAuthorizationResponse response;
    try {
      response = DeviceAuthorizationResponse.parse(link.send(request.toHTTPRequest()));
    } catch (IOException | ParseException e) {
      throw link.trouble(e);
    }
    if (!response.indicatesSuccess()) {
      throw CONFLICT.because(
          said(response.toErrorResponse().getErrorObject())
              + " An admin must allow the device flow for the public client '%s' there."
                  .formatted(client()));
    }
    var begun = response.toSuccessResponse();
    long intervalS = begun.getInterval() > 0 ? begun.getInterval() : USUAL_INTERVAL_S;
    URI page =
        Objects.requireNonNullElse(begun.getVerificationURIComplete(), begun.getVerificationURI());
    return BeginLoginReply.newBuilder()
        .setUrl(page.toString())
        .setUserCode(begun.getUserCode().getValue())
        .setIntervalMs(1_000 * Math.clamp(intervalS, 1, LONGEST_INTERVAL_S))
        .setTicket(
            encode(
                LoginTicket.newBuilder()
                    .setDeviceCode(begun.getDeviceCode().getValue())
                    .setVerifier(verifier.getValue())))
        .build();
  }

  /** The provider holds {@code back} against the addresses that are registered for the client. */
  BeginLoginReply beginInBrowser(String back) {
    CodeVerifier verifier = new CodeVerifier();
    State state = new State();
    Nonce nonce = new Nonce();
    URI redirect = Checks.parsed(() -> URI.create(back));
    URI page = offered(link.published.getAuthorizationEndpointURI(), "page to sign in at");
    AuthenticationRequest request =
        Checks.parsed(
            () ->
                new AuthenticationRequest.Builder(ResponseType.CODE, scope(), client(), redirect)
                    .endpointURI(page)
                    .state(state)
                    .nonce(nonce)
                    .codeChallenge(verifier, CodeChallengeMethod.S256)
                    .build());
    return BeginLoginReply.newBuilder()
        .setUrl(request.toURI().toString())
        .setState(state.getValue())
        .setTicket(
            encode(
                LoginTicket.newBuilder()
                    .setRedirectUri(back)
                    .setVerifier(verifier.getValue())
                    .setNonce(nonce.getValue())))
        .build();
  }

  Outcome redeem(String text, String code) {
    LoginTicket ticket = decode(text);
    URI endpoint = offered(link.published.getTokenEndpointURI(), "token endpoint");
    var request =
        new TokenRequest.Builder(endpoint, client(), Checks.parsed(() -> grant(ticket, code)));
    if (ticket.hasDeviceCode()) {
      request.customParameter("code_verifier", ticket.getVerifier());
    }
    TokenResponse response;
    try {
      response = OIDCTokenResponseParser.parse(link.send(request.build().toHTTPRequest()));
    } catch (IOException | ParseException e) {
      throw link.trouble(e);
    }
    if (!response.indicatesSuccess()) {
      ErrorObject error = response.toErrorResponse().getErrorObject();
      boolean slowDown = DeviceAuthorizationGrantError.SLOW_DOWN.equals(error);
      if (slowDown || DeviceAuthorizationGrantError.AUTHORIZATION_PENDING.equals(error)) {
        return new Waiting(slowDown);
      }
      throw UNAUTHENTICATED.because(said(error));
    }
    var tokens = response.toSuccessResponse().getTokens().toOIDCTokens();
    if (tokens.getIDToken() == null) {
      throw UNAUTHENTICATED.because("The provider gave no identity token.");
    }
    // A provider that sends no new refresh token lets the old one be used again.
    String refresh =
        tokens.getRefreshToken() == null
            ? ticket.getRefreshToken()
            : tokens.getRefreshToken().getValue();
    boolean renews = !refresh.isEmpty() && !ticket.hasRedirectUri();
    String next = renews ? encode(LoginTicket.newBuilder().setRefreshToken(refresh)) : "";
    return new SignedIn(tokens.getIDToken(), ticket.getNonce(), next);
  }

  /** By RFC 7009, if the provider offers that. */
  void revoke(String text) {
    String refresh = decode(text).getRefreshToken();
    URI endpoint = link.published.getRevocationEndpointURI();
    if (endpoint != null && !refresh.isBlank()) {
      try {
        link.send(
                new TokenRevocationRequest(endpoint, client(), new RefreshToken(refresh))
                    .toHTTPRequest())
            .ensureStatusCode(200);
      } catch (IOException | ParseException e) {
        throw link.trouble(e);
      }
    }
  }

  private static AuthorizationGrant grant(LoginTicket ticket, String code) {
    return switch (ticket.getStepCase()) {
      case DEVICE_CODE -> new DeviceCodeGrant(new DeviceCode(ticket.getDeviceCode()));
      case REDIRECT_URI ->
          new AuthorizationCodeGrant(
              new AuthorizationCode(code),
              URI.create(ticket.getRedirectUri()),
              new CodeVerifier(ticket.getVerifier()));
      case REFRESH_TOKEN -> new RefreshTokenGrant(new RefreshToken(ticket.getRefreshToken()));
      case STEP_NOT_SET -> throw foreignTicket();
    };
  }

  /** Some providers give groups only to those who ask, and others refuse a scope that they lack. */
  private Scope scope(String... more) {
    Scope known = Objects.requireNonNullElse(link.published.getScopes(), new Scope());
    Scope scope = new Scope("openid");
    Stream.concat(Stream.of("profile", "email", "groups"), Stream.of(more))
        .filter(known::contains)
        .forEach(scope::add);
    return scope;
  }

  private ClientID client() {
    return new ClientID(link.provider.getClientId());
  }

  private URI offered(@Nullable URI endpoint, String what) {
    if (endpoint == null) {
      throw CONFLICT.because(
          "The provider %s has no %s.".formatted(link.provider.getIssuer(), what));
    }
    return endpoint;
  }

  private static String said(ErrorObject error) {
    String code = Objects.requireNonNullElse(error.getCode(), "HTTP " + error.getHTTPStatusCode());
    String more = error.getDescription() == null ? "" : " (" + error.getDescription() + ")";
    return Checks.abridge("The provider refused: " + code + more + ".");
  }

  private String encode(LoginTicket.Builder ticket) {
    byte[] bytes = ticket.setIssuer(link.provider.getIssuer()).build().toByteArray();
    return BaseEncoding.base64Url().omitPadding().encode(bytes);
  }

  private LoginTicket decode(String text) {
    LoginTicket ticket;
    try {
      ticket = LoginTicket.parseFrom(BaseEncoding.base64Url().omitPadding().decode(text));
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw foreignTicket();
    }
    if (!ticket.getIssuer().equals(link.provider.getIssuer())) {
      throw UNAUTHENTICATED.because("The cluster has another provider now.");
    }
    return ticket;
  }

  private static Refusal foreignTicket() {
    return INVALID.because("`ticket` must be that of an earlier reply, unchanged.");
  }
}
