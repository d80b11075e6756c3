package squall.client;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a program or the `squall` command finds its cluster: each setting from what is given here, or
 * else from its variable, or else from a stored login or the files of a local cluster.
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

  /** Where `squall login` keeps its files. */
  public Path loginsDir() {
    return variable("SQUALL_LOGINS")
        .map(Path::of)
        .orElseGet(() -> defaultDir().resolveSibling("logins"));
  }

  /** The servers that a user means. If nothing names any, those of the latest login. */
  public List<ServerUrl> urls() {
    return namedServers()
        .or(
            () ->
                namesCluster() ? Optional.empty() : logins().findFirst().map(StoredLogin::servers))
        .orElseThrow(() -> new NoClusterException(localDir()));
  }

  /** The stored logins for those servers, the latest first. */
  public List<StoredLogin> loginsFor(List<ServerUrl> urls) {
    return logins().filter(login -> !urls.isEmpty() && login.isFor(urls)).toList();
  }

  /** The certificates that an option or a variable names, or else those of a stored login. */
  public @Nullable Path trusted(@Nullable StoredLogin login) {
    return Optional.ofNullable(caFile)
        .or(() -> variable("SQUALL_CA_FILE").map(Path::of))
        .orElse(login == null ? null : login.caFile());
  }

  /** Whether an option or a variable gives a token, which is then used in place of any login. */
  public boolean givesToken() {
    return givenToken().isPresent();
  }

  /** Settings for a user. With no login, the local cluster lends its admin's token. */
  public ConnectionSettings settings() {
    List<ServerUrl> urls = urls();
    List<StoredLogin> logins = givesToken() ? List.of() : loginsFor(urls);
    if (logins.isEmpty()) {
      return withToken(urls, LocalClusterFile::token, " Or run 'squall login'.");
    }
    StoredLogin login = logins.get(0);
    return new ConnectionSettings(urls, AccessToken.parse(login.token()), trusted(login), login);
  }

  /** Settings for a worker, which uses no login. The local cluster lends its workers' token. */
  public ConnectionSettings workerSettings() {
    List<ServerUrl> urls = namedServers().orElseThrow(() -> new NoClusterException(localDir()));
    return withToken(urls, LocalClusterFile::workerToken, "");
  }

  private ConnectionSettings withToken(
      List<ServerUrl> urls, Function<LocalClusterFile, String> localToken, String otherWay) {
    String secret =
        givenToken()
            // The local cluster's token is never sent to other servers than its own.
            .or(() -> localCluster().filter(it -> it.servers().containsAll(urls)).map(localToken))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "No token is given. Set SQUALL_TOKEN, or give the command --token-file."
                            + otherWay));
    return new ConnectionSettings(urls, AccessToken.parse(secret), trusted(null));
  }

  private Optional<List<ServerUrl>> namedServers() {
    return Optional.ofNullable(servers)
        .or(() -> unlessHidden("SQUALL_SERVERS"))
        .map(ServerUrl::parseList)
        .or(() -> localCluster().map(LocalClusterFile::servers));
  }

  private Optional<String> givenToken() {
    return Optional.ofNullable(token).or(() -> unlessHidden("SQUALL_TOKEN"));
  }

  private Stream<StoredLogin> logins() {
    return StoredLogin.allIn(loginsDir()).stream();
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
