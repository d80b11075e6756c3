package squall.client;

import com.google.common.net.InetAddresses;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The calls that need no token. A provider's code works only once, so they go to one server at a
 * time. They block.
 */
public final class LoginCalls {
  private static final int CONNECT_MS = 3_500;

  /** Longer than a server waits for its provider. */
  private static final int READ_MS = 40_000;

  private static final int MAX_REPLY_BYTES = 1 << 20;

  private final List<ServerUrl> servers;
  private final @Nullable Path caFile;

  /** With no {@code caFile}, the system's authorities are trusted. */
  public LoginCalls(List<ServerUrl> servers, @Nullable Path caFile) {
    this.servers = new ArrayList<>(servers);
    this.caFile = caFile;
  }

  /**
   * At one server, and unless its name must be checked, at that address of the many it may have.
   */
  static LoginCalls at(ServerUrl server, Optional<InetAddress> address, @Nullable Path caFile) {
    boolean needsName = server.tls() && (caFile == null || CaFile.read(caFile).checksNames());
    String host =
        address.filter(it -> !needsName).map(InetAddresses::toUriString).orElse(server.host());
    return new LoginCalls(List.of(new ServerUrl(server.tls(), host, server.port())), caFile);
  }

  /** Begins the device flow. The reply has the fields of a BeginLoginReply. */
  public Map<String, String> begin() {
    return post("/v1/login/begin", Map.of());
  }

  /** The reply has the fields of a LoginReply. */
  public Map<String, String> redeem(String ticket) {
    return post("/v1/login", Map.of("ticket", ticket));
  }

  /** Likewise. */
  public Map<String, String> exchange(Path idTokenFile) throws IOException {
    return post("/v1/login", Map.of("idToken", Files.readString(idTokenFile).strip()));
  }

  void logout(String token, String ticket) {
    post("/v1/logout", Map.of("token", token, "ticket", ticket));
  }

  private Map<String, String> post(String path, Map<String, String> request) {
    List<String> failures = new ArrayList<>();
    boolean allUntrusted = true;
    for (ServerUrl server : List.copyOf(servers)) {
      try {
        return post(server, path, request);
      } catch (IOException e) {
        allUntrusted &= Failures.isUntrusted(e);
        failures.add("  " + server + ": " + e.getMessage());
        servers.remove(server);
        servers.add(server);
      }
    }
    String causes = String.join("\n", failures);
    throw allUntrusted
        ? new SquallException(
            Status.Code.UNAUTHENTICATED,
            "No server can be trusted. Give --ca-file with the cluster's ca.pem.\n" + causes)
        : new SquallException(Status.Code.UNAVAILABLE, "No server can sign you in now.\n" + causes);
  }

  private Map<String, String> post(ServerUrl server, String path, Map<String, String> request)
      throws IOException {
    var http = (HttpURLConnection) URI.create(server + path).toURL().openConnection(Proxy.NO_PROXY);
    if (http instanceof HttpsURLConnection https && caFile != null) {
      trust(https, CaFile.read(caFile));
    }
    http.setConnectTimeout(CONNECT_MS);
    http.setReadTimeout(READ_MS);
    http.setInstanceFollowRedirects(false);
    http.setRequestProperty("Content-Type", "application/json");
    http.setDoOutput(true);
    try {
      try (OutputStream out = http.getOutputStream()) {
        out.write(FlatJson.write(request));
      }
      int status = http.getResponseCode();
      InputStream body = status < 400 ? http.getInputStream() : http.getErrorStream();
      if (body == null || !Objects.toString(http.getContentType()).contains("json")) {
        throw new IOException("HTTP " + status);
      }
      Map<String, String> reply = FlatJson.read(body.readNBytes(MAX_REPLY_BYTES));
      if (status != 200) {
        throw refusal(status, reply.getOrDefault("message", "HTTP " + status));
      }
      return reply;
    } finally {
      http.disconnect();
    }
  }

  /** Throws an IOException if another server may do better. */
  private static SquallException refusal(int status, String message) throws IOException {
    return switch (status) {
      case 400 -> new SquallException(Status.Code.INVALID_ARGUMENT, message);
      case 401 -> new SquallException(Status.Code.UNAUTHENTICATED, message);
      case 403 -> new SquallException(Status.Code.PERMISSION_DENIED, message);
      case 404 ->
          new SquallException(
              Status.Code.FAILED_PRECONDITION, "The servers are too old to sign anyone in.");
      case 409 -> new SquallException(Status.Code.FAILED_PRECONDITION, message);
      case 413 ->
          new SquallException(Status.Code.INVALID_ARGUMENT, "The identity token is over 10 KB.");
      default -> throw new IOException(message);
    };
  }

  private static void trust(HttpsURLConnection https, CaFile trusted) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {trusted.trust()}, null);
      https.setSSLSocketFactory(context.getSocketFactory());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("TLS cannot be set up.", e);
    }
    if (!trusted.checksNames()) {
      https.setHostnameVerifier((host, session) -> true);
    }
  }
}
