package squall.server.host.sso;

import static squall.server.call.Refusal.Kind.UNAUTHENTICATED;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.text.ParseException;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Provider;
import squall.server.call.Refusal;
import squall.server.host.security.Identity;
import squall.server.jobs.input.Checks;

/** Checks one provider's identity tokens: signature, issuer, audience and time. It may block. */
final class IdTokens {
  /** A token with an unknown key has the keys fetched again, but only twice in this time. */
  private static final long KEY_FETCH_GAP_MS = 5_000;

  private static final List<String> LABEL_CLAIMS = List.of("preferred_username", "email", "sub");

  private final ProviderLink link;
  private final JWKSource<SecurityContext> keys;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  /** {@code timeMs} is the cluster's time, so that one server's wrong clock refuses nobody. */
  IdTokens(ProviderLink link, LongSupplier timeMs) {
    this.link = link;
    try {
      keys =
          JWKSourceBuilder.<SecurityContext>create(link.published.getJWKSetURI().toURL(), this::get)
              .refreshAheadCache(false)
              .rateLimited(KEY_FETCH_GAP_MS)
              .build();
    } catch (MalformedURLException e) {
      throw link.trouble(e);
    }
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys));
    JWTClaimsSet exact =
        new JWTClaimsSet.Builder()
            .issuer(link.provider.getIssuer())
            .audience(link.provider.getClientId())
            .build();
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(exact, Set.of("sub", "exp", "iat")) {
          @Override
          @SuppressWarnings("JavaUtilDate") // The library's type.
          protected Date currentTime() {
            return new Date(timeMs.getAsLong());
          }
        });
  }

  static JWT parse(String text) {
    try {
      return JWTParser.parse(text.strip());
    } catch (ParseException | RuntimeException _) {
      // The parser throws the latter for a header that is JSON's null.
      throw refusal("it is not a JSON Web Token");
    }
  }

  /** The provider that a token says it is from. Nothing in it has been checked yet. */
  static Provider claimedProvider(JWT token, List<Provider> providers) {
    JWTClaimsSet claims = claimsOf(token);
    return providers.stream()
        .filter(it -> it.getIssuer().equals(claims.getIssuer()))
        .filter(it -> List.of(it.getClientId()).equals(claims.getAudience()))
        .findAny()
        .orElseThrow(
            () ->
                refusal(
                    "no provider is set with its issuer, %s, and its audience, %s"
                        .formatted(claims.getIssuer(), claims.getAudience())));
  }

  /** For a token that has been verified, and so has the time. */
  static long issuedMs(JWT token) {
    return claimsOf(token).getIssueTime().toInstant().toEpochMilli();
  }

  private static JWTClaimsSet claimsOf(JWT token) {
    try {
      return Objects.requireNonNullElse(
          token.getJWTClaimsSet(), new JWTClaimsSet.Builder().build());
    } catch (ParseException e) {
      throw refusal("its claims cannot be read");
    }
  }

  void fetchKeys() {
    try {
      var _ = keys.get(new JWKSelector(new JWKMatcher.Builder().build()), null);
    } catch (KeySourceException e) {
      throw link.trouble(e);
    }
  }

  /** {@code nonce} is empty unless the login began with one. */
  Identity verify(JWT token, String nonce) {
    JWTClaimsSet claims;
    try {
      claims = processor.process(token, null);
    } catch (KeySourceException e) {
      throw link.trouble(e);
    } catch (BadJOSEException | JOSEException e) {
      throw refusal(e.getMessage());
    }
    if (!nonce.isEmpty() && !nonce.equals(claims.getClaim("nonce"))) {
      throw refusal("it was made for another login");
    }
    if (claims.getSubject() == null || claims.getSubject().isEmpty()) {
      throw refusal("it has no subject");
    }
    String label = LABEL_CLAIMS.stream().flatMap(it -> texts(claims, it)).findFirst().orElse("");
    List<String> groups = texts(claims, link.provider.getGroupsClaim()).toList();
    return new Identity(link.provider, claims.getSubject(), label, groups);
  }

  /** A claim may be one text, or a list of them. */
  private static Stream<String> texts(JWTClaimsSet claims, String name) {
    Object claim = claims.getClaim(name);
    Stream<?> values = claim instanceof List<?> list ? list.stream() : Stream.ofNullable(claim);
    return values.filter(String.class::isInstance).map(String.class::cast);
  }

  private Resource get(URL url) throws IOException {
    HTTPResponse response = link.send(new HTTPRequest(HTTPRequest.Method.GET, url));
    if (!response.indicatesSuccess() || response.getBody() == null) {
      throw new IOException("its keys are not at " + url);
    }
    return new Resource(response.getBody(), null);
  }

  static Refusal refusal(@Nullable String why) {
    return UNAUTHENTICATED.because(Checks.abridge("The identity token was refused: " + why + "."));
  }
}
