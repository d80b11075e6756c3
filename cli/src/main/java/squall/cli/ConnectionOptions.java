package squall.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.api.Durations;
import squall.client.AccessToken;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.ServerUrl;
import squall.client.SquallClient;

/** How a command finds its cluster: by options, then variables, then the local cluster's file. */
public final class ConnectionOptions {
  /** Places these options last in a command's help. */
  private static final int LAST = 1000;

  private static final Duration RETRY_FOR = Duration.ofSeconds(10);

  private final Terminal terminal;

  @Option(
      names = "--servers",
      paramLabel = "URL,URL",
      order = LAST,
      description = "The cluster's servers. Default: SQUALL_SERVERS, or the local cluster.")
  private @Nullable String servers;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      order = LAST + 1,
      description = "Default: SQUALL_TOKEN. Other users of this machine can see this option.")
  private @Nullable String token;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      order = LAST + 2,
      description = "A file that holds the token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      order = LAST + 3,
      description = "Certificates to trust, if the token pins none. Default: SQUALL_CA_FILE.")
  private @Nullable Path caFile;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      order = LAST + 4,
      description = "The local cluster of 'squall up --dir DIR'. Default: SQUALL_CLUSTER.")
  private @Nullable Path clusterDir;

  public ConnectionOptions(Terminal terminal) {
    this.terminal = terminal;
  }

  /** A client that gives up after SQUALL_RETRY_FOR, or 10 seconds. */
  public SquallClient connect() {
    Duration retryFor =
        terminal.variable("SQUALL_RETRY_FOR").map(Durations::parse).orElse(RETRY_FOR);
    return SquallClient.connect(
        settings(),
        ClientOptions.defaults().withGiveUpAfter(retryFor).withCallbacks(Runnable::run));
  }

  /** Settings for a user. The local cluster lends its admin's token. */
  public ConnectionSettings settings() {
    return resolve(LocalClusterFile::token);
  }

  /** Settings for a worker. The local cluster lends its workers' token. */
  public ConnectionSettings workerSettings() {
    return resolve(LocalClusterFile::workerToken);
  }

  /** Whether an option or a variable says which cluster is meant. */
  public boolean namesCluster() {
    return servers != null
        || clusterDir != null
        || variable("SQUALL_SERVERS").or(() -> variable("SQUALL_CLUSTER")).isPresent();
  }

  private ConnectionSettings resolve(Function<LocalClusterFile, String> localToken) {
    List<ServerUrl> urls =
        Optional.ofNullable(servers)
            .or(() -> variable("SQUALL_SERVERS"))
            .map(ServerUrl::parseList)
            .orElseGet(() -> localCluster().orElseThrow(this::noCluster).servers());
    String secret =
        givenToken()
            // The local cluster's token is never sent to other servers than its own.
            .or(() -> localCluster().filter(it -> it.servers().containsAll(urls)).map(localToken))
            .orElseThrow(
                () -> CliException.usage("No token is given. Use --token-file or SQUALL_TOKEN."));
    Path trusted =
        caFile != null ? caFile : terminal.variable("SQUALL_CA_FILE").map(Path::of).orElse(null);
    return new ConnectionSettings(urls, AccessToken.parse(secret), trusted);
  }

  private Optional<String> givenToken() {
    if (tokenFile == null) {
      return Optional.ofNullable(token).or(() -> variable("SQUALL_TOKEN"));
    }
    if (token != null) {
      throw CliException.usage("Give --token or --token-file, not both.");
    }
    try {
      return Optional.of(Files.readString(tokenFile));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An option beats a variable, so --cluster hides those that name another cluster. */
  private Optional<String> variable(String name) {
    return clusterDir == null ? terminal.variable(name) : Optional.empty();
  }

  private Optional<LocalClusterFile> localCluster() {
    return LocalClusterFile.read(localDir());
  }

  public @Nullable Path tokenFile() {
    return tokenFile;
  }

  /** Where it would look for a local cluster. */
  public Path localDir() {
    return clusterDir != null
        ? clusterDir
        : terminal.variable("SQUALL_CLUSTER").map(Path::of).orElseGet(terminal::localClusterDir);
  }

  private CliException noCluster() {
    return new CliException(
        ExitCode.UNAVAILABLE,
        """
        No servers are named, and %s holds no local cluster.
        Start one with 'squall up', or set SQUALL_SERVERS and SQUALL_TOKEN.\
        """
            .formatted(localDir()));
  }
}
