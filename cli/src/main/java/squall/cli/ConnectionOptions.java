package squall.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.api.Durations;
import squall.client.ClientOptions;
import squall.client.ClusterFinder;
import squall.client.ConnectionSettings;
import squall.client.PositionKeeper;
import squall.client.SquallClient;
import squall.client.StoredLogin;

/**
 * How a command finds its cluster: by options, then variables, then a login or the local cluster's
 * file.
 */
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
      description =
          "Default: SQUALL_TOKEN, or your login. Other users of this machine can see this option"
              + " for a moment.")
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
    Duration retryFor = retryFor();
    ConnectionSettings settings = settings();
    return SquallClient.connect(
        settings,
        ClientOptions.defaults().withGiveUpAfter(retryFor).withCallbacks(Runnable::run),
        notes(settings));
  }

  public Duration retryFor() {
    return terminal.variable("SQUALL_RETRY_FOR").map(Durations::parse).orElse(RETRY_FOR);
  }

  private PositionKeeper notes(ConnectionSettings settings) {
    StoredLogin login = settings.login();
    String holder = login == null ? settings.token().secret() : login.name() + login.servers();
    return terminal
        .variable("XDG_STATE_HOME")
        .or(() -> terminal.variable("HOME").map(home -> home + "/.local/state"))
        .<PositionKeeper>map(state -> new PositionFiles(Path.of(state, "squall-positions"), holder))
        .orElse(PositionKeeper.NONE);
  }

  public ConnectionSettings settings() {
    return finder(givenToken()).settings();
  }

  public ConnectionSettings workerSettings() {
    return finder(givenToken()).workerSettings();
  }

  /** Whether an option or a variable says which cluster is meant. */
  public boolean namesCluster() {
    return finder(null).namesCluster();
  }

  public @Nullable Path tokenFile() {
    return tokenFile;
  }

  /** Where it would look for a local cluster. */
  public Path localDir() {
    return finder(null).localDir();
  }

  /** The local cluster's folder, if the servers that are meant are its own. */
  public Optional<Path> localDirOfServers() {
    return finder(givenToken()).localDirOfServers();
  }

  public ClusterFinder finder() {
    return finder(givenToken());
  }

  private ClusterFinder finder(@Nullable String secret) {
    return new ClusterFinder(terminal.environment(), servers, secret, caFile, clusterDir);
  }

  /** The token of --token or --token-file. */
  public @Nullable String givenToken() {
    if (tokenFile == null) {
      return token;
    }
    if (token != null) {
      throw CliException.usage("Give --token or --token-file, not both.");
    }
    try {
      return Files.readString(tokenFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
