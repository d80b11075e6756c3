package squall.cli.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.util.URLUtils;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** An OpenID provider on loopback. Each of its codes and refresh tokens works once. */
final class StandInProvider implements AutoCloseable {
  static final String CLIENT = "squall";

  /** Who answers the next device flow. */
  volatile JWTClaimsSet.Builder atTheBrowser;

  /** What polls are told, before the person has signed in. */
  final Queue<String> errors = new ConcurrentLinkedQueue<>();

  final Map<String, Object> published = new ConcurrentHashMap<>();
  final AtomicInteger requests = new AtomicInteger();
  final AtomicInteger renewals = new AtomicInteger();
  volatile boolean down;

  /** No request is answered before this is done. */
  volatile CompletableFuture<Boolean> awake = CompletableFuture.completedFuture(true);

  volatile ECKey key = newKey();

  private final HttpServer http;
  private final Map<String, JWTClaimsSet> codes = new ConcurrentHashMap<>();

  StandInProvider() throws IOException {
    http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 200);
    http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    http.createContext("/", this::serve);
    http.start();
    published.putAll(
        Map.of(
            "issuer", issuer(),
            "jwks_uri", issuer() + "/keys",
            "token_endpoint", issuer() + "/token",
            "device_authorization_endpoint", issuer() + "/device",
            "revocation_endpoint", issuer() + "/revoke",
            "subject_types_supported", List.of("public")));
    atTheBrowser = person("nobody");
  }

  String issuer() {
    return "http://127.0.0.1:" + http.getAddress().getPort();
  }

  static ECKey newKey() {
    try {
      return new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
    } catch (JOSEException e) {
      throw new AssertionError(e);
    }
  }

  /** Claims that hold for an hour. */
  JWTClaimsSet.Builder person(String name, String... groups) {
    return new JWTClaimsSet.Builder()
        .issuer(issuer())
        .audience(CLIENT)
        .subject("id of " + name)
        .claim("preferred_username", name)
        .claim("groups", List.of(groups))
        .claim("iat", Instant.now().getEpochSecond())
        .claim("exp", Instant.now().plus(Duration.ofHours(1)).getEpochSecond());
  }

  String sign(JWTClaimsSet.Builder claims) {
    return sign(claims, key);
  }

  /** It names the published key, whichever signs. */
  String sign(JWTClaimsSet.Builder claims, ECKey signer) {
    JWSHeader header = new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build();
    SignedJWT token = new SignedJWT(header, claims.build());
    try {
      token.sign(new ECDSASigner(signer));
    } catch (JOSEException e) {
      throw new AssertionError(e);
    }
    return token.serialize();
  }

  private void serve(HttpExchange exchange) throws IOException {
    requests.incrementAndGet();
    var _ = awake.join();
    Map<String, String> form = new HashMap<>();
    URLUtils.parseParameters(new String(exchange.getRequestBody().readAllBytes(), UTF_8))
        .forEach((name, values) -> form.put(name, values.getFirst()));
    Map<String, ?> reply = down ? Map.of() : answer(exchange.getRequestURI().getPath(), form);
    byte[] json = JSONObjectUtils.toJSONString(reply).getBytes(UTF_8);
    exchange.getResponseHeaders().add("Content-Type", "application/json");
    exchange.sendResponseHeaders(down ? 503 : reply.containsKey("error") ? 400 : 200, json.length);
    exchange.getResponseBody().write(json);
    exchange.close();
  }

  private Map<String, ?> answer(String path, Map<String, String> form) {
    return switch (path) {
      case "/.well-known/openid-configuration" -> published;
      case "/keys" -> new JWKSet(key).toJSONObject();
      case "/device" ->
          Map.of(
              "device_code",
              codeFor(atTheBrowser.build()),
              "user_code",
              "ABCD",
              "verification_uri",
              issuer() + "/page",
              "expires_in",
              600,
              "interval",
              1);
      case "/token" -> redeem(form);
      case "/revoke" -> Map.of("known", codes.remove(form.getOrDefault("token", "")) != null);
      default -> Map.of("error", "not_found");
    };
  }

  private Map<String, ?> redeem(Map<String, String> form) {
    String error = errors.poll();
    if (error != null) {
      return Map.of("error", error);
    }
    String refresh = form.getOrDefault("refresh_token", "");
    JWTClaimsSet who = codes.remove(form.getOrDefault("device_code", refresh));
    if (who == null) {
      return Map.of("error", "invalid_grant");
    }
    renewals.addAndGet(refresh.isEmpty() ? 0 : 1);
    return Map.of(
        "access_token",
        "unused",
        "token_type",
        "Bearer",
        "refresh_token",
        codeFor(who),
        "id_token",
        sign(new JWTClaimsSet.Builder(who)));
  }

  private String codeFor(JWTClaimsSet who) {
    String code = UUID.randomUUID().toString();
    codes.put(code, who);
    return code;
  }

  @Override
  public void close() {
    awake.complete(true);
    http.stop(0);
  }
}
