package squall.client;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a program or the `squall` command finds its cluster: each setting from what is given here, or
 * else from its variable, or else from the files of a local cluster.
 *
 * @param servers URLs with commas between them
 * @param clusterDir the folder of `squall up --dir`. It hides the variables that name another.
 */
public record ClusterFinder(
    Map<String, String> environment,
    @Nullable String servers,
    @Nullable String token,
    @Nullable Path caFile,
    @Nullable Path clusterDir) {

  /** Nothing names servers, and there is no local cluster. */
  public static final class NoClusterException extends IllegalStateException {
    private NoClusterException(Path dir) {
      super(
          """
          No servers are named, and %s holds no local cluster.
          Start one with 'squall up', or set SQUALL_SERVERS and SQUALL_TOKEN.\
          """
              .formatted(dir));
    }
  }

  /** With nothing given but the variables. */
  public ClusterFinder(Map<String, String> environment) {
    this(environment, null, null, null, null);
  }

  /** The folder that `squall up` uses by default. */
  public Path defaultDir() {
    return Path.of(variable("HOME").orElse(System.getProperty("user.home")), ".squall", "local");
  }

  /** Where it looks for a local cluster. */
  public Path localDir() {
    return clusterDir != null
        ? clusterDir
        : variable("SQUALL_CLUSTER").map(Path::of).orElseGet(this::defaultDir);
  }

  /** The local cluster's folder, if the servers that are meant are its own. */
  public Optional<Path> localDirOfServers() {
    return localCluster()
        .filter(it -> it.servers().containsAll(settings().servers()))
        .map(local -> localDir());
  }

  /** Whether anything says which cluster is meant. */
  public boolean namesCluster() {
    return servers != null
        || clusterDir != null
        || variable("SQUALL_SERVERS").or(() -> variable("SQUALL_CLUSTER")).isPresent();
  }

  /** Settings for a user. The local cluster lends its admin's token. */
  public ConnectionSettings settings() {
    return resolve(LocalClusterFile::token);
  }

  /** Settings for a worker. The local cluster lends its workers' token. */
  public ConnectionSettings workerSettings() {
    return resolve(LocalClusterFile::workerToken);
  }

  private ConnectionSettings resolve(Function<LocalClusterFile, String> localToken) {
    List<ServerUrl> urls =
        Optional.ofNullable(servers)
            .or(() -> unlessHidden("SQUALL_SERVERS"))
            .map(ServerUrl::parseList)
            .or(() -> localCluster().map(LocalClusterFile::servers))
            .orElseThrow(() -> new NoClusterException(localDir()));
    String secret =
        Optional.ofNullable(token)
            .or(() -> unlessHidden("SQUALL_TOKEN"))
            // The local cluster's token is never sent to other servers than its own.
            .or(() -> localCluster().filter(it -> it.servers().containsAll(urls)).map(localToken))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "No token is given. Set SQUALL_TOKEN, or give the command --token-file."));
    Path trusted = caFile != null ? caFile : variable("SQUALL_CA_FILE").map(Path::of).orElse(null);
    return new ConnectionSettings(urls, AccessToken.parse(secret), trusted);
  }

  private Optional<LocalClusterFile> localCluster() {
    return LocalClusterFile.read(localDir());
  }

  private Optional<String> unlessHidden(String name) {
    return clusterDir == null ? variable(name) : Optional.empty();
  }

  private Optional<String> variable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
  }

  /** It holds tokens, which must stay out of logs. */
  @Override
  public String toString() {
    return "ClusterFinder";
  }
}
