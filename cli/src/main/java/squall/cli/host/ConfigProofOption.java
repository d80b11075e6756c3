package squall.cli.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.cli.ConnectionOptions;
import squall.cli.Terminal;
import squall.server.host.config.ClusterConfig;
import squall.server.host.config.ClusterFolder;
import squall.server.host.config.NamedValues;

/** Lets any admin repair a cluster that has no majority to confirm the token. */
final class ConfigProofOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The cluster's cluster.toml, or any server.toml. A server that hears no majority needs"
              + " it. Default: SQUALL_CONFIG, or that of the local cluster.")
  private @Nullable Path file;

  /** Empty if no file is named or found. */
  String proof(Terminal terminal, ConnectionOptions connection) throws IOException {
    Optional<Path> found =
        Optional.ofNullable(file)
            .or(() -> terminal.variable("SQUALL_CONFIG").map(Path::of))
            .or(() -> ofLocalCluster(connection));
    return found.isEmpty() ? "" : ClusterConfig.read(NamedValues.read(found.get())).proof();
  }

  /** It is never shown to other servers than its own. */
  private static Optional<Path> ofLocalCluster(ConnectionOptions connection) {
    return connection
        .localDirOfServers()
        .map(dir -> new ClusterFolder(dir).sharedConfig())
        .filter(Files::exists);
  }
}
