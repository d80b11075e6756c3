package squall.cli.host;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.server.host.config.ClusterConfig;
import squall.server.host.config.NamedValues;

/** Lets any admin repair a cluster that has no majority to confirm the token. */
final class ConfigProofOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "Any server's server.toml. Without a majority, every admin token but the oldest needs"
              + " it.")
  private @Nullable Path file;

  /** Empty if no file is named. */
  String proof() throws IOException {
    return file == null ? "" : ClusterConfig.read(NamedValues.read(file)).proof();
  }
}
