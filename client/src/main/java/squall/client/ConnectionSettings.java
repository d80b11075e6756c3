package squall.client;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to reach a cluster.
 *
 * @param caFile certificates to trust, in PEM, if the token has no pin. With neither, the system's
 *     are trusted.
 * @param login the stored login that the token is from. A client then gets the next token by
 *     itself.
 */
public record ConnectionSettings(
    List<ServerUrl> servers,
    AccessToken token,
    @Nullable Path caFile,
    @Nullable StoredLogin login) {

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

  public ConnectionSettings(List<ServerUrl> servers, AccessToken token, @Nullable Path caFile) {
    this(servers, token, caFile, null);
  }

  /** From URLs with commas between them, and a token. */
  public static ConnectionSettings of(String servers, String token) {
    return new ConnectionSettings(ServerUrl.parseList(servers), AccessToken.parse(token), null);
  }

  /**
   * Finds the cluster as the `squall` command does: by SQUALL_SERVERS, SQUALL_TOKEN and
   * SQUALL_CA_FILE, or else by what `squall login` has stored, or the local cluster in
   * SQUALL_CLUSTER or in its default folder.
   */
  public static ConnectionSettings fromEnvironment() {
    return new ClusterFinder(System.getenv()).settings();
  }

  public ConnectionSettings withCaFile(@Nullable Path file) {
    return new ConnectionSettings(servers, token, file, login);
  }
}
