package squall.client;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to reach a cluster.
 *
 * @param caFile certificates to trust, in PEM, if the token has no pin. With neither, the system's
 *     are trusted.
 */
public record ConnectionSettings(
    List<ServerUrl> servers, AccessToken token, @Nullable Path caFile) {

  public ConnectionSettings {
    servers = List.copyOf(servers);
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("No server is named. Give at least one URL.");
    }
    for (ServerUrl server : servers) {
      if (token.pin() != null && !server.tls()) {
        throw new IllegalArgumentException(
            "This token is for a cluster with TLS, and %s would send it unprotected. Use https://."
                .formatted(server));
      }
    }
  }

  /** From URLs with commas between them, and a token. */
  public static ConnectionSettings of(String servers, String token) {
    return new ConnectionSettings(ServerUrl.parseList(servers), AccessToken.parse(token), null);
  }

  /** From SQUALL_SERVERS, SQUALL_TOKEN and, if it is set, SQUALL_CA_FILE. */
  public static ConnectionSettings fromEnvironment() {
    Map<String, String> environment = System.getenv();
    String servers = environment.getOrDefault("SQUALL_SERVERS", "");
    String token = environment.getOrDefault("SQUALL_TOKEN", "");
    String caFile = environment.getOrDefault("SQUALL_CA_FILE", "");
    if (servers.isEmpty() || token.isEmpty()) {
      throw new IllegalStateException("Set SQUALL_SERVERS and SQUALL_TOKEN to reach a cluster.");
    }
    return of(servers, token).withCaFile(caFile.isEmpty() ? null : Path.of(caFile));
  }

  public ConnectionSettings withCaFile(@Nullable Path file) {
    return new ConnectionSettings(servers, token, file);
  }
}
